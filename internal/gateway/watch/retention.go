package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The logs and the unmerged events of all topics share one limit. A topic keeps each event until its watchers have
// been sent it, as long as it holds no more than remains free. Beyond that it releases, in this order:
//
//  1. its oldest events, whose watchers continue in a topic of their own;
//  2. its feeds, until its first watcher has consumed what it holds;
//  3. all its events, if it is among the largest topics and the limit is nearly reached.
//
// A replay releases its feeds earlier. Only the last step makes a watcher's events cross the network twice.
const (
	// logRetention is how long a log keeps an event for new watchers, if memory allows.
	logRetention = time.Second
	// Topics are evicted when less than minFreeShare of the limit is free, until targetFreeShare is. They read
	// ahead only while readAheadFreeShare is.
	minFreeShare       = 1.0 / 8
	readAheadFreeShare = 1.0 / 6
	targetFreeShare    = 1.0 / 4
	// Whatever the limit is, suspended topics keep their replies while all events fit in minReplayBytes.
	minReplayBytes = 1 << 20
)

func (h *Hub) getFreeShare() float64 {
	return float64(h.eventMemory.GetHeadroom()) / float64(h.eventMemory.GetLimit())
}

func (h *Hub) hasSpareMemory() bool { return h.getFreeShare() > readAheadFreeShare }

// getSizeLimit returns the memory that remains free, or that an eviction would free.
func (t *topic) getSizeLimit() int64 {
	return max(t.hub.eventMemory.GetHeadroom(), int64(minFreeShare*float64(t.hub.eventMemory.GetLimit())))
}

func (t *topic) hasExcessEvents() bool { return t.GetSize() > t.getSizeLimit() }

// isLikelyToRetain reports whether the events after position are safe from the next calls of limitSize.
func (t *topic) isLikelyToRetain(position domain.Revision) bool {
	return t.Log.GetSizeAfter(position)+t.GetUnmergedBytes() <= max(t.hub.eventMemory.GetHeadroom(), 0)/2
}

// findWatcherOffsets returns the range of the log's offsets at which watchers continue. Without a watcher in or
// above the log, both are its end. Watchers that await a pass do not count.
func (t *topic) findWatcherOffsets() (lowest, highest int64, hasWatcher bool) {
	log := &t.Log
	minPosition, maxPosition := log.Through, log.After
	for _, w := range t.watchers {
		if position := w.getPosition(); position >= log.After && !w.awaitsPass() {
			minPosition, maxPosition, hasWatcher = min(minPosition, position), max(maxPosition, position), true
		}
	}
	return log.GetOffset(log.FindIndexAfter(minPosition)), log.GetOffset(log.FindIndexAfter(max(minPosition, maxPosition))), hasWatcher
}

func (t *topic) limitSize() {
	if t.hasExcessEvents() {
		lowest, highest, _ := t.findWatcherOffsets()
		for _, end := range [...]int64{lowest, highest} {
			// Trimming copies the remaining events, so it must free a fixed part of them.
			for t.hasExcessEvents() && end > t.Log.GetOffset(0)+t.Log.GetSize()/8 {
				t.TrimLog(min(t.Log.GetOffset(0)+t.GetSize()/4, end))
			}
		}
	}
	// The events of the feeds must leave memory for the log of a replay, or every watcher that is blocked once falls below it.
	if !t.isSuspended() && (t.hasExcessEvents() || (t.GetUnmergedBytes() > t.getSizeLimit()/2 && t.lastCurrentTime == 0 && t.hasGaps())) {
		t.hub.statistics.Suspensions++
		t.changeState(suspendFeeds)
	}
}

// trimBuffers updates the write rate, and drops the sent events that have been buffered for logRetention.
func (t *topic) trimBuffers(now time.Duration) {
	if now-t.writes.intervalStart.time < logRetention {
		return
	}
	t.writes.finishInterval(t.countWrites(now))
	lowest, _, _ := t.findWatcherOffsets()
	t.TrimLog(min(t.trimOffset, lowest))
	t.trimOffset = t.Log.EndOffset
	for _, attribute := range t.hints.attributes {
		attribute.trimRevisions(&t.Log)
	}
}
