// Package metrics aggregates latencies and CPU time for benchmark reports.
// A histogram owns its counters, and any goroutine may record in it.
package metrics

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// subBucketBits gives 128 buckets per power of two, so an error below 0.8%. Timeline needs it below 1%.
	subBucketBits = 7
	bucketCount   = (64 - subBucketBits) << subBucketBits
)

// Histogram counts durations. The zero value is ready for concurrent use, without locks.
type Histogram struct {
	buckets [bucketCount]atomic.Int64
	maximum atomic.Int64
}

// Latency summarizes a Histogram, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func getBucketIndex(value int64) int {
	shift := max(0, bits.Len64(uint64(value))-subBucketBits-1)
	return shift<<subBucketBits + int(value>>shift)
}

func getBucketBounds(index int) (lowest, highest int64) {
	shift := max(0, index>>subBucketBits-1)
	lowest = int64(index-shift<<subBucketBits) << shift
	return lowest, lowest + (1<<shift - 1)
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) { h.RecordCount(duration, 1) }

// RecordCount adds count equal durations.
func (h *Histogram) RecordCount(duration time.Duration, count int) {
	value := max(0, int64(duration))
	h.buckets[getBucketIndex(value)].Add(int64(count))
	StoreMax(&h.maximum, value)
}

// Summarize returns the percentiles, each rounded up to the limit of its bucket.
func (h *Histogram) Summarize() Latency {
	latency := Latency{Max: ConvertToMilliseconds(time.Duration(h.maximum.Load()))}
	for index := range h.buckets {
		latency.Count += h.buckets[index].Load()
	}
	findQuantile := func(quantile float64) float64 {
		remaining := int64(math.Ceil(quantile * float64(latency.Count)))
		for index := range h.buckets {
			if remaining -= h.buckets[index].Load(); remaining <= 0 {
				_, limit := getBucketBounds(index)
				return min(latency.Max, ConvertToMilliseconds(time.Duration(limit)))
			}
		}
		return latency.Max
	}
	latency.P50, latency.P90 = findQuantile(0.5), findQuantile(0.9)
	latency.P99, latency.P999 = findQuantile(0.99), findQuantile(0.999)
	return latency
}

// ConvertToMilliseconds converts duration to fractional milliseconds.
func ConvertToMilliseconds(duration time.Duration) float64 { return float64(duration) / 1e6 }

// StoreMax raises target to value if it is lower.
func StoreMax(target *atomic.Int64, value int64) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
