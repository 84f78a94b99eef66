package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// almostNearFullPercent leaves 4 MiB above the reserve.
const almostNearFullPercent = 21

func (c *testCluster) waitForProblemText(text string) {
	c.t.Helper()
	c.waitUntil(text, func() bool {
		return slices.ContainsFunc(c.GetStatus().Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, text) })
	})
}

// storePods writes 6 MiB to shard 1, and restarts its nodes, which flushes their databases.
func (c *testCluster) storePods() {
	for index := range 12 {
		c.putKey(fmt.Sprint("/registry/pods/namespace-0/", index), 512<<10)
	}
	for _, id := range c.GetStatus().Shards[0].Replicas {
		c.stopNode(id)
		c.startNode(id)
		c.waitUntilHealthy()
	}
}

func TestRepairAndDrainWaitForASpareWithEnoughSpace(t *testing.T) {
	checkRepairAndDrainWaitForSpace(t, func() *testCluster { return startCluster(t, 2, 6) })
}

func checkRepairAndDrainWaitForSpace(t *testing.T, startTestCluster func() *testCluster) {
	for _, isDrain := range []bool{false, true} {
		c := startTestCluster()
		c.storePods()
		shards := c.GetStatus().Shards
		targetNode, spares := shards[0].Replicas[0], shards[1].Replicas
		c.setFreeSpace(almostNearFullPercent, spares...)
		if c.RunFor(5 * time.Second); isDrain {
			c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: targetNode})
		} else {
			c.stopNode(targetNode)
		}
		c.RunFor(2 * deadNodeTimeout)
		require.Equal(t, shards[0].Replicas, c.GetStatus().Shards[0].Replicas)
		c.waitForProblemText("no spare node has the disk space")
		c.setFreeSpace(lowSpacePercent, spares[1])
		c.waitUntil("the replica is replaced", func() bool { return slices.Contains(c.GetStatus().Shards[0].Replicas, spares[1]) })
	}
}

func TestRequiredMoveWaitsForSpace(t *testing.T) {
	c := newCluster(t, 2, 6)
	c.options.Shard.BlockKeyCount = 2 // Sizes are measured by blocks of keys.
	c.startAllNodes()
	c.storePods()
	nodes := c.GetStatus().Shards[1].Replicas
	c.setFreeSpace(almostNearFullPercent, nodes...)
	c.RunFor(5 * time.Second)
	goal := c.submitCommand(admin.MethodMove, movePods)
	c.waitForProblemText("a move to shard 2 waits")
	require.EqualValues(t, 1, c.findOwner("/registry/pods/namespace-0/0"))
	c.setFreeSpace(100, nodes...)
	c.waitForGoal(goal)
}

// dropSnapshotsTo lets the node receive everything but bulk messages.
func (c *testCluster) dropSnapshotsTo(node domain.NodeID) {
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		_, isBulk := message.(wire.BulkMessage)
		return !isBulk || to != node
	}
}

func (c *testCluster) startNewStorageNode() domain.NodeID {
	c.addNodes(cluster.RoleStorage, 1)
	id := domain.NodeID(len(c.options.Nodes))
	c.startNode(id)
	c.RunFor(2 * time.Second)
	return id
}

func TestStalledCopiesGetAnotherDestination(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.options.Settings.IsBalancerEnabled = false
	c.startAllNodes()
	faulty := c.startNewStorageNode()
	c.dropSnapshotsTo(faulty)
	goal := c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID})
	c.waitForProblemText(fmt.Sprintf("on node %d without progress", faulty))
	c.startNewStorageNode()
	c.waitForGoal(goal)
}

func TestMoveToADeadDestinationIsAbortedDespiteChangesOfTheController(t *testing.T) {
	c := newCluster(t, 2, 6)
	c.options.Controller.MoveBytesPerSecond = 1 << 10
	c.startAllNodes()
	c.storePods()
	nodes, view := c.GetStatus().Shards[1].Replicas, c.nodes[gatewayID].View
	isCopying := func() bool {
		return slices.ContainsFunc(view.GetState().Moves, func(move cluster.Move) bool { return move.Phase == cluster.MoveCopying })
	}
	c.submitCommand(admin.MethodMove, movePods)
	c.waitUntil("the move has started", isCopying)
	for _, id := range nodes {
		c.stopNode(id)
	}
	for range 4 {
		for id := domain.NodeID(gatewayID + 1); id < firstStorageID; id++ {
			if c.nodes[id].Catalog.IsLeader() {
				c.stopNode(id)
				c.startNode(id)
			}
		}
		c.RunFor(4 * time.Second)
	}
	require.False(t, isCopying())
}
