//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// A follower is rolled back along with all its witnesses, and the operator accepts its disk. The only
// intact replica starts last.
func TestUnwitnessedRollbackKeepsTheIntactCopy(t *testing.T) {
	const problem = "had committed writes that its group has lost"
	a := &diskFault{testCluster: startCluster(t, clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3}), role: storageRole, markers: map[string]string{}}
	a.placeMarkers()
	intact, targetNode, lagging := a.listMembers()
	killNodes(lagging)
	coordinators, oldDisks := a.listNodes(coordinatorRole), map[*node]string{}
	running := excludeNodes(a.nodes, lagging)
	killNodes(running...)
	for _, n := range append([]*node{targetNode}, coordinators...) {
		oldDisks[n] = n.copyDisk()
	}
	startNodes(running...)
	a.writeMarkers()
	firstTerms := readLeaderTerms(intact, targetNode)
	require.Len(t, firstTerms, diskFaultShardCount)

	killNodes(running...)
	for n, oldDisk := range oldDisks {
		n.replaceDisk(oldDisk)
	}
	startNodes(excludeNodes(a.nodes, intact)...)
	acceptCopiedDisks(targetNode)
	// The coordinators write past the LSNs that intact has of them, so that it refuses only targetNode.
	for range 4 {
		a.writeMarkers()
	}
	// With a higher term, the history of intact would win, and lagging would keep the fork.
	for shard, firstTerm := range firstTerms {
		for readLeaderTerms(targetNode, lagging)[shard] < firstTerm {
			t.Logf("forcing an election, because shard %s is below term %d", shard, firstTerm)
			killNodes(lagging)
			time.Sleep(3 * time.Second) // A leader steps down after a second without its follower.
			startNodes(lagging)
			a.writeMarkers()
		}
	}
	killNodes(coordinators...)
	startNodes(coordinators...)
	intact.startProcess()

	a.waitForProblem(problem)
	a.waitUntilHealthy(problem)
	paths, err := filepath.Glob(filepath.Join(intact.getDataDirectory(), "fork-shard-*"))
	require.NoError(t, err)
	require.Len(t, paths, diskFaultShardCount)
	for _, path := range paths {
		require.Contains(t, harness.RequireCommand(t, harness.BuildKshard(t), "fork", "list", path), " put ")
		require.NoError(t, os.RemoveAll(path))
	}
	a.requireMarkers()
}

// readLeaderTerms returns, by shard, the highest term that the current process of one of nodes has led.
func readLeaderTerms(nodes ...*node) map[string]int {
	terms, pattern := map[string]int{}, regexp.MustCompile(`shard=(\d+) is_leader=true term=(\d+)`)
	for _, n := range nodes {
		for _, match := range pattern.FindAllStringSubmatch(n.process.ReadLog(n.t), -1) {
			term, err := strconv.Atoi(match[2])
			require.NoError(n.t, err)
			terms[match[1]] = max(terms[match[1]], term)
		}
	}
	return terms
}

// The leader and a follower die right after a write, and the follower's volume returns to a snapshot.
func TestBlockLevelRollbackRightAfterAWriteLosesNothing(t *testing.T) {
	options := clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3, diskBytes: 512 << 20}
	a := &diskFault{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
	a.placeMarkers()
	a.writeMarkers()
	holder, targetNode, lagging := a.listMembers()
	killNodes(lagging)
	time.Sleep(3 * time.Second) // The elections end, and idle replicas store their commit indexes.
	snapshot := filepath.Join(targetNode.directory, "snapshot")
	targetNode.disk.blockWrites()
	harness.RequireCommand(t, "cp", "--sparse=always", targetNode.disk.imagePath, snapshot)
	targetNode.disk.unblockWrites()

	a.writeAndKillHolders(holder, targetNode, a.listNodes(coordinatorRole))
	targetNode.disk.unmountImage()
	harness.RequireCommand(t, "cp", "--sparse=always", snapshot, targetNode.disk.imagePath)
	targetNode.disk.mountImage()
	startNodes(excludeNodes(a.listDiskNodes(), holder)...)
	targetNode.waitForLog("disk is damaged or rolled back", 1)
	holder.startProcess()
	a.requireMarkers()
}

// writeAndKillHolders writes a marker to shard 1, whose third replica is down. The write gets its revision before
// coordinators are paused, and must not be acknowledged until they are back. It then kills them too.
func (a *diskFault) writeAndKillHolders(leader, follower *node, coordinators []*node) {
	const value = "on two replicas"
	key, result := getMarkerPrefix(0)+"last", make(chan error, 1)
	follower.pauseProcess()
	go func() {
		_, err := a.client.Put(a.t.Context(), key, value)
		result <- err
	}()
	time.Sleep(200 * time.Millisecond) // The leader steps down after a second without the follower.
	for _, n := range coordinators {
		n.pauseProcess()
	}
	follower.resumeProcess()
	time.Sleep(300 * time.Millisecond)
	require.Empty(a.t, result, "the write is acknowledged without a witness")
	for _, n := range coordinators {
		n.resumeProcess()
	}
	require.NoError(a.t, <-result)
	killNodes(append([]*node{leader, follower}, coordinators...)...)
	a.markers[key] = value
}
