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

// startClusterInZones starts one storage node for each of zones. Each other node is a failure domain of its own.
func startClusterInZones(t *testing.T, shardCount int, zones ...string) *testCluster {
	c := newCluster(t, shardCount, len(zones))
	for index, zone := range append(make([]string, firstStorageID-1), zones...) {
		if zone == "" && zones[0] != "" {
			zone = fmt.Sprint("other-", index)
		}
		c.options.Nodes[index].Zone = zone
	}
	c.startAllNodes()
	return c
}

func (c *testCluster) getState() *cluster.State { return c.nodes[gatewayID].View.GetState() }

// countMaxReplicas returns the highest number of replicas that any group has on nodes.
func countMaxReplicas(state *cluster.State, nodes ...domain.NodeID) (maxCount int) {
	for _, shard := range state.Shards {
		maxCount = max(maxCount, len(slices.DeleteFunc(slices.Clone(nodes), func(id domain.NodeID) bool { return !shard.HasReplicaOn(id) })))
	}
	return maxCount
}

func (c *testCluster) stopUntilRepaired(nodes ...domain.NodeID) {
	for _, id := range nodes {
		c.stopNode(id)
		c.RunFor(deadNodeTimeout)
		c.waitUntil("the dead node has no replica", func() bool { return countMaxReplicas(c.getState(), id) == 0 })
	}
}

// runCrashCycle starts the stopped nodes, stops them after uptime, and returns after downtime.
func (c *testCluster) runCrashCycle(uptime, downtime time.Duration, nodes ...domain.NodeID) {
	for _, id := range nodes {
		c.startNode(id)
	}
	c.RunFor(uptime)
	for _, id := range nodes {
		c.stopNode(id)
	}
	c.RunFor(downtime)
}

func (c *testCluster) restartCatalogLeader() {
	leader := c.GetStatus().Catalog.Leader
	c.stopNode(leader)
	c.RunFor(time.Second)
	c.startNode(leader)
}

func TestNodesInACrashLoopNeverReceiveAMajority(t *testing.T) {
	for _, test := range []struct {
		uptime, downtime time.Duration
		zones            []string
	}{
		{15 * time.Second, 15 * time.Second, make([]string, 5)},
		{15 * time.Second, 0, make([]string, 5)},
		{3 * time.Minute, 15 * time.Second, make([]string, 5)},
		{40 * time.Second, 15 * time.Second, []string{"b", "c", "a", "a", "a"}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c, targetNodes := startClusterInZones(t, 12, test.zones...), []domain.NodeID{firstStorageID, firstStorageID + 1}
			c.putKey(podKey, 10)
			c.stopUntilRepaired(targetNodes...)
			for cycle := range 4 {
				c.runCrashCycle(test.uptime, 0, targetNodes...)
				require.Less(t, countMaxReplicas(c.getState(), targetNodes...), 2, "cycle %d", cycle)
				if cycle == 3 {
					require.Zero(t, countMaxReplicas(c.getState(), targetNodes...))
				}
				c.RunFor(test.downtime)
				c.restartCatalogLeader()
			}
			c.requireKey(podKey)
		})
	}
}

// addCrashLoopNode returns a running node without replicas that has failed twice.
func (c *testCluster) addCrashLoopNode(role cluster.Role) domain.NodeID {
	id := c.startNewNode(role, "")
	c.stopNode(id)
	c.RunFor(7 * time.Second)
	c.runCrashCycle(3*time.Second, 7*time.Second, id)
	c.startNode(id)
	c.RunFor(2 * time.Second)
	return id
}

func TestRepairPrefersASpareWithoutAPenalty(t *testing.T) {
	c := startClusterInZones(t, 1, "", "", "")
	unreliable, reliable := c.addCrashLoopNode(cluster.RoleStorage), c.startNewNode(cluster.RoleStorage, "")
	c.stopUntilRepaired(firstStorageID)
	require.Contains(t, c.GetStatus().Shards[0].Replicas, reliable)

	c.stopNode(unreliable)
	c.startNode(unreliable)
	startTime := c.GetTime()
	c.stopUntilRepaired(firstStorageID + 1)
	require.Less(t, c.GetTime()-startTime, deadNodeTimeout+5*time.Second, "a repair uses the only spare despite its penalty")
}

func TestDrainWaitsForThePenaltyOfTheOnlySpare(t *testing.T) {
	c := startClusterInZones(t, 1, "", "", "")
	spare := c.addCrashLoopNode(cluster.RoleStorage)
	goal := c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})
	c.RunFor(5 * time.Second)
	require.Zero(t, countMaxReplicas(c.getState(), spare))
	var progress admin.Progress
	require.NoError(t, c.callAdmin(admin.MethodProgress, goal, &progress))
	require.Contains(t, fmt.Sprint(progress.Obstacles), fmt.Sprint("kshard cancel --node ", spare))

	require.NoError(t, c.callAdmin(admin.MethodCancel, admin.CancelRequest{Node: spare}, nil))
	c.RunFor(3 * time.Second)
	require.Equal(t, 1, countMaxReplicas(c.getState(), spare))
	c.waitForGoal(goal)
}

func TestCatalogDoesNotGrowOntoNodesInACrashLoop(t *testing.T) {
	c := startClusterInZones(t, 1, "", "", "")
	c.addCrashLoopNode(cluster.RoleCoordinator)
	c.startNewNode(cluster.RoleCoordinator, "")
	c.RunFor(15 * time.Second)
	require.Len(t, c.GetStatus().Catalog.Replicas, 3)
	c.waitUntil("the catalog has five replicas", func() bool { return len(c.GetStatus().Catalog.Replicas) == 5 })
}

// waitForFourthReplica returns its node as soon as the catalog leader has recorded it.
func (c *testCluster) waitForFourthReplica(shard domain.ShardID) domain.NodeID {
	view := c.nodes[c.GetStatus().Catalog.Leader].View
	require.True(c.t, c.RunUntil(waitTimeout, func() bool { return len(view.GetState().FindShard(shard).Replicas) == 4 }))
	return view.GetState().FindShard(shard).Replicas[3].ID.GetNode()
}

func TestInterruptedCatalogGrowthIsReverted(t *testing.T) {
	c := startClusterInZones(t, 1, "", "", "")
	added := []domain.NodeID{c.startNewNode(cluster.RoleCoordinator, ""), c.startNewNode(cluster.RoleCoordinator, "")}
	c.waitForFourthReplica(domain.CatalogShard)
	c.stopNode(added[1])
	c.stopUntilRepaired(added...)
	c.RunFor(time.Second)
	c.stopNode(gatewayID + 1)
	c.putKey(podKey, 10)
}

func TestReplicaMoveIsRevertedWhenItsDestinationFails(t *testing.T) {
	c := startClusterInZones(t, 2, "", "", "")
	c.startNewNode(cluster.RoleStorage, "")
	c.stopUntilRepaired(c.waitForFourthReplica(1))
	require.EqualValues(t, 3+6+1, c.getState().LastReplicaSerial, "the source keeps its replica")
	c.stopNode(firstStorageID + 2)
	c.putKey(podKey, 10)
}

func TestDrainDoesNotShrinkACatalogThatLacksOtherReplicas(t *testing.T) {
	c := startClusterInZones(t, 1, "", "", "")
	added := []domain.NodeID{c.startNewNode(cluster.RoleCoordinator, ""), c.startNewNode(cluster.RoleCoordinator, "")}
	c.waitUntil("the catalog has five replicas", func() bool { return len(c.GetStatus().Catalog.Replicas) == 5 })
	c.waitUntilHealthy()
	for _, id := range added {
		c.stopNode(id)
	}
	goal := c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: gatewayID + 1})
	c.RunFor(2 * deadNodeTimeout)
	c.putKey(podKey, 10)
	for _, id := range added {
		c.startNode(id)
	}
	c.waitForGoal(goal)
}
