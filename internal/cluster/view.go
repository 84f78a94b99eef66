package cluster

import "sync/atomic"

// View is a node's cached copy of the catalog. It may be stale but never moves backward.
// GetState is safe on any goroutine; the other methods belong to the event loop.
type View struct {
	state     atomic.Pointer[State]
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
