// Package measure holds the instruments that components keep on the event loop. They are plain
// values without locks or clocks, so recording costs a few instructions and a copy is a snapshot.
// Package monitoring exports them.
package measure

import (
	"math/bits"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// BucketCount is the number of bounded buckets of a Histogram. Their bounds double, from
	// 250 µs to 16.384 s.
	BucketCount = 17
	firstBound  = 250 * time.Microsecond
)

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	// Counts is not cumulative. Its last element counts the durations above all bounds.
	Counts [BucketCount + 1]uint64
	// SumSeconds is not a time.Duration, which a gateway with many slow calls would overflow.
	SumSeconds float64
}

// GetBound returns the inclusive upper bound of the bucket with the given index.
func GetBound(index int) time.Duration { return firstBound << index }

// AddDuration counts one duration.
func (h *Histogram) AddDuration(duration time.Duration) {
	h.Counts[min(bits.Len64(uint64(max(duration-1, 0)/firstBound)), BucketCount)]++
	h.SumSeconds += float64(duration) * 1e-9
}

// GetMeanSince returns the mean of the durations that were added after the copy earlier, or zero.
func (h *Histogram) GetMeanSince(earlier *Histogram) time.Duration {
	var count uint64
	for index := range h.Counts {
		count += h.Counts[index] - earlier.Counts[index]
	}
	return time.Duration((h.SumSeconds - earlier.SumSeconds) / float64(max(count, 1)) * 1e9)
}

// FinishStage counts the time from startTime to now, and makes now the start of the next stage.
func (h *Histogram) FinishStage(startTime *time.Duration, now time.Duration) {
	h.AddDuration(now - *startTime)
	*startTime = now
}

// LagTracker measures how long a consumer waits for a revision. It follows one awaited revision at
// a time, so it reports no lag that is shorter than the time between two updates.
type LagTracker struct {
	awaited   domain.Revision
	startTime time.Duration
	lag       time.Duration
}

// UpdateLag records that the producer is at reached and that the consumer waits for awaited.
func (t *LagTracker) UpdateLag(now time.Duration, reached, awaited domain.Revision) {
	if reached >= min(awaited, t.awaited) {
		t.awaited, t.startTime = awaited, now
	}
	t.lag = now - t.startTime
}

// GetLag returns the wait as of the last update.
func (t *LagTracker) GetLag() time.Duration { return t.lag }
