package watch

import "time"

// A gateway can have a topic for each of 200,000 watches, nearly all of them idle: current, without events, and the only one
// of their span. Maintenance skips those. An event, a gap or a new sibling ends that state.

func (h *Hub) listActiveTopics() (active []*topic) {
	for _, t := range h.topics {
		if !t.isIdle {
			active = append(active, t)
		}
	}
	return active
}

// updateIdleState ends a maintenance run at now.
func (t *topic) updateIdleState(now time.Duration) {
	t.isIdle = t.lastCurrentTime == now && t.isCurrent() && !t.isChanged && t.GetSize() == 0 && t.writes.rate == 0 &&
		t.writes.byteCount == t.writes.intervalStart.byteCount && !t.isIndexedReplay() && len(t.hub.topicsBySpan[t.span]) == 1
}

// endIdleState records what the skipped maintenance runs would have.
func (t *topic) endIdleState() {
	if now := t.hub.loop.GetTime(); t.isIdle {
		t.isIdle, t.lastCurrentTime, t.stallStart, t.replay = false, now, revisionSample{now, t.Log.Through}, newReplayState(0)
		t.writes.intervalStart.time = now - (now-t.writes.intervalStart.time)%logRetention
	}
}

// activateUnusedTopics lets closeUnusedTopics find idle topics without watchers. It keeps pace with those that open.
func (h *Hub) activateUnusedTopics() {
	remainingCount := maxVisitsPerStep + h.openedTopicCount
	for _, t := range h.topics {
		if t.isIdle && len(t.watchers) == 0 && remainingCount > 0 {
			t.endIdleState()
			remainingCount--
		}
	}
	h.openedTopicCount = 0
}
