package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// A suspended topic counts the events of its feeds for writeSampleDuration, at most once in writeSampleInterval.
const writeSampleDuration, writeSampleInterval = 500 * time.Millisecond, 3 * time.Second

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

// writeSample measures the write rate of a suspended topic, which may have lost its feeds before it had a rate.
type writeSample struct {
	// isNeeded is true if the pace has delayed a watcher since the last sample. The link then has spare capacity.
	isNeeded bool
	// counter is set during a sample. It has no watchers, and its sources retain no event.
	counter   *topic
	startTime time.Duration
	// addedRate is what the last sample has added to the rate from before the suspension.
	addedRate float64
}

// sampleWrites starts or finishes a sample.
func (t *topic) sampleWrites(now time.Duration) {
	switch sample := &t.sample; {
	case !t.isSuspended() || t.isDeferred():
		sample.closeCounter()
		*sample = writeSample{}
	case sample.counter != nil && now-sample.startTime >= writeSampleDuration:
		t.writes.intervalStart = t.countWrites(now)
		baseRate := t.writes.rate - sample.addedRate
		t.writes.rate = max(baseRate, sample.counter.countWrites(now).getRateSince(writeCount{time: sample.startTime}))
		sample.addedRate, sample.isNeeded = t.writes.rate-baseRate, false
		sample.closeCounter()
	case sample.isNeeded && (sample.startTime == 0 || now-sample.startTime >= writeSampleInterval):
		sample.startTime = now
		sample.counter = &topic{hub: t.hub, span: t.span, Merger: t.hub.events.NewMerger(cluster.MaxRevision)}
		sample.counter.attachSources()
	}
}

func (s *writeSample) closeCounter() {
	if s.counter != nil {
		s.counter.releaseMemory()
		s.counter = nil
	}
}

// countWrites assumes that the writes of a suspended topic continue at their last rate.
func (t *topic) countWrites(now time.Duration) writeCount {
	m := &t.writes
	if t.isSuspended() {
		m.byteCount = max(m.byteCount, m.intervalStart.byteCount+int64(m.rate*(now-m.intervalStart.time).Seconds()))
	}
	return writeCount{now, m.byteCount}
}

func (m *writeMeter) finishInterval(end writeCount) {
	m.rate, m.intervalStart = end.getRateSince(m.intervalStart), end
}
