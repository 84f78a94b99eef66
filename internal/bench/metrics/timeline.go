package metrics

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// Timeline counts each duration once, and derives two views from the counts: one for each second,
// in rounded milliseconds that can be summed over seconds and processes, and a Histogram of the
// measured durations. It is safe for concurrent use.
//
// The counters of the two newest seconds are atomic. They are folded into the views under the mutex
// when a later second needs them, so a goroutine that stalls for over a second inside Record can have
// its duration counted in a later second. No count is lost.
type Timeline struct {
	measured *Histogram
	// open is indexed by the parity of the second.
	open [2]openSecond

	mutex sync.Mutex
	// counts is indexed by second, then by rounded milliseconds.
	counts map[int]map[int64]int64
}

type openSecond struct {
	// second only rises, under Timeline.mutex.
	second atomic.Int64
	// A bucket of Histogram is narrower than a step of roundUp, so it overlaps at most two steps.
	// Each bucket has a counter for the step of its lowest value, and one for that of its highest.
	unmeasured, measured [bucketCount][2]atomic.Uint32
}

// NewTimeline returns a timeline whose measured durations are in measured after a Flush. Timelines
// may share that histogram.
func NewTimeline(measured *Histogram) *Timeline {
	return &Timeline{measured: measured, counts: map[int]map[int64]int64{}}
}

// roundUp rounds value up to whole milliseconds with two significant digits. Both are in nanoseconds.
func roundUp(value int64) int64 {
	unit := int64(time.Millisecond)
	for value > 100*unit {
		unit *= 10
	}
	return (value + unit - 1) / unit * unit
}

// Record adds a duration that ended in second, which must not be negative.
func (t *Timeline) Record(second int, duration time.Duration, isMeasured bool) {
	value, open := max(0, int64(duration)), &t.open[second%2]
	counters := &open.unmeasured
	if isMeasured {
		counters = &open.measured
		StoreMax(&t.measured.maximum, value)
	}
	if open.second.Load() != int64(second) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if open.second.Load() < int64(second) {
			t.advanceLocked(open, int64(second))
		}
		t.addCountLocked(second, value, 1, isMeasured)
		return
	}
	index := getBucketIndex(value)
	if _, highest := getBucketBounds(index); roundUp(value) < highest {
		counters[index][0].Add(1)
	} else {
		counters[index][1].Add(1)
	}
}

// advanceLocked folds the counters of open into the views, and assigns them to second.
func (t *Timeline) advanceLocked(open *openSecond, second int64) {
	foldCounter := func(counter *atomic.Uint32, value int64, isMeasured bool) {
		if counter.Load() > 0 {
			t.addCountLocked(int(open.second.Load()), value, int64(counter.Swap(0)), isMeasured)
		}
	}
	for index := range bucketCount {
		lowest, highest := getBucketBounds(index)
		for step, value := range [2]int64{lowest, highest} {
			foldCounter(&open.unmeasured[index][step], value, false)
			foldCounter(&open.measured[index][step], value, true)
		}
	}
	open.second.Store(second)
}

func (t *Timeline) addCountLocked(second int, value, count int64, isMeasured bool) {
	if t.counts[second] == nil {
		t.counts[second] = map[int64]int64{}
	}
	t.counts[second][time.Duration(roundUp(value)).Milliseconds()] += count
	if isMeasured {
		t.measured.buckets[getBucketIndex(value)].Add(count)
	}
}

// Flush brings both views up to date.
func (t *Timeline) Flush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.open {
		t.advanceLocked(&t.open[index], t.open[index].second.Load())
	}
}

// GetCounts returns the number of durations in second for each rounded value in milliseconds. It is
// complete after a Flush.
func (t *Timeline) GetCounts(second int) map[int64]int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.counts[second])
}
