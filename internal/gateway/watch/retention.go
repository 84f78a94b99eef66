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
// Only the last step makes a watcher's events cross the network twice.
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

func (h *Hub) getEventLimit() int64 { return h.options.BufferBytes * 5 / 4 }

func (h *Hub) getFreeBytes() int64 {
	return h.getEventLimit() - h.getUsedBytes()
}

func (h *Hub) getUsedBytes() int64 { return h.statistics.BufferedBytes + h.statistics.UnmergedBytes }

func (h *Hub) getFreeShare() float64 { return float64(h.getFreeBytes()) / float64(h.getEventLimit()) }

func (h *Hub) hasSpareMemory() bool { return h.getFreeShare() > readAheadFreeShare }

func (t *topic) getSize() int64 { return t.log.getSize() + t.unmergedBytes }

// hasExcessEvents reports whether the topic holds more than remains free, also after an eviction.
func (t *topic) hasExcessEvents() bool {
	return t.getSize() > max(t.hub.getFreeBytes(), int64(minFreeShare*float64(t.hub.getEventLimit())))
}

// isLikelyToRetain reports whether the events after position are safe from the next calls of limitSize.
func (t *topic) isLikelyToRetain(position domain.Revision) bool {
	return t.log.getSizeAfter(position)+t.unmergedBytes <= max(t.hub.getFreeBytes(), 0)/2
}

// findWatcherOffsets returns the range of the log's offsets at which watchers continue. Without a watcher in or
// above the log, both are its end.
func (t *topic) findWatcherOffsets() (lowest, highest int64, hasWatcher bool) {
	log := &t.log
	minPosition, maxPosition := log.through, log.after
	for _, w := range t.watchers {
		if position := w.getPosition(); position >= log.after {
			minPosition, maxPosition, hasWatcher = min(minPosition, position), max(maxPosition, position), true
		}
	}
	return log.getOffset(log.findIndexAfter(minPosition)), log.getOffset(log.findIndexAfter(max(minPosition, maxPosition))), hasWatcher
}

func (t *topic) trimLog(offset int64) { t.hub.statistics.BufferedBytes -= t.log.trimToOffset(offset) }

func (t *topic) limitSize() {
	if !t.hasExcessEvents() {
		return
	}
	_, highest, _ := t.findWatcherOffsets()
	// Trimming copies the remaining events, so it must free a fixed part of them.
	for t.hasExcessEvents() && highest > t.log.getOffset(0)+t.log.getSize()/8 {
		t.trimLog(min(t.log.getOffset(0)+t.getSize()/4, highest))
	}
	if t.hasExcessEvents() && !t.isSuspended {
		t.hub.statistics.Suspensions++
		t.setSuspended(true)
	}
}

// trimBuffers updates the write rate, and drops the sent events that have been buffered for logRetention.
func (t *topic) trimBuffers(now time.Duration) {
	if now-t.writes.intervalStart.time < logRetention {
		return
	}
	t.writes.finishInterval(t.countWrites(now))
	lowest, _, _ := t.findWatcherOffsets()
	t.trimLog(min(t.trimOffset, lowest))
	t.trimOffset = t.log.endOffset
}
