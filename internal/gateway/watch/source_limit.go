package watch

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// A topic has one source of about sourceBytes for each part of its span. watchBytes covers includedSourceCount.
	sourceBytes         = 512
	includedSourceCount = 8
	// Once the further sources of all topics take deferredSourceRatio of Options.BufferBytes, a span gets sources for only
	// one more replay and one live topic, and its other topics are deferred.
	deferredSourceRatio = 0.5
	// At maxSourceRatio of Options.BufferBytes, but not below minSourceLimitBytes, a span without a topic is refused.
	maxSourceRatio      = 2
	minSourceLimitBytes = 1 << 20
)

func getExcessSourceBytes(sourceCount int) int64 {
	return int64(max(sourceCount-includedSourceCount, 0)) * sourceBytes
}

func (h *Hub) exceedsSourceLimit(span keyspace.Span, limitBytes int64) bool {
	return h.excessSourceBytes >= limitBytes && len(h.getRoutes(span)) > includedSourceCount
}

func (h *Hub) lacksSourceMemory(span keyspace.Span) bool {
	return h.exceedsSourceLimit(span, int64(deferredSourceRatio*float64(h.options.BufferBytes)))
}

func (h *Hub) shouldRefuseSpan(span keyspace.Span) bool {
	return len(h.topicsBySpan[span]) == 0 && h.exceedsSourceLimit(span, max(maxSourceRatio*h.options.BufferBytes, minSourceLimitBytes))
}

// openStartTopic is openTopic for a new watch. One that needs no history before headerRevision is never deferred.
func (h *Hub) openStartTopic(span keyspace.Span, position, headerRevision domain.Revision) *topic {
	if position < headerRevision || !h.lacksSourceMemory(span) {
		return h.openTopic(span, position)
	}
	var selected *topic
	for _, t := range h.topicsBySpan[span] {
		switch {
		case t.log.after > position:
		case t.isCurrent():
			return t
		case t.hasStartedLive && t.isSuspended && !t.hasLiveWatcher():
			t.deferSources()
		case t.hasStartedLive:
			selected = t
		}
	}
	if selected == nil {
		selected = h.addTopic(span, headerRevision, false)
		selected.hasStartedLive = true
	}
	return selected
}

// deferSources releases the sources and keeps the log.
func (t *topic) deferSources() {
	t.releaseSources()
	t.isDeferred, t.hasStartedLive = true, false
}

func (t *topic) awaitsSources() bool { return t.isDeferred && t.hasLiveWatcher() }

// isReplaying becomes false after a finite number of reads, even if the topic never catches up with the writes.
func (t *topic) isReplaying() bool {
	return !t.isDeferred && t.log.through < t.admissionRevision && !t.isCurrent()
}

// shouldDeferGrowth reports whether the span has gained parts for which the topic gets no memory.
func (t *topic) shouldDeferGrowth() bool {
	h := t.hub
	return len(h.topicsBySpan[t.span]) > 1 && (t.isReplaying() || !t.hasLiveWatcher()) &&
		h.lacksSourceMemory(t.span) && len(h.getRoutes(t.span)) > len(t.sources)
}

func (s *source) awaitsShard() bool {
	return s.awaitsSlowRead() || (s.feed != nil && !s.feed.isHealthy)
}

func (t *topic) awaitsShardOrClient() bool {
	return !t.isDeferred && (!t.hasLiveWatcher() || slices.ContainsFunc(t.sources, (*source).awaitsShard))
}

// deferStalledTopics frees memory that other spans need. Of the topics of a span that have waited stalledTopicTimeout for a shard
// or a client, it keeps the oldest that needs history and the oldest that needs none, which the watchers of the others share.
func (h *Hub) deferStalledTopics(now time.Duration) {
	var stalled []*topic
	for _, t := range h.topics {
		switch {
		case t.lastCurrentTime > 0 || t.hasStartedLive:
			// Its watchers must not wait for a replay after the outage.
		case t.log.through > t.waitStart.revision || !t.awaitsShardOrClient():
			t.waitStart = revisionSample{now, t.log.through}
		case now-t.waitStart.time >= stalledTopicTimeout && h.lacksSourceMemory(t.span):
			stalled = append(stalled, t)
		}
	}
	type groupKey struct {
		span        keyspace.Span
		isReplaying bool
	}
	hasKeptTopic := map[groupKey]bool{}
	slices.SortStableFunc(stalled, compareLogEnds)
	for _, t := range stalled {
		key := groupKey{t.span, t.isReplaying()}
		if hasKeptTopic[key] {
			t.deferSources()
		}
		hasKeptTopic[key] = true
	}
}

// admitDeferredTopics starts at most one replay for each span.
func (h *Hub) admitDeferredTopics() {
	isVisited := map[keyspace.Span]bool{}
	for _, t := range h.topics {
		if t.awaitsSources() && !isVisited[t.span] {
			isVisited[t.span] = true
			h.admitReplay(t.span)
		}
	}
}

// admitReplay attaches the oldest deferred topic of span whose watchers can share no other. Without memory, that waits
// only for the replays of span that run at full speed, and thus for no client, other span or shard outside span.
func (h *Hub) admitReplay(span keyspace.Span) {
	if h.lacksSourceMemory(span) {
		deferBlockedTopics(h.topicsBySpan[span])
	}
	waiting := shareAttachedTopics(h.topicsBySpan[span])
	if len(waiting) == 0 || (h.lacksSourceMemory(span) && slices.ContainsFunc(h.topicsBySpan[span], (*topic).isReplaying)) {
		return
	}
	if positions := listCompactedPositions(waiting); len(positions) > 0 {
		// Binary search: either the upper half shares this topic, or the lower half expires.
		h.addTopic(span, positions[len(positions)/2], false)
	} else {
		oldest := slices.MinFunc(waiting, compareLogEnds)
		oldest.isDeferred, oldest.admissionRevision = false, h.revisions.GetKnownRevision()
		oldest.attach()
	}
	shareAttachedTopics(h.topicsBySpan[span])
}

// listCompactedPositions returns the ascending positions of the live watchers that may need a compacted event.
func listCompactedPositions(topics []*topic) (positions []domain.Revision) {
	for _, t := range topics {
		for _, w := range t.watchers {
			if position := w.getPosition(); w.state == stateLive && position+1 < w.reportedCompactRevision {
				positions = append(positions, position)
			}
		}
	}
	slices.Sort(positions)
	return positions
}

// expireDeferredWatchers ends the watchers of span that wait for the history above after, which a source could not read.
func (h *Hub) expireDeferredWatchers(span keyspace.Span, after, compactRevision domain.Revision) {
	for _, t := range h.topicsBySpan[span] {
		if !t.isDeferred {
			continue
		}
		t.visitWatchers(func(w *watcher) {
			if w.state == stateLive && w.getPosition() <= after {
				w.handleCompaction(after, compactRevision)
			}
		})
	}
}

// deferBlockedTopics defers the siblings without a live watcher, except the last current one.
func deferBlockedTopics(siblings []*topic) {
	hasCurrentTopic := false
	for _, t := range slices.Backward(siblings) {
		if !hasCurrentTopic && t.isCurrent() {
			hasCurrentTopic = true
		} else if !t.hasLiveWatcher() {
			t.deferSources()
		}
	}
}

// shareAttachedTopics moves each live watcher of a deferred sibling to the most advanced attached one whose log starts at or
// before its position. It returns the siblings that still await sources.
func shareAttachedTopics(siblings []*topic) (waiting []*topic) {
	attached := listAttachedTopics(siblings)
	attached = attached[max(len(attached)-maxSearchedTopics, 0):]
	for _, t := range siblings {
		if !t.isDeferred {
			continue
		}
		t.visitWatchers(func(w *watcher) {
			if w.state != stateLive {
				return
			}
			if to := selectTopic(attached, func(to *topic) bool { return to.log.after <= w.getPosition() }); to != nil {
				w.moveTo(to)
			}
		})
		if t.awaitsSources() {
			waiting = append(waiting, t)
		}
	}
	return waiting
}
