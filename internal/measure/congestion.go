package measure

import "time"

// congestionFactor is the ratio of mean latency to baseline that counts as congestion.
const congestionFactor = 1.5

// CongestionMonitor judges, interval by interval, whether background work delays other requests. It
// compares their latency with a baseline, which is their latency while that work is at its minimum.
// The zero value is ready for use.
type CongestionMonitor struct {
	// Peak, sum and SampleCount describe the samples of the current interval.
	Peak, sum   time.Duration
	SampleCount int
	// baseline is the moving average of the means of the intervals at the minimum.
	baseline time.Duration
}

// AddSample records the latency of one request.
func (m *CongestionMonitor) AddSample(latency time.Duration) {
	m.Peak, m.sum, m.SampleCount = max(m.Peak, latency), m.sum+latency, m.SampleCount+1
}

// GetMean returns the mean latency of the current interval, or zero without a sample.
func (m *CongestionMonitor) GetMean() time.Duration {
	return m.sum / time.Duration(max(m.SampleCount, 1))
}

// FinishInterval reports whether a sample exceeded toleratedLatency and the mean was well above the
// baseline. Peaks alone are too noisy.
func (m *CongestionMonitor) FinishInterval(toleratedLatency time.Duration, isAtMinimum bool) (isCongested bool) {
	peak, mean := m.Peak, m.GetMean()
	if *m = (CongestionMonitor{baseline: m.baseline}); isAtMinimum {
		m.baseline = (m.baseline + mean) / 2
	}
	return peak > toleratedLatency && float64(mean) > congestionFactor*float64(m.baseline)
}
