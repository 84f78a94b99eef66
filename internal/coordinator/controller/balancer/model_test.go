package balancer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

const (
	roundInterval     = 3 * time.Second
	historyRoundCount = 6
	roundSampleCount  = 2000
	objectBytes       = 1000
	blockKeyCount     = 4000
	copyBytesPerRound = 20e6 * 3
)

// clusterModel runs the planner in rounds, as the controller does, on 12 shards and 6 nodes.
// A move takes time in proportion to its size.
type clusterModel struct {
	Input
	random *rand.Rand
	data   *dataset.Dataset
	now    time.Duration
	blocks []Point
	// traffic holds the request samples of the last historyRoundCount rounds.
	traffic        [][]Point
	remainingBytes map[Move]float64
	// finishTimes parallels RecentMoves.
	finishTimes []time.Duration
	// usableBytes is what an empty disk can take before it is low on space.
	usableBytes float64

	moveCount                       int
	lastMoveTime                    time.Duration
	totalCopiedBytes, peakNodeBytes float64
}

func newClusterModel(seed uint64, data *dataset.Dataset, usableBytes float64) *clusterModel {
	m := &clusterModel{Input: placeReplicas(newInput(12, nil), 6), random: rand.New(rand.NewPCG(seed, 1)), data: data, usableBytes: usableBytes}
	m.Routing = m.Routing.Assign(newSpan("events"), 2).Assign(newSpan("leases"), 3).Assign(newSpan("pods"), 4)
	m.Utilization, m.remainingBytes = 1, map[Move]float64{}
	return m
}

// fillCluster creates all objects, type by type in key order, or else in random order.
func (m *clusterModel) fillCluster(writeRate float64, isOrdered bool) {
	var blocks []Point
	for _, resource := range m.data.Types {
		for offset := 0; offset < resource.ObjectCount; offset += blockKeyCount {
			slot := resource.Start + uint32(offset*int(resource.CountSlots())/resource.ObjectCount)
			blocks = append(blocks, newStoredPoint(string(resource.AppendKey(nil, slot)), float64(min(blockKeyCount, resource.ObjectCount-offset)*objectBytes)))
		}
	}
	if !isOrdered {
		m.random.Shuffle(len(blocks), func(a, b int) { blocks[a], blocks[b] = blocks[b], blocks[a] })
	}
	for written := range slices.Chunk(blocks, int(writeRate*roundInterval.Seconds()/blockKeyCount)) {
		m.blocks = append(m.blocks, written...)
		if !isOrdered {
			written = blocks
		}
		m.runRound(func() Point { return newWritePoint(written[m.random.IntN(len(written))].Key, writeRate) })
	}
}

func newWritePoint(key string, rate float64) Point {
	return Point{key, Load{Requests: rate, Writes: rate, FeedBytes: 6 * objectBytes * rate}}
}

// runReferenceLoad sends 150,000 reads and 25,000 writes per second.
func (m *clusterModel) runReferenceLoad(duration time.Duration) {
	events, leases := m.data.FindType(dataset.Events), m.data.FindType(dataset.Leases)
	drawKey := func(eventFraction, leaseFraction float64) string {
		resource, fraction := events, m.random.Float64()
		if fraction > eventFraction {
			resource = leases
		}
		for fraction > eventFraction+leaseFraction && (resource == events || resource == leases) {
			slot := m.random.Uint32N(m.data.SlotCount)
			resource = m.data.Types[slices.IndexFunc(m.data.Types, func(t *dataset.Type) bool { return slot < t.End })]
		}
		return string(resource.AppendKey(nil, resource.Start+m.random.Uint32N(resource.CountSlots())))
	}
	for range duration / roundInterval {
		m.runRound(func() Point {
			if m.random.IntN(2) == 0 {
				return newWritePoint(drawKey(0.3, 0.3), 2*25_000)
			}
			return Point{drawKey(0.05, 0.13), Load{Requests: 2 * 150_000}}
		})
	}
}

// runRound takes samples from drawSample, whose mean load is the cluster's traffic.
func (m *clusterModel) runRound(drawSample func() Point) {
	m.now += roundInterval
	m.measureLoad(drawSample)
	m.advanceMoves()
	m.measureDisks()
	for _, move := range Plan(m.Input) {
		m.ActiveMoves, m.remainingBytes[move] = append(m.ActiveMoves, move), m.Profile.GetLoad(move.Span)[StoredBytes]
	}
}

func (m *clusterModel) measureLoad(drawSample func() Point) {
	samples := make([]Point, roundSampleCount)
	for index := range samples {
		samples[index] = drawSample()
		for dimension := range samples[index].Load {
			samples[index].Load[dimension] /= roundSampleCount * historyRoundCount
		}
	}
	m.traffic = append(m.traffic[max(len(m.traffic)+1-historyRoundCount, 0):], samples)
	points := slices.Concat(m.traffic...)
	for index := len(m.traffic) / 2 * roundSampleCount; index < len(points); index++ {
		points[index].Load[RecentRequests] = points[index].Load[Requests]
	}
	m.EarlierProfiles = append(m.EarlierProfiles[max(len(m.EarlierProfiles)+2-historyRoundCount, 0):], m.Profile)
	m.Profile, m.IsBalancing = NewProfile(append(points, m.blocks...)), len(m.traffic) == historyRoundCount
}

func (m *clusterModel) advanceMoves() {
	m.ActiveMoves = slices.DeleteFunc(m.ActiveMoves, func(move Move) bool {
		// Writes during the move are copied in addition to the scan.
		m.remainingBytes[move] -= copyBytesPerRound
		if m.remainingBytes[move] > 0 {
			return false
		}
		byteCount := m.Profile.GetLoad(move.Span)[StoredBytes]
		m.Routing, m.RecentMoves, m.finishTimes = m.Routing.Assign(move.Span, move.Destination), append(m.RecentMoves, move), append(m.finishTimes, m.now)
		m.moveCount, m.lastMoveTime, m.totalCopiedBytes = m.moveCount+1, m.now, m.totalCopiedBytes+byteCount
		return true
	})
	for len(m.finishTimes) > 0 && m.now-m.finishTimes[0] > 5*time.Minute {
		m.RecentMoves, m.finishTimes = m.RecentMoves[1:], m.finishTimes[1:]
	}
	m.IsRebalancing = m.moveCount > 0 && m.now-m.lastMoveTime < 10*time.Second
}

func (m *clusterModel) measureDisks() {
	usedBytes := map[domain.NodeID]float64{}
	addBytes := func(shard domain.ShardID, byteCount float64) {
		for _, node := range m.Shards[shard-1].Nodes {
			usedBytes[node] += byteCount
		}
	}
	for _, route := range m.Routing {
		addBytes(route.Shard, m.Profile.GetLoad(route.Span)[StoredBytes])
	}
	for _, move := range m.ActiveMoves {
		addBytes(move.Destination, m.Profile.GetLoad(move.Span)[StoredBytes]-m.remainingBytes[move])
	}
	m.SpareBytes = map[domain.NodeID]float64{}
	for node, byteCount := range usedBytes {
		m.SpareBytes[node], m.peakNodeBytes = max(m.usableBytes-byteCount, 0), max(m.peakNodeBytes, byteCount)
	}
	for index, shard := range m.Shards {
		m.Shards[index].IsLowOnSpace = slices.ContainsFunc(shard.Nodes, func(node domain.NodeID) bool { return usedBytes[node] >= m.usableBytes })
	}
}

func (m *clusterModel) String() string {
	return fmt.Sprintf("at %v: %d moves of %.1f GB, the last at %v; peak to mean: requests %.2f, writes %.2f, bytes %.2f; fullest node %.1f GB; %d routes, pods on %d shards",
		m.now, m.moveCount, m.totalCopiedBytes/1e9, m.lastMoveTime, getPeakToMean(m.Input, Requests), getPeakToMean(m.Input, Writes),
		getPeakToMean(m.Input, StoredBytes), m.peakNodeBytes/1e9, len(m.Routing), len(ListOwners(m.Routing, newSpan("pods"))))
}
