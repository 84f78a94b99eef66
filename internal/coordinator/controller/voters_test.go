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
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// startClusterWithCoordinators configures coordinatorCount coordinators, and returns their IDs.
func startClusterWithCoordinators(t *testing.T, coordinatorCount int) (c *testCluster, coordinators []domain.NodeID) {
	c = newCluster(t, 1, 3)
	c.addNodes(cluster.RoleCoordinator, coordinatorCount-3)
	for _, configured := range c.options.Nodes {
		if configured.HasRole(cluster.RoleCoordinator) {
			coordinators = append(coordinators, configured.ID)
		}
	}
	c.startAllNodes()
	return c, coordinators
}

func (c *testCluster) getCatalogGroup() *cluster.Shard {
	return c.nodes[gatewayID].View.GetState().FindShard(domain.CatalogShard)
}

func (c *testCluster) requireZoneTolerantVoters(expectedCount int) {
	c.t.Helper()
	state, counts := c.nodes[gatewayID].View.GetState(), map[string]int{}
	require.Len(c.t, c.getCatalogGroup().Replicas, expectedCount)
	require.Len(c.t, state.ListWitnessCoordinators(), expectedCount)
	for _, node := range state.ListWitnessCoordinators() {
		counts[state.FindNode(node).Zone]++
		require.Less(c.t, 2*counts[state.FindNode(node).Zone], expectedCount)
	}
}

func TestSpareCoordinatorLosesAVoteThatItShouldNotHave(t *testing.T) {
	for coordinatorCount, expectedCount := range map[int]int{4: 3, 7: 6, 8: 6} {
		t.Run(fmt.Sprint(coordinatorCount, " coordinators"), func(t *testing.T) {
			c, spares := startClusterWithCoordinators(t, coordinatorCount)
			require.Len(t, c.getCatalogGroup().Founders, expectedCount)
			c.requireZoneTolerantVoters(expectedCount)

			// Release v0.6.0 gave every configured coordinator a vote.
			for _, spare := range slices.DeleteFunc(spares, c.hasCatalogReplica) {
				c.runTask(func(task *eventloop.Task) {
					_, err := c.nodes[gatewayID].Catalog.Execute(task, catalogstate.ReplaceReplica{Shard: domain.CatalogShard, Node: spare})
					require.NoError(t, err)
				})
			}
			c.waitUntil("all coordinators are listed", func() bool { return len(c.getCatalogGroup().Replicas) == coordinatorCount })
			c.waitUntilHealthy()
			c.requireZoneTolerantVoters(expectedCount)
			c.putKey(podKey, 10)
		})
	}
}

func TestDrainOfOneOfFiveCoordinatorsLeavesThreeVoters(t *testing.T) {
	c, coordinators := startClusterWithCoordinators(t, 5)
	c.requireZoneTolerantVoters(5)
	c.waitForGoal(c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: coordinators[0]}))
	c.waitUntilHealthy()
	c.requireZoneTolerantVoters(3)
}

func TestStatusAllowsNoStopBeforeTheCatalogHasGrown(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.startNewNode(cluster.RoleCoordinator, "zone-0")
	c.startNewNode(cluster.RoleCoordinator, "zone-1")
	c.waitUntil("the spares have registered", func() bool { return len(c.GetStatus().Nodes) == len(c.options.Nodes) })
	c.waitUntilHealthy()
	c.requireZoneTolerantVoters(5)
}

func TestGrowthKeepsTheZoneOfACoordinatorThatHasCrashed(t *testing.T) {
	c := startCluster(t, 1, 3)
	const crashed = 3 // The only coordinator of zone-0.
	c.waitUntil("the node is in a crash loop", func() bool {
		c.stopNode(crashed)
		c.startNode(crashed)
		c.RunFor(3 * time.Second)
		return c.getState().FindNode(crashed).Failures.Penalty.GetLevel() >= 3
	})
	c.startNewNode(cluster.RoleCoordinator, "zone-1")
	c.startNewNode(cluster.RoleCoordinator, "zone-2")
	c.RunFor(deadNodeTimeout)
	c.requireZoneTolerantVoters(5)
}

func TestGrowthStartsSecondsAfterStatusHasLastAllowedAStop(t *testing.T) {
	c := startCluster(t, 1, 3)
	penalized := c.startNewNode(cluster.RoleCoordinator, "zone-1")
	c.RunFor(3 * time.Second)
	c.stopNode(penalized)
	c.startNode(penalized)
	c.waitUntil("the spare is penalized", func() bool { return c.getState().FindNode(penalized).Failures.Penalty.IsActive })
	c.startNewNode(cluster.RoleCoordinator, "zone-2")
	var safeTime time.Duration
	c.waitUntil("the catalog grows", func() bool {
		if status := c.GetStatus(); status.CheckSafeToStop() == nil {
			safeTime = c.GetTime()
		}
		return len(c.getCatalogGroup().Replicas) > 3
	})
	require.Positive(t, safeTime)
	require.Greater(t, c.GetTime()-safeTime, 3*time.Second)
}

// An operator may stop a zone long after status has allowed that, and a growth may have begun meanwhile.
func TestKnownIssueGrowthToFiveVotersDependsOnOneZone(t *testing.T) {
	c := startCluster(t, 1, 3)
	spares := []domain.NodeID{c.startNewNode(cluster.RoleCoordinator, "zone-1"), c.startNewNode(cluster.RoleCoordinator, "zone-2")}
	c.waitUntil("the catalog has four witnesses", func() bool { return len(c.getState().ListWitnessCoordinators()) == 4 })
	state := c.getState()
	zone := state.FindNode(spares[slices.IndexFunc(spares, c.hasCatalogReplica)]).Zone
	for _, node := range state.Nodes {
		if node.Zone == zone && node.HasRole(cluster.RoleCoordinator) {
			c.stopNode(node.ID)
		}
	}
	c.RunFor(deadNodeTimeout)
	knownissue.ExpectFailure(t, c.callAdmin(admin.MethodStatus, admin.StatusRequest{}, nil), "do not answer; start them")
}

// The drain starts by itself when the penalty ends, and gives the spare's zone two of the group's three replicas.
func TestWaitingDrainMakesTheZoneOfItsSpareUnsafe(t *testing.T) {
	for role, drained := range map[cluster.Role]domain.NodeID{cluster.RoleCoordinator: 2, cluster.RoleStorage: firstStorageID} {
		t.Run(string(role), func(t *testing.T) {
			c := startCluster(t, 1, 3)
			require.NotEqual(t, "zone-0", c.getState().FindNode(drained).Zone)
			spare := c.startNewNode(role, "zone-0")
			c.stopNode(spare)
			c.RunFor(7 * time.Second)
			c.runCrashCycle(3*time.Second, 7*time.Second, spare)
			c.startNode(spare)
			c.RunFor(2 * time.Second)
			goal := c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: drained})
			c.RunFor(time.Second)
			require.Zero(t, countMaxReplicas(c.getState(), spare))

			status := c.GetStatus()
			require.NoError(t, status.CheckSafeToStop())
			require.NoError(t, status.CheckSafeToStopZone(c.getState().FindNode(drained).Zone))
			require.ErrorContains(t, status.CheckSafeToStopZone("zone-0"), fmt.Sprint("kshard cancel --node ", drained))
			c.waitForGoal(goal)
			require.NotNil(t, c.findProblem(`has 2 of its 3 replicas in zone "zone-0"`))
		})
	}
}
