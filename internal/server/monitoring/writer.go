package monitoring

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rovana-cloud/kshard/internal/base/measure"
)

// writer emits the samples of one scrape, with fixed labels. Names get the prefix "kshard_".
type writer struct {
	output                  chan<- prometheus.Metric
	descriptions            map[string]*prometheus.Desc
	labelNames, labelValues []string
}

func newWriter(output chan<- prometheus.Metric) writer {
	return writer{output: output, descriptions: map[string]*prometheus.Desc{}}
}

// addLabel returns a writer with one more label. value must be valid UTF-8.
func (w writer) addLabel(name, value string) writer {
	w.labelNames, w.labelValues = append(slices.Clip(w.labelNames), name), append(slices.Clip(w.labelValues), value)
	return w
}

func (w writer) getDescription(name, help string) *prometheus.Desc {
	if w.descriptions[name] == nil {
		w.descriptions[name] = prometheus.NewDesc("kshard_"+name, help, w.labelNames, nil)
	}
	return w.descriptions[name]
}

func (w writer) writeGauge(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.getDescription(name, help), prometheus.GaugeValue, value, w.labelValues...)
}

func (w writer) writeCounter(name, help string, value uint64) {
	w.output <- prometheus.MustNewConstMetric(w.getDescription(name, help), prometheus.CounterValue, float64(value), w.labelValues...)
}

func (w writer) writeHistogram(name, help string, histogram *measure.Histogram) {
	buckets, count := make(map[float64]uint64, measure.BucketCount), uint64(0)
	for index, bucketCount := range histogram.Counts {
		if count += bucketCount; index < measure.BucketCount {
			buckets[float64(measure.GetBound(index).Microseconds())/1e6] = count
		}
	}
	w.output <- prometheus.MustNewConstHistogram(w.getDescription(name, help), count, histogram.SumSeconds, buckets, w.labelValues...)
}

// writeStages writes a histogram for each value of the label "stage".
func (w writer) writeStages(name, help string, stages map[string]*measure.Histogram) {
	for stage, histogram := range stages {
		w.addLabel("stage", stage).writeHistogram(name, help, histogram)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
