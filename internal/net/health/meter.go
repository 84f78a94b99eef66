package health

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
)

const (
	windowDuration = time.Second
	// The time between two measurements is random around meanInterval. A fixed one could stay in phase
	// with the period of a CPU or disk quota, and never see its stalls.
	meanInterval = 100 * time.Millisecond
	// idleMeanInterval applies while a node has no log writes, and is below the two limits. Each measurement costs it a wake-up.
	idleMeanInterval                      = 500 * time.Millisecond
	maxIdleLatency, maxIdleLargeValueRate = 3 * time.Millisecond, 1 << 10
)

// Log is the part of *rafthost.Host that a Meter uses.
type Log interface {
	// GetLogWrites returns the durations of all finished log writes, and the age of the current one.
	GetLogWrites() (finished measure.Histogram, currentAge time.Duration)
}

// Meter measures the latencies of one node. It belongs to the node's event loop.
type Meter struct {
	loop *eventloop.Loop
	view *cluster.View
	log  Log
	// logWrites is the histogram at the last measurement.
	logWrites measure.Histogram
	cpu, disk window
	// largeValueRate is a moving average, and largeValueBytes the total at the last measurement.
	largeValueRate, largeValueBytes int64
}

// StartMeter measures for as long as loop runs.
func StartMeter(loop *eventloop.Loop, view *cluster.View, log Log) *Meter {
	m := &Meter{loop: loop, view: view, log: log}
	loop.StartTask(func(task *eventloop.Task) {
		for {
			interval := meanInterval
			if m.IsIdle() {
				interval = idleMeanInterval
			}
			dueTime := loop.GetTime() + interval/2 + time.Duration(loop.Random.Int64N(int64(interval)))
			task.Sleep(dueTime - loop.GetTime())
			m.cpu.addLatency(loop.GetTime(), loop.GetTime()-dueTime)
			m.measureDisk()
			m.measureLargeValues()
		}
	})
	return m
}

// IsIdle reports whether the node has had no recent log writes, large values or pauses.
func (m *Meter) IsIdle() bool {
	now := m.loop.GetTime()
	return m.disk.getMean(now) == 0 && m.cpu.getMean(now) < maxIdleLatency && m.largeValueRate < maxIdleLargeValueRate
}

// GetSample returns the current latencies.
func (m *Meter) GetSample() Sample {
	now := m.loop.GetTime()
	state, nearest := m.view.GetState(), time.Duration(0)
	for _, peer := range ListPeers(state, m.loop.ID) {
		if path := &m.loop.GetPeer(peer).Direct; !path.IsSilent() && (nearest == 0 || path.RoundTrip < nearest) {
			nearest = path.RoundTrip
		}
	}
	sequencerLatency := GetMajorityLatency(m.loop, listSequencerNodes(state), getRoundTrip)
	return Sample{CPU: m.cpu.getMean(now), Disk: m.disk.getMean(now), Network: max(nearest, sequencerLatency), LargeValueRate: m.largeValueRate}
}

// measureDisk includes the current write. A disk with a quota finishes many writes quickly and then
// stalls, so the mean of the finished ones is far below what a request waits.
func (m *Meter) measureDisk() {
	finished, currentAge := m.log.GetLogWrites()
	if latency := max(finished.GetMeanSince(&m.logWrites), currentAge); latency > 0 {
		m.disk.addLatency(m.loop.GetTime(), latency)
	}
	m.logWrites = finished
}

// measureLargeValues averages over measurements rather than time, so the stall that a burst causes does not dilute the burst.
func (m *Meter) measureLargeValues() {
	const measurementCount = 30
	totalBytes := m.loop.ValueVerifier.LargeValueBytes.Load()
	m.largeValueRate += ((totalBytes-m.largeValueBytes)*int64(time.Second/meanInterval) - m.largeValueRate) / measurementCount
	m.largeValueBytes = totalBytes
}

type measurement struct{ expiryTime, latency time.Duration }

// window holds the measurements that have not expired.
type window []measurement

func (w *window) dropExpired(now time.Duration) {
	*w = slices.DeleteFunc(*w, func(m measurement) bool { return now > m.expiryTime })
}

func (w *window) addLatency(now, latency time.Duration) {
	w.dropExpired(now)
	*w = append(*w, measurement{now + windowDuration, latency})
}

// getMean returns zero only for an empty window.
func (w *window) getMean(now time.Duration) (mean time.Duration) {
	w.dropExpired(now)
	for _, m := range *w {
		mean += max(m.latency/time.Duration(len(*w)), 1)
	}
	return mean
}
