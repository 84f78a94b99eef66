package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestGrowthNeverMakesAZoneCritical(t *testing.T) {
	planGrowth := func(members, spares []Node) []domain.NodeID {
		added, removed := PlanVoters(members, spares)
		require.Empty(t, removed)
		return added
	}
	members := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}}
	spares := []Node{{ID: 4, Zone: "a"}, {ID: 5, Zone: "a"}, {ID: 6, Zone: "b"}}
	require.Empty(t, planGrowth(members, spares[:2]))
	require.Equal(t, []domain.NodeID{4, 6}, planGrowth(members, spares))
	require.Equal(t, []domain.NodeID{2, 3}, planGrowth(members[:1], members[1:]))
}

// buildCoordinators returns one node for each letter of zones. A hyphen is a node without a zone.
func buildCoordinators(zones string) (configured []cluster.Node, nodes []Node) {
	for index, letter := range zones {
		node := Node{ID: domain.NodeID(index + 1)}
		if letter != '-' {
			node.Zone = string(letter)
		}
		configured, nodes = append(configured, cluster.Node{ID: node.ID, Zone: node.Zone}), append(nodes, node)
	}
	return configured, nodes
}

func TestFoundingLeavesSparesWithoutAVote(t *testing.T) {
	for zones, expected := range map[string][]domain.NodeID{
		"a": {1}, "ab": {1, 2}, "abc": {1, 2, 3}, "abca": {1, 2, 3}, "aabc": {1, 3, 4}, "abcaa": {1, 2, 3}, "abcab": {1, 2, 3, 4, 5},
		"abcaab": {1, 2, 3, 4, 6}, "abcabca": {1, 2, 3, 4, 5, 6}, "aaabbb": {1, 2, 3, 4, 5}, "----": {1, 2, 3}, "-------": {1, 2, 3, 4, 5, 6},
	} {
		configured, _ := buildCoordinators(zones)
		require.Equal(t, expected, SelectFoundingVoters(configured), "zones %s", zones)
	}
}

// The controller's steps must end with the size and zone tolerance of a new cluster, whichever coordinators voted at first.
func TestEveryInitialGroupConvergesToTheFoundingRule(t *testing.T) {
	var visitLayouts func(zones string)
	visitLayouts = func(zones string) {
		configured, nodes := buildCoordinators(zones)
		for voterMask := 1; len(nodes) >= cluster.MinRedundantCount && voterMask < 1<<len(nodes); voterMask++ {
			var members, spares []Node
			for stepCount, mask := 0, voterMask; ; stepCount++ {
				require.Less(t, stepCount, 2*len(nodes), "zones %s, voters %b", zones, voterMask)
				members = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return mask>>(node.ID-1)&1 == 0 })
				spares = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return slices.Contains(members, node) })
				added, removed := PlanVoters(members, spares)
				if moves := PlanReplicaMoves([]ReplicaSet{{Members: members}}, spares, 1); len(moves) > 0 {
					mask ^= 1<<(moves[0].Source-1) | 1<<(moves[0].Destination-1)
				} else if changed := slices.Concat(added, removed); len(changed) > 0 {
					mask ^= 1 << (changed[0] - 1)
				} else {
					break
				}
			}
			founderIDs := SelectFoundingVoters(configured)
			founders := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !slices.Contains(founderIDs, node.ID) })
			expectedZone, _ := FindCriticalZone(founders)
			criticalZone, _ := FindCriticalZone(members)
			require.Len(t, members, len(founders), "zones %s, voters %b", zones, voterMask)
			require.Equal(t, expectedZone == "", criticalZone == "", "zones %s, voters %b", zones, voterMask)
		}
		for _, letter := range "-abc" {
			if len(zones) < 7 && (zones == "" || byte(letter) >= zones[len(zones)-1]) {
				visitLayouts(zones + string(letter))
			}
		}
	}
	visitLayouts("")
}
