package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
)

const (
	// historyRoundCount is the number of monitoring rounds that the load profile averages.
	historyRoundCount = 6
	// maxRoundSampleCount bounds the request samples that one round keeps for all shards together.
	maxRoundSampleCount = 32768
	// toleratedQueueingDelay is the delay at which a resource counts as fully used. It is the SLO of a read.
	toleratedQueueingDelay = 25 * time.Millisecond
)

// UsageHistory holds the measurements that the balancer plans from. Plans read its slices and maps in the
// background, so each round replaces them.
type UsageHistory struct {
	// Rounds holds the traffic of the last historyRoundCount rounds, oldest first.
	Rounds [][]balancer.Point
	// blocks holds the stored keys at roundTime.
	blocks    []balancer.Point
	roundTime time.Duration
	Profile   balancer.Profile
	// EarlierProfiles[index] is index+1 rounds older than profile.
	EarlierProfiles [balancer.SustainedRoundCount]balancer.Profile
	NodeUsages      map[domain.NodeID]balancer.NodeUsage
	baseLatencies   map[domain.NodeID]baseLatencies
}

// baseLatencies are the lowest that a node has reported. The excess over them is queueing delay.
type baseLatencies struct{ disk, network time.Duration }

// estimateUtilization lowers base to latency, unless that is zero for unmeasured, and converts the excess.
func estimateUtilization(latency time.Duration, base *time.Duration) float64 {
	if latency == 0 {
		return 0
	}
	*base = min(cmp.Or(*base, latency), latency)
	return float64(latency-*base) / float64(toleratedQueueingDelay)
}

func (m *groupMonitor) collectUsage(task *eventloop.Task, shards []cluster.Shard) {
	eventloop.RunInParallel(task, shards, usageTimeout+probeSlotCount*probeSlotInterval, func(task *eventloop.Task, shard cluster.Shard) {
		waitForProbeSlot(task, shard.ID)
		m.refreshUsage(task, shard.ID)
	})
	var usages []wire.UsageReply
	trafficUtilizations := map[domain.NodeID]float64{}
	for _, shard := range shards {
		observation, factor := m.ObserveShard(shard.ID), m.Loop.Tuning.Balancer.TrafficFactor
		usage := observation.Usage
		usage.ReadCount *= factor
		usage.WriteCount *= factor
		observation.LogUsage.AddSample(float64(factor) * float64(usage.ApplyDuration) / float64(max(usage.Window, 1)))
		usages = append(usages, usage)
		load, voters := observation.GetLoad(), shard.ListVoters()
		for _, voter := range voters {
			trafficUtilizations[voter.GetNode()] += float64(factor) * balancer.GetTrafficUtilization(balancer.Load{
				balancer.Requests: load.ReadsPerSecond + load.WritesPerSecond, balancer.Writes: load.WritesPerSecond, balancer.FeedBytes: load.FeedBytesPerSecond,
			}, len(voters))
		}
	}
	history, layout, now := m.Usage, m.View.GetState().GetLayout(), m.Loop.GetTime()
	history.NodeUsages, history.baseLatencies = m.measureNodes(trafficUtilizations)
	task.RunInBackground(func() { history.addRound(layout, now, usages) })
	m.Usage = history
}

// measureNodes returns the fields of m.usage with the last report of each node added.
func (m *groupMonitor) measureNodes(trafficUtilizations map[domain.NodeID]float64) (map[domain.NodeID]balancer.NodeUsage, map[domain.NodeID]baseLatencies) {
	usages, bases := map[domain.NodeID]balancer.NodeUsage{}, map[domain.NodeID]baseLatencies{}
	for _, node := range m.View.GetState().Nodes {
		report, usage, base := m.Catalog.GetContact(node.ID).Report, m.Usage.NodeUsages[node.ID], m.Usage.baseLatencies[node.ID]
		usage[balancer.CPU].AddSample(float64(report.CPUPercent) / 100)
		usage[balancer.EventLoop].AddSample(float64(report.Latencies.CPU) / float64(toleratedQueueingDelay))
		usage[balancer.Disk].AddSample(estimateUtilization(report.Latencies.Disk, &base.disk))
		usage[balancer.Link].AddSample(estimateUtilization(report.Latencies.Network, &base.network))
		usage[balancer.Traffic].AddSample(trafficUtilizations[node.ID])
		usages[node.ID], bases[node.ID] = usage, base
	}
	return usages, bases
}

// addRound makes the usage of every shard the newest round.
func (h *UsageHistory) addRound(layout keyspace.Layout, now time.Duration, usages []wire.UsageReply) {
	var traffic, blocks, points []balancer.Point
	for _, usage := range usages {
		traffic = append(traffic, convertSamples(usage, maxRoundSampleCount/len(usages))...)
		blocks = append(blocks, convertBlocks(usage.Blocks)...)
	}
	if len(h.Rounds) > 0 {
		points = balancer.ListGrowth(layout, h.blocks, blocks, max(now-h.roundTime, time.Millisecond).Seconds())
	}
	h.Rounds = append(slices.Clone(h.Rounds[max(len(h.Rounds)+1-historyRoundCount, 0):]), traffic)
	for _, point := range slices.Concat(h.Rounds...) {
		for dimension := range point.Load {
			point.Load[dimension] /= float64(len(h.Rounds))
		}
		points = append(points, point)
	}
	copy(h.EarlierProfiles[1:], h.EarlierProfiles[:])
	h.EarlierProfiles[0], h.Profile = h.Profile, balancer.NewProfile(append(points, blocks...))
	h.blocks, h.roundTime = blocks, now
}

// convertSamples returns about maxCount points at most, which sum to the shard's traffic per second.
func convertSamples(usage wire.UsageReply, maxCount int) []balancer.Point {
	if usage.Window <= 0 || len(usage.Samples) == 0 {
		return nil
	}
	stride := cmp.Or(len(usage.Samples)/max(maxCount, 1), 1)
	pointCount := (len(usage.Samples) + stride - 1) / stride
	rate := float64(usage.ReadCount+usage.WriteCount) / usage.Window.Seconds() / float64(pointCount)
	points := make([]balancer.Point, pointCount)
	for index := range points {
		sample := usage.Samples[index*stride]
		points[index] = balancer.Point{Key: sample.Key, Load: balancer.Load{balancer.Requests: rate, balancer.FeedBytes: rate * float64(sample.FeedBytes)}}
		if sample.IsWrite {
			points[index].Load[balancer.Writes] = rate
		}
	}
	return points
}

func convertBlocks(blocks []wire.Block) (points []balancer.Point) {
	for _, block := range blocks {
		if block.KeyCount > 0 {
			load := balancer.Load{balancer.StoredBytes: float64(block.ByteCount), balancer.Keys: float64(block.KeyCount)}
			points = append(points, balancer.Point{Key: block.Start, Load: load})
		}
	}
	return points
}
