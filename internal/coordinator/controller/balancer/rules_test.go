package balancer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func TestRulesHoldAfterBalancing(t *testing.T) {
	pinned, reserved, spread := newSpan("type37"), newSpan("type14"), newSpan("type00")
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		input := newInput(8, drawZipfPoints(random, false, 2000, 10000))
		runToCompletion(t, &input, 4000)

		spreadCount := 1 + random.IntN(5)
		input.Shards[7].IsDraining = true
		input.Rules = Rules{
			Pins:    []Pin{{Span: reserved, Shards: []domain.ShardID{3, 4}, IsReserved: true}, {Span: pinned, Shards: []domain.ShardID{2}}},
			Spreads: []Spread{{Span: spread, ShardCount: spreadCount}},
		}
		runToCompletion(t, &input, 4000)

		require.Empty(t, input.Rules.ListViolations(input.Routing))
		require.Equal(t, []domain.ShardID{2}, ListOwners(input.Routing, pinned))
		require.Len(t, ListOwners(input.Routing, spread), spreadCount)
		for _, route := range input.Routing {
			require.NotEqualValues(t, 8, route.Shard)
			require.Equal(t, reserved.ContainsSpan(route.Span), route.Shard == 3 || route.Shard == 4, "seed %d, route %v", seed, route)
		}
	}
}

func TestSpreadOfEmptyTypeGrowsAndShrinksWithBalancingOff(t *testing.T) {
	input := newInput(8, nil)
	input.IsBalancing = false
	for _, shardCount := range []int{8, 3, 1} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			input.Rules.Spreads = []Spread{{Span: newSpan("pods"), ShardCount: shardCount}}
			runToCompletion(t, &input, 4000)
			require.Len(t, ListOwners(input.Routing, newSpan("pods")), shardCount)
			require.Equal(t, []domain.ShardID{1}, ListOwners(input.Routing, keyspace.Span{End: "/registry/pods/"}))
		})
	}
}
