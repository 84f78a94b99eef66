package flowcontrol

import (
	"slices"
	"time"
)

const (
	// maxDelaySampleCount bounds the samples that a signal keeps of one interval. Later ones replace earlier ones.
	maxDelaySampleCount = 512
	// The backoff is complete at fullBackoffRatio times the tolerated delay.
	fullBackoffRatio = 3
	// Work leaves its minimum once the baseline is within settledRatio times the tolerated delay of the latency.
	settledRatio = 0.25
	// recoveryFactor replaces the growth factor below DelayLimit.recoveryLimit.
	recoveryFactor = 1.4
	// recentSampleCount is about the number of samples in delaySignal.recentLatency.
	recentSampleCount = 4
)

// DelayOptions configure a DelayLimit. The unit of the limit is the caller's.
type DelayOptions struct {
	// Min is positive, so that the work always finishes.
	Min, Max float64
	// A limit that delays no work approaches twice its use or Resting, whichever is higher.
	Resting float64
	// An interval without delay multiplies the limit by GrowthFactor, and one with a long delay by BackoffFactor.
	GrowthFactor, BackoffFactor float64
	// Quantile selects the latency of an interval from its samples. Zero selects the lowest.
	Quantile float64
	// The tolerated delay equals the baseline, within these bounds. Jitter grows with the baseline too.
	MinToleratedDelay, MaxToleratedDelay time.Duration
	// A signal needs MinSampleCount samples in an interval. Without any such signal, there are no requests to protect,
	// and the limit doubles. It does not jump to Max, because the requests may only be stalled.
	MinSampleCount int
}

// DelayLimit bounds work that shares a queue with requests, such as that of a link, by the delay that it adds to them.
//
// A queue delays most requests of all signals, whereas jitter delays a few of them by much. So the delay of an interval is
// the lowest excess of any signal's quantile over its baseline, and the limit changes in proportion to its distance from the
// tolerated delay. A baseline rises only while the work is at its minimum. The work therefore never hides its own delay, and a
// delay of another cause slows it only until it has reached the minimum. journal/delay-limit.md has the measurements.
type DelayLimit struct {
	options DelayOptions
	// limit is between options.Min and options.Max.
	limit float64
	// recoveryLimit is the result of the first of the last consecutive backoffs. isFalling is set if the last interval had one.
	recoveryLimit float64
	isFalling     bool
	signals       []delaySignal
	// usage and isLimiting are the arguments of the last RecordUsage.
	usage      float64
	isLimiting bool

	// These fields describe the interval that ends at intervalEnd.
	intervalEnd time.Duration
	peakUsage   float64
	wasLimiting bool
}

// delaySignal is one kind of request.
type delaySignal struct {
	samples     []time.Duration
	sampleCount int
	// baseline is the latency without the work. It starts at MaxToleratedDelay.
	baseline time.Duration
	// recentLatency is a moving average, as of sampleTime.
	recentLatency, sampleTime time.Duration
}

// NewDelayLimit returns a limit at options.Max for signalCount kinds of requests.
func NewDelayLimit(options DelayOptions, signalCount int, now time.Duration) *DelayLimit {
	signals := slices.Repeat([]delaySignal{{baseline: options.MaxToleratedDelay}}, signalCount)
	return &DelayLimit{options: options, limit: options.Max, signals: signals, intervalEnd: now + AdjustmentInterval}
}

// GetLimit returns the limit at now.
func (l *DelayLimit) GetLimit(now time.Duration) float64 {
	if now >= l.intervalEnd {
		l.adjustLimit()
		l.intervalEnd, l.peakUsage, l.wasLimiting = now+AdjustmentInterval, l.usage, l.isLimiting
	}
	return l.limit
}

// AddSample records the latency of one request.
func (l *DelayLimit) AddSample(now time.Duration, signalIndex int, latency time.Duration) {
	s := &l.signals[signalIndex]
	if len(s.samples) < maxDelaySampleCount {
		s.samples = append(s.samples, latency)
	} else {
		s.samples[s.sampleCount%maxDelaySampleCount] = latency
	}
	s.sampleCount++
	s.recentLatency, s.sampleTime = s.recentLatency+(latency-s.recentLatency)/recentSampleCount, now
	l.GetLimit(now)
}

// IsDelayed reports whether the last few requests of a signal exceeded its baseline by both minDelay and the baseline itself.
// That reacts within a round trip, and the limit only after an interval.
func (l *DelayLimit) IsDelayed(now time.Duration, signalIndex int, minDelay time.Duration) bool {
	s := &l.signals[signalIndex]
	return now-s.sampleTime < AdjustmentInterval && s.recentLatency-s.baseline > max(s.baseline, minDelay)
}

// RecordUsage records how much of the limit the work uses from now on, and whether more work waits.
func (l *DelayLimit) RecordUsage(usage float64, isLimiting bool) {
	l.usage, l.isLimiting = usage, isLimiting
	l.peakUsage, l.wasLimiting = max(l.peakUsage, usage), l.wasLimiting || isLimiting
}

func (l *DelayLimit) adjustLimit() {
	o := &l.options
	// Work that is indivisible may exceed the limit.
	usage := min(l.peakUsage, l.limit)
	ratio, hasRequests := l.measureDelayRatio(usage <= o.Min)
	growthFactor, wasFalling := o.GrowthFactor, l.isFalling
	if l.limit*recoveryFactor <= l.recoveryLimit {
		growthFactor = recoveryFactor
	}
	switch l.isFalling = hasRequests && ratio > 1 && usage > o.Min; {
	case !hasRequests:
		l.limit *= 2
	case l.isFalling:
		if l.limit = usage * (1 - (1-o.BackoffFactor)*(ratio-1)/(fullBackoffRatio-1)); !wasFalling {
			l.recoveryLimit = l.limit
		}
	case !l.wasLimiting:
		l.limit = min(l.limit*growthFactor, max(2*usage, o.Resting))
	case usage > o.Min || ratio <= settledRatio:
		l.limit *= 1 + (growthFactor-1)*(1-ratio)
	}
	l.limit = min(max(l.limit, o.Min), o.Max)
}

// measureDelayRatio consumes the samples of the interval. It returns the delay as a multiple of the tolerated one, from zero to
// fullBackoffRatio.
func (l *DelayLimit) measureDelayRatio(isAtMinimum bool) (ratio float64, hasRequests bool) {
	o := &l.options
	ratio = fullBackoffRatio
	for index := range l.signals {
		s := &l.signals[index]
		if s.sampleCount >= o.MinSampleCount {
			slices.Sort(s.samples)
			latency := s.samples[int(o.Quantile*float64(len(s.samples)))]
			tolerated := min(max(s.baseline, o.MinToleratedDelay), o.MaxToleratedDelay)
			ratio, hasRequests = min(ratio, max(float64(latency-s.baseline)/float64(tolerated), 0)), true
			if isAtMinimum || latency < s.baseline {
				s.baseline += (latency - s.baseline) / 3
			}
		}
		s.samples, s.sampleCount = s.samples[:0], 0
	}
	return ratio, hasRequests
}
