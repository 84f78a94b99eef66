package balancer

import (
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	lowSpaceReason = optionalPrefix + "low disk space"
	// One move takes shedFraction of the source's stored bytes, and at most maxShedBytes. A piece
	// below minShedBytes frees too little to be worth a move.
	shedFraction = 1.0 / 3
	minShedBytes = 4 << 20
	maxShedBytes = 2 << 30
)

// listOptionalDestinations is listDestinations without the shards that are low on disk space. Only
// enforcement may use those.
func (p *planner) listOptionalDestinations(segment keyspace.Route) []wire.ShardID {
	return slices.DeleteFunc(p.listDestinations(segment), func(id wire.ShardID) bool { return p.isLowOnSpace[id] })
}

// shedData plans one move for each free shard that is low on disk space, to the shard with the
// fewest stored bytes that is not. Such a move delays the next one for as long as it is among
// RecentMoves, in which time the source's databases return its space.
func (p *planner) shedData() {
	for _, shard := range p.Shards {
		if !p.isLowOnSpace[shard.ID] || !p.isFree[shard.ID] ||
			slices.ContainsFunc(p.RecentMoves, func(move Move) bool { return move.Source == shard.ID && move.Reason == lowSpaceReason }) {
			continue
		}
		var best candidate
		for _, segment := range p.segments {
			if segment.Shard == shard.ID {
				p.searchShedPiece(segment, min(shedFraction*p.loads[shard.ID][StoredBytes], maxShedBytes), &best)
			}
		}
		if best.score > 0 {
			p.addMove(best.Move)
		}
	}
}

// searchShedPiece replaces best with any first part of segment whose size is closer to amount.
func (p *planner) searchShedPiece(segment keyspace.Route, amount float64, best *candidate) {
	destinations := p.listOptionalDestinations(segment)
	sortByLoad(destinations, p.loads, StoredBytes)
	for finest, factor := range granularityFactors {
		boundaries := p.Profile.listBoundaries(p.Layout, segment.Span, granularity(finest))
		base := boundaries[0].below[StoredBytes]
		for _, index := range findNearest(boundaries, StoredBytes, base+amount) {
			span, size := keyspace.Span{Start: segment.Start, End: boundaries[index].key}, boundaries[index].below[StoredBytes]-base
			score := factor * math.Min(size/amount, amount/size)
			if size < minShedBytes || score <= best.score {
				continue
			}
			if rank := slices.IndexFunc(destinations, func(id wire.ShardID) bool { return p.keepsSpread(span, id) }); rank >= 0 {
				*best = candidate{Move{span, segment.Shard, destinations[rank], lowSpaceReason}, score}
			}
		}
	}
}
