package watch

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxSearchedTopics bounds the topics of a span that a watcher considers. Sharing one only saves work.
const maxSearchedTopics = 64

// canServe reports whether a watcher at position would neither miss events nor wait for the replay of older ones.
func (t *topic) canServe(position domain.Revision) bool {
	return t.Log.After <= position && (position <= t.Log.Through || t.isCurrent())
}

func (h *Hub) listSearchedTopics(span keyspace.Span) []*topic {
	siblings := h.topicsBySpan[span]
	return siblings[max(len(siblings)-maxSearchedTopics, 0):]
}

func listAttachedTopics(siblings []*topic) []*topic {
	return slices.DeleteFunc(slices.Clone(siblings), func(t *topic) bool { return t.isDeferred() })
}

func compareLogEnds(a, b *topic) int { return cmp.Compare(a.Log.Through, b.Log.Through) }

// selectTopic returns the most advanced of topics that is eligible, or nil.
func selectTopic(topics []*topic, isEligible func(*topic) bool) (selected *topic) {
	for _, t := range topics {
		if isEligible(t) && (selected == nil || t.Log.Through > selected.Log.Through) {
			selected = t
		}
	}
	return selected
}

func (h *Hub) findServingTopic(span keyspace.Span, position domain.Revision) *topic {
	return selectTopic(h.listSearchedTopics(span), func(t *topic) bool { return !t.isDeferred() && t.canServe(position) })
}

// openTopic returns the most advanced topic of span that can serve position, or a new one that starts there.
// Without memory for its sources, the topic is deferred and may start earlier.
func (h *Hub) openTopic(span keyspace.Span, position domain.Revision) *topic {
	if selected := h.findServingTopic(span, position); selected != nil {
		return selected
	}
	siblings := h.listSearchedTopics(span)
	if len(siblings) == 0 || !h.admission.lacksSourceMemory(span) {
		return h.addTopic(span, position, admitSources)
	}
	if selected := selectTopic(siblings, func(t *topic) bool { return t.isDeferred() && t.Log.After <= position }); selected != nil {
		return selected
	}
	return h.addTopic(span, position, deferSources)
}

// addTopic opens a topic above position. transition is admitSources or deferSources.
func (h *Hub) addTopic(span keyspace.Span, position domain.Revision, transition topicTransition) *topic {
	opened := h.createTopic(span, position)
	h.topicsBySpan[span] = append(h.topicsBySpan[span], opened)
	h.topicsBySpan[span][0].endIdleState()
	if opened.changeState(transition); len(h.topicsBySpan[span]) > 2 {
		h.scheduleCombination()
	}
	return opened
}

// createTopic returns a topic without sources, which no other watcher can find.
func (h *Hub) createTopic(span keyspace.Span, position domain.Revision) *topic {
	writes := writeMeter{intervalStart: writeCount{time: h.loop.GetTime()}}
	for _, t := range h.listSearchedTopics(span) {
		writes.rate = max(writes.rate, t.writes.rate)
	}
	opened := &topic{
		hub: h, span: span, Merger: h.events.NewMerger(position), writes: writes, replay: newReplayState(h.loop.GetTime()),
		admission: admissionRecord{revision: h.revisions.GetKnownRevision(), waitStart: revisionSample{h.loop.GetTime(), position}},
	}
	h.topics, h.openedTopicCount = append(h.topics, opened), h.openedTopicCount+1
	return opened
}

// mergeTopics moves watchers between topics of one span, so that those whose logs have met become one.
func mergeTopics(siblings []*topic) {
	for _, t := range siblings {
		t.mergeEvents()
	}
	slices.SortStableFunc(siblings, compareLogEnds)
	attached := listAttachedTopics(siblings)
	if len(attached) == 0 {
		return
	}
	previous := attached[0]
	for _, next := range attached[1:] {
		from, to := previous, next
		if previous.isCurrent() {
			from, to = next, previous
		}
		from.visitWatchers(func(w *watcher) {
			if position := w.getPosition(); to.canServe(position) && to.isLikelyToRetain(position) {
				w.moveTo(to)
			}
		})
		previous = to
	}
}

// closeUnusedTopics unites the topics of each span, and closes those without watchers.
func (h *Hub) closeUnusedTopics() {
	// The first topic of each span stands for it. Uniting reorders them, and may open others.
	var spans []keyspace.Span
	for _, t := range h.listActiveTopics() {
		if t.splitPass(h.loop.GetTime()); t.isIndexedReplay() {
			t.finishIndexedReplay()
		} else if siblings := h.topicsBySpan[t.span]; siblings[0] == t && (len(siblings) > 1 || len(t.watchers) == 0) {
			spans = append(spans, t.span)
		}
	}
	for _, span := range spans {
		mergeTopics(h.topicsBySpan[span])
		h.combinePasses(h.topicsBySpan[span])
	}
	// The steps above may have ended the idle state of topics outside spans. No watcher moves until both tables have lost the unused ones.
	isUnused, isSpanVisited := func(t *topic) bool { return !t.isIdle && len(t.watchers) == 0 }, map[keyspace.Span]bool{}
	for _, t := range h.topics {
		if !isUnused(t) {
			continue
		}
		if t.releaseMemory(); !isSpanVisited[t.span] {
			isSpanVisited[t.span] = true
			if h.topicsBySpan[t.span] = slices.DeleteFunc(h.topicsBySpan[t.span], isUnused); len(h.topicsBySpan[t.span]) == 0 {
				delete(h.topicsBySpan, t.span)
			}
		}
	}
	h.topics = slices.DeleteFunc(h.topics, isUnused)
	for _, t := range h.listActiveTopics() {
		t.probeWaitingWatchers()
	}
}

// sortByStart puts a prefix before the prefixes and keys inside it, which can then share its feeds.
func sortByStart(topics []*topic) []*topic {
	slices.SortStableFunc(topics, func(a, b *topic) int { return cmp.Compare(a.span.Start, b.span.Start) })
	return topics
}

// replaceTopics moves all watchers to new topics.
func (h *Hub) replaceTopics() {
	replaced := sortByStart(h.topics)
	h.topics, h.topicsBySpan = nil, map[keyspace.Span][]*topic{}
	for _, t := range replaced {
		t.visitWatchers(func(w *watcher) { w.moveTo(h.openTopic(w.Span, w.getPosition())) })
		t.releaseMemory()
	}
}

// reattachTopics finds new sources for the topics that have lost a feed or have none.
func (h *Hub) reattachTopics() {
	var detached []*topic
	for _, t := range h.topics {
		if len(t.sources) == 0 || t.isSuspended() || slices.ContainsFunc(t.sources, func(s *source) bool { return s.feed.isClosed }) {
			detached = append(detached, t)
		}
	}
	for _, t := range sortByStart(detached) {
		if !t.isDeferred() && h.admission.shouldDeferGrowth(t) {
			t.revokeAdmission()
		}
		t.attachSources()
	}
}
