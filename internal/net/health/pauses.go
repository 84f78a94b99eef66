package health

import "time"

const (
	// A node is throttled once it has been paused for throttledExcess longer than it has run.
	throttledExcess = 1500 * time.Millisecond
	// maxCountedPause is below throttledExcess, so a single pause, which has ended when it is noticed, has no effect.
	maxCountedPause = 700 * time.Millisecond
)

// pauseDetector tells from the lateness of its ticks whether the process runs too rarely to serve clients. The table of
// peers cannot, because it advances only while the process runs.
type pauseDetector struct {
	tickTime time.Duration
	// excess sums the lateness of recent ticks beyond one tickInterval each, and mildExcess that beyond half of one.
	excess, mildExcess time.Duration
	// isThrottled holds from throttledExcess until excess has returned to zero.
	isThrottled bool
}

func (d *pauseDetector) recordTick(now time.Duration) {
	pause := min(now-d.tickTime-tickInterval, maxCountedPause)
	d.tickTime = now
	d.excess = min(max(d.excess+pause-tickInterval, 0), throttledExcess)
	d.mildExcess = min(max(d.mildExcess+pause-tickInterval/2, 0), 2*throttledExcess)
	d.isThrottled = d.excess == throttledExcess || (d.isThrottled && d.excess > 0)
}

func (d *pauseDetector) getMinScore() score {
	if d.isThrottled {
		return throttledScore
	}
	return 0
}

// getMaxScore is positive sooner and for longer than getMinScore, so about equally throttled gateways keep their clients.
func (d *pauseDetector) getMaxScore() score {
	if d.mildExcess >= maxCountedPause {
		return throttledScore
	}
	return 0
}
