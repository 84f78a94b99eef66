package grpcserver

import "time"

// Waking a thread costs more than serving a request. A busy worker therefore works in ticks, so
// that each wake-up, each post to the handler's consumer and each write covers many requests. All
// workers of a server share the same ticks. journal/pacing.md has the measurements.
const (
	tickInterval = time.Millisecond
	// A worker is busy after a window with at least busyEventCount socket reads and responses.
	pacingWindow   = 50 * time.Millisecond
	busyEventCount = 100
)

type workerPacer struct {
	windowStart time.Duration
	eventCount  int
	isBusy      bool
	// hasBacklog suppresses the next wait, because the last turn left input unread.
	hasBacklog bool
	lastTick   time.Duration
}

// waitForTick sleeps until the next tick if the worker is busy, and reports whether it is. now is
// the time since an origin that all workers share.
func (p *workerPacer) waitForTick(now time.Duration) bool {
	if elapsed := now - p.windowStart; elapsed >= pacingWindow {
		p.isBusy = time.Duration(p.eventCount)*pacingWindow >= busyEventCount*elapsed
		p.windowStart, p.eventCount = now, 0
	}
	if next := p.lastTick + tickInterval; p.isBusy && !p.hasBacklog && now < next {
		time.Sleep(next - now)
		now = next
	}
	p.lastTick, p.hasBacklog = now.Truncate(tickInterval), false
	return p.isBusy
}
