package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

const hotPodCount = 20

func formatHotPod(index int) string {
	return fmt.Sprintf("/registry/pods/ns%02d/name", index%hotPodCount)
}

// getCPUPercent models a node whose CPU is saturated if it has a replica of every hot pod.
func (c *testCluster) getCPUPercent(id domain.NodeID) (percent int64) {
	state := c.nodes[gatewayID].View.GetState()
	for index := 0; index < hotPodCount && len(state.Routing) > 0; index++ {
		if state.FindShard(state.Routing.FindRoute(formatHotPod(index)).Shard).HasReplicaOn(id) {
			percent += 100 / hotPodCount
		}
	}
	return percent
}

// runHotPodCluster returns a cluster of 6 shards after two minutes of writes to the hot pods.
func runHotPodCluster(t *testing.T, storageNodeCount int) *testCluster {
	c := newCluster(t, 6, storageNodeCount)
	for _, configured := range c.options.Nodes {
		if configured.ID >= firstStorageID {
			c.options.GetCPUPercent = func() int64 { return c.getCPUPercent(configured.ID) }
		}
		c.startNode(configured.ID)
		c.nodes[configured.ID].Loop.Tuning.Balancer.TrafficFactor = 20
	}
	c.waitUntilHealthy()
	c.accessHotPods(2*time.Minute, func(key string) { c.putKey(key, 10) })
	return c
}

func (c *testCluster) accessHotPods(duration time.Duration, sendRequest func(key string)) {
	for index, endTime := 0, c.GetTime()+duration; c.GetTime() < endTime; index++ {
		sendRequest(formatHotPod(index))
		c.RunFor(50 * time.Millisecond)
	}
}

func TestNewTrafficIsSpreadOverIdleNodesWithinAMinute(t *testing.T) {
	c := startCluster(t, 12, 18)
	c.accessHotPods(2*time.Second, func(key string) { c.putKey(key, 10) })
	c.RunFor(time.Minute)
	for _, node := range c.nodes {
		node.Loop.Tuning.Balancer.TrafficFactor = 40_000 // The pods' nodes have about twice their budget.
	}
	c.accessHotPods(time.Minute, c.requireKey)
	status, moveCount := c.GetStatus(), c.nodes[gatewayID].View.GetState().LastMoveID
	require.Len(t, balancer.ListOwners(status.Spans, keyspace.NewPrefixSpan("/registry/pods/")), 4)
	for _, node := range status.Nodes {
		require.Less(t, node.Utilization["traffic"], 0.8, "node %d", node.ID)
	}
	c.accessHotPods(time.Minute, c.requireKey)
	require.Equal(t, moveCount, c.nodes[gatewayID].View.GetState().LastMoveID)
}

func TestSaturatedNodesAreRelievedByOneMove(t *testing.T) {
	c := runHotPodCluster(t, 6)
	status := c.GetStatus()
	for _, node := range status.Nodes[firstStorageID-1:] {
		require.InDelta(t, 0.5, node.Utilization["cpu"], 0.11, "node %d", node.ID)
	}
	require.EqualValues(t, 1, c.nodes[gatewayID].View.GetState().LastMoveID)
	owners := balancer.ListOwners(status.Spans, keyspace.NewPrefixSpan("/registry/pods/"))
	require.False(t, slices.Contains(owners, c.findOwner("/registry/leases/x")), "pods are on shards %v", owners)
}

func TestSaturatedNodesThatHoldEveryShardMoveNothing(t *testing.T) {
	c := runHotPodCluster(t, 3)
	require.Equal(t, 1.0, c.GetStatus().Nodes[firstStorageID-1].Utilization["cpu"])
	require.Zero(t, c.nodes[gatewayID].View.GetState().LastMoveID)
}
