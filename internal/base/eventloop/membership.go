package eventloop

import (
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Membership is the cluster that a node belongs to. Node IDs, replica IDs and terms repeat in every
// cluster, so only the cluster ID keeps a node with another cluster's disk from acting as a member.
type Membership struct {
	// clusterID is zero until JoinCluster, and then never changes. A node whose disk holds replicas
	// joins before its loop runs.
	clusterID     atomic.Uint64
	joinCallbacks []func()
	// OnPeerCluster, if set, receives the cluster ID, or zero, of each peer that is refused or that sends
	// a wire.DiscoveryMessage.
	OnPeerCluster func(peer domain.NodeID, clusterID uint64)
}

// GetClusterID returns the node's cluster, or zero. It is safe on any goroutine.
func (m *Membership) GetClusterID() uint64 { return m.clusterID.Load() }

// JoinCluster makes the node a member of clusterID, unless that is zero or the node is a member already.
func (m *Membership) JoinCluster(clusterID uint64) {
	if clusterID == 0 || m.GetClusterID() != 0 {
		return
	}
	m.clusterID.Store(clusterID)
	for _, callback := range m.joinCallbacks {
		callback()
	}
}

// RunOnceJoined runs callback now if the node belongs to a cluster, and otherwise when it joins one.
func (m *Membership) RunOnceJoined(callback func()) {
	if m.GetClusterID() != 0 {
		callback()
	} else {
		m.joinCallbacks = append(m.joinCallbacks, callback)
	}
}

// ReportPeerCluster calls OnPeerCluster. Only a driver calls it.
func (m *Membership) ReportPeerCluster(peer domain.NodeID, clusterID uint64) {
	if m.OnPeerCluster != nil {
		m.OnPeerCluster(peer, clusterID)
	}
}

// DeliverFromCluster dispatches a message whose sender has stated clusterID, and reports whether it did.
// Nodes of different clusters exchange nothing. A node without a cluster exchanges only
// wire.DiscoveryMessage with members. Only a driver calls it.
func (l *Loop) DeliverFromCluster(from domain.NodeID, clusterID uint64, envelope wire.Envelope) bool {
	ownID := l.GetClusterID()
	if failpoint.IsEnabled("cluster-id-not-checked") && ownID != 0 {
		clusterID = ownID
	}
	_, isDiscovery := envelope.Message.(wire.DiscoveryMessage)
	if isDiscovery || clusterID != ownID {
		l.ReportPeerCluster(from, clusterID)
	}
	if clusterID != ownID {
		if !isDiscovery || (clusterID != 0 && ownID != 0) {
			return false
		}
		envelope.Version = codec.MinVersion // The sender's version says nothing about this node's cluster.
	}
	l.Deliver(from, envelope)
	return true
}
