package balancer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

const (
	roundInterval     = 3 * time.Second
	historyRoundCount = 6
	roundSampleCount  = 2000
	objectBytes       = 1000
	blockKeyCount     = 4000
)

// feedBytesPerWrite is what one write of the reference load sends to all gateways.
type feedBytesPerWrite struct{ events, leases, others float64 }

// clusterModel runs the planner in rounds, as the controller does. A move takes time in proportion to its size.
type clusterModel struct {
	Input
	random *rand.Rand
	now    time.Duration
	// blocks holds the stored keys, and previousBlocks those of the last round.
	blocks, previousBlocks []Point
	// traffic holds the request samples of the last historyRoundCount rounds.
	traffic         [][]Point
	earlierProfiles [SustainedRoundCount]Profile
	remainingBytes  map[Move]float64
	// finishTimes parallels finishedMoves.
	finishedMoves []Move
	finishTimes   []time.Duration
	copiedBytes   float64
	// peakNodeBytes is the most that any node has held, with the copies of active moves.
	peakNodeBytes float64
	// These are the limits of a node's disk in bytes, of its CPU in Work, and of a shard's log in Writes.
	diskCapacity, cpuCapacity, logCapacity float64
	// rateFactor multiplies the reference rates.
	rateFactor float64
	feedBytes  feedBytesPerWrite
	// isFillWatched gives the writes of fillCluster feeds, which exceed trafficBudget.
	isFillWatched bool
	// With hasHistory, history holds the size of all writes so far. Moves copy it too.
	hasHistory bool
	history    []Point
	// copyBytes is what a move copies in a round.
	copyBytes float64
}

// newClusterModel returns the first layout of shardCount shards, whose replicas rotate through nodeCount nodes.
func newClusterModel(shardCount, nodeCount int) *clusterModel {
	m := &clusterModel{
		Input: newInput(shardCount, nil), random: rand.New(rand.NewPCG(1, 1)), remainingBytes: map[Move]float64{},
		diskCapacity: 16e9, cpuCapacity: 800_000, logCapacity: 35_000, rateFactor: 1,
		feedBytes: feedBytesPerWrite{events: 2900, leases: 1300, others: 4400}, copyBytes: copyBytesPerRound,
	}
	m.Routing = m.Routing.Assign(newSpan("events"), 2).Assign(newSpan("leases"), 3).Assign(newSpan("pods"), 4)
	for index := range m.Shards {
		m.Shards[index].Nodes = nil
		for replica := range 3 {
			m.Shards[index].Nodes = append(m.Shards[index].Nodes, domain.NodeID((3*index+replica)%nodeCount+1))
		}
	}
	return m
}

// fillCluster creates all objects, type by type in key order, or else in random order.
func (m *clusterModel) fillCluster(data *dataset.Dataset, writeRate float64, isOrdered bool) {
	var blocks []Point
	for _, resource := range data.Types {
		for offset := 0; offset < resource.ObjectCount; offset += blockKeyCount {
			slot := resource.Start + uint32(offset*int(resource.CountSlots())/resource.ObjectCount)
			blocks = append(blocks, newStoredPoint(string(resource.AppendKey(nil, slot)), float64(min(blockKeyCount, resource.ObjectCount-offset)*objectBytes)))
		}
	}
	writtenCount := 0
	for written := range slices.Chunk(blocks, int(writeRate*roundInterval.Seconds()/blockKeyCount)) {
		writtenCount += len(written)
		if m.blocks = blocks[:writtenCount]; !isOrdered {
			m.blocks, written = slices.Clone(blocks), blocks
			for index := range m.blocks {
				m.blocks[index].Load[StoredBytes] *= float64(writtenCount) / float64(len(blocks))
			}
		}
		m.runLoad(roundInterval, func() Point {
			point := newWritePoint(written[m.random.IntN(len(written))].Key, writeRate)
			if !m.isFillWatched {
				point.Load[FeedBytes] = 0
			}
			return point
		})
	}
}

// runReferenceLoad sends 150,000 reads and 25,000 writes per second.
func (m *clusterModel) runReferenceLoad(data *dataset.Dataset, duration time.Duration) {
	events, leases := data.FindType(dataset.Events), data.FindType(dataset.Leases)
	drawKey := func(eventFraction, leaseFraction float64) string {
		resource, fraction := events, m.random.Float64()
		if fraction > eventFraction {
			resource = leases
		}
		for fraction > eventFraction+leaseFraction && (resource == events || resource == leases) {
			slot := m.random.Uint32N(data.SlotCount)
			resource = data.Types[slices.IndexFunc(data.Types, func(t *dataset.Type) bool { return slot < t.End })]
		}
		return string(resource.AppendKey(nil, resource.Start+m.random.Uint32N(resource.CountSlots())))
	}
	m.runLoad(duration, func() Point {
		if m.random.IntN(2) == 0 {
			point := newWritePoint(drawKey(0.3, 0.3), 2*25_000*m.rateFactor)
			feedBytes := map[string]float64{newSpan("events").Start: m.feedBytes.events, newSpan("leases").Start: m.feedBytes.leases}
			point.Load[FeedBytes] = point.Load[Writes] * cmp.Or(feedBytes[layout.ParseScope(point.Key).Type], m.feedBytes.others)
			return point
		}
		return Point{drawKey(0.05, 0.13), Load{Requests: 2 * 150_000 * m.rateFactor}}
	})
}

// runLoad takes samples from drawSample, whose mean load is the cluster's traffic.
func (m *clusterModel) runLoad(duration time.Duration, drawSample func() Point) {
	for range duration / roundInterval {
		m.now += roundInterval
		m.measureLoad(drawSample)
		m.advanceMoves()
		m.measureUsage()
		for _, move := range Plan(m.Input) {
			m.ActiveMoves, m.remainingBytes[move] = append(m.ActiveMoves, move), m.Profile.GetLoad(move.Span)[StoredBytes]+m.getHistoryBytes(move.Span)
		}
	}
}

func (m *clusterModel) getHistoryBytes(span keyspace.Span) (byteCount float64) {
	for _, point := range m.history {
		if span.ContainsKey(point.Key) {
			byteCount += point.Load[StoredBytes]
		}
	}
	return byteCount
}

func (m *clusterModel) measureLoad(drawSample func() Point) {
	samples := make([]Point, roundSampleCount)
	for index := range samples {
		if samples[index] = drawSample(); m.hasHistory {
			m.history = append(m.history, newStoredPoint(samples[index].Key, objectBytes*samples[index].Load[Writes]*roundInterval.Seconds()/roundSampleCount))
		}
	}
	m.traffic = append(m.traffic[max(len(m.traffic)+1-historyRoundCount, 0):], samples)
	points := slices.Concat(m.traffic...)
	for index := range points {
		for dimension := range points[index].Load {
			points[index].Load[dimension] /= float64(roundSampleCount * len(m.traffic))
		}
	}
	copy(m.earlierProfiles[1:], m.earlierProfiles[:])
	m.earlierProfiles[0] = m.Profile
	m.PreviousProfile, m.EarlierProfile = m.Profile, m.earlierProfiles[SustainedRoundCount-1]
	m.Profile = NewProfile(slices.Concat(points, m.blocks, ListGrowth(layout, m.previousBlocks, m.blocks, roundInterval.Seconds())))
	m.previousBlocks = m.blocks
}

func (m *clusterModel) advanceMoves() {
	m.ActiveMoves = slices.DeleteFunc(m.ActiveMoves, func(move Move) bool {
		if m.remainingBytes[move] -= m.copyBytes; m.remainingBytes[move] > 0 {
			return false
		}
		m.Routing, m.finishedMoves, m.finishTimes = m.Routing.Assign(move.Span, move.Destination), append(m.finishedMoves, move), append(m.finishTimes, m.now)
		m.copiedBytes += m.Profile.GetLoad(move.Span)[StoredBytes]
		return true
	})
	listMovesSince := func(age time.Duration) []Move {
		index, _ := slices.BinarySearch(m.finishTimes, m.now-age)
		return m.finishedMoves[index:]
	}
	m.RecentMoves, m.SettlingMoves = listMovesSince(5*time.Minute), listMovesSince(2*roundInterval)
}

func (m *clusterModel) measureUsage() {
	m.SpareBytes = map[domain.NodeID]float64{}
	lastRound := m.Input
	lastRound.Profile = NewProfile(slices.Clone(m.traffic[len(m.traffic)-1]))
	lastLoads := sumNodeLoads(lastRound)
	for node, load := range sumNodeLoads(m.Input) {
		usage, usedBytes := m.NodeUsages[node], load[StoredBytes]
		for _, move := range m.ActiveMoves {
			if slices.Contains(m.Shards[move.Destination-1].Nodes, node) {
				usedBytes += m.Profile.GetLoad(move.Span)[StoredBytes] - m.remainingBytes[move]
			}
		}
		usage[CPU].AddSample(load[Work] / m.cpuCapacity)
		usage[Traffic].AddSample(GetTrafficUtilization(lastLoads[node], 3) / roundSampleCount)
		m.NodeUsages[node], m.SpareBytes[node] = usage, max(m.diskCapacity-usedBytes, 0)
		m.peakNodeBytes = max(m.peakNodeBytes, usedBytes)
	}
	loads := sumShardLoads(m.Input)
	for index, shard := range m.Shards {
		m.Shards[index].Log.AddSample(loads[shard.ID][Writes] / m.logCapacity)
		m.Shards[index].DiskBytes = loads[shard.ID][StoredBytes]
		m.Shards[index].IsLowOnSpace = slices.ContainsFunc(shard.Nodes, func(node domain.NodeID) bool { return m.SpareBytes[node] == 0 })
	}
	for _, route := range m.Routing {
		m.Shards[route.Shard-1].DiskBytes += m.getHistoryBytes(route.Span)
	}
}

// getPeakTraffic returns the highest utilization of any node's trafficBudget, which can exceed 1.
func (m *clusterModel) getPeakTraffic() (peak float64) {
	for _, load := range sumNodeLoads(m.Input) {
		peak = max(peak, GetTrafficUtilization(load, 3))
	}
	return peak
}

func (m *clusterModel) countMoves() int { return len(m.finishedMoves) + len(m.ActiveMoves) }

// getPeakUtilization returns the highest utilization of any CPU or log, except those of excludedShards.
func (m *clusterModel) getPeakUtilization(excludedShards ...domain.ShardID) (peak float64) {
	for _, shard := range m.Shards {
		if slices.Contains(excludedShards, shard.ID) {
			continue
		}
		peak = max(peak, shard.Log.Utilization, getPeak(shard.Nodes, func(node domain.NodeID) float64 { return m.NodeUsages[node][CPU].Utilization }))
	}
	return peak
}

func (m *clusterModel) getNodePeakToMean(dimension Dimension) float64 {
	loads, peak, total := sumNodeLoads(m.Input), 0.0, 0.0
	for _, load := range loads {
		peak, total = max(peak, load[dimension]), total+load[dimension]
	}
	return peak * float64(len(loads)) / total
}

func (m *clusterModel) String() (text string) {
	for index, move := range m.finishedMoves {
		text += fmt.Sprintf("\n%v: %v from shard %d to %d, %s", m.finishTimes[index], move.Span, move.Source, move.Destination, move.Reason)
	}
	return text + fmt.Sprintf("\n%v: copied %.2f GB; node peak to mean: writes %.2f, bytes %.2f; peak utilization %.2f, traffic %.2f; %d shards in use, pods on %d",
		m.now, m.copiedBytes/1e9, m.getNodePeakToMean(Writes), m.getNodePeakToMean(StoredBytes), m.getPeakUtilization(), m.getPeakTraffic(),
		len(ListOwners(m.Routing, keyspace.Span{})), len(ListOwners(m.Routing, newSpan("pods"))))
}
