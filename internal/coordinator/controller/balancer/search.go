package balancer

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// granularityFactors discount a move's score by the finest boundary that it needs.
var granularityFactors = [...]float64{byType: 1, byNamespace: 0.5, byKey: 0.3}

const (
	// copyCostBytes is the size at which copying halves a move's score.
	copyCostBytes = 512 << 20
	// ownerFactor favours a destination that already owns a part of the type, and usedShardFactor any other
	// that has keys. Each shard in use costs packets.
	ownerFactor     = 2
	usedShardFactor = 1.5
	// maxDestinationCount is the number of used, and of empty, shards that are examined for each segment.
	maxDestinationCount = 4
)

// moveQuery describes the move that a stage needs. Amounts are loads in dimension.
type moveQuery struct {
	reason    string
	dimension Dimension
	isSource  func(Shard) bool
	// getAmount returns the ideal amount to move.
	getAmount func(source, destination Shard) float64
	minAmount float64
	// isTooLarge must also hold for every larger load.
	isTooLarge func(source, destination Shard, load Load) bool
	isUseful   func(move Move, load Load) bool
}

// destinationOption is a shard that can take amount from a segment.
type destinationOption struct {
	Shard
	amount, scoreFactor float64
	// nodeLoad is the highest load among its nodes after that move.
	nodeLoad float64
}

// addBestMove plans the move with the most relief for the fewest copied bytes and cuts, if there is one.
func (p *planner) addBestMove(query moveQuery) {
	var bestMove Move
	bestScore := 0.0
	for _, segment := range p.separatedSegments {
		if !p.isFree[segment.Shard] || !query.isSource(p.shards[segment.Shard]) || p.Profile.GetLoad(segment.Span)[query.dimension] < query.minAmount {
			continue
		}
		for _, destination := range p.selectDestinations(query, segment) {
			for finest, factor := range granularityFactors {
				p.visitPieces(query, segment, destination, granularity(finest), func(span keyspace.Span, load Load) {
					move := Move{span, segment.Shard, destination.ID, query.reason}
					relief := min(load[query.dimension], destination.amount*destination.amount/load[query.dimension])
					score := relief * factor * destination.scoreFactor / (1 + p.getCopyBytes(segment.Shard, load)/copyCostBytes)
					if load[query.dimension] >= query.minAmount && score > bestScore && query.isUseful(move, load) &&
						p.keepsSpread(span, destination.ID) && !p.separatesType(span) && !p.reversesRecentMove(move) && !p.HasLoadEnded(move) {
						bestMove, bestScore = move, score
					}
				})
			}
		}
	}
	if bestScore > 0 {
		p.addMove(bestMove)
	}
}

// selectDestinations returns the best shards for keys of segment, the best first. They mix types only if all do.
func (p *planner) selectDestinations(query moveQuery, segment keyspace.Route) []destinationOption {
	source, typePrefix := p.shards[segment.Shard], p.Layout.ParseScope(segment.Start).Type
	owners := ListOwners(p.Routing, keyspace.NewPrefixSpan(typePrefix))
	var options []destinationOption
	for _, id := range p.listOptionalDestinations(segment) {
		option := destinationOption{Shard: p.shards[id], amount: query.getAmount(source, p.shards[id]), scoreFactor: 1}
		if option.amount < query.minAmount || p.getMaxCopyBytes(id) <= 0 {
			continue
		}
		if typePrefix != "" && slices.Contains(owners, id) {
			option.scoreFactor = ownerFactor
		} else if p.ownedTypes[id] != 0 {
			option.scoreFactor = usedShardFactor
		}
		option.nodeLoad = max(p.getPeakLoad(option.Nodes, query.dimension), p.getPeakLoad(listExclusiveNodes(option.Shard, source), query.dimension)+option.amount)
		options = append(options, option)
	}
	options = preferElements(options, func(option destinationOption) bool { return !p.mixesTypes(segment.Span, option.ID) })
	slices.SortStableFunc(options, func(a, b destinationOption) int {
		return cmp.Or(cmp.Compare(b.scoreFactor, a.scoreFactor), cmp.Compare(a.nodeLoad, b.nodeLoad), p.compareLoads(a.ID, b.ID))
	})
	// The shards in use may all be full, so some empty ones remain.
	usedCount := sort.Search(len(options), func(index int) bool { return options[index].scoreFactor == 1 })
	return slices.Concat(options[:min(usedCount, maxDestinationCount)], options[usedCount:min(usedCount+maxDestinationCount, len(options))])
}

// preferElements returns the elements that satisfy isPreferred, or all if none does.
func preferElements[T any](elements []T, isPreferred func(T) bool) []T {
	if !slices.ContainsFunc(elements, isPreferred) {
		return elements
	}
	return slices.DeleteFunc(elements, func(element T) bool { return !isPreferred(element) })
}

// visitPieces passes visit the allowed pieces of segment whose load is nearest to destination.amount. A
// piece starts or ends at a type boundary or at a bound of segment, so that it cuts at most one type, which exceeds that amount.
func (p *planner) visitPieces(query moveQuery, segment keyspace.Route, destination destinationOption, finest granularity, visit func(keyspace.Span, Load)) {
	boundaries, maxCopyBytes := p.Profile.listBoundaries(p.Layout, segment.Span, finest), p.getMaxCopyBytes(destination.ID)
	isTooLarge := func(low, high boundary) bool {
		load := high.below.subtract(low.below)
		return p.getCopyBytes(segment.Shard, load) > maxCopyBytes || query.isTooLarge(p.shards[segment.Shard], destination.Shard, load)
	}
	isNeedlessCut := func(key string) bool {
		return segment.IsDividedAt(key) && p.Profile.dividesSmallType(p.Layout, key, query.dimension, destination.amount)
	}
	visitPiece := func(low, high boundary) {
		if isNeedlessCut(low.key) || isNeedlessCut(high.key) {
			return
		}
		if span := (keyspace.Span{Start: low.key, End: high.key}); !span.IsEmpty() && segment.ContainsSpan(span) && !isTooLarge(low, high) {
			visit(span, p.Profile.GetLoad(span))
		}
	}
	for _, anchor := range p.Profile.listBoundaries(p.Layout, segment.Span, byType) {
		// The pieces from boundaries[first] to anchor and from anchor to boundaries[last] are the largest allowed.
		first := sort.Search(len(boundaries)-1, func(index int) bool { return !isTooLarge(boundaries[index], anchor) })
		last := sort.Search(len(boundaries)-1, func(index int) bool { return isTooLarge(anchor, boundaries[index+1]) })
		for _, index := range findNearest(boundaries, query.dimension, anchor.below[query.dimension]+destination.amount) {
			visitPiece(anchor, boundaries[min(index, last)])
		}
		for _, index := range findNearest(boundaries, query.dimension, anchor.below[query.dimension]-destination.amount) {
			visitPiece(boundaries[max(index, first)], anchor)
		}
	}
}

func (p *planner) reversesRecentMove(move Move) bool {
	return slices.ContainsFunc(p.RecentMoves, func(recent Move) bool {
		return recent.Source == move.Destination && recent.Destination == move.Source && recent.Overlaps(move.Span)
	})
}
