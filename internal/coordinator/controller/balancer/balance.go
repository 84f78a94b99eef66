package balancer

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Balancing minimizes a cost: the sum, over shards and dimensions, of the fourth power of load
// divided by its limit. Every move lowers the cost, so under steady load the moves end. A round of
// moves starts somewhat above the limit and ends somewhat below it, so noise does not restart it.
// A move must also relieve an overloaded node, unless the cluster is busy. Every active shard has a
// fixed cost per round, so a light load stays on few shards.

// policy describes how one dimension is balanced.
type policy struct {
	name string
	// minTarget is the per-shard load that is too small to be worth a move.
	minTarget float64
	// tolerance is the limit as a multiple of the target.
	tolerance float64
}

var policies = [balancedDimensionCount]policy{
	Requests:    {"requests", 150, 1.25},
	Writes:      {"writes", 100, 1.35},
	FeedBytes:   {"feed bytes", 2 << 20, 1.5},
	StoredBytes: {"stored bytes", 256 << 20, 1.35},
}

// granularityFactors discount a move's gain by the finest boundary that it needs.
var granularityFactors = [...]float64{byType: 1, byNamespace: 0.7, byKey: 0.4}

const (
	// hysteresis is the fraction above the limit at which moves start, and below it at which they end.
	hysteresis = 0.08
	// A cluster is busy above an Input.Utilization of busyUtilization, which leaves a shard room for
	// bursts and for a move. Below minBusyRequests that measure is mostly scheduling delay.
	busyUtilization = 0.25
	minBusyRequests = 5000
	// adjacencyFactor favours a destination that already owns the neighbouring keys.
	adjacencyFactor = 1.25
	// copyCostBytes is the size at which copying halves a move's score.
	copyCostBytes = 512 << 20
	// minPieceFraction is the smallest part of the target that is worth a move.
	minPieceFraction = 0.05
	// minGapFraction is the smallest difference between source and destination, relative to the
	// target, that is worth a move.
	minGapFraction = 0.25
	// minGainFraction is the smallest gain, relative to the cost of the source's overloaded
	// dimension, that is worth a move.
	minGainFraction = 0.05
	// destinationCount is how many of the least loaded shards are examined for each move.
	destinationCount = 4
)

func (p *planner) computeShardTarget() Load {
	var total Load
	shardCount := 0
	for _, shard := range p.Shards {
		if shard.IsAvailable {
			total = total.add(p.loads[shard.ID])
			if !shard.IsDraining {
				shardCount++
			}
		}
	}
	target := computeTarget(total, shardCount)
	if p.isFilling() {
		target[StoredBytes] = max(target[StoredBytes], minFillTarget)
	}
	return target
}

// computeTarget returns the load that each of count shards or nodes should carry.
func computeTarget(total Load, count int) (target Load) {
	for dimension, policy := range policies {
		target[dimension] = max(total[dimension]/float64(max(count, 1)), policy.minTarget)
	}
	return target
}

// getOverload returns amount relative to the limit of dimension.
func getOverload(amount float64, target Load, dimension Dimension) float64 {
	return amount / (target[dimension] * policies[dimension].tolerance)
}

func getDimensionCost(load, target Load, dimension Dimension) float64 {
	overload := getOverload(load[dimension], target, dimension)
	return overload * overload * overload * overload
}

func getCost(load, target Load) float64 {
	cost := 0.0
	for dimension := range balancedDimensionCount {
		cost += getDimensionCost(load, target, dimension)
	}
	return cost
}

func (p *planner) getShardCost(load Load) float64 { return getCost(load, p.target) }

// candidate is a possible move with its discounted gain.
type candidate struct {
	Move
	score float64
}

// balanceLoad plans one move for each free, overloaded shard, the most overloaded first.
func (p *planner) balanceLoad() {
	shards := slices.Clone(p.Shards)
	slices.SortStableFunc(shards, func(a, b Shard) int { return cmp.Compare(p.getShardCost(p.loads[b.ID]), p.getShardCost(p.loads[a.ID])) })
	for _, shard := range shards {
		var best candidate
		for dimension := range balancedDimensionCount {
			if !p.isFree[shard.ID] || getOverload(p.loads[shard.ID][dimension], p.target, dimension) <= p.threshold {
				continue
			}
			for index, segment := range p.segments {
				if segment.Shard == shard.ID {
					p.searchSegment(index, dimension, &best)
				}
			}
		}
		if best.score > 0 {
			p.addMove(best.Move)
		}
	}
}

// searchSegment replaces best with any better move of a piece of one segment. A piece starts or
// ends at a type boundary or at a bound of the segment, so that it cuts at most one type.
func (p *planner) searchSegment(segmentIndex int, dimension Dimension, best *candidate) {
	segment := p.segments[segmentIndex]
	destinations := p.selectDestinations(segmentIndex, dimension)
	if len(destinations) == 0 {
		return
	}
	maxStoredBytes := math.Inf(1)
	if p.hasAppends {
		maxStoredBytes = maxFillCopyBytes
	}
	anchors := p.Profile.listBoundaries(p.Layout, segment.Span, byType)
	for finest, factor := range granularityFactors {
		boundaries := p.Profile.listBoundaries(p.Layout, segment.Span, granularity(finest))
		for _, destination := range destinations {
			amount := min(p.getIdealAmount(segment.Shard, destination, dimension), p.getMaxRelief(segment.Shard, destination, dimension))
			maxCopyBytes := max(p.getMaxCopyBytes(destination), 0)
			evaluate := func(low, high boundary) {
				move := Move{keyspace.Span{Start: low.key, End: high.key}, segment.Shard, destination, optionalPrefix + policies[dimension].name}
				score := factor * p.scoreMove(move, high.below.subtract(low.below), dimension)
				if score > best.score && (dimension == StoredBytes || p.Profile.hasSteadyTraffic(move.Span)) &&
					p.keepsSpread(move.Span, destination) && !p.reversesRecentMove(move) {
					*best = candidate{move, score}
				}
			}
			isTooLarge := func(low, high boundary) bool {
				load := high.below.subtract(low.below)
				return load[StoredBytes] > maxStoredBytes || p.getCopyBytes(segment.Shard, load) > maxCopyBytes
			}
			for _, anchor := range anchors {
				// The pieces from boundaries[first] to anchor and from anchor to boundaries[last] are the largest allowed.
				first := sort.Search(len(boundaries), func(index int) bool { return !isTooLarge(boundaries[index], anchor) })
				last := sort.Search(len(boundaries), func(index int) bool { return isTooLarge(anchor, boundaries[index]) }) - 1
				for _, index := range findNearest(boundaries, dimension, anchor.below[dimension]+amount) {
					evaluate(anchor, boundaries[min(index, last)])
				}
				for _, index := range findNearest(boundaries, dimension, anchor.below[dimension]-amount) {
					evaluate(boundaries[max(index, first)], anchor)
				}
			}
		}
	}
}

// selectDestinations returns, of the shards that may receive keys of a segment, the least loaded,
// those on the least loaded nodes, and those that hold adjacent keys or share its spread.
func (p *planner) selectDestinations(segmentIndex int, dimension Dimension) []domain.ShardID {
	segment := p.segments[segmentIndex]
	var related []domain.ShardID
	for _, neighbour := range p.segments[max(segmentIndex-1, 0):min(segmentIndex+2, len(p.segments))] {
		related = append(related, neighbour.Shard)
	}
	for _, spread := range p.Rules.Spreads {
		if spread.ContainsSpan(segment.Span) {
			related = append(related, ListOwners(p.Routing, spread.Span)...)
		}
	}
	allowed := slices.DeleteFunc(p.listOptionalDestinations(segment), func(shard domain.ShardID) bool {
		return !p.hasLoadGap(segment.Shard, shard, dimension) || p.getMaxRelief(segment.Shard, shard, dimension) <= 0
	})
	sortByLoad(allowed, p.loads, dimension)
	related = append(related, allowed[:min(destinationCount, len(allowed))]...)
	slices.SortStableFunc(allowed, func(a, b domain.ShardID) int {
		return cmp.Compare(p.getPeakLoad(p.shards[a].Nodes, dimension), p.getPeakLoad(p.shards[b].Nodes, dimension))
	})
	var selected []domain.ShardID
	for rank, shard := range allowed {
		if rank < destinationCount || slices.Contains(related, shard) {
			selected = append(selected, shard)
		}
	}
	return selected
}

func (p *planner) hasLoadGap(source, destination domain.ShardID, dimension Dimension) bool {
	return p.loads[source][dimension]-p.loads[destination][dimension] > minGapFraction*p.target[dimension]
}

func sortByLoad(shards []domain.ShardID, loads map[domain.ShardID]Load, dimension Dimension) {
	slices.SortStableFunc(shards, func(a, b domain.ShardID) int { return cmp.Compare(loads[a][dimension], loads[b][dimension]) })
}

// getIdealAmount returns the load to transfer. A source with many times the target hands over
// half, so that the number of shards that shed load in parallel doubles with each move.
func (p *planner) getIdealAmount(source, destination domain.ShardID, dimension Dimension) float64 {
	sourceLoad, destinationLoad, target := p.loads[source][dimension], p.loads[destination][dimension], p.target[dimension]
	half := (sourceLoad - destinationLoad) / 2
	if destinationLoad >= target {
		return half
	}
	shareCount := max(math.Floor(math.Round(sourceLoad/target)/2), 1)
	return min(half, shareCount*target-destinationLoad)
}

// scoreMove returns the discounted gain of a move whose span has load. It is positive only if the
// move is worthwhile.
func (p *planner) scoreMove(move Move, load Load, dimension Dimension) float64 {
	if load[dimension] < minPieceFraction*p.target[dimension] {
		return 0
	}
	source, destination := p.loads[move.Source], p.loads[move.Destination]
	gain := p.getShardCost(source) + p.getShardCost(destination) - p.getShardCost(source.subtract(load)) - p.getShardCost(destination.add(load))
	if gain < minGainFraction*getDimensionCost(source, p.target, dimension) {
		return 0
	}
	if nodeGain := p.getNodeGain(move, load); p.isBusy {
		// The nodes only rank the moves: this factor is between 0 and 2.
		gain *= 1 + nodeGain/(1+math.Abs(nodeGain))
	} else {
		gain = nodeGain
	}
	gain *= p.getSeparationFactor(move.Span, move.Destination)
	if p.isAdjacent(move) {
		gain *= adjacencyFactor
	}
	return gain / (1 + p.getCopyBytes(move.Source, load)/copyCostBytes)
}

// isAdjacent reports whether the destination owns the keys just below or above the span.
func (p *planner) isAdjacent(move Move) bool {
	if move.End != "" && p.Routing.FindRoute(move.End).Shard == move.Destination {
		return true
	}
	index, isBoundary := slices.BinarySearchFunc(p.Routing, move.Start, func(route keyspace.Route, key string) int { return cmp.Compare(route.Start, key) })
	return isBoundary && index > 0 && p.Routing[index-1].Shard == move.Destination
}

func (p *planner) reversesRecentMove(move Move) bool {
	return slices.ContainsFunc(p.RecentMoves, func(recent Move) bool {
		return recent.Source == move.Destination && recent.Destination == move.Source && recent.Overlaps(move.Span)
	})
}
