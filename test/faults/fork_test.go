//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// A follower is rolled back along with all its witnesses, whose disks the operator accepts. The only
// intact replica starts last.
func TestUnwitnessedRollbackKeepsTheIntactCopy(t *testing.T) {
	const problem = "had committed writes that its group has lost"
	a := &accident{testCluster: startCluster(t, clusterOptions{shardCount: accidentShardCount, storageNodeCount: 3}), role: storageRole, markers: map[string]string{}}
	a.placeMarkers()
	intact, victim, lagging := a.listMembers()
	killNodes(lagging)
	coordinators, oldDisks := a.listNodes(coordinatorRole), map[*node]string{}
	running := excludeNodes(a.nodes, lagging)
	killNodes(running...)
	for _, n := range append([]*node{victim}, coordinators...) {
		oldDisks[n] = n.copyDisk()
	}
	startNodes(running...)
	a.writeMarkers()

	killNodes(running...)
	for n, oldDisk := range oldDisks {
		n.replaceDisk(oldDisk)
	}
	startNodes(excludeNodes(a.nodes, intact)...)
	acceptCopiedDisks(append([]*node{victim}, coordinators...)...)
	// The coordinators write past the marks that intact has of them, so that it refuses only victim.
	for range 4 {
		a.writeMarkers()
	}
	killNodes(coordinators...)
	startNodes(coordinators...)
	intact.startProcess()

	a.waitForProblem(problem)
	a.waitUntilHealthy(problem)
	paths, err := filepath.Glob(filepath.Join(intact.getDataDirectory(), "fork-shard-*"))
	require.NoError(t, err)
	require.Len(t, paths, accidentShardCount)
	for _, path := range paths {
		require.Contains(t, harness.RequireCommand(t, harness.BuildKshard(t), "fork", "list", path), " put ")
		require.NoError(t, os.RemoveAll(path))
	}
	a.requireMarkers()
}

// The leader and a follower die right after a write, and the follower's volume returns to a snapshot.
func TestBlockLevelRollbackRaisesAnAlarmWhenTheHolderReturns(t *testing.T) {
	options := clusterOptions{shardCount: accidentShardCount, storageNodeCount: 3, diskBytes: 512 << 20}
	a := &accident{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
	a.placeMarkers()
	holder, victim, lagging := a.listMembers()
	killNodes(lagging)
	time.Sleep(3 * time.Second) // The elections end, and idle replicas store their commit indexes.
	snapshot := filepath.Join(victim.directory, "snapshot")
	victim.disk.blockWrites()
	harness.RequireCommand(t, "cp", "--sparse=always", victim.disk.imagePath, snapshot)
	victim.disk.unblockWrites()

	key := a.writeAndKillHolders(holder, victim, a.listNodes(coordinatorRole))
	victim.disk.unmountImage()
	harness.RequireCommand(t, "cp", "--sparse=always", snapshot, victim.disk.imagePath)
	victim.disk.mountImage()
	startNodes(excludeNodes(a.listDiskNodes(), holder)...)
	require.Empty(t, a.getRange(key).Kvs, "a witness has detected the rollback")
	holder.startProcess()
	a.waitForProblem("had committed writes that its group has lost")
	paths, err := filepath.Glob(filepath.Join(holder.getDataDirectory(), "fork-shard-1-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Contains(t, harness.RequireCommand(t, harness.BuildKshard(t), "fork", "list", paths[0]), key)
}
