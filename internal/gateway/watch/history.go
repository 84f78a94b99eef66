package watch

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// minBatchBytes is the decoded size of a batch at read-ahead level 0. Each level doubles it, up
	// to 1/batchBufferShare of Options.BufferBytes, and reads one more batch ahead.
	minBatchBytes     = 1 << 20
	maxReadAheadLevel = 4
	batchBufferShare  = 16
	// replayIdleTimeout is how long batches are kept for a watcher that sends nothing.
	replayIdleTimeout = 2 * time.Second
)

// history holds the parts of stored history that a topic's watchers are replaying. All watchers
// inside a batch share it. Batches are addressed by revision, so several are read at once.
type history struct {
	// batches are disjoint and ascending. There may be gaps between them.
	batches []*batch
	// readCount is the number of batches that are not loaded.
	readCount int
	// latest was loaded at latestTime. It is kept for watchers that resume at about the same revision.
	latest     *batch
	latestTime time.Duration

	needsTurn, isQueued bool
	// prefersNewest alternates, so that neither a long replay nor a series of short ones starves
	// the other watchers of the topic.
	prefersNewest bool
}

// replay is a watcher's state while it reads history. It is zero while the watcher is live.
type replay struct {
	// sample describes the batch that the watcher last sent from, at lastSendTime.
	sample       batchSample
	lastSendTime time.Duration
	// level rises after a batch that the watcher had to wait for, and otherwise falls after one that
	// the pace delayed.
	level               int
	hasWaited, wasPaced bool
}

func (h *Hub) hasSpareHistoryMemory() bool { return h.historyBytes < h.options.BufferBytes/4 }

// findBatch returns the index of the first batch that ends above position, and that batch if it
// also starts at or below position.
func (h *history) findBatch(position domain.Revision) (int, *batch) {
	index := sort.Search(len(h.batches), func(index int) bool { return h.batches[index].through > position })
	if index < len(h.batches) && h.batches[index].after <= position {
		return index, h.batches[index]
	}
	return index, nil
}

// findHistory returns the loaded batch that follows position, or requests it and returns nil.
func (w *watcher) findHistory() *eventLog {
	t, r := w.topic, &w.replay
	_, b := t.history.findBatch(w.position)
	if b == nil || !b.isLoaded() {
		r.hasWaited = true
		t.requestTurn()
		return nil
	}
	if r.sample != b.sample {
		if r.hasWaited {
			r.level = min(r.level+1, maxReadAheadLevel)
		} else if r.wasPaced {
			r.level = max(r.level-1, 1)
		}
		r.sample, r.hasWaited, r.wasPaced = b.sample, false, false
		t.requestTurn()
	}
	r.lastSendTime = t.hub.loop.GetTime()
	return &b.eventLog
}

// isReplaying reports whether the watcher is below the log and likely to need its next batch soon.
func (w *watcher) isReplaying(now time.Duration) bool {
	return w.state != stateLive && w.position < w.topic.log.after &&
		(w.state == stateBehind || (w.replay.level > 0 && now-w.replay.lastSendTime < replayIdleTimeout))
}

// planAwaitedBatch adds a batch for a watcher that waits without one. It returns nil if none does.
func (t *topic) planAwaitedBatch() *batch {
	history := &t.history
	var selected *watcher
	for _, w := range t.watchers {
		if w.state != stateBehind || w.position >= t.log.after || (selected != nil && (w.position > selected.position) != history.prefersNewest) {
			continue
		}
		if _, b := history.findBatch(w.position); b == nil {
			selected = w
		}
	}
	if selected == nil {
		return nil
	}
	history.prefersNewest = !history.prefersNewest
	return t.addBatch(selected.position, selected)
}

// planReadAhead adds the missing batch that is closest to its watcher. It returns nil if every
// watcher has as many batches ahead as its level.
func (t *topic) planReadAhead() *batch {
	now := t.hub.loop.GetTime()
	var selected *watcher
	selectedAfter, selectedDistance := domain.Revision(0), maxReadAheadLevel+1
	for _, w := range t.watchers {
		if w.replay.level == 0 || !w.isReplaying(now) {
			continue
		}
		after := w.position
		for distance := 0; distance <= w.replay.level && distance < selectedDistance && after < t.log.after; distance++ {
			_, b := t.history.findBatch(after)
			if b == nil {
				selected, selectedAfter, selectedDistance = w, after, distance
				break
			}
			after = b.through
		}
	}
	if selected == nil {
		return nil
	}
	return t.addBatch(selectedAfter, selected)
}

// addBatch inserts an unloaded batch that starts at after, which no batch may contain.
func (t *topic) addBatch(after domain.Revision, w *watcher) *batch {
	h, history, r := t.hub, &t.history, &w.replay
	targetBytes := int64(minBatchBytes)
	if h.hasSpareHistoryMemory() {
		targetBytes = max(min(minBatchBytes<<r.level, h.options.BufferBytes/batchBufferShare), minBatchBytes)
	}
	index, _ := history.findBatch(after)
	limit := domain.Revision(math.MaxInt64)
	if index < len(history.batches) {
		limit = history.batches[index].after
	}
	b := newBatch(after, limit, r.sample, targetBytes, len(t.sources))
	b.isUrgent = w.wasLive
	history.batches = slices.Insert(history.batches, index, b)
	h.historyBytes += b.size
	return b
}

// finishBatch resumes the watchers that wait for history. failure is nil if b has been loaded.
func (t *topic) finishBatch(b *batch, failure *wire.ChangesReply) {
	h := t.hub
	if failure == nil {
		t.history.latest, t.history.latestTime = b, h.loop.GetTime()
	} else {
		t.dropBatches(func(other *batch) bool { return other == b })
	}
	t.visitWatchers(func(w *watcher) {
		if failure != nil {
			w.replay = replay{}
		}
		switch {
		case w.state != stateBehind:
		case failure != nil && failure.Status == wire.StatusCompacted && w.position == b.after:
			w.expire(max(failure.CompactRevision, w.position+2))
		default:
			w.resume()
		}
	})
	if h.historyBytes > h.options.BufferBytes/2 {
		t.dropBatches((*batch).isLoaded)
	}
	t.requestTurn()
}

// trimHistory drops the batches that all replaying watchers have passed. Unless memory is
// plentiful, it also drops those that are beyond the read-ahead of every watcher.
func (t *topic) trimHistory() {
	h, history := t.hub, &t.history
	if len(history.batches) == 0 {
		return
	}
	now, reach := h.loop.GetTime(), maxReadAheadLevel+1
	if h.historyBytes < h.options.BufferBytes/8 {
		reach = len(history.batches)
	}
	for _, b := range history.batches {
		b.isNeeded = !b.isLoaded() || (b == history.latest && now-history.latestTime < logRetention)
	}
	for _, w := range t.watchers {
		if w.isReplaying(now) {
			index, _ := history.findBatch(w.position)
			for _, b := range history.batches[index:min(index+reach, len(history.batches))] {
				b.isNeeded = true
			}
		}
	}
	t.dropBatches(func(b *batch) bool { return !b.isNeeded })
}

// dropBatches removes the selected batches and cancels their reads.
func (t *topic) dropBatches(isSelected func(*batch) bool) {
	t.history.batches = slices.DeleteFunc(t.history.batches, func(b *batch) bool {
		if !isSelected(b) {
			return false
		}
		if b.task != nil {
			b.task.Cancel()
			b.releaseSlot()
		}
		if t.history.latest == b {
			t.history.latest = nil
		}
		t.hub.historyBytes -= b.size
		return true
	})
}
