package balancer

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// keyspace.Layout.GetLeaseSpan explains why the leases belong on one shard.

const joinLeasesReason = optionalPrefix + "join the leases"

// separatesLeases reports whether span holds only a part of the leases, which an optional move must not take.
// Leases that the operator has put on several shards are balanced like other keys.
func (p *planner) separatesLeases(span keyspace.Span) bool {
	return p.leases.IsDividedBy(span) && (!p.hasLeaseSplitRule || len(p.Routing.Partition(p.leases)) == 1)
}

// findCut is Profile.findMiddle for a required move. It replaces a key inside the leases by one of their bounds.
func (p *planner) findCut(prefix string, span keyspace.Span) string {
	middle := p.Profile.findMiddle(p.Layout, prefix, span)
	if p.hasLeaseSplitRule || !p.leases.IsDividedAt(middle) {
		return middle
	}
	for _, bound := range []string{p.leases.Start, p.leases.End} {
		if span.IsDividedAt(bound) {
			return bound
		}
	}
	return ""
}

// joinLeases moves one part of leases that no rule divides to one of their shards, if that has the capacity for all.
// The choice of that shard does not depend on which parts it owns, so no part moves back.
func (p *planner) joinLeases() {
	parts := p.Routing.Partition(p.leases)
	if p.hasLeaseSplitRule || len(parts) == 1 {
		return
	}
	owners := slices.DeleteFunc(ListOwners(p.Routing, p.leases), func(id domain.ShardID) bool {
		return p.shards[id].IsDraining || p.shards[id].IsLowOnSpace || !p.Rules.isAllowed(p.leases.Start, id, p.reserved)
	})
	if len(owners) == 0 {
		return
	}
	destination := p.shards[preferElements(owners, func(id domain.ShardID) bool { return !p.mixesTypes(p.leases, id) })[0]]
	parts = slices.DeleteFunc(parts, func(part keyspace.Route) bool { return part.Shard == destination.ID })
	var missingLoad Load
	for _, part := range parts {
		missingLoad = missingLoad.add(p.Profile.GetLoad(part.Span))
	}
	for _, part := range parts {
		if p.isFree[part.Shard] && slices.Contains(p.listOptionalDestinations(part), destination.ID) &&
			!p.overloadsDestination(p.shards[part.Shard], destination, missingLoad) &&
			p.getCopyBytes(part.Shard, p.Profile.GetLoad(part.Span)) <= p.getMaxCopyBytes(destination.ID) {
			p.addMove(Move{part.Span, part.Shard, destination.ID, joinLeasesReason})
			return
		}
	}
}
