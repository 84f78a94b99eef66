package balancer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func newPodInput(shardCount int, namespaceBytes float64) Input {
	var points []Point
	for index := range 12 {
		points = append(points, newStoredPoint(fmt.Sprintf("/registry/pods/ns%02d/name", index), namespaceBytes))
	}
	return newInput(shardCount, points)
}

func TestShardThatIsLowOnSpaceShedsData(t *testing.T) {
	input := newPodInput(3, 10<<20)
	require.Empty(t, Plan(input))

	input.Shards[0].IsLowOnSpace, input.Shards[1].IsLowOnSpace = true, true
	moves := Plan(input)
	require.Len(t, moves, 1)
	require.Equal(t, domain.ShardID(3), moves[0].Destination)
	require.Equal(t, float64(40<<20), input.Profile.GetLoad(moves[0].Span)[StoredBytes])

	input.Routing, input.RecentMoves = input.Routing.Assign(moves[0].Span, 3), moves
	require.Empty(t, Plan(input), "the source has had no time to return the space")
	input.RecentMoves = nil
	require.Len(t, Plan(input), 1)
	input.Rules.Pins = []Pin{{Span: newSpan("pods"), Shards: []domain.ShardID{1}}}
	input.Routing = input.Routing.Assign(moves[0].Span, 1)
	require.Empty(t, Plan(input), "the keys are pinned")
}

func TestOnlyRulesMoveKeysToAShardThatIsLowOnSpace(t *testing.T) {
	input := newWriteInput(2)
	input.Shards[0].Log = saturatedUsage
	require.Len(t, Plan(input), 1)
	input.Shards[1].IsLowOnSpace = true
	require.Empty(t, Plan(input))
	input.Rules.Pins = []Pin{{Span: newSpan("pods"), Shards: []domain.ShardID{2}}}
	require.Len(t, Plan(input), 1)
}

func TestMoveDoesNotMakeItsDestinationLowOnSpace(t *testing.T) {
	for _, isSourceLowOnSpace := range []bool{false, true} {
		input := newWriteInput(2)
		input.Shards[0].Log = saturatedUsage
		input.Shards[0].IsLowOnSpace, input.SpareBytes = isSourceLowOnSpace, map[domain.NodeID]float64{2: 500 << 20}
		moves := Plan(input)
		require.Len(t, moves, 1)
		require.Equal(t, float64(248<<20), input.Profile.GetLoad(moves[0].Span)[StoredBytes])

		input.SpareBytes[2] = 10 << 20
		require.Empty(t, Plan(input))
	}
}

func TestNothingIsShedToANodeThatIsAlmostLowOnSpace(t *testing.T) {
	input := newPodInput(3, 10<<20)
	input.Shards[0].IsLowOnSpace = true
	input.Shards[2].Nodes, input.Shards[2].DiskBytes = input.Shards[1].Nodes, 15<<30
	input.SpareBytes = map[domain.NodeID]float64{2: 1 << 30}
	require.Empty(t, Plan(input))

	input.SpareBytes[2] = 5 << 30
	require.Len(t, Plan(input), 1)
	input.RecentMoves = []Move{{newSpan("secrets"), 3, 1, lowSpaceReason}}
	require.Empty(t, Plan(input), "node 2 was low on space a moment ago")
}

func TestShardShedsNothingWhileCompactionsMayReturnItsSpace(t *testing.T) {
	input := newPodInput(2, 10<<20)
	input.Shards[0].IsLowOnSpace, input.Shards[0].IsReclaimingSpace = true, true
	require.Empty(t, Plan(input))
	input.Shards[0].IsNearFull = true
	require.Len(t, Plan(input), 1)
}

func TestNothingIsShedToANodeThatItsOwnHistoryWillFill(t *testing.T) {
	for writeRate, expectedCount := range map[float64]int{1000: 1, 12_500: 0} {
		input := newInput(2, []Point{
			newStoredPoint("/registry/configmaps/a/name", 100<<20), newStoredPoint("/registry/pods/a/name", 200<<20),
			{"/registry/secrets/a/name", Load{Writes: writeRate}},
		})
		input.Routing = input.Routing.Assign(newSpan("secrets"), 2)
		input.Shards[0].IsLowOnSpace, input.SpareBytes = true, map[domain.NodeID]float64{2: 3 << 30}
		require.Len(t, Plan(input), expectedCount, "at %v writes/s", writeRate)
	}
}

func TestRequiredMoveProceedsInPartsOnlyOnNodesThatHostTheSource(t *testing.T) {
	input := newPodInput(2, 10<<20)
	input.Rules.Pins = []Pin{{Span: newSpan("pods"), Shards: []domain.ShardID{2}}}
	input.UsableBytes = map[domain.NodeID]int64{1: 70 << 20, 2: 70 << 20}
	moves, lacksSpace := PlanWithShortages(input)
	require.Empty(t, moves)
	require.True(t, lacksSpace[2])

	input.Shards[1].Nodes = input.Shards[0].Nodes
	moves, lacksSpace = PlanWithShortages(input)
	require.Len(t, moves, 1)
	require.Equal(t, float64(30<<20), input.Profile.GetLoad(moves[0].Span)[StoredBytes])
	require.Empty(t, lacksSpace)
}

func TestMoveThatHasFilledItsDestinationWaitsForMoreSpace(t *testing.T) {
	input := newPodInput(2, 1)
	input.Rules.Pins = []Pin{{Span: newSpan("pods"), Shards: []domain.ShardID{2}}}
	input.UsableBytes = map[domain.NodeID]int64{2: 70 << 20}
	input.Shards[0].OversizedCopy = CopySize{newSpan("pods"), 100 << 20}
	require.Empty(t, Plan(input))
	input.UsableBytes[2] = 100 << 20
	require.Len(t, Plan(input), 1)
}
