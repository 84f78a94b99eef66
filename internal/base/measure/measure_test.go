package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestBucketBoundsAreInclusive(t *testing.T) {
	for index := range BucketCount {
		var histogram Histogram
		histogram.AddDuration(GetBound(index))
		histogram.AddDuration(GetBound(index) + 1)
		require.Equal(t, []uint64{1, 1}, histogram.Counts[index:index+2])
		require.InEpsilon(t, 2*GetBound(index).Seconds(), histogram.SumSeconds, 1e-4)
	}
	var histogram Histogram
	histogram.AddDuration(0)
	histogram.AddDuration(time.Hour)
	require.Equal(t, [BucketCount + 1]uint64{0: 1, BucketCount: 1}, histogram.Counts)
}

func TestLagGrowsOnlyWhileAnAwaitedRevisionIsMissing(t *testing.T) {
	var tracker LagTracker
	for second, step := range []struct {
		reached, awaited domain.Revision
		expectedSeconds  float64
	}{
		{5, 0, 0}, {5, 9, 0}, {6, 12, 1}, {8, 15, 2}, // Revision 9 is late.
		{9, 15, 0}, {9, 15, 1},
		{9, 0, 0}, {9, 0, 0}, // The consumer has left.
	} {
		tracker.UpdateLag(time.Duration(second)*time.Second, step.reached, step.awaited)
		require.Equal(t, step.expectedSeconds, tracker.GetLag().Seconds(), "second %d", second)
	}
}
