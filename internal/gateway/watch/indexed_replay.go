package watch

// An indexed replay is a topic for one resumed watcher, whose shards read only the keys that an index proposes for its hint.
// Its cost follows the number of those keys, and not the age of the watch or the write rate of the span.
//
// It opens in stateSuspended, and is deferred for good once its log has reached the revision of its opening, or a shard has
// declined a read. The watcher then reads the rest of the log, and continues in a shared topic.
//
// Invariant: its log lacks events that other watchers need, so it is never in Hub.topicsBySpan, from which they select topics.

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
)

// maxIndexedReplayRate limits the indexed replays per second, and in a burst. One costs about 3 ms of CPU, so the thousands of
// watchers of a restarted API server are faster in a shared replay. See journal/selector-hints.md.
const maxIndexedReplayRate = 128

func (t *topic) isIndexedReplay() bool { return t.hint != nil }

func (h *Hub) hasIndex(span keyspace.Span, hint *selector.Hint) bool {
	return slices.ContainsFunc(h.state.ListIndexes(), func(index domain.Index) bool {
		return slices.ContainsFunc(hint.Requirements, func(requirement selector.Requirement) bool { return index.CanServe(span, &requirement) })
	})
}

// openHintedReplay is openReplay for a watcher with hint.
func (h *Hub) openHintedReplay(span keyspace.Span, position domain.Revision, hint *selector.Hint) (t *topic, isPass bool) {
	h.indexedReplays.Refill(h.loop.GetTime(), maxIndexedReplayRate)
	if h.indexedReplays.GetDelay(maxIndexedReplayRate) > 0 || span == keyspace.NewKeySpan(span.Start) ||
		h.findServingTopic(span, position) != nil || h.admission.lacksSourceMemory(span) || !h.hasIndex(span, hint) {
		return h.openReplay(span, position)
	}
	h.indexedReplays.Take(1)
	t = h.createTopic(span, position)
	t.hint, t.state = hint, stateSuspended
	t.RaiseTarget(t.admission.revision)
	t.attachSources()
	return t, false
}

// finishIndexedReplay takes the steps that are due at the end of the replay.
func (t *topic) finishIndexedReplay() {
	if !t.isDeferred() && t.Log.Through >= t.admission.revision {
		t.changeState(deferSources)
	}
	if t.awaitsSources() {
		t.watchers[0].moveToReplay()
	}
}
