package watch

import (
	"math"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// topic merges the feeds of one span for all watchers of that span.
type topic struct {
	hub  *Hub
	span keyspace.Span
	// sources cover span. It is empty while the hub has no routes.
	sources  []*source
	watchers []*watcher

	// log.through never decreases, and the sequencer has reached it.
	log    eventLog
	writes writeMeter
	// trimOffset was log.endOffset at the end of the last interval of writes.
	trimOffset int64

	// unmergedBytes is the size of the events in sources, which wait for another source to close
	// their revision.
	unmergedBytes int64
	// target is the highest revision that an unmerged event or a progress response awaits.
	target domain.Revision
	// hasProgressWaiters is true if a watcher may have a progressTarget.
	hasProgressWaiters bool
	// isChanged is true while the topic is in hub.changedTopics.
	isChanged bool

	history history
}

func (h *Hub) openTopic(span keyspace.Span) *topic {
	t := h.topicsBySpan[span]
	if t == nil {
		t = &topic{hub: h, span: span, writes: writeMeter{intervalStart: writeCount{time: h.loop.GetTime()}}}
		h.topicsBySpan[span] = t
		h.topics = append(h.topics, t)
		t.attach()
	}
	return t
}

func (t *topic) close() {
	t.detach()
	t.trimLog(t.log.endOffset)
	t.dropBatches(func(*batch) bool { return true })
	delete(t.hub.topicsBySpan, t.span)
}

func (t *topic) detach() {
	t.discardUnmerged(math.MaxInt64)
	for _, s := range t.sources {
		s.remove()
	}
	t.sources = nil
}

// attach replaces the sources with those of the current routing table.
func (t *topic) attach() {
	t.merge()
	t.detach()
	for _, route := range t.hub.getRoutes(t.span) {
		s := t.hub.addSource(t, route)
		t.sources = append(t.sources, s)
		t.skipTo(max(s.feed.through, t.hub.state.IngestRevision))
	}
	t.hub.markChanged(t)
}

// visitWatchers calls visit for each watcher. visit may end the watcher that it was given.
func (t *topic) visitWatchers(visit func(*watcher)) {
	for index := len(t.watchers) - 1; index >= 0; index-- {
		visit(t.watchers[index])
	}
}

func (s *source) addUnmerged(event sizedEvent) {
	t := s.topic
	t.writes.byteCount += event.size
	if event.revision > t.log.through {
		s.unmerged = append(s.unmerged, event)
		t.addUnmergedBytes(event.size)
		t.target = max(t.target, event.revision)
		t.hub.markChanged(t)
	}
}

func (t *topic) addUnmergedBytes(size int64) {
	t.unmergedBytes += size
	t.hub.statistics.UnmergedBytes += size
}

// takeUnmerged removes the unmerged events at or below revision, and appends them to events in the
// order of the sources. Its cost does not depend on the events that remain.
func (t *topic) takeUnmerged(events []sizedEvent, revision domain.Revision) []sizedEvent {
	// maxIdleCapacity keeps a source from retaining the array of a past backlog.
	const maxIdleCapacity = 1024
	for _, s := range t.sources {
		count := sort.Search(len(s.unmerged), func(index int) bool { return s.unmerged[index].revision > revision })
		taken := s.unmerged[:count]
		for _, event := range taken {
			t.addUnmergedBytes(-event.size)
		}
		events = append(events, taken...)
		switch clear(taken); {
		case count < len(s.unmerged):
			s.unmerged = s.unmerged[count:]
		case cap(taken) <= maxIdleCapacity:
			s.unmerged = taken[:0]
		default:
			s.unmerged = nil
		}
	}
	return events
}

func (t *topic) discardUnmerged(revision domain.Revision) { t.takeUnmerged(nil, revision) }

// getClosedRevision returns the highest revision that every source has closed.
func (t *topic) getClosedRevision() domain.Revision {
	if len(t.sources) == 0 {
		return 0
	}
	closed := t.sources[0].feed.through
	for _, s := range t.sources[1:] {
		closed = min(closed, s.feed.through)
	}
	return closed
}

// merge extends the log to the closed revision and delivers the new events to the live watchers.
func (t *topic) merge() {
	closed := t.getClosedRevision()
	if closed <= t.log.through {
		return
	}
	previousThrough, firstIndex := t.log.through, len(t.log.events)
	events := t.takeUnmerged(t.hub.mergeBuffer, closed)
	if len(t.sources) > 1 {
		sortEvents(events)
	}
	for _, event := range events {
		t.log.appendEvent(event)
		t.hub.statistics.BufferedBytes += event.size
	}
	clear(events)
	t.log.through, t.hub.mergeBuffer = closed, events[:0]
	if len(t.log.events) > firstIndex {
		t.visitWatchers(func(w *watcher) { w.handleNewEvents(previousThrough, firstIndex) })
		t.limitLogSize()
	}
	if t.hasProgressWaiters {
		t.hasProgressWaiters = false
		t.visitWatchers((*watcher).checkProgress)
	}
}

// awaitFeeds demands the target from the sources that lag, and arranges the next merge.
func (t *topic) awaitFeeds() {
	if t.hasTooManyUnmerged() {
		t.skipTo(t.target)
	}
	for _, s := range t.sources {
		if s.feed.through < t.target {
			s.feed.raiseDemand(t.target)
			s.awaitUpdate()
		}
	}
	t.scheduleCatchUp()
}

// skipTo restarts the log at revision, because events up to there may be missing. The watchers
// below it continue from stored history.
func (t *topic) skipTo(revision domain.Revision) {
	previousThrough := t.log.through
	if revision <= previousThrough {
		return
	}
	t.discardUnmerged(revision)
	t.trimLog(t.log.endOffset)
	t.log.after, t.log.through = revision, revision
	t.visitWatchers(func(w *watcher) {
		if w.state == stateLive {
			w.position = max(w.position, previousThrough)
			w.resume()
		}
	})
}
