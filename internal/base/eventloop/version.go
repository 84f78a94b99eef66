package eventloop

import (
	"fmt"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// ActiveVersion is the highest format version that a node knows to be active in its cluster. The node
// learns it from its disk, from the catalog and from each message, whose sender knew it. A node that
// holds data of some version therefore knows that version, and may pass the data on.
type ActiveVersion struct {
	version   atomic.Uint32
	listeners []func()
}

// GetActiveVersion returns the version in which the node sends messages. It is safe on any goroutine.
func (a *ActiveVersion) GetActiveVersion() codec.Version {
	return max(a.GetConfirmedVersion(), codec.MinActiveVersion)
}

// GetConfirmedVersion is GetActiveVersion, or zero while the node has no evidence that its cluster has
// reached codec.MinActiveVersion. It is safe on any goroutine.
func (a *ActiveVersion) GetConfirmedVersion() codec.Version { return codec.Version(a.version.Load()) }

// IsVersionActive reports whether the node may send, propose and store the formats of version. It is
// safe on any goroutine, but a state machine must not ask: its replicas learn the answer at different times.
func (a *ActiveVersion) IsVersionActive(version codec.Version) bool {
	return a.GetActiveVersion() >= version
}

// RaiseActiveVersion records evidence that version is active.
func (a *ActiveVersion) RaiseActiveVersion(version codec.Version) {
	if version < codec.MinActiveVersion || version <= a.GetConfirmedVersion() {
		return
	}
	a.version.Store(uint32(version))
	for _, listener := range a.listeners {
		listener()
	}
}

// AddVersionListener calls listener after each rise, before the node acts on its cause.
func (a *ActiveVersion) AddVersionListener(listener func()) {
	a.listeners = append(a.listeners, listener)
}

// CheckFormat returns an error if data, a result of codec.Append, is in a version that is not active.
func (a *ActiveVersion) CheckFormat(data []byte) error {
	if version := codec.GetVersion(data); !a.IsVersionActive(version) {
		return fmt.Errorf("%d bytes are in format version %d, but version %d is active", len(data), version, a.GetActiveVersion())
	}
	return nil
}
