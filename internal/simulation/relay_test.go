package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// Each rack has a gateway and the majority of some shard, and reaches the coordinators. With four or five storage nodes,
// a gateway also reaches a replica that has lost its leader.
func TestGatewaysThatAreCutOffFromDifferentShardsServeAllKeys(t *testing.T) {
	for _, layout := range []struct{ storageNodeCount, shardCount int }{{6, 2}, {6, 5}, {4, 4}, {5, 5}} {
		for seed := uint64(1); seed <= scaleSeedCount(4); seed++ {
			t.Run(fmt.Sprintf("%+v/seed=%d", layout, seed), func(t *testing.T) {
				t.Parallel()
				selected := newTopologyScenario()
				selected.gatewayCount, selected.storageNodeCount, selected.shardCount = 2, layout.storageNodeCount, layout.shardCount
				result := runOnScenario(t, seed, selected, func(c topology, task *eventloop.Task) {
					rack := slices.Concat(c.gateways[:1], c.storageNodes[:layout.storageNodeCount/2])
					otherRack := excludeMachines(slices.Concat(c.gateways, c.storageNodes), rack...)
					for _, side := range [][]*machine{rack, otherRack} {
						reached := &linkPattern{core: slices.Concat(side, c.coordinators)}
						assert.True(t, slices.ContainsFunc(c.getState().Shards, func(shard cluster.Shard) bool { return !reached.hasMajority(c.simulation, shard) }))
					}
					pattern := &linkPattern{core: c.machines}
					for _, m := range rack {
						if seed%2 == 0 {
							pattern.undoes = append(pattern.undoes, refuseConnections(c.simulation, m, otherRack))
						} else {
							pattern.undoes = append(pattern.undoes, c.network.partitionMachines([]*machine{m}, otherRack))
						}
					}
					checkRecovery(c.simulation, task, pattern)
				})
				assert.Equal(t, 1, result.Counts[countRecoveries])
			})
		}
	}
}

func TestGatewaysThatReachOneCoordinatorGetRevisions(t *testing.T) {
	for _, minRelayClientCount := range []int{1, 64} {
		selected := newTopologyScenario()
		selected.tuning.Sequencer.MinRelayClientCount = minRelayClientCount
		result := runOnScenario(t, 1, selected, func(c topology, task *eventloop.Task) {
			checkRecovery(c.simulation, task, &linkPattern{core: c.machines, undoes: []func(){c.network.partitionMachines(c.gateways, c.coordinators[1:])}})
		})
		assert.Equal(t, 1, result.Counts[countRecoveries])
	}
}
