package balancer

import (
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	lowSpaceReason = optionalPrefix + "low disk space"
	// One move takes shedFraction of the source's stored bytes, and at most maxShedBytes. A piece
	// below minShedBytes frees too little to be worth a move.
	shedFraction = 1.0 / 3
	minShedBytes = 4 << 20
	maxShedBytes = 2 << 30
	// maxSpareFraction is the part of a node's spare space that moves may take at once. The rest keeps
	// a move from making its destination low on space, which would send the keys back.
	maxSpareFraction = 0.5
	// usageVariation is the fraction by which history, logs and compactions change a node's disk usage within minutes.
	usageVariation = 0.2
	// historySeconds is the period whose writes must fit in the spare space of a node that receives shed data.
	historySeconds = 300
)

// listOptionalDestinations is listDestinations without the shards that are low on disk space or not
// settled. Only enforcement may use those.
func (p *planner) listOptionalDestinations(segment keyspace.Route) []domain.ShardID {
	return slices.DeleteFunc(p.listDestinations(segment), func(id domain.ShardID) bool { return p.shards[id].IsLowOnSpace || !p.isSettled(p.shards[id]) })
}

// getCopyBytes estimates the disk space that keys with load take on source. A move copies their
// history too, which is in proportion to the writes.
func (p *planner) getCopyBytes(source domain.ShardID, load Load) float64 {
	historyBytes := max(p.shards[source].DiskBytes-p.loads[source][StoredBytes], 0)
	return load[StoredBytes] + historyBytes*load[Writes]/max(p.loads[source][Writes], load[Writes], 1)
}

// getMaxCopyBytes returns the most that an optional move may copy to destination. A node that also
// holds the source needs the space too, because it has both copies for a while.
func (p *planner) getMaxCopyBytes(destination domain.ShardID) float64 {
	byteCount := math.Inf(1)
	for _, node := range p.shards[destination].Nodes {
		if spareBytes, isKnown := p.SpareBytes[node]; isKnown {
			byteCount = min(byteCount, maxSpareFraction*spareBytes)
		}
	}
	return byteCount
}

// addRequiredMove moves route to one of destinations or, if it fits on none, its largest upper part that does.
func (p *planner) addRequiredMove(route keyspace.Route, destinations []domain.ShardID, reason string) {
	for part := route.Span; len(destinations) > 0; {
		fitting := slices.DeleteFunc(slices.Clone(destinations), func(id domain.ShardID) bool { return !p.hasSpaceForPart(route, part, id) })
		if len(fitting) > 0 {
			p.addMove(Move{part, route.Shard, p.selectLeastLoaded(part, fitting), reason})
			return
		}
		if part.Start = p.findCut(p.Layout.FindSpanScope(part).Type, part); part.Start == "" || p.getDiskBytes(route.Shard, part) <= minShedBytes {
			break
		}
	}
	for _, id := range destinations {
		p.lacksSpace[id] = true
	}
}

// CopySize is the disk space that a copy of Span needs at least.
type CopySize struct {
	Span      keyspace.Span
	ByteCount float64
}

// getDiskBytes is a higher estimate than getCopyBytes, since keys without recent writes may have history too.
func (p *planner) getDiskBytes(source domain.ShardID, span keyspace.Span) float64 {
	load := p.Profile.GetLoad(span)
	byteCount := max(p.getCopyBytes(source, load), p.shards[source].DiskBytes*load[StoredBytes]/max(p.loads[source][StoredBytes], 1))
	if known := p.shards[source].OversizedCopy; span.ContainsSpan(known.Span) {
		return max(byteCount, known.ByteCount)
	}
	return byteCount
}

// hasSpaceForPart reports whether the move of route, starting with part, leaves no node of destination near full. A node that
// also hosts the source gets the space of each part back. A majority of the nodes must have reported.
func (p *planner) hasSpaceForPart(route keyspace.Route, part keyspace.Span, destination domain.ShardID) bool {
	routeBytes, nodes, knownCount := p.getDiskBytes(route.Shard, route.Span), p.shards[destination].Nodes, 0
	if p.UsableBytes == nil || routeBytes <= minShedBytes {
		return true
	}
	for _, node := range nodes {
		byteCount := routeBytes
		if slices.Contains(p.shards[route.Shard].Nodes, node) {
			byteCount = min(routeBytes, p.getDiskBytes(route.Shard, part)/maxSpareFraction)
		}
		if usableBytes, isKnown := p.UsableBytes[node]; isKnown && float64(usableBytes) < byteCount {
			return false
		} else if isKnown {
			knownCount++
		}
	}
	return 2*knownCount > len(nodes)
}

// findNodesAlmostLowOnSpace returns the nodes that have shed data recently, or whose spare space is within
// usageVariation and historySeconds. Data that is shed to them would soon come back.
func (p *planner) findNodesAlmostLowOnSpace() map[domain.NodeID]bool {
	isAlmostLow, usedBytes := map[domain.NodeID]bool{}, map[domain.NodeID]float64{}
	for _, shard := range p.Shards {
		hasShed := p.hasShedRecently(shard.ID)
		for _, node := range shard.Nodes {
			usedBytes[node] += shard.DiskBytes
			spareBytes, isKnown := p.SpareBytes[node]
			historyBytes := historySeconds * typicalValueBytes * p.nodeLoads[node][Writes]
			isAlmostLow[node] = isAlmostLow[node] || hasShed || (isKnown && spareBytes < usageVariation*usedBytes[node]+historyBytes)
		}
	}
	return isAlmostLow
}

func (p *planner) hasShedRecently(shard domain.ShardID) bool {
	return slices.ContainsFunc(p.RecentMoves, func(move Move) bool { return move.Source == shard && move.Reason == lowSpaceReason })
}

// shedData plans one move for each free shard that is low on disk space. A full disk refuses writes, so
// such a move needs no spare capacity besides space. It delays the next one for as long as it is among
// RecentMoves, in which time the source's databases return its space.
func (p *planner) shedData() {
	isAlmostLow := p.findNodesAlmostLowOnSpace()
	for _, shard := range p.Shards {
		if !shard.IsLowOnSpace || (shard.IsReclaimingSpace && !shard.IsNearFull) || p.hasShedRecently(shard.ID) {
			continue
		}
		p.addBestMove(moveQuery{
			reason: lowSpaceReason, dimension: StoredBytes, minAmount: minShedBytes,
			isSource: func(source Shard) bool { return source.ID == shard.ID },
			getAmount: func(_, destination Shard) float64 {
				if slices.ContainsFunc(destination.Nodes, func(node domain.NodeID) bool { return isAlmostLow[node] }) {
					return 0
				}
				return min(shedFraction*p.loads[shard.ID][StoredBytes], maxShedBytes)
			},
			isTooLarge: func(Shard, Shard, Load) bool { return false },
			isUseful:   func(Move, Load) bool { return true },
		})
	}
}
