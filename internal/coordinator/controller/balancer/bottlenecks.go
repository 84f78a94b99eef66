package balancer

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	reliefPrefix = optionalPrefix + "relieve "

	// SustainedRoundCount is the number of monitoring rounds for which a resource must be near its limit,
	// and keys must have had their traffic, before stored data is copied.
	SustainedRoundCount = 10
	// urgentRoundCount replaces it for a resource at its urgentUtilization while the whole cluster's load is new.
	urgentRoundCount     = 3
	saturatedUtilization = 0.95
	// copyBytesPerRound is what a throttled move copies in one monitoring round. A move may take as long as
	// its bottleneck has lasted, which is the best estimate of how long that would continue.
	copyBytesPerRound = 48 << 20
	// minReliefFraction is the smallest part of a bottleneck's load that justifies a move. Dividing a new
	// type needs twice as much.
	minReliefFraction = 0.08
	// Traffic has ended if its average falls below minRemainingFraction of itself in one round.
	minRemainingFraction = 0.8

	// A span is new, and moves without that delay, while it has at most maxNewBytes, and at most
	// maxNewSeconds of its growth. Any later move would copy more.
	maxNewBytes   = 256 << 20
	maxNewSeconds = 45
	// growthHorizonSeconds is the period over which a node's growth is compared with its spare disk space.
	growthHorizonSeconds = 3600
)

// minLoad is the load below which keys are not the cause of a high utilization.
var minLoad = Load{Work: 1000, Writes: 200, SentBytes: 1 << 20, Growth: 4 << 20}

var resources = [resourceCount]struct {
	name      string
	dimension Dimension
}{CPU: {"cpu", Work}, EventLoop: {"loop", Work}, Disk: {"disk", Writes}, Link: {"link", SentBytes}, Traffic: {"traffic", SentBytes}}

// bottleneck is a resource near its limit. It belongs either to node or to shard; the other is zero.
type bottleneck struct {
	Usage
	name  string
	node  domain.NodeID
	shard domain.ShardID
	// dimension consumes the resource, and load is the node's or the shard's total in it.
	dimension Dimension
	load      float64
	// getUtilization returns the same resource's utilization on another node. It is nil for a shard, and
	// if utilization does not determine the amount to move.
	getUtilization func(domain.NodeID) float64
	// urgentUtilization is zero for a resource that a fault can exhaust too.
	urgentUtilization float64
	// isPredicted reports that Profile shows the bottleneck under the current routing, so SettlingMoves have not ended it.
	isPredicted bool
}

// isLoadNew reports whether the cluster had less than half of its traffic SustainedRoundCount rounds ago.
func (p *planner) isLoadNew() bool {
	return 2*p.EarlierProfile.GetLoad(keyspace.Span{})[Requests] < p.Profile.GetLoad(keyspace.Span{})[Requests]
}

func (p *planner) isSustained(b bottleneck) bool {
	return b.HighRoundCount >= SustainedRoundCount ||
		p.hasNewLoad(b) && b.Utilization >= b.urgentUtilization && b.HighRoundCount >= urgentRoundCount
}

// hasNewLoad reports whether only load can cause b, and the cluster's load is new.
func (p *planner) hasNewLoad(b bottleneck) bool { return b.urgentUtilization > 0 && p.isLoadNew() }

// listBottlenecks returns the bottlenecks that justify a move, the cheapest to relieve first.
func (p *planner) listBottlenecks() []bottleneck {
	var growing, sustained []bottleneck
	for _, shard := range p.Shards {
		log := bottleneck{Usage: shard.Log, name: "log", shard: shard.ID, dimension: Growth, load: p.loads[shard.ID][Growth]}
		growing = append(growing, log)
		log.dimension, log.load = Writes, p.loads[shard.ID][Writes]
		sustained = append(sustained, log)
	}
	for _, node := range slices.Sorted(maps.Keys(p.nodeLoads)) {
		load := p.nodeLoads[node]
		growing = append(growing, bottleneck{
			Usage: Usage{Utilization: p.getSpaceDemand(node)}, name: "disk space", node: node, dimension: Growth, load: load[Growth], getUtilization: p.getSpaceDemand,
		})
		for index, resource := range resources {
			b := bottleneck{Usage: p.NodeUsages[node][index], name: resource.name, node: node, dimension: resource.dimension, load: load[resource.dimension]}
			switch Resource(index) {
			case CPU:
				b.getUtilization, b.urgentUtilization = p.getCPUUtilization, saturatedUtilization
			case Traffic:
				b.urgentUtilization, b.isPredicted = highUtilization, b.isNearLimit() && p.predictTraffic(node) >= highUtilization
			}
			sustained = append(sustained, b)
		}
	}
	return slices.DeleteFunc(append(growing, sustained...), func(b bottleneck) bool {
		return !b.isNearLimit() || b.load < minLoad[b.dimension] || (b.dimension != Growth && !p.isSustained(b))
	})
}

func (p *planner) getCPUUtilization(node domain.NodeID) float64 {
	return p.NodeUsages[node][CPU].Utilization
}

// predictTraffic returns the utilization of Traffic that node's current keys have in Profile, wherever they were measured.
func (p *planner) predictTraffic(node domain.NodeID) (utilization float64) {
	for _, shard := range p.Shards {
		if slices.Contains(shard.Nodes, node) {
			utilization += GetTrafficUtilization(p.loads[shard.ID], len(shard.Nodes))
		}
	}
	return utilization
}

// getSpaceDemand returns the growth of node in growthHorizonSeconds over its spare space, or zero if that is
// unknown. It is also zero up to maxNewBytes, whose few key blocks locate the growth too coarsely.
func (p *planner) getSpaceDemand(node domain.NodeID) float64 {
	if spareBytes, isKnown := p.SpareBytes[node]; isKnown && p.nodeLoads[node][StoredBytes] > maxNewBytes {
		return p.nodeLoads[node][Growth] * growthHorizonSeconds / max(spareBytes, 1)
	}
	return 0
}

// relieveBottlenecks plans at most one move for each bottleneck.
func (p *planner) relieveBottlenecks() {
	for _, b := range p.listBottlenecks() {
		query := moveQuery{
			reason: fmt.Sprintf("%s%s of node %d", reliefPrefix, b.name, b.node), dimension: b.dimension,
			isSource: func(shard Shard) bool {
				return (shard.ID == b.shard || slices.Contains(shard.Nodes, b.node)) && (p.isSettled(shard) || b.isPredicted && !p.isMoving[b.node])
			},
			getAmount: func(source, destination Shard) float64 { return p.getRelief(b, source, destination) },
			minAmount: minReliefFraction * b.load,
			isTooLarge: func(source, destination Shard, load Load) bool {
				maxBytes := float64(b.HighRoundCount) * copyBytesPerRound
				if b.dimension == Growth {
					maxBytes = maxNewBytes
				} else if p.hasNewLoad(b) {
					// The history of a new load grows faster than maxBytes does.
					maxBytes = max(maxBytes, maxNewBytes)
				}
				return p.getCopyBytes(source.ID, load) > maxBytes || p.overloadsDestination(source, destination, load) ||
					load[b.dimension] > 2*p.getRelief(b, source, destination)-minReliefFraction*b.load
			},
			isUseful: func(move Move, load Load) bool {
				if b.dimension != Growth {
					earlierProfile := p.EarlierProfile
					if p.hasNewLoad(b) {
						earlierProfile = p.PreviousProfile
					}
					return load[b.dimension] > minRemainingFraction*p.PreviousProfile.GetLoad(move.Span)[b.dimension] &&
						p.Profile.isLoadSteady(earlierProfile, move.Span, b.dimension)
				}
				return load[StoredBytes] <= maxNewSeconds*load[Growth] && !p.mixesTypes(move.Span, move.Destination) &&
					(load[Growth] >= 2*minReliefFraction*b.load || (!p.cutsType(move.Start) && !p.cutsType(move.End))) &&
					p.Profile.isLoadSteady(p.PreviousProfile, move.Span, Growth)
			},
		}
		if b.node == 0 {
			query.reason = fmt.Sprintf("%s%s of shard %d", reliefPrefix, b.name, b.shard)
		}
		p.addBestMove(query)
	}
}

func (p *planner) cutsType(key string) bool {
	prefix := p.Layout.ParseScope(key).Type
	return prefix != "" && prefix != key
}

// HasLoadEnded reports whether move was to relieve a bottleneck that has ended with its traffic.
func (input *Input) HasLoadEnded(move Move) bool {
	load, earlier := input.Profile.GetLoad(move.Span), input.EarlierProfile.GetLoad(move.Span)
	return strings.HasPrefix(move.Reason, reliefPrefix) && (2*load[Writes] < earlier[Writes] || 2*load[Requests] < earlier[Requests]) &&
		!slices.ContainsFunc(input.Shards, func(shard Shard) bool { return shard.ID == move.Source && input.isNearLimit(shard, shard.Nodes) })
}

// isNearLimit tests the log of shard and the resources of nodes, except Traffic, whose budget is not a physical limit.
func (input *Input) isNearLimit(shard Shard, nodes []domain.NodeID) bool {
	return shard.Log.isNearLimit() || slices.ContainsFunc(nodes, func(node domain.NodeID) bool {
		usages := input.NodeUsages[node]
		usages[Traffic] = Usage{}
		return slices.ContainsFunc(usages[:], func(usage Usage) bool { return usage.isNearLimit() })
	})
}

// getRelief returns the load whose move equalizes b with the same resource of destination. It is not
// positive if no move from source to destination can relieve b.
func (p *planner) getRelief(b bottleneck, source, destination Shard) float64 {
	receivers := listExclusiveNodes(destination, source)
	switch {
	case slices.Contains(destination.Nodes, b.node) || !p.hasSpareCapacity(source, destination):
		return 0
	case b.node == 0:
		return b.load * (1 - destination.Log.Utilization/b.Utilization) / 2
	case b.getUtilization != nil:
		return b.load * (1 - getPeak(receivers, b.getUtilization)/b.Utilization) / 2
	default:
		// The node keeps as much load as the receivers get. A faulty device has a long delay at any load, and
		// the utilization of Traffic does not show how far it exceeds its budget.
		return (b.load - p.getPeakLoad(receivers, b.dimension)) / 2
	}
}

// isSettled reports whether the usage of shard's nodes was measured without a move, and after the last one.
func (p *planner) isSettled(shard Shard) bool {
	return !slices.ContainsFunc(shard.Nodes, func(node domain.NodeID) bool { return p.isUnsettled[node] })
}

// hasSpareCapacity reports whether destination and its nodes can do the work of a copy from source. A minority
// of nodes that also hold source may lag meanwhile, since it gets no more load afterwards.
func (p *planner) hasSpareCapacity(source, destination Shard) bool {
	nodes := listExclusiveNodes(destination, source)
	if 2*len(nodes) <= len(destination.Nodes) {
		nodes = destination.Nodes
	}
	return !p.isNearLimit(destination, nodes)
}

// overloadsDestination reports whether load would take the log or a CPU of destination above
// targetUtilization, if it costs there what it costs on the most efficient node of source.
func (p *planner) overloadsDestination(source, destination Shard, load Load) bool {
	costPerWork := math.Inf(1)
	for _, node := range source.Nodes {
		costPerWork = min(costPerWork, p.getCPUUtilization(node)/max(p.nodeLoads[node][Work], minLoad[Work]))
	}
	costPerWrite := source.Log.Utilization / max(p.loads[source.ID][Writes], minLoad[Writes])
	return destination.Log.Utilization+costPerWrite*load[Writes] > targetUtilization ||
		slices.ContainsFunc(destination.Nodes, func(node domain.NodeID) bool {
			return !slices.Contains(source.Nodes, node) && p.getCPUUtilization(node)+costPerWork*load[Work] > targetUtilization
		})
}

// listExclusiveNodes returns the nodes that hold a replica of shard and none of other.
func listExclusiveNodes(shard, other Shard) []domain.NodeID {
	return slices.DeleteFunc(slices.Clone(shard.Nodes), func(node domain.NodeID) bool { return slices.Contains(other.Nodes, node) })
}

// getPeak returns the highest value among nodes, or zero if there is none.
func getPeak(nodes []domain.NodeID, getValue func(domain.NodeID) float64) (peak float64) {
	for _, node := range nodes {
		peak = max(peak, getValue(node))
	}
	return peak
}

func (p *planner) getPeakLoad(nodes []domain.NodeID, dimension Dimension) float64 {
	return getPeak(nodes, func(node domain.NodeID) float64 { return p.nodeLoads[node][dimension] })
}
