package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/measure"
)

// A move's scan yields to other traffic. Both leaders measure the latency of a commit, and the
// destination adjusts the scan's rate once per throttleInterval: down by a factor if either latency
// is well above what it is at the minimum rate, and otherwise up by a step. The minimum rate makes
// every move finish. journal/move-protocol.md has the measurements.
const (
	throttleInterval      = 100 * time.Millisecond
	minBytesPerSecond     = 4 << 20
	bytesPerSecondStep    = 1 << 20
	throttleBackoffFactor = 0.7
	// The scan slows only if a commit takes over toleratedLatency, which leaves room within the SLO for reads.
	toleratedLatency = 12 * time.Millisecond
	// The first baselineIntervalCount of every baselinePeriod intervals run at the minimum rate. Without
	// that, the latency that the scan causes would become its own baseline.
	baselineIntervalCount = 4
	baselinePeriod        = 50

	// Below minProtectedRate requests per second, a node's latency does not slow a move.
	minProtectedRate     = 100
	latencyProbeInterval = 20 * time.Millisecond
)

// latencyProbe times empty entries through the leader's log.
type latencyProbe struct {
	startTime   time.Duration
	isPending   bool
	lastLatency time.Duration
}

// probeCommitLatency returns the recent latency of a write, or zero if the node has no traffic.
func (l *leader) probeCommitLatency() time.Duration {
	probe, now := &l.copier.probe, l.loop.GetTime()
	if l.service.pacer.rate < minProtectedRate {
		return 0
	}
	if !probe.isPending && now-probe.startTime >= latencyProbeInterval {
		probe.startTime = now
		probe.isPending = l.propose(&writesCommand{}, func(*applyResult) {
			probe.isPending, probe.lastLatency = false, l.loop.GetTime()-now
		})
	}
	if probe.isPending {
		return max(probe.lastLatency, now-probe.startTime, 1)
	}
	return max(probe.lastLatency, 1)
}

// scanThrottle paces the scan of one incoming move.
type scanThrottle struct {
	// The rates are in bytes per second, and minRate <= rate <= allowedRate <= maxRate. rate is
	// below allowedRate only while the baselines are measured.
	rate, allowedRate, minRate, maxRate float64
	// nextTime is the earliest time of the next export.
	nextTime time.Duration

	source, destination measure.CongestionMonitor
	intervalEnd         time.Duration
	// busyIntervalCount is the number of consecutive intervals in which either node had traffic.
	busyIntervalCount int
}

// newScanThrottle returns a throttle of at most bytesPerSecond. Zero selects the highest rate.
func newScanThrottle(bytesPerSecond int64, now time.Duration) *scanThrottle {
	maxRate := float64(bytesPerSecond)
	if bytesPerSecond == 0 {
		maxRate = maxScanBytes / scanInterval.Seconds()
	}
	minRate := min(maxRate, minBytesPerSecond)
	return &scanThrottle{rate: minRate, allowedRate: minRate, minRate: minRate, maxRate: maxRate, nextTime: now}
}

// reserveScanBytes returns the size of the next scan step, and charges it.
func (t *scanThrottle) reserveScanBytes(now time.Duration) int {
	scanBytes := int(min(1+t.rate*scanInterval.Seconds(), maxScanBytes))
	// A late wake-up is made up for, up to idleInterval.
	t.nextTime = max(t.nextTime, now-idleInterval)
	t.chargeBytes(int64(scanBytes))
	return scanBytes
}

// chargeBytes delays the next export. A negative byteCount is a refund.
func (t *scanThrottle) chargeBytes(byteCount int64) {
	t.nextTime += time.Duration(float64(byteCount) / t.rate * float64(time.Second))
}

// recordLatencies takes the results of probeCommitLatency on both leaders.
func (t *scanThrottle) recordLatencies(now, source, destination time.Duration) {
	t.source.AddSample(source)
	t.destination.AddSample(destination)
	if t.intervalEnd == 0 && source+destination > 0 {
		t.intervalEnd = now + throttleInterval
	}
	if now < t.intervalEnd {
		return
	}
	t.intervalEnd = now + throttleInterval
	isIdle, isAtMinimumRate := t.source.Peak+t.destination.Peak == 0, t.rate == t.minRate
	isSourceCongested := t.source.FinishInterval(toleratedLatency, isAtMinimumRate)
	isDestinationCongested := t.destination.FinishInterval(toleratedLatency, isAtMinimumRate)
	if isIdle {
		t.rate, t.allowedRate, t.busyIntervalCount = t.maxRate, t.maxRate, 0
		return
	}
	switch {
	case t.busyIntervalCount%baselinePeriod < baselineIntervalCount:
	case isSourceCongested || isDestinationCongested:
		t.allowedRate = max(t.allowedRate*throttleBackoffFactor, t.minRate)
	default:
		t.allowedRate = min(t.allowedRate+bytesPerSecondStep, t.maxRate)
	}
	t.busyIntervalCount++
	if t.rate = t.allowedRate; t.busyIntervalCount%baselinePeriod < baselineIntervalCount {
		t.rate = t.minRate
	}
}
