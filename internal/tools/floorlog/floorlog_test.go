package floorlog

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

var recordTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestFloorCoversOnlyRelatedClusters(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	appendRecord := func(floor domain.Revision, version codec.Version, clusterIDs ...uint64) {
		require.NoError(t, AppendRecord(Record{ClusterIDs: clusterIDs, Floor: floor, Time: recordTime, FormatVersion: version}))
	}
	readFloor := func(clusterID uint64, elapsed time.Duration) domain.Revision {
		floor, err := ReadFloor([]uint64{0, clusterID}, recordTime.Add(elapsed))
		require.NoError(t, err)
		return floor
	}
	require.Zero(t, readFloor(1, time.Second))
	appendRecord(100, codec.Version5, 1, 2)
	appendRecord(900, codec.Version5, 1, 9)
	path, err := getPath()
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-5))
	appendRecord(200, codec.Version5, 2, 3)
	appendRecord(300, codec.Version4, 0, 4, 5)
	require.EqualValues(t, 2_000_200, readFloor(1, time.Second))
	require.Equal(t, 200+cluster.RevisionJump, readFloor(1, -time.Second), "with a clock that went back")
	require.EqualValues(t, 2_000_300+restartMargin, readFloor(5, time.Second))
	require.Zero(t, readFloor(6, time.Second))
}

func TestPlanIsSupersededByEachRelatedRestore(t *testing.T) {
	const originalID, restoredID, plannedID, laterID = 1, 2, 3, 4
	for sourceID, expected := range map[uint64]bool{originalID: true, restoredID: true, plannedID: true, 9: false} {
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		for _, clusterIDs := range [][]uint64{{restoredID, originalID}, {plannedID, restoredID}, {laterID, sourceID}} {
			require.NoError(t, AppendRecord(Record{ClusterIDs: clusterIDs}))
		}
		require.Equal(t, expected, IsSuperseded(plannedID, []uint64{restoredID}), "after a restore of cluster %d", sourceID)
	}
}

func FuzzFloorStaysInRange(f *testing.F) {
	f.Add([]byte(`{"cluster_ids":[1,2],"floor":7,"time":"2027-01-01T00:00:00Z"}` + "\n" + `{"cluster_ids":[2,1],"floor":9223372036854775807}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		floor := computeFloor(contents, []uint64{1}, recordTime)
		require.True(t, floor >= 0 && floor < 4*cluster.MaxRevision, floor)
	})
}
