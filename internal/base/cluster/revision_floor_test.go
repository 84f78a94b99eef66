package cluster

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var testTime = revisionEpoch.AddDate(1, 0, 0)

// Each cluster starts from the data of any earlier one, by another clock, and may run at the highest rate.
func TestEachClusterContinuesAboveAllEarlierOnes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration {
			return []time.Duration{0, limit, time.Duration(random.Int64N(int64(limit)))}[random.IntN(3)]
		}
		now, lastRevision, sources := testTime, domain.Revision(1), []FloorEvidence{{DataRevision: 1}}
		for range 30 {
			offset, duration := drawDuration(ClockTolerance), drawDuration(24*time.Hour)
			floor, err := SelectFloor(sources[random.IntN(len(sources))], now.Add(offset))
			require.NoError(t, err, "seed %d", seed)
			require.Greater(t, floor, lastRevision+1, "seed %d", seed)
			now, lastRevision = now.Add(FloorDelay+duration), floor+1<<20+CountRevisions(duration)
			sources = append(sources, FloorEvidence{DataRevision: lastRevision, Readings: []ClockReading{{Time: now.Add(offset)}}})
		}
	}
}

// Releases through v0.5.0 counted 2 revisions per microsecond, and added up to 2^41 for each restore or recovery.
func TestFloorExceedsTheClustersOfEarlierReleases(t *testing.T) {
	earlierRevision := domain.Revision(2*testTime.Sub(revisionEpoch).Microseconds()) + 100<<41
	for _, dataRevision := range []domain.Revision{1, earlierRevision} {
		floor, err := SelectFloor(FloorEvidence{DataRevision: dataRevision}, testTime)
		require.NoError(t, err)
		require.Greater(t, floor, earlierRevision)
	}
}

func TestImplausibleClockNeedsAMinRevision(t *testing.T) {
	for name, test := range map[string]struct {
		evidence FloorEvidence
		now      time.Time
	}{
		"reset clock":                {FloorEvidence{}, time.Unix(0, 0)},
		"behind the data's time":     {FloorEvidence{Readings: []ClockReading{{Time: testTime.Add(time.Minute)}}}, testTime},
		"ahead of a fresh reading":   {FloorEvidence{Readings: []ClockReading{{Time: testTime.Add(-time.Minute), MaxAge: time.Second}}}, testTime},
		"behind the data's revision": {FloorEvidence{DataRevision: 1 << 51}, testTime},
	} {
		_, err := SelectFloor(test.evidence, test.now)
		require.ErrorContains(t, err, "pass a --min-revision", name)
		test.evidence.MinRevision = 1 << 50
		floor, err := SelectFloor(test.evidence, test.now)
		require.NoError(t, err, name)
		require.Greater(t, floor, max(test.evidence.MinRevision, test.evidence.DataRevision)+1, name)
	}
}

func TestFloorStaysInRange(t *testing.T) {
	_, err := SelectFloor(FloorEvidence{}, revisionEpoch.AddDate(27, 0, 0))
	require.NoError(t, err)
	for _, years := range []int{28, 1000} {
		_, err = SelectFloor(FloorEvidence{}, revisionEpoch.AddDate(years, 0, 0))
		require.ErrorContains(t, err, "above the limit")
	}
	for _, evidence := range []FloorEvidence{{MinRevision: -1}, {MinRevision: MaxRevision / 2}, {MinRevision: math.MaxInt64}, {DataRevision: math.MaxInt64, MinRevision: 1}} {
		_, err = SelectFloor(evidence, testTime)
		require.ErrorContains(t, err, "--min-revision")
	}
}
