package watch

// topicState names where a topic gets its events. No state affects the order or completeness of its log.
//
//	stateSubscribed --suspendFeeds--> stateSuspended
//	     |    ^     <--resumeFeeds---     |    ^
//	   defer admit                      defer admit
//	     v    |                           v    |
//	stateDeferred --suspendFeeds--> stateDeferredSuspended
//
// Invariants:
//   - Only changeState changes the state.
//   - A source has a feed exactly in stateSubscribed.
//   - A deferred topic has no sources. The sources of any other cover its span, or are none while the hub has no routes.
type topicState uint8

const (
	// stateSubscribed takes events from feeds, and reads only their gaps from stored history.
	stateSubscribed topicState = iota
	// stateSuspended reads all events from stored history, because those of the feeds exceeded a limit.
	stateSuspended
	// stateDeferred keeps its log, and waits until admission has memory for its sources.
	stateDeferred
	// stateDeferredSuspended is stateDeferred for a topic that continues in stateSuspended.
	stateDeferredSuspended
)

type topicTransition uint8

const (
	suspendFeeds topicTransition = iota
	resumeFeeds
	deferSources
	admitSources
)

// nextTopicStates is indexed by state and transition.
var nextTopicStates = [...][4]topicState{
	stateSubscribed:        {stateSuspended, stateSubscribed, stateDeferred, stateSubscribed},
	stateSuspended:         {stateSuspended, stateSubscribed, stateDeferredSuspended, stateSuspended},
	stateDeferred:          {stateDeferredSuspended, stateDeferred, stateDeferred, stateSubscribed},
	stateDeferredSuspended: {stateDeferredSuspended, stateDeferred, stateDeferredSuspended, stateSuspended},
}

func (t *topic) isDeferred() bool {
	return t.state == stateDeferred || t.state == stateDeferredSuspended
}

func (t *topic) isSuspended() bool {
	return t.state == stateSuspended || t.state == stateDeferredSuspended
}

// changeState applies transition, and restores the invariants of the new state.
func (t *topic) changeState(transition topicTransition) {
	t.state = nextTopicStates[t.state][transition]
	switch transition {
	case suspendFeeds, resumeFeeds:
		t.updateFeeds()
	case deferSources:
		t.releaseSources()
	case admitSources:
		t.attachSources()
	}
}

// updateFeeds connects or disconnects all sources, as the state requires.
func (t *topic) updateFeeds() {
	for _, s := range t.sources {
		switch f := s.feed; {
		case f == nil && t.state == stateSubscribed:
			s.connect()
		case f != nil && t.state != stateSubscribed:
			if s.disconnect(); len(f.sources) == 0 {
				f.close()
			}
		}
	}
	t.hub.markChanged(t)
}
