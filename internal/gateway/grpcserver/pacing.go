package grpcserver

import (
	"sync"
	"time"
)

// Waking a thread costs more than serving a request. The workers of a busy server therefore work in
// ticks, so that each wake-up, each post to the handler's consumer and each write covers many
// requests. journal/pacing.md has the measurements.
const (
	pacingWindow = 50 * time.Millisecond
	// The rates count the server's socket reads and responses per second. Below shortTickRate, a few
	// clients that wait for each response would lose more than the server saves.
	shortTickRate, shortTickInterval = 14_000, time.Millisecond
	longTickRate, longTickInterval   = 150_000, 2 * time.Millisecond
)

// loadMeter chooses the tick interval of all workers of a server. It is safe for concurrent use.
type loadMeter struct {
	mutex        sync.Mutex
	windowStart  time.Duration
	eventCount   int
	tickInterval time.Duration
}

// addEvents returns the tick interval, which is zero unless the server is busy.
func (m *loadMeter) addEvents(now time.Duration, count int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.eventCount += count
	if elapsed := now - m.windowStart; elapsed >= pacingWindow {
		switch rate := float64(m.eventCount) / elapsed.Seconds(); {
		case rate >= longTickRate:
			m.tickInterval = longTickInterval
		case rate >= shortTickRate:
			m.tickInterval = shortTickInterval
		default:
			m.tickInterval = 0
		}
		m.windowStart, m.eventCount = now, 0
	}
	return m.tickInterval
}

type workerPacer struct {
	// eventCount counts the events that the loadMeter has not seen.
	eventCount int
	// hasBacklog suppresses the next wait, because the last turn left input unread.
	hasBacklog bool
	lastTurn   time.Duration
	// isInBarrier is true from the sleep until lastTurn to the end of that turn's reading.
	isInBarrier bool
}

// waitForTick sleeps until the next tick if the server is busy, and reports whether it is. now is
// the time since an origin that all workers share.
func (p *workerPacer) waitForTick(meter *loadMeter, barrier *tickBarrier, now time.Duration) (isBusy bool) {
	interval := meter.addEvents(now, p.eventCount)
	if next := p.lastTurn.Truncate(interval) + interval; !p.hasBacklog && now < next {
		barrier.addWorker(next)
		time.Sleep(next - now)
		now, p.isInBarrier = next, true
	}
	p.lastTurn, p.eventCount, p.hasBacklog = now, 0, false
	return interval > 0
}

// finishReading must follow each waitForTick. It runs deliver, which may be nil, along with the other
// workers of the tick.
func (p *workerPacer) finishReading(barrier *tickBarrier, deliver func()) {
	if p.isInBarrier {
		barrier.finishWorker(p.lastTurn, deliver)
	} else {
		barrier.deliverNow(deliver)
	}
	p.isInBarrier = false
}
