package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// An evicted source remembers the revision of its next event, and needs that event again only once it can be merged.
// Every reply therefore advances its topic, even if it is evicted at once, and no topic has to keep events while it
// waits for another shard. Only a revision that several sources share must be in memory as a whole.
const (
	// Topics whose events have waited stalledTopicTimeout for a shard may together hold maxStalledShare of the limit.
	stalledTopicTimeout = 3 * time.Second
	maxStalledShare     = 1.0 / 8
	// Whatever the limit is, the events of one revision may take minRevisionBytes.
	minRevisionBytes = 16 << 20
)

func (h *Hub) evictLargestTopics() {
	if h.getFreeShare() >= minFreeShare {
		return
	}
	assembling := h.selectAssemblingTopic()
	topics := slices.DeleteFunc(h.listActiveTopics(), func(t *topic) bool {
		return t.GetSize() == 0 || (t.isSuspended() && h.eventMemory.GetUsed() <= minReplayBytes)
	})
	slices.SortStableFunc(topics, func(a, b *topic) int { return cmp.Compare(b.GetSize(), a.GetSize()) })
	for _, t := range topics {
		if h.getFreeShare() >= targetFreeShare {
			return
		}
		_, highest, _ := t.findWatcherOffsets()
		size := t.GetSize()
		switch t.TrimLog(highest); {
		case t.GetSize() <= size/2:
		case t == assembling:
			t.keepNextRevision()
		default:
			t.evictEvents()
		}
	}
}

// evictStalledTopics keeps the topics that wait for an unreachable shard from occupying the memory of the others.
func (h *Hub) evictStalledTopics(now time.Duration) {
	remainingBytes := max(int64(maxStalledShare*float64(h.eventMemory.GetLimit())), minReplayBytes)
	assembling := h.selectAssemblingTopic()
	for _, t := range h.listActiveTopics() {
		switch {
		case t.GetUnmergedBytes() == 0 || t.Log.Through > t.stallStart.revision:
			t.stallStart = revisionSample{now, t.Log.Through}
		case now-t.stallStart.time < stalledTopicTimeout || t == assembling || !t.hasLiveWatcher():
		case t.GetUnmergedBytes() <= remainingBytes:
			remainingBytes -= t.GetUnmergedBytes()
		default:
			t.evictEvents()
		}
	}
}

// selectAssemblingTopic returns the one topic that may keep a part of its next revision, or nil. It prefers one that
// waits for no slow read.
func (h *Hub) selectAssemblingTopic() (selected *topic) {
	for _, t := range h.listActiveTopics() {
		switch {
		case t.GetUnmergedBytes() == 0 || !slices.ContainsFunc(t.sources, (*source).lacksNextRevision) || !slices.ContainsFunc(t.sources, (*source).hasNextRevision):
		case t.slowShard == nil && !slices.ContainsFunc(t.sources, (*source).awaitsSlowRead):
			return t
		case selected == nil:
			selected = t
		}
	}
	return selected
}

func (s *source) hasNextRevision() bool {
	return s.GetNextEvent().Revision == s.topic.Log.Through+1
}

func (s *source) lacksNextRevision() bool {
	return s.isEvicted() && s.evictedRevision == s.topic.Log.Through+1
}

func (s *source) awaitsSlowRead() bool {
	gaps := s.ListGaps()
	return len(gaps) > 0 && gaps[0].Read != nil && gaps[0].Read.(*historyRead).slowShard != nil
}

// keepNextRevision evicts all events but those that directly follow the log. If they exceed the limit, no later
// attempt could deliver them, and the watchers that need them expire.
func (t *topic) keepNextRevision() {
	after := t.Log.Through
	if t.evictEventsAbove(after + 1); t.GetUnmergedBytes() > max(t.hub.eventMemory.GetLimit(), minRevisionBytes) {
		t.visitWatchers(func(w *watcher) { w.handleCompaction(after, after+2) })
		t.evictEvents()
	}
}

func (t *topic) evictEvents() { t.evictEventsAbove(t.Log.Through) }

// evictEventsAbove empties the log, drops the unmerged events above revision and suspends the topic.
func (t *topic) evictEventsAbove(revision domain.Revision) {
	size, readCount := t.GetSize(), t.readCount
	for _, s := range t.sources {
		s.evictEventsAbove(revision)
	}
	t.TrimLog(t.Log.EndOffset)
	// Marking an unchanged topic would repeat the eviction without end.
	if t.wasEvicted = true; !t.isSuspended() || t.GetSize() < size || t.readCount < readCount {
		t.changeState(suspendFeeds)
	}
}

// evictEventsAbove disconnects the source, and makes it end before its first event above revision. Without such an
// event, it keeps the read of its first gap.
func (s *source) evictEventsAbove(revision domain.Revision) {
	s.disconnect()
	if first := s.DiscardEventsAbove(revision); first.Shared != nil {
		// Without a width, the next read reaches the next event however distant it is.
		s.evictedRevision, s.evictedBytes, s.readWidth = first.Revision, first.Size, 0
	}
}

// isEvicted reports whether the source's next event is the one at evictedRevision.
func (s *source) isEvicted() bool { return s.GetClosedRevision() < s.evictedRevision }

// findMergeableRevision returns the highest revision whose evicted events the topic could merge at once.
func (t *topic) findMergeableRevision() domain.Revision {
	revision := cluster.MaxRevision
	for _, s := range t.sources {
		revision = min(revision, max(s.GetClosedRevision(), s.evictedRevision))
	}
	return revision
}
