package flowcontrol

import "time"

const (
	// AdjustmentInterval is the time between two changes of an AdaptiveLimit.
	AdjustmentInterval = 100 * time.Millisecond
	// congestionFactor is the ratio of mean latency to baseline that counts as congestion.
	congestionFactor = 1.5
	// The limit is at its minimum for baselineDuration, at most once per BaselinePeriod, after it has fallen
	// or the mean latency was above slowFactor times the tolerated one. Without that, the latency that the
	// work causes would become its own baseline.
	baselineDuration = 4 * AdjustmentInterval
	slowFactor       = 4
	// BaselinePeriod is the shortest time between two measurements of the baseline.
	BaselinePeriod = 50 * AdjustmentInterval
)

// AdaptiveOptions configure an AdaptiveLimit. The unit of the limit is the caller's.
type AdaptiveOptions struct {
	// Min is positive, so that the work always finishes.
	Min, Initial, Max float64
	// A limit that delays no work falls to twice its use or to Resting, so that new work does not start
	// with a burst.
	Resting float64
	// After each interval, the limit is multiplied by BackoffFactor if requests were delayed. Otherwise, if it
	// delayed work, it is multiplied by GrowthFactor and raised by GrowthStep.
	BackoffFactor, GrowthFactor, GrowthStep float64
	// Requests count as delayed only if one took over ToleratedLatency.
	ToleratedLatency time.Duration
	// An interval with fewer than MinSampleCount samples has no requests to protect, and sets the limit to Max.
	MinSampleCount int
}

// AdaptiveLimit bounds background work by the latency of other requests. It compares that with a baseline,
// which is their latency while the work is at its minimum, so latency of another cause does not slow the work.
type AdaptiveLimit struct {
	options AdaptiveOptions
	// limit is between options.Min and options.Max. It does not apply before baselineEnd.
	limit                         float64
	baselineEnd, nextBaselineTime time.Duration
	signals                       []latencySignal
	// usage and isLimiting are the arguments of the last RecordUsage.
	usage      float64
	isLimiting bool

	// These fields describe the interval that ends at intervalEnd.
	intervalEnd time.Duration
	peakUsage   float64
	wasLimiting bool
}

// latencySignal is one source of samples.
type latencySignal struct {
	// peak, sum and sampleCount describe the current interval.
	peak, sum   time.Duration
	sampleCount int
	// baseline is the moving average of the means of the intervals at the minimum.
	baseline time.Duration
}

// NewAdaptiveLimit returns a limit that protects signalCount kinds of requests, each with its own baseline.
func NewAdaptiveLimit(options AdaptiveOptions, signalCount int, now time.Duration) *AdaptiveLimit {
	return &AdaptiveLimit{options: options, limit: options.Initial, signals: make([]latencySignal, signalCount), intervalEnd: now + AdjustmentInterval}
}

// GetLimit returns the limit at now.
func (l *AdaptiveLimit) GetLimit(now time.Duration) float64 {
	l.advance(now)
	if now < l.baselineEnd {
		return l.options.Min
	}
	return l.limit
}

// AddSample records the latency of one request.
func (l *AdaptiveLimit) AddSample(now time.Duration, signalIndex int, latency time.Duration) {
	s := &l.signals[signalIndex]
	s.peak, s.sum, s.sampleCount = max(s.peak, latency), s.sum+latency, s.sampleCount+1
	l.advance(now)
}

// RecordUsage records how much of the limit the work uses from now on, and whether more work waits.
func (l *AdaptiveLimit) RecordUsage(usage float64, isLimiting bool) {
	l.usage, l.isLimiting = usage, isLimiting
	l.peakUsage, l.wasLimiting = max(l.peakUsage, usage), l.wasLimiting || isLimiting
}

// advance ends the current interval if it is due.
func (l *AdaptiveLimit) advance(now time.Duration) {
	if now < l.intervalEnd {
		return
	}
	o, sampleCount := &l.options, 0
	for _, s := range l.signals {
		sampleCount += s.sampleCount
	}
	isIdle, isAtMinimum := sampleCount < o.MinSampleCount, l.peakUsage <= o.Min
	isCongested, isSlow := l.evaluateSignals(isAtMinimum && !isIdle)
	switch {
	case isIdle:
		l.limit, l.baselineEnd = o.Max, 0
	case l.intervalEnd <= l.baselineEnd+AdjustmentInterval/2:
		// The interval measured the baseline, and says nothing about the limit.
	case isCongested && !isAtMinimum:
		l.limit = max(o.BackoffFactor*min(l.limit, l.peakUsage), o.Min)
	case l.wasLimiting && !isCongested:
		l.limit = min(o.GrowthFactor*l.limit+o.GrowthStep, o.Max)
	case !l.wasLimiting:
		l.limit = min(l.limit, max(2*l.peakUsage, o.Resting))
	}
	if (isCongested || isSlow) && !isAtMinimum && !isIdle && now >= l.nextBaselineTime {
		l.baselineEnd, l.nextBaselineTime = now+baselineDuration, now+BaselinePeriod
	}
	l.intervalEnd, l.peakUsage, l.wasLimiting = now+AdjustmentInterval, l.usage, l.isLimiting
}

// evaluateSignals consumes the samples of the interval. Peaks alone are too noisy to show congestion.
func (l *AdaptiveLimit) evaluateSignals(isBaseline bool) (isCongested, isSlow bool) {
	tolerated := l.options.ToleratedLatency
	for index, s := range l.signals {
		mean := s.sum / time.Duration(max(s.sampleCount, 1))
		if isBaseline {
			s.baseline = (s.baseline + mean) / 2
		}
		isCongested = isCongested || (s.peak > tolerated && float64(mean) > congestionFactor*float64(s.baseline))
		isSlow = isSlow || mean > slowFactor*tolerated
		l.signals[index] = latencySignal{baseline: s.baseline}
	}
	return isCongested, isSlow
}
