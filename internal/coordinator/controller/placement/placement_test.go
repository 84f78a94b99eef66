package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestThreeNodesPerShardGiveDisjointSetsAcrossZones(t *testing.T) {
	const shardCount = 20
	for _, zoneCount := range []int{0, 1, 3, 4, 5} {
		nodes := make([]Node, 3*shardCount)
		for index := range nodes {
			nodes[index].ID = domain.NodeID(index)
			if zoneCount > 0 {
				nodes[index].Zone = fmt.Sprint("zone", index*zoneCount/len(nodes))
			}
		}
		for range shardCount {
			zones := map[string]bool{}
			for _, id := range SelectNodes(nodes, nil, 3) {
				zones[nodes[id].Zone] = true
			}
			require.Len(t, zones, min(max(zoneCount, 1), 3))
		}
		for _, node := range nodes {
			require.Equal(t, 1, node.ReplicaCount, "%d zones, node %d", zoneCount, node.ID)
		}
	}
}

func TestReplacementPrefersAnotherZoneToAnIdleNode(t *testing.T) {
	members := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}}
	candidates := []Node{members[0], members[1], {ID: 3, Zone: "a"}, {ID: 4, Zone: "c", ReplicaCount: 5}}
	require.Equal(t, []domain.NodeID{4, 3}, SelectNodes(candidates, members, 3))
}

func TestTransfersSpreadLeadersAndThenStop(t *testing.T) {
	groups := make([]Group, 7)
	for index := range groups {
		groups[index] = Group{Shard: domain.ShardID(index), Leader: 1, Successors: []domain.NodeID{1, 2, 3}, Weight: 1}
	}
	for _, transfer := range PlanTransfers(groups) {
		groups[transfer.Shard].Leader = transfer.Node
	}
	leaderCounts := map[domain.NodeID]int{}
	for _, group := range groups {
		leaderCounts[group.Leader]++
	}
	require.Equal(t, map[domain.NodeID]int{1: 3, 2: 2, 3: 2}, leaderCounts)
	require.Empty(t, PlanTransfers(groups))
}

func TestNoiseOfBusyGroupsMovesNoLeader(t *testing.T) {
	groups := []Group{
		{Shard: 1, Leader: 1, Weight: 44_000, WeightError: 11_000},
		{Shard: 2, Leader: 2, Weight: 38_000, WeightError: 9_500},
		{Shard: 3, Leader: 1, Weight: 5000, Successors: []domain.NodeID{2}},
		{Shard: 4, Leader: 1, Weight: 500, Successors: []domain.NodeID{2}},
	}
	require.Empty(t, PlanTransfers(groups))
	groups[1].Weight = 20_000
	require.Equal(t, []Transfer{{Shard: 3, Node: 2}}, PlanTransfers(groups), "the idle shard 4 stays whatever the load")
}
