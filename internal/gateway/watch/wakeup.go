package watch

import (
	"fmt"
	"slices"
)

// hasWakeup reports whether some future callback will advance the topic if it lacks an event.
func (t *topic) hasWakeup() bool {
	switch {
	case t.isChanged, t.isQueued, t.readCount > 0, t.replay.isPostponed:
		return true
	case len(t.sources) == 0: // The next routing table or admitDeferredTopics attaches it.
		return true
	case t.isBehind():
		return slices.ContainsFunc(t.sources, func(s *source) bool { return s.isWaiting }) || !t.hasLiveWatcher()
	}
	return !slices.ContainsFunc(t.sources, func(s *source) bool { return s.feed.isClosed || (s.GetEnd() < t.GetTarget() && !s.isWaiting) })
}

// hasWakeup reports whether some future callback will resume the watcher.
func (w *watcher) hasWakeup() bool {
	switch window := &w.stream.window; w.state {
	case stateBlocked:
		return w.blockedItem.IsQueued() && (window.unread.GetUsed() > 0 || window.retryTimer.IsPending())
	case stateAwaitingMemory:
		return w.memory.queue != nil
	case stateAwaitingCompaction:
		return w.isFetchingCompaction
	case stateAwaitingAttributes:
		return w.topic.hub.attributeQueue.isReading
	case statePaced:
		return w.pace.timer.IsPending()
	default:
		return w.state == stateLive
	}
}

// CheckWakeups returns an error if a watch waits for something that will not happen. It visits every watch.
func (h *Hub) CheckWakeups() error {
	for _, t := range h.topics {
		for _, w := range t.watchers {
			if !w.hasWakeup() {
				return fmt.Errorf("nothing will resume the watcher of span %v in state %d at revision %d", t.span, w.state, w.position)
			}
		}
		if t.isIdle && (!t.isCurrent() || t.GetSize() > 0 || len(h.topicsBySpan[t.span]) != 1) {
			return fmt.Errorf("maintenance skips the topic of span %v, which is not idle", t.span)
		}
		if len(t.watchers) > 0 && !t.hasWakeup() {
			return fmt.Errorf("nothing will advance the topic of span %v from revision %d (state %d, hasGaps %t)", t.span, t.Log.Through, t.state, t.hasGaps())
		}
	}
	return nil
}
