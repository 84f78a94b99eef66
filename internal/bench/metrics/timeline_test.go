package metrics

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTimelineRoundsUp(t *testing.T) {
	timeline := NewTimeline(new(Histogram))
	for _, microseconds := range []int{1, 24_001, 25_000, 25_001, 100_000, 100_001, 1_234_000} {
		timeline.Record(3, time.Duration(microseconds)*time.Microsecond, true)
	}
	timeline.Flush()
	assert.Equal(t, map[int64]int64{1: 1, 25: 2, 26: 1, 100: 1, 110: 1, 1300: 1}, timeline.GetCounts(3))
	assert.Empty(t, timeline.GetCounts(1))
}

func TestTimelineEqualsSeparateRecording(t *testing.T) {
	var measured, expectedMeasured Histogram
	timeline, random, expectedCounts := NewTimeline(&measured), rand.New(rand.NewPCG(1, 2)), [20]map[int64]int64{}
	for second := range expectedCounts {
		expectedCounts[second] = map[int64]int64{}
	}
	for index := range len(expectedCounts) * 2000 {
		// Some durations arrive up to 3 s late, and half are within 1 ns of a step of roundUp.
		second, value := max(0, index/2000-random.IntN(4)), int64(math.Pow(10, 12*random.Float64()))
		if random.IntN(2) == 0 {
			value = roundUp(value) + random.Int64N(3) - 1
		}
		isMeasured := random.IntN(4) > 0
		timeline.Record(second, time.Duration(value), isMeasured)
		expectedCounts[second][roundUp(value)/1e6]++
		if isMeasured {
			expectedMeasured.Record(time.Duration(value))
		}
	}
	timeline.Flush()
	require.True(t, expectedMeasured.buckets == measured.buckets, "the buckets differ")
	assert.Equal(t, expectedMeasured.Summarize(), measured.Summarize())
	for second, expected := range expectedCounts {
		assert.Equal(t, expected, timeline.GetCounts(second), "second %d", second)
	}
}

func TestTimelineLosesNoConcurrentCount(t *testing.T) {
	const goroutineCount, secondCount, countPerSecond = 4, 20, 2000
	var measured Histogram
	var group sync.WaitGroup
	timeline := NewTimeline(&measured)
	for range goroutineCount {
		group.Go(func() {
			for index := range secondCount * countPerSecond {
				timeline.Record(index/countPerSecond, time.Millisecond, true)
			}
		})
	}
	group.Wait()
	timeline.Flush()
	var total int64
	for second := range secondCount {
		total += timeline.GetCounts(second)[1]
	}
	assert.EqualValues(t, goroutineCount*secondCount*countPerSecond, total)
	assert.Equal(t, total, measured.Summarize().Count)
}
