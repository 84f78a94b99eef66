//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"testing"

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
