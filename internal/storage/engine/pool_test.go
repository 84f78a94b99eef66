package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBuffersThatSnapshotsRetainShrinkThePool(t *testing.T) {
	const poolLimit, snapshotCount, commitsPerSnapshot = 1 << 20, 10, 400
	pool := NewPool(poolLimit)
	db := openTestDB(t, vfs.NewMem(), pool)
	var snapshots []*Snapshot
	retainedSize := 0
	for index := range snapshotCount {
		for number := range commitsPerSnapshot {
			require.NoError(t, commitNumber(db, 1+index*commitsPerSnapshot+number))
		}
		snapshots = append(snapshots, db.NewSnapshot())
		require.NoError(t, db.Flush())
		for _, view := range snapshots[index].overlay.views {
			retainedSize += view.buffer.recordBytes
		}
	}
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
	require.Less(t, retainedSize, 3*poolLimit/2)
	require.EqualValues(t, poolLimit, pool.limit)
}
