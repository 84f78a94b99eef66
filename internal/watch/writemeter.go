package watch

import (
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// maxBusyIntervalCount covers 30 minutes of intervals, which is the default of min_retention.
const maxBusyIntervalCount = int(30 * time.Minute / logRetention)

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

// writeInterval states that the revisions in (after, through] arrived at rate bytes per second.
type writeInterval struct {
	after, through wire.Revision
	endTime        time.Duration
	rate           float64
}

// writeMeter measures a topic's write rate in intervals of about logRetention.
type writeMeter struct {
	byteCount     int64
	intervalStart writeCount
	// current is the open interval. Its after is zero until the topic's first event.
	current writeInterval
	// rate is that of the last finished interval.
	rate float64
	// busyIntervals are disjoint and ascending.
	busyIntervals []writeInterval
}

func (m *writeMeter) getCount(now time.Duration) writeCount { return writeCount{now, m.byteCount} }

func (m *writeMeter) addEvent(event sizedEvent) {
	if m.current.through == 0 {
		m.current.after = event.revision - 1
	}
	m.byteCount += event.size
	m.current.through = max(m.current.through, event.revision)
}

// finishInterval updates rate, and keeps the interval if that exceeds minBusyRate.
func (m *writeMeter) finishInterval(now time.Duration, minBusyRate float64) {
	end := m.getCount(now)
	m.rate, m.intervalStart = end.getRateSince(m.intervalStart), end
	if m.rate > minBusyRate {
		m.current.endTime, m.current.rate = now, m.rate
		m.busyIntervals = append(m.busyIntervals[max(len(m.busyIntervals)+1-maxBusyIntervalCount, 0):], m.current)
	}
	m.current = writeInterval{after: m.current.through, through: m.current.through}
}

// findBusyInterval returns the interval that contains the revision after position, or zero.
func (m *writeMeter) findBusyInterval(position wire.Revision) writeInterval {
	index := sort.Search(len(m.busyIntervals), func(index int) bool { return m.busyIntervals[index].through > position })
	if index == len(m.busyIntervals) || m.busyIntervals[index].after > position {
		return writeInterval{}
	}
	return m.busyIntervals[index]
}
