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
	for index, endTime := 0, c.GetTime()+2*time.Minute; c.GetTime() < endTime; index++ {
		c.putKey(formatHotPod(index), 10)
		c.RunFor(50 * time.Millisecond)
	}
	return c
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
