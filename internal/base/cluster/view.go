package cluster

import (
	"cmp"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// View is a node's cached copy of the catalog. It may be stale but never moves backward.
// GetState is safe on any goroutine; the other methods belong to the event loop.
type View struct {
	state atomic.Pointer[State]
	// candidate is a state that the node has not accepted. It supplies addresses until there is a state.
	candidate atomic.Pointer[State]
	listeners []func(*State)
}

// NewView returns a view of an empty State with Version zero.
func NewView() *View {
	view := &View{}
	view.state.Store(&State{})
	return view
}

// GetState returns the newest known state.
func (v *View) GetState() *State { return v.state.Load() }

// SetCandidate lets a node without a state reach the nodes of state, in order to verify it.
func (v *View) SetCandidate(state *State) { v.candidate.Store(state) }

// FindPeerAddress returns the registered address of node id, or "". It is safe on any goroutine.
func (v *View) FindPeerAddress(id domain.NodeID) string {
	state := v.GetState()
	if state.Version == 0 {
		state = cmp.Or(v.candidate.Load(), state)
	}
	if node := state.FindNode(id); node != nil {
		return node.PeerAddress
	}
	return ""
}

// AddListener calls listener after every later change.
func (v *View) AddListener(listener func(*State)) { v.listeners = append(v.listeners, listener) }

// Publish replaces the state if state is newer, and notifies the listeners.
func (v *View) Publish(state *State) {
	if state.Version <= v.GetState().Version {
		return
	}
	v.state.Store(state)
	for _, listener := range v.listeners {
		listener(state)
	}
}
