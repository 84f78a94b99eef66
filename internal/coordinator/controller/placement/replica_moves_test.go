package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestReplicaMovesEndWithSeparateZonesAndEvenCounts(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		zoneCount := 3 + random.IntN(2)
		nodes := make([]Node, 2*zoneCount+random.IntN(8))
		for index := range nodes {
			nodes[index] = Node{ID: domain.NodeID(index + 1), Zone: fmt.Sprint(index % zoneCount)}
		}
		memberIndexes := make([][]int, 1+random.IntN(20))
		for shard := range memberIndexes {
			memberIndexes[shard] = random.Perm(5)[:3+2*random.IntN(2)]
			for _, index := range memberIndexes[shard] {
				nodes[index].ReplicaCount++
			}
		}
		var sets []ReplicaSet
		for planCount, moveCount := 0, 1; moveCount > 0; planCount++ {
			require.Less(t, planCount, 200, "seed %d", seed)
			sets = nil
			for shard, indexes := range memberIndexes {
				sets = append(sets, ReplicaSet{Shard: domain.ShardID(shard), IsBalanceable: true})
				for _, index := range indexes {
					sets[shard].Members = append(sets[shard].Members, nodes[index])
				}
			}
			moves := PlanReplicaMoves(sets, nodes, 3)
			for _, move := range moves {
				indexes := memberIndexes[move.Shard]
				require.NotContains(t, indexes, int(move.Destination-1))
				indexes[slices.Index(indexes, int(move.Source-1))] = int(move.Destination - 1)
				nodes[move.Source-1].ReplicaCount--
				nodes[move.Destination-1].ReplicaCount++
			}
			moveCount = len(moves)
		}
		for _, set := range sets {
			zone, _ := FindCriticalZone(set.Members)
			require.Empty(t, zone, "seed %d, members %v", seed, set.Members)
		}
		for index, node := range nodes[zoneCount:] {
			require.InDelta(t, nodes[index].ReplicaCount, node.ReplicaCount, 1, "seed %d, nodes %v", seed, nodes)
		}
	}
}
