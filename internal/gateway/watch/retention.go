package watch

import (
	"slices"
	"time"
)

const (
	// topicBufferShare is the fraction of Options.BufferBytes that one topic's log may always use,
	// and likewise its unmerged events.
	topicBufferShare = 8
	// logRetention is the shortest time for which a log keeps an event if memory allows.
	logRetention = time.Second
	// maxBacklogDuration bounds a backlog, in time at the topic's write rate. No pace applies to
	// buffered events, so it also bounds the burst that a client gets.
	maxBacklogDuration = 4 * time.Second
)

// getBacklogLimit returns the size up to which a busy topic may keep events that a watcher has yet to
// be sent, because reading them from history would transfer them a second time. otherBytes is the size
// of the other topics' buffers of the same kind. A backlog leaves one share of their limit unused.
func (t *topic) getBacklogLimit(otherBytes int64) int64 {
	budget := t.hub.options.BufferBytes
	return min(int64(t.writes.rate*maxBacklogDuration.Seconds()), budget/2-budget/topicBufferShare-otherBytes)
}

func (t *topic) hasTooManyUnmerged() bool {
	budget, totalBytes := t.hub.options.BufferBytes, t.hub.statistics.UnmergedBytes
	if t.unmergedBytes <= budget/topicBufferShare {
		return t.unmergedBytes > 0 && totalBytes > budget/2
	}
	// A shard that does not answer will resume with a gap, so a backlog would not avoid history reads.
	now := t.hub.loop.GetTime()
	return t.unmergedBytes > t.getBacklogLimit(totalBytes-t.unmergedBytes) ||
		slices.ContainsFunc(t.sources, func(s *source) bool { return now >= s.feed.outageTime })
}

// findBacklogOffset returns the lowest offset in the log that a watcher within the backlog limit
// has yet to send, or the log's end.
func (t *topic) findBacklogOffset() int64 {
	log := &t.log
	lowest, minOffset := log.endOffset, log.endOffset-t.getBacklogLimit(t.hub.statistics.BufferedBytes-log.getSize())
	for _, w := range t.watchers {
		if w.state == stateBlocked && w.position >= log.after {
			if offset := log.getOffset(log.findIndexAfter(w.position)); offset >= minOffset {
				lowest = min(lowest, offset)
			}
		} else if w.wasLive && w.isReplaying(t.hub.loop.GetTime()) {
			// Otherwise its gap would grow at the write rate, and close only if history arrived faster than that.
			lowest = min(lowest, minOffset)
		}
	}
	return lowest
}

func (t *topic) trimLog(offset int64) { t.hub.statistics.BufferedBytes -= t.log.trimToOffset(offset) }

func (t *topic) limitLogSize() {
	budget, size := t.hub.options.BufferBytes, t.log.getSize()
	share := budget / topicBufferShare
	offset := t.log.endOffset - min(size, share)/2
	if t.hub.statistics.BufferedBytes > budget/2 {
		t.trimLog(offset)
	} else if size > share {
		// Trimming copies the remaining events, so it waits until it frees a quarter of share.
		if offset = min(offset, t.findBacklogOffset()); offset-t.log.getOffset(0) >= share/4 {
			t.trimLog(offset)
		}
	}
}

// trimBuffers updates the write rate, and drops the events that have been buffered for logRetention
// unless they are part of a backlog.
func (t *topic) trimBuffers(now time.Duration) {
	if now-t.writes.intervalStart.time < logRetention {
		return
	}
	t.writes.finishInterval(now)
	t.trimLog(min(t.trimOffset, t.findBacklogOffset()))
	t.trimOffset = t.log.endOffset
	t.trimHistory()
}
