package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLeaderThatTheGatewayCannotReachServesThroughARelay(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.options.Settings.IsBalancerEnabled = true
	c.startAllNodes()
	for _, node := range c.nodes {
		node.Loop.Tuning.Balancer.MonitorInterval = 150 * time.Millisecond
	}
	c.RunFor(10 * time.Second)
	leader := c.GetStatus().Shards[c.findOwner(podKey)-1].Leader
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != gatewayID || to != leader }
	require.Zero(t, c.countElections(func() {
		maxDuration := time.Second
		for range 80 {
			startTime := c.GetTime()
			c.putKey(podKey, 1)
			require.Less(t, c.GetTime()-startTime, maxDuration)
			maxDuration = 20 * time.Millisecond
			c.RunFor(500 * time.Millisecond)
		}
	}))
	require.NotNil(t, c.findProblem(fmt.Sprintf("node %d does not answer nodes [%d]", leader, gatewayID)))
}

func TestRollingRestartsAreNotPenalized(t *testing.T) {
	c := startCluster(t, 6, 3)
	for _, downtime := range []time.Duration{0, deadNodeTimeout - 3*time.Second, time.Second} {
		for _, configured := range c.options.Nodes[1:] {
			isDrained := false
			c.processes[configured.ID].Run(func() { c.nodes[configured.ID].Drain(func() { isDrained = true }) })
			require.True(t, c.RunUntil(100*time.Millisecond, func() bool { return isDrained }))
			c.stopNode(configured.ID)
			c.RunFor(downtime)
			c.startNode(configured.ID)
			c.waitUntilHealthy()
		}
		c.RunFor(30 * time.Second)
		for _, node := range c.GetStatus().Nodes {
			require.Zero(t, node.FailureCount, "node %d after a downtime of %v", node.ID, downtime)
			if node.ID >= firstStorageID {
				require.Len(t, c.listLedShards(node.ID), 2)
			}
		}
	}
}

// The fault may flap, and its next pause would restart the delay of the second leadership.
func TestNodeThatLosesOneLeadershipToAFaultLosesTheOthersWithoutDelay(t *testing.T) {
	c := startCluster(t, 4, 3)
	c.RunFor(10 * time.Second)
	var targetNode domain.NodeID
	var lateShard domain.ShardID
	isLeader := map[domain.NodeID]bool{}
	for _, shard := range c.GetStatus().Shards {
		if isLeader[shard.Leader] {
			targetNode, lateShard = shard.Leader, shard.ID
		}
		isLeader[shard.Leader] = true
	}
	isTransferred := map[domain.ShardID]bool{}
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		switch message := message.(type) {
		case *wire.TransferRequest:
			if to == targetNode {
				isTransferred[message.Shard] = true
			}
		case *wire.AppliedRequest: // No follower of lateShard counts as current before the first transfer.
			return message.Shard != lateShard || len(isTransferred) > 0
		}
		return from != targetNode || !strings.HasPrefix(fmt.Sprintf("%T", message), "*sequencer.")
	}
	require.True(t, c.RunUntil(waitTimeout, func() bool { return len(isTransferred) > 0 }))
	require.False(t, isTransferred[lateShard])
	require.True(t, c.RunUntil(1750*time.Millisecond, func() bool { return isTransferred[lateShard] }))
}

func TestRecoveredNodeIsNoProblemWhileItsPenaltyLasts(t *testing.T) {
	slowNode := domain.NodeID(firstStorageID)
	c := startSlowCluster(t, cluster.ResourceCPU, func(id domain.NodeID) bool { return id == slowNode })
	c.waitUntil("the status names the node", func() bool { return c.findProblem("has a slow") != nil })
	slowNode = 0
	c.RunFor(3 * time.Second)
	require.Empty(t, c.GetStatus().Problems)
	require.True(t, c.getState().IsSlowNode(firstStorageID))
}

func TestProbesOfManyShardsAreSpreadOverTime(t *testing.T) {
	const shardCount, slotDuration = 48, 4 * time.Millisecond
	c := startCluster(t, shardCount, 3)
	c.RunFor(5 * time.Second)
	requestCounts, totalCount := map[time.Duration]int{}, 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		switch message.(type) {
		case *wire.GroupRequest, *wire.UsageRequest:
			requestCounts[c.GetTime().Truncate(slotDuration)]++
			totalCount++
		}
		return true
	}
	c.RunFor(4 * time.Second)
	require.GreaterOrEqual(t, totalCount, 2*shardCount)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(requestCounts))), shardCount/3)
}
