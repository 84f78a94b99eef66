package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func (c *testCluster) startNewNode(role cluster.Role, zone string) domain.NodeID {
	c.addNodes(role, 1)
	added := &c.options.Nodes[len(c.options.Nodes)-1]
	added.Zone = zone
	c.startNode(added.ID)
	c.waitUntil("the new node has registered", func() bool { return c.nodes[gatewayID].View.GetState().FindNode(added.ID) != nil })
	return added.ID
}

func (c *testCluster) findProblem(text string) *admin.Problem {
	for _, problem := range c.GetStatus().Problems {
		if strings.Contains(problem.Description, text) {
			return &problem
		}
	}
	return nil
}

func countShards(status admin.Status, node domain.NodeID) (replicaCount, leaderCount int) {
	for _, shard := range status.Shards {
		if slices.Contains(shard.Replicas, node) {
			replicaCount++
		}
		if shard.Leader == node {
			leaderCount++
		}
	}
	return replicaCount, leaderCount
}

func TestReplicasReturnToSeparateZonesAfterAnOutage(t *testing.T) {
	c := startCluster(t, 4, 6)
	require.NoError(t, c.callAdmin(admin.MethodSetBalancer, admin.BalancerRequest{}, nil))
	c.putKey(podKey, 10)
	c.stopNode(firstStorageID)
	c.stopNode(firstStorageID + 3)
	c.RunFor(2 * deadNodeTimeout)
	c.startNode(firstStorageID)
	c.startNode(firstStorageID + 3)
	c.RunFor(2 * time.Second)
	require.NotNil(t, c.findProblem("shard 1 has 2 of its 3 replicas in zone"))
	c.RunFor(20 * time.Second)
	require.Empty(t, c.GetStatus().Problems)
	for _, shard := range c.GetStatus().Shards {
		requireThreeZones(t, shard)
	}
	c.requireKey(podKey)
}

func TestCatalogReturnsToSeparateZonesAfterADrain(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.startNewNode(cluster.RoleCoordinator, "zone-0")
	c.waitForGoal(c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: 2}))
	require.NotNil(t, c.findProblem(`the catalog has 2 of its 3 replicas in zone "zone-0"`))
	require.NoError(t, c.callAdmin(admin.MethodCancel, admin.CancelRequest{Node: 2}, nil))
	c.waitUntilHealthy()
	require.Subset(t, c.GetStatus().Catalog.Replicas, []domain.NodeID{2, 4})
	c.putKey(podKey, 10)
}

func TestReplicasAndLeadersSpreadToNewNodesTwoAtATime(t *testing.T) {
	c := startCluster(t, 12, 3)
	c.putKey(podKey, 10)
	view, maxMoveCount := c.nodes[c.GetStatus().Catalog.Leader].View, 0
	view.AddListener(func(state *cluster.State) {
		maxMoveCount = max(maxMoveCount, countReconfiguringGroups(state))
	})
	for index := range 3 {
		c.startNewNode(cluster.RoleStorage, fmt.Sprint("zone-", (firstStorageID+index)%3))
	}
	c.RunFor(time.Minute)
	status := c.GetStatus()
	require.Empty(t, status.Problems)
	for index := range domain.NodeID(6) {
		replicaCount, leaderCount := countShards(status, firstStorageID+index)
		require.Equal(t, 6, replicaCount)
		require.InDelta(t, 2, leaderCount, 1)
	}
	for _, shard := range status.Shards {
		requireThreeZones(t, shard)
	}
	require.Equal(t, 2, maxMoveCount)
	require.EqualValues(t, 3+36+18, view.GetState().LastReplicaSerial, "no replica moves twice")
	c.requireKey(podKey)
}

func TestReplicasStayOnNamedNodesAndOffNodesThatAreLowOnSpace(t *testing.T) {
	c := startCluster(t, 1, 3)
	named := c.GetStatus().Shards[0].Replicas
	for range 3 {
		c.waitForGoal(c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{Nodes: named}))
	}
	added := c.startNewNode(cluster.RoleStorage, "zone-0")
	c.setFreeSpace(lowSpacePercent, added)
	c.RunFor(20 * time.Second)
	require.Equal(t, named, c.GetStatus().Shards[0].Replicas)
	c.setFreeSpace(100, added)
	c.RunFor(20 * time.Second)
	shards := c.GetStatus().Shards
	require.Contains(t, shards[0].Replicas, added)
	for _, shard := range shards[1:] {
		require.Equal(t, named, shard.Replicas)
	}
}

func TestCoordinatorsGrowToFiveAndShrinkToThree(t *testing.T) {
	c := startCluster(t, 1, 3)
	added := []domain.NodeID{c.startNewNode(cluster.RoleCoordinator, "zone-0")}
	c.RunFor(20 * time.Second)
	require.Len(t, c.GetStatus().Catalog.Replicas, 3, "a fourth voter would tolerate no further failure")
	added = append(added, c.startNewNode(cluster.RoleCoordinator, "zone-1"))
	c.waitUntil("the catalog has five replicas", func() bool { return len(c.GetStatus().Catalog.Replicas) == 5 })
	c.waitUntilHealthy()

	c.stopNode(2)
	c.stopNode(3)
	c.putKey(podKey, 10)
	for _, id := range []domain.NodeID{2, 3} {
		c.waitForGoal(c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: id}))
	}
	require.ElementsMatch(t, append(added, 4), c.GetStatus().Catalog.Replicas)
	require.ErrorContains(t, c.callAdmin(admin.MethodDrainNode, admin.NodeRequest{Node: 4}, nil), "no other live coordinator")
	c.putKey(podKey, 10)
}

func TestStatusNamesAReplicaThatHasNotAppliedItsLog(t *testing.T) {
	c := startCluster(t, 1, 3)
	shard := c.GetStatus().Shards[0]
	follower := slices.DeleteFunc(shard.Replicas, func(id domain.NodeID) bool { return id == shard.Leader })[0]
	c.processes[follower].MaxDiskDelay = 10 * time.Second
	c.putKey(podKey, 10)
	problem := c.findProblem(fmt.Sprint("shard 1 has a lagging replica on node ", follower))
	require.NotNil(t, problem)
	require.False(t, problem.IsAdvisory)
	c.processes[follower].MaxDiskDelay = 0
	c.waitUntilHealthy()
}

func TestStatusDoesNotTakeADistantFollowerForALaggingOne(t *testing.T) {
	require.NoError(t, checkDistantFollowerIsCurrent(t, time.Second))
}

func TestStatusNamesTheRoundTripOfAFollowerThatItCannotProbe(t *testing.T) {
	require.ErrorContains(t, checkDistantFollowerIsCurrent(t, 2*time.Second), "whose round trip exceeds 1.5s")
}

func TestKnownIssueStatusTakesAVeryDistantFollowerForALaggingOne(t *testing.T) {
	knownissue.ExpectFailure(t, checkDistantFollowerIsCurrent(t, 2*time.Second), "lagging replica")
}

func checkDistantFollowerIsCurrent(t *testing.T, roundTrip time.Duration) error {
	c := startCluster(t, 1, 3)
	shard := c.GetStatus().Shards[0]
	follower := slices.DeleteFunc(shard.Replicas, func(id domain.NodeID) bool { return id == shard.Leader })[0]
	c.putKey(podKey, 10)
	c.delayLinks(roundTrip, func(from, to domain.NodeID) bool { return from == follower || to == follower })
	if problem := c.findProblem("lagging replica"); problem != nil {
		return errors.New(problem.Description)
	}
	require.NotEqual(t, follower, c.GetStatus().Shards[0].Leader)
	return nil
}

func TestStatusNamesAShardWithOneReplica(t *testing.T) {
	c := startCluster(t, 1, 3)
	require.NoError(t, c.callAdmin(admin.MethodSettings, admin.SettingsRequest{ReplicaCount: new(1)}, nil))
	c.waitForGoal(c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{}))
	require.NotNil(t, c.findProblem("shard 2 has 1 of the 3 replicas"))
}

func TestStatusCanAwaitHeartbeatsToNoticeAStoppedGateway(t *testing.T) {
	c := startCluster(t, 1, 3)
	gateway := c.startNewNode(cluster.RoleGateway, "")
	var status admin.Status
	require.NoError(t, c.callAdmin(admin.MethodStatus, admin.StatusRequest{AwaitsHeartbeats: true}, &status))
	require.Empty(t, status.Problems)
	c.stopNode(gateway)
	require.NoError(t, c.callAdmin(admin.MethodStatus, admin.StatusRequest{AwaitsHeartbeats: true}, &status))
	require.Equal(t, []admin.Problem{{Description: fmt.Sprintf("node %d has missed a heartbeat", gateway)}}, status.Problems)
}

func TestStatusThatAwaitsHeartbeatsNamesANodeThatLoadsItsCache(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.putKey(podKey, 10)
	shard := c.GetStatus().Shards[0]
	follower := shard.Replicas[(slices.Index(shard.Replicas, shard.Leader)+1)%len(shard.Replicas)]
	c.stopNode(follower)
	c.startNode(follower)
	require.True(t, c.RunUntil(waitTimeout, func() bool { return c.nodes[follower].Host.GetDisk() != 0 }))
	process := c.processes[follower]
	listProblems := func() []admin.Problem {
		var status admin.Status
		require.NoError(t, c.callAdmin(admin.MethodStatus, admin.StatusRequest{AwaitsHeartbeats: true}, &status))
		return status.Problems
	}
	process.WorkStallRate = 1
	problems := listProblems()
	process.WorkStallRate = 0
	process.ResumeWork()
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Description, fmt.Sprintf("node %d is loading its cache", follower))
	c.RunFor(time.Second)
	require.Empty(t, listProblems())
}
