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

// stopReplicaNodes returns the nodes of shard.
func (c *testCluster) stopReplicaNodes(shard domain.ShardID) (nodes []domain.NodeID) {
	for _, voter := range c.nodes[gatewayID].View.GetState().FindShard(shard).ListVoters() {
		nodes = append(nodes, voter.GetNode())
		c.stopNode(voter.GetNode())
	}
	return nodes
}

// recoverEmptyShard confirms the first plan that the controller offers.
func (c *testCluster) recoverEmptyShard(shard domain.ShardID) (reply admin.ShardRecovery) {
	request := admin.RecoverShardRequest{Shard: shard, IsEmpty: true}
	c.waitUntil("the recovery is accepted", func() bool {
		err := c.callAdmin(admin.MethodRecoverShard, request, &reply)
		request.Confirmation = reply.Confirmation
		return err == nil && reply.Successor != 0
	})
	return reply
}

func TestPromptRecoverySelectsRunningNodes(t *testing.T) {
	c := startCluster(t, 2, 6)
	lostNodes := c.stopReplicaNodes(2)
	var plan admin.ShardRecovery
	c.waitUntil("there is a plan", func() bool {
		return c.callAdmin(admin.MethodRecoverShard, admin.RecoverShardRequest{Shard: 2, IsEmpty: true}, &plan) == nil
	})
	require.Len(t, plan.Nodes, 3)
	for _, node := range plan.Nodes {
		require.NotContains(t, lostNodes, node)
	}
}

func TestNewShardAvoidsNodesThatHaveJustStopped(t *testing.T) {
	c := startCluster(t, 1, 6)
	for _, node := range c.options.Nodes[4:] {
		if !c.nodes[gatewayID].View.GetState().FindShard(1).HasReplicaOn(node.ID) {
			c.stopNode(node.ID)
		}
	}
	c.waitForGoal(c.submitCommand(admin.MethodAddShard, admin.AddShardRequest{}))
}

func TestNewShardIsNotFoundedOnDisksThatHaveJustBeenLost(t *testing.T) {
	c := startCluster(t, 1, 3)
	request := admin.AddShardRequest{Nodes: []domain.NodeID{c.GetStatus().Shards[0].Replicas[0], c.startNewStorageNode(), c.startNewStorageNode()}}
	c.waitUntilHealthy()
	lostNodes := request.Nodes[1:]
	for _, id := range lostNodes {
		c.stopNode(id)
		c.disks[id] = nil
	}
	for _, id := range lostNodes {
		c.startNode(id)
	}
	c.dropMessagesWithText("registerNode")
	require.ErrorContains(t, c.callAdmin(admin.MethodAddShard, request, new(admin.Goal)), "not a live storage node")
	c.Filter = nil
	c.waitUntil("the new disks are registered", func() bool {
		return !slices.ContainsFunc(lostNodes, func(id domain.NodeID) bool { return !c.nodes[id].Catalog.IsRegistered() })
	})
	c.waitForGoal(c.submitCommand(admin.MethodAddShard, request))
}

func TestRemovalOfARecoveredShardWaitsForItsSuccessor(t *testing.T) {
	c := startCluster(t, 2, 6)
	c.stopReplicaNodes(2)
	goal := c.submitCommand(admin.MethodRemoveShard, admin.ShardRequest{Shard: 2})
	successor := c.recoverEmptyShard(2).Successor
	c.waitForGoal(goal)
	require.Nil(t, c.nodes[gatewayID].View.GetState().FindShard(successor))
	c.waitForGoal(admin.Goal{AddedShard: successor}) // That is the goal of a repeated recovery.
}

func TestRecoverySelectsNodesOnWhichTheShardFits(t *testing.T) {
	require.NoError(t, checkRecoveryAvoidsSmallNodes(t, startCluster(t, 1, 7), false))
}

func TestNewControllerSelectsNodesOnWhichALostShardFits(t *testing.T) {
	require.NoError(t, checkRecoveryAvoidsSmallNodes(t, startCluster(t, 1, 7), true))
}

func checkRecoveryAvoidsSmallNodes(t *testing.T, c *testCluster, shouldRestartCoordinators bool) error {
	c.storePods()
	replicas := c.GetStatus().Shards[0].Replicas
	var plan admin.ShardRecovery
	requestPlan := func() bool {
		return c.callAdmin(admin.MethodRecoverShard, admin.RecoverShardRequest{Shard: 1}, &plan) == nil
	}
	c.RunFor(5 * time.Second)
	c.stopNode(replicas[0])
	c.stopNode(replicas[1])
	c.waitUntil("there is a plan", requestPlan)
	smallNodes := plan.Nodes[1:]
	c.setFreeSpace(almostNearFullPercent, smallNodes...)
	for _, node := range c.options.Nodes {
		if shouldRestartCoordinators && node.HasRole(cluster.RoleCoordinator) {
			c.stopNode(node.ID)
			c.startNode(node.ID)
		}
	}
	c.RunFor(10 * time.Second)
	plan = admin.ShardRecovery{}
	require.True(t, requestPlan())
	if slices.Contains(plan.Nodes, smallNodes[0]) || slices.Contains(plan.Nodes, smallNodes[1]) {
		return fmt.Errorf("the plan has nodes %v, but nodes %v lack the space", plan.Nodes, smallNodes)
	}
	return nil
}
