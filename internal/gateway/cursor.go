package gateway

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// nextPageTimeout is how long prefetched pages are kept after a response.
	nextPageTimeout = 5 * time.Second
	// The cursor is then kept as long as its list has taken, up to maxCursorRetention, for the watch
	// that follows the list.
	maxCursorRetention = time.Minute
	maxCursorCount     = 4096
	// A list counts as under way for activeListTimeout after a scan.
	activeListTimeout = time.Second
	// Many clients read only a first page. The others return within about secondPageFactor times its duration.
	secondPageFactor = 4
	// maxCursorsPerKey bounds the search for the cursor of a page.
	maxCursorsPerKey = 16
	// getListRate exceeds the speed of a list by at most maxMeasuredSpeedup, or by maxEstimatedSpeedup if it has to
	// assume that other gateways were as slow as this one.
	maxMeasuredSpeedup, maxEstimatedSpeedup = 30.0, 3.0
)

// cursorKey is what all pages of a list and its watch have in common. They may use different connections.
type cursorKey struct {
	end      string
	revision domain.Revision
}

// cursor follows a client's way through a list, of which this gateway may serve only some pages. It affects
// speed, never a result.
type cursor struct {
	// remainingCount is the number of keys after the last response, and initialCount the number before the first.
	remainingCount, initialCount int64
	startTime                    time.Duration
	// These fields sum this gateway's responses. waitTime is how long the client waited for whole pages, or for the first chunk of a stream.
	servedCount, servedBytes int64
	waitTime                 time.Duration

	prefetcher prefetcher
	timer      *eventloop.Timer
}

// cursorTable holds the cursors of recent lists.
type cursorTable struct {
	loop    *eventloop.Loop
	cursors map[cursorKey][]*cursor
	count   int
	// activeUntil has the cursors of lists that are still long, with the time at which each counts as abandoned.
	activeUntil map[*cursor]time.Duration
	// A list of longestCount keys was under way at longestTime.
	longestCount int64
	longestTime  time.Duration
}

// recordResponse runs when r has sent its last chunk, which ends with lastKey.
func (t *cursorTable) recordResponse(r *listReader, lastKey string) {
	key := cursorKey{r.request.Span.End, r.snapshot}
	c := t.findCursor(key, r)
	if c == nil {
		return
	}
	if !r.request.IsStream {
		r.cursor = c
	}
	skippedCount := c.remainingCount - r.count
	c.remainingCount = r.count - r.readCount
	c.servedCount, c.servedBytes, c.waitTime = c.servedCount+r.readCount, c.servedBytes+r.readBytes, c.waitTime+r.waitTime
	switch {
	case c.remainingCount < t.loop.Tuning.Lists.LongPageCount*r.readCount:
		delete(t.activeUntil, c) // The last pages may go to other gateways.
	case r.request.Revision > 0:
		t.activeUntil[c] = t.loop.GetTime() + nextPageTimeout
	default:
		t.activeUntil[c] = t.loop.GetTime() + min(secondPageFactor*(t.loop.GetTime()-r.startTime), activeListTimeout)
	}
	c.timer.Stop()
	c.timer = t.loop.RunAfter(nextPageTimeout, func() {
		delete(t.activeUntil, c)
		c.prefetcher.closePagesBefore(0)
		c.timer = t.loop.RunAfter(min(t.loop.GetTime()-nextPageTimeout-c.startTime, maxCursorRetention), func() { t.removeCursor(key, c) })
	})
	c.prefetcher.recordPage(r, skippedCount)
	if c.servedCount >= int64(t.loop.Tuning.Lists.MinConsecutivePages)*r.readCount {
		c.prefetcher.startPages(r, lastKey)
	}
}

// estimateSpan returns about the number of keys in the span of a pinned request and their mean size, or zeros.
func (t *cursorTable) estimateSpan(request ListRequest) (count, keyBytes int64) {
	for _, c := range t.cursors[cursorKey{request.Span.End, request.Revision}] {
		count, keyBytes = max(count, c.remainingCount), max(keyBytes, c.servedBytes/c.servedCount)
	}
	return count, keyBytes
}

// rankList records that l is under way, and reports whether it has priority: it is long, and has at least a quarter of the keys of
// the longest list. Its pages are sequential, so a storm ends no sooner than the sum of their latencies.
func (t *cursorTable) rankList(l *List) (hasPriority bool) {
	if !l.isLong() {
		return false
	}
	keyCount := l.spanCount
	for _, c := range t.cursors[cursorKey{l.request.Span.End, l.request.Revision}] {
		keyCount = max(keyCount, c.initialCount)
	}
	if now := t.loop.GetTime(); keyCount >= t.longestCount || now-t.longestTime > activeListTimeout {
		t.longestCount, t.longestTime = keyCount, now
	}
	return t.hasPriority(keyCount)
}

func (t *cursorTable) hasPriority(keyCount int64) bool { return 4*keyCount >= t.longestCount }

// countActiveLists counts the long lists that are under way, through any gateway.
func (t *cursorTable) countActiveLists() (ordinaryCount, priorityCount int) {
	now := t.loop.GetTime()
	for c, endTime := range t.activeUntil {
		switch {
		case now >= endTime:
		case t.hasPriority(c.initialCount):
			priorityCount++
		default:
			ordinaryCount++
		}
	}
	return ordinaryCount, priorityCount
}

// findCursor returns the nearest cursor before the response of r, or a new one. It returns nil for a list
// that is too small to need one, and if the table is full.
func (t *cursorTable) findCursor(key cursorKey, r *listReader) (nearest *cursor) {
	for _, c := range t.cursors[key] {
		if r.request.Revision > 0 && c.remainingCount >= r.count && (nearest == nil || c.remainingCount < nearest.remainingCount) {
			nearest = c
		}
	}
	thresholds := t.loop.Tuning.Lists
	isLarge := r.readBytes > thresholds.MaxPageBytes || (r.readCount < r.count && r.readCount > thresholds.SmallKeyCount)
	if nearest == nil && isLarge && t.count < maxCursorCount && len(t.cursors[key]) < maxCursorsPerKey && len(key.end) <= maxCachedSpanBytes {
		nearest = &cursor{remainingCount: r.count, initialCount: r.count, startTime: r.requestTime}
		t.cursors[key] = append(t.cursors[key], nearest)
		t.count++
	}
	return nearest
}

func (t *cursorTable) removeCursor(key cursorKey, removed *cursor) {
	t.count--
	t.cursors[key] = slices.DeleteFunc(t.cursors[key], func(c *cursor) bool { return c == removed })
	if len(t.cursors[key]) == 0 {
		delete(t.cursors, key)
	}
}

// getListRate implements watch.Options.GetListRate. It divides the bytes that the client has passed, through
// any gateway, by the time in which it was not waiting for a response.
func (t *cursorTable) getListRate(span keyspace.Span, revision domain.Revision) (lowestRate float64) {
	for _, c := range t.cursors[cursorKey{span.End, revision}] {
		scale := float64(c.initialCount-c.remainingCount) / float64(c.servedCount)
		seconds := max(t.loop.GetTime()-c.startTime, time.Millisecond).Seconds()
		maxSpeedup := maxMeasuredSpeedup
		if scale > 1 {
			maxSpeedup = maxEstimatedSpeedup
		}
		rate := scale * float64(c.servedBytes) / max(seconds-scale*c.waitTime.Seconds(), seconds/maxSpeedup)
		if lowestRate == 0 || rate < lowestRate {
			lowestRate = rate
		}
	}
	return lowestRate
}
