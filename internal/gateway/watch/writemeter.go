package watch

import "time"

// writeCount is the size of all events that a topic had received from its feeds at time, including
// those that it never merged.
type writeCount struct {
	time      time.Duration
	byteCount int64
}

// getRateSince returns the mean bytes per second since start, over at least maintenanceInterval.
func (c writeCount) getRateSince(start writeCount) float64 {
	return float64(c.byteCount-start.byteCount) / max(c.time-start.time, maintenanceInterval).Seconds()
}

// writeMeter measures a topic's write rate in intervals of about logRetention.
type writeMeter struct {
	byteCount     int64
	intervalStart writeCount
	// rate is that of the last finished interval.
	rate float64
}

func (m *writeMeter) getCount(now time.Duration) writeCount { return writeCount{now, m.byteCount} }

// extrapolate assumes that writes have continued at the last rate.
func (m *writeMeter) extrapolate(now time.Duration) {
	m.byteCount = max(m.byteCount, m.intervalStart.byteCount+int64(m.rate*(now-m.intervalStart.time).Seconds()))
}

func (m *writeMeter) finishInterval(now time.Duration) {
	end := m.getCount(now)
	m.rate, m.intervalStart = end.getRateSince(m.intervalStart), end
}
