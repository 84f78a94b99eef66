package balancer

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// keyspace.Layout.ListIndivisibleSpans has the types that each belong on one shard.

const joinReason = optionalPrefix + "join an indivisible type"

// FindDividedTypes returns the set of indivisible types of which a rule covers only a part, or that one spreads over several shards.
func (r Rules) FindDividedTypes(layout keyspace.Layout) map[keyspace.Span]bool {
	var boundaries []string
	for _, pin := range r.Pins {
		boundaries = append(boundaries, pin.Start, pin.End)
	}
	isDivided := map[keyspace.Span]bool{}
	for _, spread := range r.Spreads {
		if boundaries = append(boundaries, spread.Start, spread.End); spread.ShardCount > 1 && slices.Contains(layout.ListIndivisibleSpans(), spread.Span) {
			isDivided[spread.Span] = true
		}
	}
	for _, boundary := range boundaries {
		if span, isFound := layout.FindDividedType(boundary); isFound {
			isDivided[span] = true
		}
	}
	return isDivided
}

// separatesType reports whether span holds only a part of an indivisible type, which an optional move must not take.
// A type that the operator has put on several shards is balanced like other keys.
func (p *planner) separatesType(span keyspace.Span) bool {
	isForbidden := func(boundary string) bool {
		divided, isFound := p.Layout.FindDividedType(boundary)
		return isFound && (!p.isDividedByRule[divided] || len(p.Routing.Partition(divided)) == 1)
	}
	return isForbidden(span.Start) || isForbidden(span.End)
}

// findCut is Profile.findMiddle for a required move. It replaces a key inside an indivisible type by one of that type's bounds.
func (p *planner) findCut(prefix string, span keyspace.Span) string {
	middle := p.Profile.findMiddle(p.Layout, prefix, span)
	divided, isFound := p.Layout.FindDividedType(middle)
	if !isFound || p.isDividedByRule[divided] {
		return middle
	}
	for _, bound := range []string{divided.Start, divided.End} {
		if span.IsDividedAt(bound) {
			return bound
		}
	}
	return ""
}

func (p *planner) joinDividedTypes() {
	for _, span := range p.Layout.ListIndivisibleSpans() {
		if parts := p.Routing.Partition(span); len(parts) > 1 && !p.isDividedByRule[span] {
			p.joinParts(span, parts)
		}
	}
}

// joinParts moves one of the parts of span to one of their shards, if that has the capacity for all.
// The choice of that shard does not depend on which parts it owns, so no part moves back.
func (p *planner) joinParts(span keyspace.Span, parts []keyspace.Route) {
	owners := slices.DeleteFunc(ListOwners(p.Routing, span), func(id domain.ShardID) bool {
		return p.shards[id].IsDraining || p.shards[id].IsLowOnSpace || !p.Rules.isAllowed(span.Start, id, p.reserved)
	})
	if len(owners) == 0 {
		return
	}
	destination := p.shards[preferElements(owners, func(id domain.ShardID) bool { return !p.mixesTypes(span, id) })[0]]
	parts = slices.DeleteFunc(parts, func(part keyspace.Route) bool { return part.Shard == destination.ID })
	var missingLoad Load
	for _, part := range parts {
		missingLoad = missingLoad.add(p.Profile.GetLoad(part.Span))
	}
	for _, part := range parts {
		if p.isFree[part.Shard] && slices.Contains(p.listOptionalDestinations(part), destination.ID) &&
			!p.overloadsDestination(p.shards[part.Shard], destination, missingLoad) && p.keepsSpread(part.Span, destination.ID) &&
			p.getCopyBytes(part.Shard, p.Profile.GetLoad(part.Span)) <= p.getMaxCopyBytes(destination.ID) {
			p.addMove(Move{part.Span, part.Shard, destination.ID, joinReason})
			return
		}
	}
}
