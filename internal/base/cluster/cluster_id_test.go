package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastRecoveryReplacesAllOthers(t *testing.T) {
	const originalID = 1<<50 | 1<<36 | 7
	start := revisionEpoch.AddDate(1, 0, 0)
	firstID := DeriveClusterID(originalID, 1, start)
	// The second recovery has a clock that was reset, and the third has disks that missed both others.
	ids := []uint64{originalID, firstID, DeriveClusterID(firstID, 3, time.Unix(0, 0)), DeriveClusterID(originalID, 5, start.Add(time.Second))}
	for index, id := range ids {
		for otherIndex, otherID := range ids {
			require.Equal(t, index < otherIndex, IsReplacedCluster(id, otherID))
		}
		require.False(t, IsReplacedCluster(1<<51|7, id))
	}
}
