package balancer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// listLeasePoints returns 100 namespaces of leases, each with 8 MiB and writeRate, and one small pod.
func listLeasePoints(writeRate float64) []Point {
	points := []Point{newStoredPoint(formatKey("pods", 0), 1)}
	for namespace := range 100 {
		points = append(points, newWritePoint(formatKey("leases", namespace), writeRate), newStoredPoint(formatKey("leases", namespace), 8<<20))
	}
	return points
}

func TestNoStageDividesTheLeases(t *testing.T) {
	for name, configure := range map[string]func(*Input){
		"relief":   func(input *Input) { input.Shards[0].Log = saturatedUsage },
		"shedding": func(input *Input) { input.Shards[0].IsLowOnSpace = true },
		"spread of all keys": func(input *Input) {
			input.Rules.Spreads = []Spread{{Span: keyspace.NewPrefixSpan("/registry/"), ShardCount: 4}}
		},
		"pin to several shards": func(input *Input) {
			input.Shards[0].Log, input.Rules.Pins = saturatedUsage, []Pin{{Span: newSpan("leases"), Shards: []domain.ShardID{1, 2}}}
		},
		"pin of a namespace to its current shard": func(input *Input) {
			input.Shards[0].Log, input.Rules.Pins = saturatedUsage, []Pin{{Span: newSpan("leases/ns001"), Shards: []domain.ShardID{1}}}
		},
		"removal in parts": func(input *Input) {
			input.Shards[0].IsDraining, input.Shards[1].Nodes, input.Shards = true, input.Shards[0].Nodes, input.Shards[:2]
			input.UsableBytes = map[domain.NodeID]int64{1: 500 << 20}
		},
	} {
		t.Run(name, func(t *testing.T) {
			input := newInput(4, listLeasePoints(100))
			configure(&input)
			for range 10 {
				for _, move := range Plan(input) {
					input.Routing = input.Routing.Assign(move.Span, move.Destination)
					require.Len(t, ListOwners(input.Routing, newSpan("leases")), 1, "owners after move %v", move)
				}
			}
			for _, spread := range input.Rules.Spreads {
				require.Len(t, ListOwners(input.Routing, spread.Span), spread.ShardCount)
			}
		})
	}
}

func TestIndivisibleTypeStaysOnOneShardAboveItsLimit(t *testing.T) {
	for _, typeName := range []string{"leases", "rolebindings", "services/specs"} {
		m := newSmallModel(12, typeName, 600<<20)
		m.logCapacity = 10_000
		m.runUniformWrites(2*time.Minute, typeName, 20_000)
		require.Zero(t, m.countMoves(), "%v", m)
	}
}

func TestSpreadRuleDividesTheLeases(t *testing.T) {
	input := newInput(4, listLeasePoints(1))
	input.Rules.Spreads = []Spread{{Span: newSpan("leases"), ShardCount: 3}}
	runToCompletion(t, &input, 1e6)
	require.Len(t, ListOwners(input.Routing, newSpan("leases")), 3)
}

func TestDividedLeasesAreJoined(t *testing.T) {
	for name, testCase := range map[string]struct {
		configure      func(*Input)
		expectedOwners []domain.ShardID
	}{
		"on a shard without other types": {func(*Input) {}, []domain.ShardID{2}},
		"on a shard with space":          {func(input *Input) { input.Shards[1].IsLowOnSpace = true }, []domain.ShardID{3}},
		"not with the balancer off":      {func(input *Input) { input.IsBalancing = false }, []domain.ShardID{1, 2, 3}},
		"not if that overloads the log": {func(input *Input) {
			for index := range input.Shards {
				input.Shards[index].Log.Utilization = 0.5
			}
		}, []domain.ShardID{1, 2, 3}},
		"not against a rule": {func(input *Input) {
			input.Rules.Spreads = []Spread{{Span: newSpan("leases"), ShardCount: 3}}
		}, []domain.ShardID{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			input := newInput(4, listLeasePoints(10))
			for index, shard := range []domain.ShardID{2, 3, 2, 3} {
				input.Routing = input.Routing.Assign(keyspace.Span{Start: formatKey("leases", 20*(index+1)), End: newSpan("leases").End}, shard)
			}
			testCase.configure(&input)
			runToCompletion(t, &input, 1e6)
			require.Equal(t, testCase.expectedOwners, ListOwners(input.Routing, newSpan("leases")))
		})
	}
}

func TestDivideEvenlyCountsTheLeasesAsOneKey(t *testing.T) {
	points := listLeasePoints(0)
	for index := range 10 {
		points = append(points, newStoredPoint(fmt.Sprint("/registry/secrets/default/", index), 1<<20))
	}
	for _, allowsUnsafeSplit := range []bool{false, true} {
		keys := NewProfile(points).DivideEvenly(layout, "/registry/", 4, allowsUnsafeSplit)
		require.Len(t, keys, 3)
		require.Equal(t, allowsUnsafeSplit, slices.ContainsFunc(keys, newSpan("leases").IsDividedAt), "boundaries %q", keys)
	}
}

// listSmallTypePoints returns typeCount types of equal size and traffic, each with 100 namespaces.
func listSmallTypePoints(typeCount int) (points []Point) {
	for index := range 100 * typeCount {
		key := formatKey(fmt.Sprint("type", index/100), index%100)
		points = append(points, newWritePoint(key, 10), newStoredPoint(key, 1<<10))
	}
	return points
}

func TestDivideEvenlyCutsNoTypeThatFitsInAPart(t *testing.T) {
	for _, key := range NewProfile(listSmallTypePoints(7)).DivideEvenly(layout, "/registry/", 4, false) {
		require.Equal(t, layout.ParseScope(key).Type, key)
	}
}

func TestReliefCutsNoTypeThatCanMoveAsAWhole(t *testing.T) {
	points := append(listSmallTypePoints(2), newWritePoint(formatKey("type0", 50), 500), newWritePoint(formatKey("type2", 0), 2500), newStoredPoint(formatKey("type2", 0), 4<<30))
	points = append(points, newStoredPoint(formatKey("type0", 0), 1<<30), newStoredPoint(formatKey("type1", 99), 450<<20))
	input := newInput(2, points)
	input.Shards[0].Log = saturatedUsage
	moves := Plan(input)
	require.Len(t, moves, 1)
	for _, key := range []string{moves[0].Start, moves[0].End} {
		require.Equal(t, layout.ParseScope(key).Type, key)
	}
}
