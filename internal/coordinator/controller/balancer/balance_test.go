package balancer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

var layout = keyspace.Layout{Prefix: keyspace.DefaultPrefix}

func newSpan(name string) keyspace.Span { return keyspace.NewPrefixSpan("/registry/" + name + "/") }

// newInput returns shards that share no node, of which the first owns all keys.
func newInput(shardCount int, points []Point) Input {
	input := Input{Layout: layout, Routing: keyspace.Table{{Shard: 1}}, Profile: NewProfile(points), IsBalancing: true}
	for index := range shardCount {
		input.Shards = append(input.Shards, Shard{ID: domain.ShardID(index + 1), Nodes: []domain.NodeID{domain.NodeID(index + 1)}, IsAvailable: true})
	}
	return input
}

func newTrafficPoint(key string, requestRate float64) Point {
	return Point{key, Load{Requests: requestRate, RecentRequests: requestRate / 2}}
}

func newStoredPoint(key string, byteCount float64) Point {
	return Point{key, Load{StoredBytes: byteCount, Keys: 1}}
}

// runToCompletion applies plans until one is empty, and returns the moves and the number of plans.
func runToCompletion(t testing.TB, input *Input) (moves []Move, roundCount int) {
	t.Helper()
	for ; ; roundCount++ {
		require.Less(t, roundCount, 200, "the plans do not end")
		input.IsRebalancing = roundCount > 0
		plan := Plan(*input)
		if len(plan) == 0 {
			return moves, roundCount
		}
		isBusy := map[domain.ShardID]bool{}
		for _, move := range plan {
			require.False(t, isBusy[move.Source] || isBusy[move.Destination] || move.IsEmpty() || move.Source == move.Destination, "plan %v", plan)
			require.Equal(t, []domain.ShardID{move.Source}, ListOwners(input.Routing, move.Span))
			isBusy[move.Source], isBusy[move.Destination] = true, true
			input.Routing = input.Routing.Assign(move.Span, move.Destination)
		}
		moves = append(moves, plan...)
	}
}

func getPeakToMean(input Input, dimension Dimension) float64 {
	loads := make([]float64, len(input.Shards)+1)
	for _, route := range input.Routing {
		loads[route.Shard] += input.Profile.GetLoad(route.Span)[dimension]
	}
	return slices.Max(loads) * float64(len(input.Shards)) / input.Profile.GetLoad(keyspace.Span{})[dimension]
}

// drawZipfPoints samples requests whose type, namespace and name are Zipf-distributed.
func drawZipfPoints(random *rand.Rand, isSequential bool, sampleCount int, totalRate float64) []Point {
	types, namespaces, names := rand.NewZipf(random, 1.2, 1, 59), rand.NewZipf(random, 1.05, 1, 999), rand.NewZipf(random, 1.01, 2, 9999)
	points := make([]Point, sampleCount)
	for index := range points {
		typeRank, namespace := types.Uint64(), namespaces.Uint64()
		if !isSequential {
			namespace = namespace * 387 % 1000
		}
		points[index] = newTrafficPoint(fmt.Sprintf("/registry/type%02d/ns%03d/name%04d", typeRank*37%60, namespace, names.Uint64()*7919%10000), totalRate/float64(sampleCount))
		if typeRank == 1 || typeRank == 2 || random.IntN(16) == 0 {
			points[index].Load[Writes] = points[index].Load[Requests] / 2
		}
	}
	return points
}

func TestZipfLoadConvergesAndStaysBalanced(t *testing.T) {
	for _, shardCount := range []int{2, 4, 8, 32} {
		for _, isSequential := range []bool{false, true} {
			t.Run(fmt.Sprintf("shards=%d/sequential=%t", shardCount, isSequential), func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(shardCount), 1))
				drawPoints := func() []Point { return drawZipfPoints(random, isSequential, 1000*shardCount, 1000*float64(shardCount)) }
				input := newInput(shardCount, drawPoints())
				moves, roundCount := runToCompletion(t, &input)
				// New samples of the same load correct the first samples' error, and then nothing moves.
				var laterMoveCounts []int
				for range 6 {
					input.Profile = NewProfile(drawPoints())
					require.Less(t, getPeakToMean(input, Requests), 1.5)
					laterMoves, _ := runToCompletion(t, &input)
					laterMoveCounts = append(laterMoveCounts, len(laterMoves))
				}
				t.Logf("%d moves in %d rounds, then %v; peak to mean %.2f; %d routes", len(moves), roundCount, laterMoveCounts,
					getPeakToMean(input, Requests), len(input.Routing.Partition(keyspace.Span{})))
				require.Equal(t, []int{0, 0, 0}, laterMoveCounts[3:])
				require.LessOrEqual(t, len(moves), 3*shardCount)
			})
		}
	}
}

func TestNearlyIdleClusterIsLeftAlone(t *testing.T) {
	points := append(drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 1000, 100), newStoredPoint("/registry/a/x", 100<<20), newStoredPoint("/registry/b/x", 100<<20))
	input := newInput(4, points)
	input.Routing = input.Routing.Assign(newSpan("events"), 2)
	require.Empty(t, Plan(input))
}

func TestBoundaryPreference(t *testing.T) {
	for name, testCase := range map[string]struct {
		formatKey        func(index int) string
		expectedBoundary string
	}{
		"type":      {func(index int) string { return fmt.Sprintf("/registry/t%d/ns%02d/x", index/55, index) }, "/registry/t1/"},
		"namespace": {func(index int) string { return fmt.Sprintf("/registry/pods/ns%d/x%02d", index/55, index) }, "/registry/pods/ns1/"},
		"name":      {func(index int) string { return fmt.Sprintf("/registry/leases/kube-node-lease/n%02d", index) }, "/registry/leases/kube-node-lease/n50"},
	} {
		t.Run(name, func(t *testing.T) {
			var points []Point
			for index := range 100 {
				points = append(points, newTrafficPoint(testCase.formatKey(index), 20))
			}
			input := newInput(2, points)
			runToCompletion(t, &input)
			require.Len(t, input.Routing, 2)
			require.Equal(t, testCase.expectedBoundary, input.Routing[1].Start)
		})
	}
}

func TestEveryDimensionIsBalanced(t *testing.T) {
	for dimension, policy := range policies {
		t.Run(policy.name, func(t *testing.T) {
			var points []Point
			for index := range 100 {
				point := newTrafficPoint(fmt.Sprintf("/registry/pods/ns%02d/x", index), 1)
				point.Load[dimension] = policy.minTarget
				point.Load[RecentRequests] = point.Load[Requests] / 2
				points = append(points, point)
			}
			input := newInput(5, points)
			runToCompletion(t, &input)
			require.LessOrEqual(t, getPeakToMean(input, Dimension(dimension)), policy.tolerance)
		})
	}
}

func TestHotKeyIsIsolatedAndNotPassedAround(t *testing.T) {
	points := append(drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 2000, 4000), newTrafficPoint("/registry/type30/hot/key", 8000))
	input := newInput(4, points)
	moves, _ := runToCompletion(t, &input)
	require.Less(t, getPeakToMean(input, Requests), 1.05*8000/3000)
	require.LessOrEqual(t, len(moves), 6)
}

func TestTransientTrafficIsIgnored(t *testing.T) {
	points := drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 1000, 10000)
	for index := range points {
		points[index].Load[RecentRequests] = points[index].Load[Requests]
	}
	require.Empty(t, Plan(newInput(4, points)))
}

func TestTrafficThatAdvancesThroughTheKeysIsIgnored(t *testing.T) {
	points := []Point{newTrafficPoint("/registry/a/default/x", 1000), newTrafficPoint("/registry/b/default/x", 1000)}
	require.True(t, NewProfile(points).hasSteadyTraffic(keyspace.Span{}))
	points[0].Load[RecentRequests], points[1].Load[RecentRequests] = 0, 1000
	require.False(t, NewProfile(points).hasSteadyTraffic(keyspace.Span{}))
}

func TestIneligibleShardsReceiveNothing(t *testing.T) {
	input := newInput(7, drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 1000, 10000))
	input.Routing = input.Routing.Assign(newSpan("events"), 5)
	input.Shards[1].IsAvailable, input.Shards[2].IsDraining, input.Shards[3].IsNearFull = false, true, true
	input.Shards[6].IsExempt = true
	input.ActiveMoves = []Move{{Span: newSpan("events"), Source: 5, Destination: 6}}
	require.Empty(t, Plan(input))

	input.ActiveMoves, input.RecentMoves = nil, []Move{{Source: 5, Destination: 1}}
	plan := Plan(input)
	require.Len(t, plan, 1)
	require.EqualValues(t, 6, plan[0].Destination, "a move to shard 5 would reverse the recent one")
}

func TestBoundariesAreValidUTF8(t *testing.T) {
	var points []Point
	for index := range 100 {
		points = append(points, newTrafficPoint(fmt.Sprintf("\xff%02d", index), 100))
	}
	require.Empty(t, Plan(newInput(2, points)))
}

func TestEmptiedSpanIsMerged(t *testing.T) {
	input := newInput(3, []Point{newStoredPoint("/registry/pods/c/x", 1)})
	input.Routing = input.Routing.Assign(newSpan("pods/b"), 2).Assign(keyspace.Span{Start: "/registry/pods/b0", End: "/registry/pods/e/"}, 3).Assign(newSpan("pods/e"), 2)
	input.Rules.Pins = []Pin{{Span: newSpan("pods/e"), Shards: []domain.ShardID{2}}}
	input.RecentMoves = []Move{{Span: newSpan("pods/b")}}
	require.Empty(t, Plan(input))

	input.RecentMoves = nil
	moves, _ := runToCompletion(t, &input)
	require.Equal(t, []Move{{newSpan("pods/b"), 2, 1, "balancer: empty span"}}, moves)
}

func TestDivideEvenly(t *testing.T) {
	const prefix = "/registry/pods/"
	require.Equal(t, []string{prefix + "gn", prefix + "na", prefix + "tn"}, Profile{}.DivideEvenly(layout, prefix, 4))

	var points []Point
	for index := range 100 {
		namespace := []string{"a-b", "a", "huge", "huge"}[(index+2)/26]
		points = append(points, newStoredPoint(fmt.Sprintf("%s%s/x%02d", prefix, namespace, index), 10))
	}
	profile := NewProfile(points)
	require.Equal(t, []string{prefix + "a/", prefix + "huge/", prefix + "huge/x75"}, profile.DivideEvenly(layout, prefix, 4))
	for partCount := 2; partCount <= MaxPartCount; partCount++ {
		keys := profile.DivideEvenly(layout, prefix, partCount)
		require.True(t, slices.IsSorted(keys))
		require.Len(t, slices.Compact(keys), partCount-1)
	}
}

func BenchmarkSpreadOver300Shards(b *testing.B) {
	input := newInput(300, drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 200_000, 175_000))
	for b.Loop() {
		current := input
		moves, roundCount := runToCompletion(b, &current)
		b.ReportMetric(float64(len(moves)), "moves")
		b.ReportMetric(float64(roundCount), "rounds")
		b.ReportMetric(getPeakToMean(current, Requests), "peak/mean")
	}
}
