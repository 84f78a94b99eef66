package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func (c *testCluster) copyDiskDuringRestart(id domain.NodeID) vfs.FS {
	c.stopNode(id)
	copied := vfs.NewMem()
	_, err := vfs.Clone(c.disks[id], copied, c.options.Directory, c.options.Directory)
	require.NoError(c.t, err)
	c.startNode(id)
	return copied
}

func TestWipedCoordinatorDoesNotConfirmAnOldDisk(t *testing.T) {
	const staleCoordinator, wipedCoordinator, intactCoordinator = 2, 3, 4
	c := startCluster(t, 1, 5)
	replicas := c.GetStatus().Shards[0].Replicas
	intact, targetNode, stale := replicas[0], replicas[1], replicas[2]
	c.stopNode(staleCoordinator)
	c.stopNode(stale)
	oldDisk := c.copyDiskDuringRestart(targetNode)
	c.putKey(podKey, 10)
	for _, id := range []domain.NodeID{intact, targetNode, wipedCoordinator, intactCoordinator} {
		c.stopNode(id)
	}

	c.disks[targetNode], c.disks[wipedCoordinator] = oldDisk, nil
	for _, id := range []domain.NodeID{targetNode, stale, staleCoordinator, wipedCoordinator} {
		c.startNode(id)
	}
	c.RunFor(time.Minute)
	require.Zero(t, c.nodes[targetNode].Host.GetDisk())
	c.startNode(intactCoordinator)
	c.startNode(intact)
	c.waitUntilHealthy()
	c.requireKey(podKey)
}

func TestRolledBackMajorityIsReportedAndKeepsItsFiles(t *testing.T) {
	c := startCluster(t, 1, 3)
	targetNodes, oldDisks := []domain.NodeID{firstStorageID, firstStorageID + 1}, map[domain.NodeID]vfs.FS{}
	for _, id := range targetNodes {
		oldDisks[id] = c.copyDiskDuringRestart(id)
		c.waitUntilHealthy()
	}
	c.putKey(podKey, 10)
	for _, id := range targetNodes {
		c.stopNode(id)
	}
	for _, id := range targetNodes {
		c.disks[id] = oldDisks[id]
		c.startNode(id)
	}
	c.RunFor(time.Minute)

	status := c.GetStatus()
	require.Contains(t, fmt.Sprint(status.Problems), "shard 1 has no leader, because nodes [5 6] have lost the disks")
	for _, id := range targetNodes {
		require.Contains(t, fmt.Sprint(status.Nodes[id-1].Alarms), "witnessed")
		_, err := c.disks[id].Stat(c.options.Directory + "/quarantine-1")
		require.NoError(t, err)
	}
}
