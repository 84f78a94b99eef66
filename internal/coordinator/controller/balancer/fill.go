package balancer

import (
	"cmp"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A bulk load writes faster than a move copies. If it proceeds in key order, the balancer therefore
// moves the keys that it has not written yet. That costs almost nothing, and redirects the load.

const (
	bulkLoadReason = optionalPrefix + "bulk load"
	// Filling is growth by more than minFillFraction of the stored bytes since the oldest of EarlierProfiles.
	minFillFraction = 0.03
	// minFillTarget is the lowest target for a shard's stored bytes during filling. The mean is then
	// far below its final value, and following it would scatter the first type over all shards.
	minFillTarget = 512 << 20
	// maxFillCopyBytes bounds a move during such a load, since its shards cannot redirect the load meanwhile.
	maxFillCopyBytes = 256 << 20
	// minAppendedBytes is more than a few key blocks, whose bounds change with splits and moves.
	minAppendedBytes = 16 << 20
)

func (p *planner) isFilling() bool {
	return len(p.EarlierProfiles) > 0 &&
		p.Profile.GetLoad(keyspace.Span{})[StoredBytes] > (1+minFillFraction)*p.EarlierProfiles[0].GetLoad(keyspace.Span{})[StoredBytes]
}

// redirectAppends plans one move for each free shard that has reached its target size and grows in key order.
func (p *planner) redirectAppends() {
	if !p.isFilling() {
		return
	}
	for _, segment := range p.segments {
		span, isFound := p.findAppendedSpan(segment.Span)
		p.hasAppends = p.hasAppends || isFound
		if !isFound || !p.isFree[segment.Shard] || p.loads[segment.Shard][StoredBytes] < p.target[StoredBytes] {
			continue
		}
		// After a redirection, the segment still ends with new keys, but the load has left it.
		if slices.ContainsFunc(p.RecentMoves, func(move Move) bool { return move.Reason == bulkLoadReason && move.Start == span.End }) {
			continue
		}
		destinations := slices.DeleteFunc(p.listOptionalDestinations(segment), func(id domain.ShardID) bool {
			return !p.hasLoadGap(segment.Shard, id, StoredBytes) || !p.keepsSpread(span, id) || p.getMaxCopyBytes(id) < minAppendedBytes
		})
		if len(destinations) == 0 {
			continue
		}
		getRank := func(id domain.ShardID) float64 {
			size := 1 + p.loads[id][StoredBytes]/p.target[StoredBytes] + p.getPeakLoad(p.shards[id].Nodes, StoredBytes)/p.nodeTarget[StoredBytes]
			return size / p.getSeparationFactor(span, id)
		}
		destination := slices.MinFunc(destinations, func(a, b domain.ShardID) int { return cmp.Compare(getRank(a), getRank(b)) })
		p.addMove(Move{span, segment.Shard, destination, bulkLoadReason})
	}
}

// findAppendedSpan finds the type in segment to whose end the most bytes were added since the previous
// profile. span starts at that type's last key block, and ends at the next type.
func (p *planner) findAppendedSpan(segment keyspace.Span) (span keyspace.Span, isFound bool) {
	previous, maxAppendedBytes := p.EarlierProfiles[len(p.EarlierProfiles)-1], float64(minAppendedBytes)
	types := p.Profile.listBoundaries(p.Layout, segment, byType)
	for index, end := range types[1:] {
		part := keyspace.Span{Start: types[index].key, End: end.key}
		tail := keyspace.Span{Start: previous.findLastBlock(part), End: part.End}
		appendedBytes := p.Profile.GetLoad(tail)[StoredBytes] - previous.GetLoad(tail)[StoredBytes]
		if p.Profile.GetLoad(tail)[Writes] > 0 && appendedBytes > maxAppendedBytes {
			span, maxAppendedBytes = keyspace.Span{Start: p.Profile.findLastBlock(part), End: part.End}, appendedBytes
			isFound = isValidBoundary(span.Start)
		}
	}
	return span, isFound
}

// findLastBlock returns the last key of span that has stored bytes, or span.Start if there is none.
func (p Profile) findLastBlock(span keyspace.Span) string {
	low, high := p.findRange(span)
	for index := high - 1; index >= low; index-- {
		if p.sums[index][StoredBytes] > p.sumBefore(index)[StoredBytes] {
			return p.keys[index]
		}
	}
	return span.Start
}
