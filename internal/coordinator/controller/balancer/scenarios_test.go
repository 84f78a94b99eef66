package balancer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

const referenceBytes = 12e6 * objectBytes

func newReferenceDataset(t *testing.T) *dataset.Dataset {
	t.Helper()
	data, err := dataset.New(dataset.Config{Prefix: layout.Prefix, ObjectCount: 12e6, PodFraction: dataset.DefaultPodFraction, ValueSize: objectBytes})
	require.NoError(t, err)
	return data
}

func requireSeparateShards(t *testing.T, m *clusterModel) {
	t.Helper()
	for _, span := range listSeparateSpans(layout) {
		for _, route := range m.Routing {
			if !span.ContainsSpan(route.Span) {
				require.NotContains(t, ListOwners(m.Routing, span), route.Shard, "route %v shares a shard with %v", route, span)
			}
		}
	}
}

func TestFillMovesLittleAndTheReferenceLoadNothing(t *testing.T) {
	for _, isOrdered := range []bool{true, false} {
		for _, nodeCount := range []int{6, 12} {
			t.Run(fmt.Sprintf("ordered=%t/nodes=%d", isOrdered, nodeCount), func(t *testing.T) {
				t.Parallel()
				m, data := newClusterModel(12, nodeCount), newReferenceDataset(t)
				m.fillCluster(data, 70_000, isOrdered)
				moveCount := m.countMoves()
				m.runReferenceLoad(data, 5*time.Minute)
				t.Log(m)
				require.Equal(t, moveCount, m.countMoves(), "the number of moves")
				require.Less(t, m.copiedBytes, 0.15*referenceBytes)
				requireSeparateShards(t, m)
				require.LessOrEqual(t, len(ListOwners(m.Routing, newSpan("pods"))), nodeCount/3)
				require.Less(t, m.getNodePeakToMean(StoredBytes), map[int]float64{6: 1.2, 12: 1.5}[nodeCount])
				require.Less(t, m.getPeakUtilization(), highUtilization)
			})
		}
	}
}

func TestFillAboveTheTrafficBudgetMovesLittleAndSettles(t *testing.T) {
	for _, nodeCount := range []int{6, 12} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			t.Parallel()
			m, data := newClusterModel(12, nodeCount), newReferenceDataset(t)
			m.isFillWatched, m.feedBytes = true, feedBytesPerWrite{6 * objectBytes, 6 * objectBytes, 6 * objectBytes}
			m.fillCluster(data, 70_000, true)
			moveCount := m.countMoves()
			m.runReferenceLoad(data, 2*time.Minute)
			require.Equal(t, moveCount, m.countMoves(), "%v", m)
			require.Less(t, m.copiedBytes, 0.16*referenceBytes)
			require.Less(t, m.getNodePeakToMean(StoredBytes), map[int]float64{6: 1.2, 12: 1.5}[nodeCount])
			requireSeparateShards(t, m)
		})
	}
}

func TestNothingMovesOnceAllDisksAreLowOnSpace(t *testing.T) {
	const meanNodeBytes = referenceBytes / 2
	m, data := newClusterModel(12, 6), newReferenceDataset(t)
	m.diskCapacity = 0.9 * meanNodeBytes
	m.fillCluster(data, 60_000, true)
	require.True(t, m.Shards[0].IsLowOnSpace && m.Shards[1].IsLowOnSpace, "the fill has used all disks")
	require.Less(t, m.peakNodeBytes, 1.1*meanNodeBytes, "%v", m)
	moveCount := m.countMoves()
	m.runReferenceLoad(data, time.Minute)
	require.Equal(t, moveCount, m.countMoves(), "the number of moves")
}

const namespaceCount = 200

func formatKey(typeName string, namespace int) string {
	return fmt.Sprintf("/registry/%s/ns%03d/name", typeName, namespace%namespaceCount)
}

// newSmallModel returns a cluster with byteCount bytes of one type.
func newSmallModel(nodeCount int, typeName string, byteCount float64) *clusterModel {
	m := newClusterModel(12, nodeCount)
	for namespace := range namespaceCount {
		m.blocks = append(m.blocks, newStoredPoint(formatKey(typeName, namespace), byteCount/namespaceCount))
	}
	m.previousBlocks = m.blocks
	return m
}

func (m *clusterModel) runUniformWrites(duration time.Duration, typeName string, rate float64) {
	m.runLoad(duration, func() Point { return newWritePoint(formatKey(typeName, m.random.IntN(namespaceCount)), rate) })
}

func TestNothingMovesIfSaturatedNodesHoldEveryShard(t *testing.T) {
	m := newSmallModel(3, "pods", 100<<20)
	m.cpuCapacity, m.logCapacity = 150_000, 15_000
	m.runUniformWrites(3*time.Minute, "pods", 20_000)
	m.fillCluster(newReferenceDataset(t), 100_000, false)
	require.Equal(t, 1.0, m.getPeakUtilization())
	require.Zero(t, m.countMoves())
}

func TestNothingMovesIfTheHotNamespacesKeepChanging(t *testing.T) {
	for name, rate := range map[string]float64{"light load": 2600, "saturated log": 40_000} {
		t.Run(name, func(t *testing.T) {
			m := newSmallModel(36, "pods", 16<<20)
			m.runLoad(3*time.Minute, func() Point {
				return Point{m.drawHotKey(), Load{Requests: rate, Writes: rate}}
			})
			require.Zero(t, m.countMoves(), "%v", m.finishedMoves)
		})
	}
}

func (m *clusterModel) drawHotKey() string {
	return formatKey("pods", int(m.now/(20*time.Second))*37+m.random.IntN(4))
}

func TestChangingHotNamespacesAboveTheTrafficBudgetMoveOnlyWhileTheLoadIsNew(t *testing.T) {
	m := newSmallModel(36, "pods", 16<<20)
	drawSample := func() Point { return newWritePoint(m.drawHotKey(), 60_000) }
	m.runLoad(42*time.Second, drawSample)
	moveCount := m.countMoves()
	require.LessOrEqual(t, moveCount, 3)
	m.runLoad(5*time.Minute, drawSample)
	require.Equal(t, moveCount, m.countMoves(), "%v", m)
}

func TestBottleneckIsRelievedWithinTwoMinutes(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodeCount, expectedShardCount int
		cpuCapacity, logCapacity      float64
	}{
		"log":                       {3, 2, 800_000, 20_000},
		"log at twice its limit":    {6, 4, 800_000, 10_000},
		"CPU":                       {6, 2, 160_000, 100_000},
		"CPU at twice its limit":    {12, 4, 80_000, 100_000},
		"CPU of overlapping shards": {5, 3, 170_000, 100_000},
	} {
		for _, typeName := range []string{"pods", "events"} {
			t.Run(name+"/"+typeName, func(t *testing.T) {
				t.Parallel()
				m := newSmallModel(testCase.nodeCount, typeName, 600<<20)
				m.cpuCapacity, m.logCapacity = testCase.cpuCapacity, testCase.logCapacity
				m.runUniformWrites(2*time.Minute, typeName, 20_000)
				t.Log(m)
				require.Less(t, m.getPeakUtilization(), highUtilization)
				require.LessOrEqual(t, len(ListOwners(m.Routing, newSpan(typeName))), testCase.expectedShardCount)
				requireSeparateShards(t, m)
				moveCount := len(m.finishedMoves)
				m.runUniformWrites(6*time.Minute, typeName, 20_000)
				require.Equal(t, moveCount, m.countMoves(), "the number of moves")
			})
		}
	}
}

func TestAddedShardIsUsedOnlyWhenNeeded(t *testing.T) {
	m := newSmallModel(3, "pods", 600<<20)
	m.cpuCapacity = 160_000
	m.Shards = append(m.Shards, Shard{ID: 13, Nodes: []domain.NodeID{4, 5, 6}, IsAvailable: true})
	m.runUniformWrites(2*time.Minute, "pods", 12_000)
	require.Zero(t, m.countMoves())
	m.runUniformWrites(2*time.Minute, "pods", 20_000)
	require.Equal(t, []domain.ShardID{4, 13}, ListOwners(m.Routing, newSpan("pods")))
}

// Each node has about one core. The load is four times the reference rates, at which the leases alone saturate their shard.
func TestOverloadedFreshClusterSpreadsWithinAMinute(t *testing.T) {
	data, err := dataset.New(dataset.Config{Prefix: layout.Prefix, ObjectCount: 500_000, PodFraction: dataset.DefaultPodFraction, ValueSize: objectBytes})
	require.NoError(t, err)
	m := newClusterModel(100, 300)
	m.fillCluster(data, 170_000, false)
	m.cpuCapacity, m.rateFactor, m.now = 100_000, 4, 0
	for m.runReferenceLoad(data, roundInterval); m.getPeakUtilization(ListOwners(m.Routing, newSpan("leases"))...) >= 1 && m.now < 10*time.Minute; {
		m.runReferenceLoad(data, roundInterval)
	}
	t.Log(m)
	require.LessOrEqual(t, m.now, time.Minute)
	require.Len(t, ListOwners(m.Routing, newSpan("leases")), 1)
	requireSeparateShards(t, m)
}

// The load is four times the reference rates, on 24 nodes whose CPUs and logs stay far below their limits.
func TestFreshClusterSpreadsItsTrafficWithinAMinute(t *testing.T) {
	data, err := dataset.New(dataset.Config{Prefix: layout.Prefix, ObjectCount: 1e6, PodFraction: dataset.DefaultPodFraction, ValueSize: objectBytes})
	require.NoError(t, err)
	for name, feedBytes := range map[string]feedBytesPerWrite{"4 gateways": {2900, 1300, 4400}, "21 gateways": {3000, 3500, 12_000}, "events on all gateways": {21_000, 1300, 4400}} {
		for _, copyRate := range []float64{16e6, 40e6} {
			t.Run(fmt.Sprintf("%s/copyRate=%.0f", name, copyRate), func(t *testing.T) {
				t.Parallel()
				m := newClusterModel(48, 24)
				m.cpuCapacity, m.logCapacity, m.diskCapacity, m.copyBytes = 1.5e6, 90_000, 1e12, copyRate*roundInterval.Seconds()
				m.fillCluster(data, 62_000, false)
				m.runLoad(24*time.Second, func() Point { return Point{} })
				m.rateFactor, m.feedBytes, m.hasHistory, m.now = 4, feedBytes, true, 0
				m.runReferenceLoad(data, time.Minute)
				t.Log(m)
				moveCount := len(m.finishedMoves)
				require.Less(t, m.getPeakTraffic(), highUtilization)
				require.LessOrEqual(t, len(ListOwners(m.Routing, keyspace.Span{})), 9)
				m.runReferenceLoad(data, time.Minute)
				require.Equal(t, moveCount, m.countMoves(), "the number of moves")
				requireSeparateShards(t, m)
			})
		}
	}
}
