package metrics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHistogramPercentiles(t *testing.T) {
	var histogram Histogram
	assert.Zero(t, histogram.Summarize())
	for value := 1; value <= 10000; value++ {
		histogram.Record(time.Duration(value) * time.Millisecond)
	}
	latency := histogram.Summarize()
	assert.EqualValues(t, 10000, latency.Count)
	assert.InEpsilonSlice(t, []float64{5000, 9900, 9990, 10000}, []float64{latency.P50, latency.P99, latency.P999, latency.Max}, 0.008)
	assert.GreaterOrEqual(t, latency.P99, 9900.0)
}
