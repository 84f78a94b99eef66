package balancer

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A bulk load in key order has no steady growth to divide. The balancer therefore moves the keys that it
// has not written yet. That copies almost nothing, and redirects the whole load.

const (
	bulkLoadReason = optionalPrefix + "bulk load"
	// minRedirectionGap is the excess of a node's stored bytes over the destination's at which a load is redirected.
	minRedirectionGap = 1 << 30
)

// redirectAppends plans one move for each free shard that grows in key order and would fill a disk.
func (p *planner) redirectAppends() {
	query := moveQuery{dimension: StoredBytes, minAmount: minRedirectionGap / 2, getAmount: func(source, destination Shard) float64 {
		if !p.hasSpareCapacity(source, destination) {
			return 0
		}
		return (p.getPeakLoad(listExclusiveNodes(source, destination), StoredBytes) - p.getPeakLoad(listExclusiveNodes(destination, source), StoredBytes)) / 2
	}}
	for _, segment := range p.separatedSegments {
		if !p.isFree[segment.Shard] || getPeak(p.shards[segment.Shard].Nodes, p.getSpaceDemand) < highUtilization {
			continue
		}
		span, isFound := p.findAppendedSpan(segment.Span)
		// After a redirection, the segment still ends with new keys, but the load has left it.
		if !isFound || p.separatesType(span) || slices.ContainsFunc(p.RecentMoves, func(move Move) bool { return move.Reason == bulkLoadReason && move.Start == span.End }) {
			continue
		}
		for _, destination := range p.selectDestinations(query, keyspace.Route{Span: span, Shard: segment.Shard}) {
			if !p.mixesTypes(span, destination.ID) && p.keepsSpread(span, destination.ID) {
				p.addMove(Move{span, segment.Shard, destination.ID, bulkLoadReason})
				break
			}
		}
	}
}

// findAppendedSpan finds the type in segment to whose end the most bytes were added since the previous
// profile. span starts at that type's last key block, and ends at the next type.
func (p *planner) findAppendedSpan(segment keyspace.Span) (span keyspace.Span, isFound bool) {
	// Twice the minimum is more than a few key blocks, whose bounds change with splits and moves.
	maxGrowth, types := 2*minLoad[Growth], p.Profile.listBoundaries(p.Layout, segment, byType)
	for index, end := range types[1:] {
		part := keyspace.Span{Start: types[index].key, End: end.key}
		tail := keyspace.Span{Start: p.PreviousProfile.findLastBlock(part), End: part.End}
		load := p.Profile.GetLoad(tail)
		// A load that has reached the next type will not return to the end of the previous one.
		isSuccessor := isFound && span.End == part.Start && load[Growth] > 0 && p.PreviousProfile.GetLoad(part)[StoredBytes] == 0
		if isSuccessor || (load[Writes] > 0 && load[Growth] > maxGrowth) {
			span, maxGrowth = keyspace.Span{Start: p.Profile.findLastBlock(part), End: part.End}, max(maxGrowth, load[Growth])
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
