package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func requireThreeZones(t *testing.T, shard admin.Shard) {
	t.Helper()
	var zones []domain.NodeID
	for _, id := range shard.Replicas {
		zones = append(zones, id%3)
	}
	require.ElementsMatch(t, []domain.NodeID{0, 1, 2}, zones, "shard %d has replicas %v", shard.ID, shard.Replicas)
}

func countReconfiguringGroups(state *cluster.State) int {
	return len(slices.DeleteFunc(slices.Clone(state.Shards), func(shard cluster.Shard) bool { return len(shard.Replicas) == 3 }))
}

func TestFormationUsesDisjointSetsAndSeparatesBusyTypes(t *testing.T) {
	c := startCluster(t, 3, 9)
	usedNodes := map[domain.NodeID]bool{}
	for _, shard := range c.GetStatus().Shards {
		requireThreeZones(t, shard)
		for _, id := range shard.Replicas {
			usedNodes[id] = true
		}
	}
	require.Len(t, usedNodes, 9)
	for key, expected := range map[string]domain.ShardID{"": 1, "compact_rev_key": 1, podKey: 1, "/registry/events/a/b": 2, "/registry/leases/a/b": 3} {
		require.Equal(t, expected, c.findOwner(key), "key %q", key)
	}
}

func TestFormationWaitsABoundedTimeForAbsentNodes(t *testing.T) {
	c := newCluster(t, 2, 6)
	c.options.Nodes = c.options.Nodes[:firstStorageID+2] // No cluster is founded while a configured storage node is silent.
	for id := range domain.NodeID(firstStorageID + 2) {
		c.startNode(id + 1)
	}
	c.waitUntil("three storage nodes have registered", func() bool {
		var status admin.Status
		return c.callAdmin(admin.MethodStatus, nil, &status) == nil && len(status.Nodes) == firstStorageID+2
	})
	require.Contains(t, c.GetStatus().Problems[0].Description, "3 of 6 storage nodes")
	require.ErrorContains(t, c.callAdmin(admin.MethodMove, movePods, nil), "no shards yet")
	c.waitUntilHealthy()
	require.Len(t, c.GetStatus().Shards, 2)
}

func TestDeadNodeIsReplacedFromItsZoneAFewReplicasAtATime(t *testing.T) {
	c := startCluster(t, 12, 6)
	c.putKey(podKey, 10)
	c.stopNode(firstStorageID)
	isOnDeadNode := func(shard admin.Shard) bool { return slices.Contains(shard.Replicas, firstStorageID) }
	before := c.GetStatus().Shards
	c.RunFor(deadNodeTimeout - 3*time.Second)
	status := c.GetStatus()
	require.Contains(t, status.Problems[0].Description, fmt.Sprintf("lacks its replica on node %d", firstStorageID))
	for index, shard := range status.Shards {
		require.Equal(t, before[index].Replicas, shard.Replicas)
	}

	maxRepairCount := 0
	c.nodes[status.Catalog.Leader].View.AddListener(func(state *cluster.State) {
		maxRepairCount = max(maxRepairCount, countReconfiguringGroups(state))
	})
	c.waitUntil("the dead node has no replica", func() bool { return !slices.ContainsFunc(c.GetStatus().Shards, isOnDeadNode) })
	require.Equal(t, 3, maxRepairCount)
	for _, shard := range c.GetStatus().Shards {
		requireThreeZones(t, shard)
	}
	c.submitCommand(admin.MethodRemoveNode, admin.NodeRequest{Node: firstStorageID})
	c.waitUntilHealthy()
	c.requireKey(podKey)
}

func TestRepairSurvivesTheDeathOfTheSpareNode(t *testing.T) {
	c := startCluster(t, 1, 5)
	before := c.GetStatus().Shards[0].Replicas
	c.stopNode(before[0])
	var spare domain.NodeID
	view := c.nodes[c.GetStatus().Catalog.Leader].View
	require.True(t, c.RunUntil(waitTimeout, func() bool {
		replicas := view.GetState().FindShard(1).Replicas
		spare = replicas[len(replicas)-1].ID.GetNode()
		return len(replicas) == 4
	}))
	c.stopNode(spare)
	c.waitUntil("the other spare node has the replica", func() bool {
		replicas := c.GetStatus().Shards[0].Replicas
		return len(replicas) == 3 && !slices.Contains(replicas, spare) && !slices.Contains(replicas, before[0])
	})
	c.putKey(podKey, 10)
}

func TestEmptyDisksAreRefilledOnTheSameNodes(t *testing.T) {
	c := startCluster(t, 2, 3)
	c.putKey(podKey, 10)
	for id := domain.NodeID(gatewayID + 1); id < firstStorageID+3; id++ {
		c.stopNode(id)
		delete(c.disks, id)
		c.startNode(id)
		c.RunFor(5 * time.Second)
		c.waitUntilHealthy()
	}
	require.EqualValues(t, 9+9, c.nodes[gatewayID].View.GetState().LastReplicaSerial, "each replica is replaced once")
	c.requireKey(podKey)
}

func TestDiskThatIsPutBackDuringItsReplacementRejoins(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.putKey(podKey, 10)
	const id = domain.NodeID(firstStorageID)
	original := c.disks[id]
	c.stopNode(id)
	delete(c.disks, id)
	c.startNode(id)
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(c.nodes[gatewayID].View.GetState().FindShard(1).Replicas) == 4 }))
	c.stopNode(id)
	c.disks[id] = original
	c.startNode(id)
	c.RunFor(5 * time.Second)
	c.waitUntilHealthy()
	require.Len(t, c.nodes[gatewayID].View.GetState().FindShard(1).Replicas, 3)
	c.requireKey(podKey)
}

func TestCatalogLeaderCanBeDrainedAndRemoved(t *testing.T) {
	c := startCluster(t, 1, 3)
	leader := admin.NodeRequest{Node: c.GetStatus().Catalog.Leader}
	require.ErrorContains(t, c.callAdmin(admin.MethodDrainNode, leader, nil), "no other live coordinator node")

	spare := c.startNewNode(cluster.RoleCoordinator, c.options.Nodes[leader.Node-1].Zone)
	c.waitForGoal(c.submitCommand(admin.MethodDrainNode, leader))
	c.stopNode(leader.Node)
	c.submitCommand(admin.MethodRemoveNode, leader)
	c.waitUntilHealthy()
	require.Contains(t, c.GetStatus().Catalog.Replicas, spare)
	c.putKey(podKey, 10)
}

func TestShardWithoutQuorumIsReportedAndLeftUnchanged(t *testing.T) {
	c := startCluster(t, 2, 6)
	c.putKey(podKey, 10)
	c.RunFor(3 * time.Second)
	replicas := c.GetStatus().Shards[0].Replicas
	c.stopNode(replicas[0])
	c.stopNode(replicas[1])
	c.RunFor(2 * deadNodeTimeout)

	startTime := c.GetTime()
	status := c.GetStatus()
	require.Less(t, c.GetTime()-startTime, 2*time.Second)
	require.False(t, status.IsReady)
	require.Zero(t, status.Shards[0].Leader)
	require.Equal(t, replicas, status.Shards[0].Replicas)
	require.Contains(t, status.Problems[0].Description, fmt.Sprintf("restart nodes %v, or run `kshard recover shard 1`", replicas[:2]))
	require.Equal(t, []string{"pods", "any other type in its spans"}, status.Problems[0].AffectedTypes)
}
