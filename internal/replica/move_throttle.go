package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// A move's scan yields to other traffic. Both leaders measure the latency of a commit, and the
// destination adjusts the scan's rate: down by a factor if either latency
// is well above what it is at the minimum rate, and otherwise up. The minimum rate makes
// every move finish. journal/move-throttle.md has the measurements.
const (
	minBytesPerSecond     = 4 << 20
	initialBytesPerSecond = 16 << 20
	bytesPerSecondStep    = 1 << 20
	throttleGrowthFactor  = 1.1
	throttleBackoffFactor = 0.8
	// The scan slows only if a commit takes over toleratedLatency, which is half of the SLO for writes.
	toleratedLatency = 25 * time.Millisecond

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
func (e *moveEnvironment) probeCommitLatency() time.Duration {
	probe, now := &e.probe, e.loop.GetTime()
	if e.getRequestRate() < minProtectedRate {
		return 0
	}
	if !probe.isPending && now-probe.startTime >= latencyProbeInterval {
		probe.startTime = now
		probe.isPending = e.proposals.propose(&writesCommand{}, func(*applyResult) {
			probe.isPending, probe.lastLatency = false, e.loop.GetTime()-now
		})
	}
	if probe.isPending {
		return max(probe.lastLatency, now-probe.startTime, 1)
	}
	return max(probe.lastLatency, 1)
}

// scanThrottle paces the scan of one incoming move.
type scanThrottle struct {
	// limit is in bytes per second, and has a signal for each leader. rate is its last value.
	limit  *flowcontrol.AdaptiveLimit
	rate   float64
	bucket flowcontrol.TokenBucket
	// dueTime is when the next step is allowed, or zero before the first.
	dueTime time.Duration
}

// newScanThrottle returns a throttle of at most bytesPerSecond. Zero selects the highest rate.
func newScanThrottle(bytesPerSecond int64, now time.Duration) *scanThrottle {
	maxRate := float64(bytesPerSecond)
	if bytesPerSecond == 0 {
		maxRate = maxScanBytes / scanInterval.Seconds()
	}
	minRate := min(maxRate, minBytesPerSecond)
	return &scanThrottle{rate: minRate, limit: flowcontrol.NewAdaptiveLimit(flowcontrol.AdaptiveOptions{
		Min: minRate, Initial: min(maxRate, initialBytesPerSecond), Resting: maxRate, Max: maxRate,
		BackoffFactor: throttleBackoffFactor, GrowthFactor: throttleGrowthFactor, GrowthStep: bytesPerSecondStep,
		ToleratedLatency: toleratedLatency, MinSampleCount: 1,
	}, 2, now)}
}

// getDelay returns the time until the next export is allowed.
func (t *scanThrottle) getDelay(now time.Duration) time.Duration {
	t.bucket.Refill(now, t.rate)
	delay := t.bucket.GetDelay(t.rate)
	if delay > 0 {
		t.dueTime = now + delay
	}
	return delay
}

// reserveScanBytes returns the size of the next scan step, and charges it.
func (t *scanThrottle) reserveScanBytes(now time.Duration) int {
	// At most maxOpenExportCount chunks arrive per round trip. A step that had to wait for that covers the wait too.
	waitTime := min(max(now-cmp.Or(t.dueTime, now)-idleInterval, 0), time.Second)
	scanBytes := int(min(1+t.rate*(scanInterval+waitTime).Seconds(), maxScanBytes))
	// A late wake-up is made up for, up to idleInterval.
	t.bucket.Capacity = t.rate * idleInterval.Seconds()
	t.bucket.Refill(now, t.rate)
	t.bucket.Take(min(float64(scanBytes), 1+t.rate*scanInterval.Seconds()))
	t.dueTime = now + t.bucket.GetDelay(t.rate)
	return scanBytes
}

// chargeBytes delays the next export. A negative byteCount is a refund.
func (t *scanThrottle) chargeBytes(byteCount int64) { t.bucket.Take(float64(byteCount)) }

// recordLatencies takes the results of probeCommitLatency on both leaders.
func (t *scanThrottle) recordLatencies(now, source, destination time.Duration) {
	for index, latency := range [...]time.Duration{source, destination} {
		if latency > 0 {
			t.limit.AddSample(now, index, latency)
		}
	}
	t.rate = t.limit.GetLimit(now)
	t.limit.RecordUsage(t.rate, true)
}
