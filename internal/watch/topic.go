package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// topicBufferShare is the fraction of Options.BufferBytes that one topic's log may use, and
	// likewise its unmerged events.
	topicBufferShare = 8
	// logRetention is the shortest time for which a log keeps an event if memory allows.
	logRetention = time.Second
)

// topic merges the feeds of one span for all watchers of that span.
type topic struct {
	hub  *Hub
	span keyspace.Span
	// sources cover span. It is empty while the hub has no routes.
	sources  []*source
	watchers []*watcher

	// log.through never decreases, and the sequencer has reached it.
	log eventLog
	// receivedBytes is the size of all events from feeds, including those that were never merged.
	receivedBytes int64
	// trimOffset and trimReceivedBytes were log.endOffset and receivedBytes at trimTime.
	trimOffset, trimReceivedBytes int64
	trimTime                      time.Duration
	// writeRate is the growth of receivedBytes per second, in the interval that ended at trimTime.
	writeRate float64

	// unmerged holds events above log.through that some source has not closed yet.
	unmerged      []sizedEvent
	unmergedBytes int64
	// target is the highest revision that an unmerged event or a progress response awaits.
	target wire.Revision
	// hasProgressWaiters is true if a watcher may have a progressTarget.
	hasProgressWaiters bool
	// isChanged is true while the topic is in hub.changedTopics.
	isChanged bool

	history history
}

func (h *Hub) openTopic(span keyspace.Span) *topic {
	t := h.topicsBySpan[span]
	if t == nil {
		t = &topic{hub: h, span: span, trimTime: h.loop.GetTime()}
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
	for _, s := range t.sources {
		s.remove()
	}
	t.sources = nil
	t.removeUnmerged(len(t.unmerged))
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

func (t *topic) addUnmerged(event sizedEvent) {
	if t.receivedBytes += event.size; event.revision > t.log.through {
		t.unmerged = append(t.unmerged, event)
		t.unmergedBytes += event.size
		t.hub.statistics.UnmergedBytes += event.size
		t.target = max(t.target, event.revision)
		t.hub.markChanged(t)
	}
}

// removeUnmerged removes the first count unmerged events.
func (t *topic) removeUnmerged(count int) {
	for _, event := range t.unmerged[:count] {
		t.unmergedBytes -= event.size
		t.hub.statistics.UnmergedBytes -= event.size
	}
	t.unmerged = slices.Delete(t.unmerged, 0, count)
}

// sortUnmerged sorts the unmerged events and returns how many are at or below revision.
func (t *topic) sortUnmerged(revision wire.Revision) int {
	if len(t.sources) > 1 {
		sortEvents(t.unmerged)
	}
	count := 0
	for count < len(t.unmerged) && t.unmerged[count].revision <= revision {
		count++
	}
	return count
}

// getClosedRevision returns the highest revision that every source has closed.
func (t *topic) getClosedRevision() wire.Revision {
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
	count := t.sortUnmerged(closed)
	for _, event := range t.unmerged[:count] {
		t.log.appendEvent(event)
		t.hub.statistics.BufferedBytes += event.size
	}
	t.removeUnmerged(count)
	t.log.through = closed
	if count > 0 {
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
	budget := t.hub.options.BufferBytes
	if t.unmergedBytes > budget/topicBufferShare || (t.unmergedBytes > 0 && t.hub.statistics.UnmergedBytes > budget/2) {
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
func (t *topic) skipTo(revision wire.Revision) {
	previousThrough := t.log.through
	if revision <= previousThrough {
		return
	}
	t.removeUnmerged(t.sortUnmerged(revision))
	t.trimLog(t.log.endOffset)
	t.log.after, t.log.through = revision, revision
	t.visitWatchers(func(w *watcher) {
		if w.state == stateLive {
			w.position = max(w.position, previousThrough)
			w.resume()
		}
	})
}

func (t *topic) trimLog(offset int64) { t.hub.statistics.BufferedBytes -= t.log.trimToOffset(offset) }

func (t *topic) limitLogSize() {
	budget, size := t.hub.options.BufferBytes, t.log.getSize()
	if size > budget/topicBufferShare || t.hub.statistics.BufferedBytes > budget/2 {
		t.trimLog(t.log.endOffset - min(size, budget/topicBufferShare)/2)
	}
}

// trimBuffers drops the events that have been buffered for logRetention, and updates writeRate.
func (t *topic) trimBuffers(now time.Duration) {
	if now-t.trimTime < logRetention {
		return
	}
	t.trimLog(t.trimOffset)
	t.writeRate = float64(t.receivedBytes-t.trimReceivedBytes) / (now - t.trimTime).Seconds()
	t.trimOffset, t.trimReceivedBytes, t.trimTime = t.log.endOffset, t.receivedBytes, now
	t.trimHistory()
}
