package balancer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// placeReplicas puts three replicas of each shard on nodeCount nodes, in rotation.
func placeReplicas(input Input, nodeCount int) Input {
	for index := range input.Shards {
		input.Shards[index].Nodes = nil
		for replica := range 3 {
			input.Shards[index].Nodes = append(input.Shards[index].Nodes, domain.NodeID((3*index+replica)%nodeCount+1))
		}
	}
	return input
}

func getNodePeakToMean(input Input) float64 {
	loads, total := map[domain.NodeID]float64{}, 3*input.Profile.GetLoad(keyspace.Span{})[Requests]
	for _, shard := range input.Shards {
		for _, node := range shard.Nodes {
			loads[node] = 0
		}
	}
	for _, route := range input.Routing {
		for _, node := range input.Shards[route.Shard-1].Nodes {
			loads[node] += input.Profile.GetLoad(route.Span)[Requests]
		}
	}
	return slices.Max(slices.Collect(maps.Values(loads))) * float64(len(loads)) / total
}

func TestShardsOnTheSameNodesAreBalancedOnlyIfTheClusterIsBusy(t *testing.T) {
	for _, dimension := range []Dimension{Requests, Writes} {
		for shardCount, maxMoveCount := range map[int]int{4: 3, 8: 8} {
			t.Run(fmt.Sprintf("%s/shards=%d", policies[dimension].name, shardCount), func(t *testing.T) {
				var points []Point
				for index := range 100 {
					point := newTrafficPoint(fmt.Sprintf("/registry/pods/ns%02d/x", index), 600)
					point.Load[dimension], point.Load[FeedBytes], point.Load[StoredBytes] = point.Load[Requests], 1<<20, 100<<20
					points = append(points, point)
				}
				input := placeReplicas(newInput(shardCount, points), 3)
				input.Utilization = busyUtilization
				require.Empty(t, Plan(input))

				input.Utilization = 3 * busyUtilization
				moves, _ := runToCompletion(t, &input)
				require.Less(t, getPeakToMean(input, dimension), 1.15)
				require.LessOrEqual(t, len(moves), maxMoveCount)
			})
		}
	}
}

func TestBusyShardStaysIfItsNodesAreNotOverloaded(t *testing.T) {
	// Shards 1 and 3 share their nodes, as do shards 2 and 4. Both sets of nodes have the same load.
	var points []Point
	for index := range 100 {
		points = append(points, newTrafficPoint(fmt.Sprintf("/registry/t%d/ns%02d/x", index/25, index), 100))
	}
	input := placeReplicas(newInput(4, points), 6)
	input.Routing = input.Routing.Assign(newSpan("t2"), 2).Assign(newSpan("t3"), 4)
	require.Empty(t, Plan(input))
}

func TestNodesThatShareShardsAreBalanced(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 6, 8, 12, 18} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(nodeCount), 1))
			input := placeReplicas(newInput(12, drawZipfPoints(random, false, 12_000, 12_000)), nodeCount)
			moves, _ := runToCompletion(t, &input)
			t.Logf("%d moves; node peak to mean %.2f", len(moves), getNodePeakToMean(input))
			require.Less(t, getNodePeakToMean(input), 1.35)
			for _, move := range moves {
				require.NotElementsMatch(t, input.Shards[move.Source-1].Nodes, input.Shards[move.Destination-1].Nodes)
			}
			input.Profile, input.IsRebalancing = NewProfile(drawZipfPoints(random, false, 12_000, 12_000)), false
			require.Empty(t, Plan(input), "the plan for new samples of the same load")
		})
	}
}
