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
	input := Input{Layout: layout, Routing: keyspace.Table{{Shard: 1}}, Profile: NewProfile(points), IsBalancing: true, NodeUsages: map[domain.NodeID]NodeUsage{}}
	input.EarlierProfile = input.Profile
	for index := range shardCount {
		input.Shards = append(input.Shards, Shard{ID: domain.ShardID(index + 1), Nodes: []domain.NodeID{domain.NodeID(index + 1)}, IsAvailable: true})
	}
	return input
}

func newTrafficPoint(key string, requestRate float64) Point {
	return Point{key, Load{Requests: requestRate}}
}

func newWritePoint(key string, rate float64) Point {
	return Point{key, Load{Requests: rate, Writes: rate, FeedBytes: 6 * objectBytes * rate}}
}

func newStoredPoint(key string, byteCount float64) Point {
	return Point{key, Load{StoredBytes: byteCount, Keys: 1}}
}

// runToCompletion applies plans until one is empty, and returns their moves. The CPU of each node has
// the capacity for cpuCapacity Work, and has had its utilization for a long time.
func runToCompletion(t testing.TB, input *Input, cpuCapacity float64) (moves []Move) {
	t.Helper()
	for roundCount := 0; ; roundCount++ {
		require.Less(t, roundCount, 200, "the plans do not end")
		for node, load := range sumNodeLoads(*input) {
			input.NodeUsages[node] = NodeUsage{CPU: {min(load[Work]/cpuCapacity, 1), SustainedRoundCount}}
		}
		plan := Plan(*input)
		if len(plan) == 0 {
			return moves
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

var saturatedUsage = Usage{Utilization: 1, HighRoundCount: SustainedRoundCount}

func sumShardLoads(input Input) map[domain.ShardID]Load {
	loads := map[domain.ShardID]Load{}
	for _, route := range input.Routing {
		loads[route.Shard] = loads[route.Shard].add(input.Profile.GetLoad(route.Span))
	}
	return loads
}

func sumNodeLoads(input Input) map[domain.NodeID]Load {
	loads, shardLoads := map[domain.NodeID]Load{}, sumShardLoads(input)
	for _, shard := range input.Shards {
		for _, node := range shard.Nodes {
			loads[node] = loads[node].add(shardLoads[shard.ID])
		}
	}
	return loads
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

func TestZipfLoadIsSpreadUntilNoNodeIsNearItsLimit(t *testing.T) {
	for _, shardCount := range []int{2, 4, 8, 32} {
		for _, isSequential := range []bool{false, true} {
			t.Run(fmt.Sprintf("shards=%d/sequential=%t", shardCount, isSequential), func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(shardCount), 1))
				drawPoints := func() []Point {
					return drawZipfPoints(random, isSequential, 1000*shardCount, 10_000*float64(shardCount))
				}
				input := newInput(shardCount, drawPoints())
				// The limit is at 1.5 times the mean load.
				capacity := 1.5 * input.Profile.GetLoad(keyspace.Span{})[Work] / float64(shardCount) / highUtilization
				require.LessOrEqual(t, len(runToCompletion(t, &input, capacity)), 3*shardCount)
				for node, usage := range input.NodeUsages {
					require.False(t, usage[CPU].isNearLimit(), "node %d has usage %v", node, usage[CPU])
				}
				// New samples of the same load correct the first samples' error, and then nothing moves.
				var laterMoveCounts []int
				for range 6 {
					input.EarlierProfile, input.Profile = input.Profile, NewProfile(drawPoints())
					laterMoveCounts = append(laterMoveCounts, len(runToCompletion(t, &input, capacity)))
				}
				require.Equal(t, []int{0, 0, 0}, laterMoveCounts[3:], "moves of all samples: %v", laterMoveCounts)
			})
		}
	}
}

func newWriteInput(shardCount int) Input {
	var points []Point
	for namespace := range 100 {
		points = append(points, newWritePoint(formatKey("pods", namespace), 100), newStoredPoint(formatKey("pods", namespace), 8<<20))
	}
	return newInput(shardCount, points)
}

func TestOnlySustainedUsageOfEachResourceIsRelieved(t *testing.T) {
	for index, resource := range resources {
		t.Run(resource.name, func(t *testing.T) {
			input, usage := newWriteInput(2), NodeUsage{}
			for _, utilization := range slices.Concat(slices.Repeat([]float64{0.75}, 100), []float64{1, 1, 0.5}, slices.Repeat([]float64{0.9}, SustainedRoundCount)) {
				require.Empty(t, Plan(input))
				usage[index].AddSample(utilization)
				input.NodeUsages[1] = usage
			}
			moves := Plan(input)
			require.Len(t, moves, 1)
			require.Equal(t, "balancer: relieve "+resource.name+" of node 1", moves[0].Reason)
			require.Equal(t, 5000.0, input.Profile.GetLoad(moves[0].Span)[Writes])
		})
	}
}

func TestMoveEndsWithItsLoad(t *testing.T) {
	input := newWriteInput(2)
	input.Shards[0].Log = saturatedUsage
	move := Plan(input)[0]
	input.Profile = Profile{}
	require.False(t, input.HasLoadEnded(move), "the log is still near its limit")
	input.Shards[0].Log.AddSample(0.1)
	require.True(t, input.HasLoadEnded(move))
	for _, reason := range []string{"placement rule", lowSpaceReason} {
		require.False(t, input.HasLoadEnded(Move{move.Span, 1, 2, reason}), reason)
	}
	input.Profile = input.EarlierProfile
	require.False(t, input.HasLoadEnded(move), "the traffic continues")
}

func TestFaultyDiskKeepsItsShareOfTheLoad(t *testing.T) {
	input := newWriteInput(2)
	input.Routing, input.NodeUsages[1] = input.Routing.Assign(keyspace.Span{Start: formatKey("pods", 53)}, 2), NodeUsage{Disk: saturatedUsage}
	require.Empty(t, Plan(input))
}

func TestCopyTakesNoLongerThanTheBottleneckHasLasted(t *testing.T) {
	input := newInput(2, []Point{
		newWritePoint(formatKey("pods", 1), 1000), newStoredPoint(formatKey("pods", 1), 40*copyBytesPerRound),
		newWritePoint(formatKey("pods", 2), 1000), newStoredPoint(formatKey("pods", 2), 20*copyBytesPerRound),
	})
	input.Shards[0].Log = Usage{1, 19}
	require.Empty(t, Plan(input))
	input.Shards[0].Log.AddSample(1)
	require.Equal(t, []Move{{keyspace.Span{Start: "/registry/pods/ns002/"}, 1, 2, "balancer: relieve log of shard 1"}}, Plan(input))
}

func TestBoundaryPreference(t *testing.T) {
	for name, testCase := range map[string]struct {
		formatKey        func(index int) string
		expectedBoundary string
	}{
		"type":      {func(index int) string { return fmt.Sprintf("/registry/t%d/ns%02d/x", index/55, index) }, "/registry/t1/"},
		"namespace": {func(index int) string { return fmt.Sprintf("/registry/pods/ns%d/x%02d", index/55, index) }, "/registry/pods/ns1/"},
		"name":      {func(index int) string { return fmt.Sprintf("/registry/secrets/default/n%02d", index) }, "/registry/secrets/default/n50"},
	} {
		t.Run(name, func(t *testing.T) {
			var points []Point
			for index := range 100 {
				points = append(points, newTrafficPoint(testCase.formatKey(index), 20))
			}
			input := newInput(2, points)
			moves := runToCompletion(t, &input, 2000)
			require.Len(t, moves, 1)
			require.Contains(t, []string{moves[0].Start, moves[0].End}, testCase.expectedBoundary)
		})
	}
}

func TestHotKeyIsIsolatedAndNotPassedAround(t *testing.T) {
	points := append(drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 2000, 4000), newTrafficPoint("/registry/type30/hot/key", 8000))
	input := newInput(4, points)
	moves := runToCompletion(t, &input, 8000)
	require.Less(t, sumShardLoads(input)[input.Routing.FindRoute("/registry/type30/hot/key").Shard][Requests], 1.1*8000)
	require.LessOrEqual(t, len(moves), 6)
}

func TestTransientTrafficIsIgnored(t *testing.T) {
	input := newWriteInput(4)
	input.NodeUsages[1], input.EarlierProfile = NodeUsage{CPU: saturatedUsage}, Profile{}
	require.Empty(t, Plan(input))
}

func TestTrafficThatAdvancesThroughTheKeysIsNotSteady(t *testing.T) {
	profile := NewProfile([]Point{newTrafficPoint("/registry/a/default/x", 1000), newTrafficPoint("/registry/b/default/x", 1000)})
	require.True(t, profile.isLoadSteady(profile, keyspace.Span{}, Requests))
	require.False(t, profile.isLoadSteady(NewProfile([]Point{newTrafficPoint("/registry/a/default/x", 2000)}), keyspace.Span{}, Requests))
}

func TestIneligibleShardsReceiveNothing(t *testing.T) {
	input := newInput(8, drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 1000, 10000))
	input.Routing = input.Routing.Assign(newSpan("events"), 5)
	input.Shards[1].IsAvailable, input.Shards[2].IsDraining, input.Shards[3].IsNearFull = false, true, true
	input.Shards[6].IsExempt = true
	input.NodeUsages[1], input.NodeUsages[8] = NodeUsage{CPU: saturatedUsage}, NodeUsage{Link: saturatedUsage}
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
	input := newInput(2, points)
	require.Empty(t, runToCompletion(t, &input, 10_000))
}

func TestEmptiedSpanIsMerged(t *testing.T) {
	input := newInput(3, []Point{newStoredPoint("/registry/pods/c/x", 1)})
	input.Routing = input.Routing.Assign(newSpan("pods/b"), 2).Assign(keyspace.Span{Start: "/registry/pods/b0", End: "/registry/pods/e/"}, 3).Assign(newSpan("pods/e"), 2)
	input.Rules.Pins = []Pin{{Span: newSpan("pods/e"), Shards: []domain.ShardID{2}}}
	input.RecentMoves = []Move{{Span: newSpan("pods/b")}}
	require.Empty(t, Plan(input))

	input.RecentMoves = nil
	moves := runToCompletion(t, &input, 1)
	require.Equal(t, []Move{{newSpan("pods/b"), 2, 1, "balancer: empty span"}}, moves)
}

func TestDivideEvenly(t *testing.T) {
	const prefix = "/registry/pods/"
	require.Equal(t, []string{prefix + "gn", prefix + "na", prefix + "tn"}, Profile{}.DivideEvenly(layout, prefix, 4, false))

	var points []Point
	for index := range 100 {
		namespace := []string{"a-b", "a", "huge", "huge"}[(index+2)/26]
		points = append(points, newStoredPoint(fmt.Sprintf("%s%s/x%02d", prefix, namespace, index), 10))
	}
	profile := NewProfile(points)
	require.Equal(t, []string{prefix + "a/", prefix + "huge/", prefix + "huge/x75"}, profile.DivideEvenly(layout, prefix, 4, false))
	for partCount := 2; partCount <= MaxPartCount; partCount++ {
		keys := profile.DivideEvenly(layout, prefix, partCount, false)
		require.True(t, slices.IsSorted(keys))
		require.Len(t, slices.Compact(keys), partCount-1)
	}
}

func BenchmarkSpreadOver300Shards(b *testing.B) {
	input := newInput(300, drawZipfPoints(rand.New(rand.NewPCG(1, 1)), false, 200_000, 175_000))
	for b.Loop() {
		current := input
		b.ReportMetric(float64(len(runToCompletion(b, &current, 2000))), "moves")
	}
}

func TestTrafficBudgetDoesNotPreventTheReliefOfALog(t *testing.T) {
	input := newWriteInput(2)
	input.Shards[0].Log, input.Shards[1].Nodes, input.NodeUsages[1] = saturatedUsage, input.Shards[0].Nodes, NodeUsage{Traffic: saturatedUsage}
	require.Len(t, Plan(input), 1)
}
