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

// countWrites assumes that the writes of a suspended topic continue at their last rate.
func (t *topic) countWrites(now time.Duration) writeCount {
	m := &t.writes
	if t.isSuspended {
		m.byteCount = max(m.byteCount, m.intervalStart.byteCount+int64(m.rate*(now-m.intervalStart.time).Seconds()))
	}
	return writeCount{now, m.byteCount}
}

func (m *writeMeter) finishInterval(end writeCount) {
	m.rate, m.intervalStart = end.getRateSince(m.intervalStart), end
}
