package balancer

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Pin keeps Span on Shards.
type Pin struct {
	keyspace.Span
	Shards []domain.ShardID
	// IsReserved keeps keys off Shards unless a pin puts them there.
	IsReserved bool
}

// Spread keeps Span, which is the span of a prefix, on exactly ShardCount shards.
type Spread struct {
	keyspace.Span
	ShardCount int
}

// Rules are the operator's constraints. All their spans are disjoint, and Pins is sorted.
type Rules struct {
	Pins    []Pin
	Spreads []Spread
}

// GetReservedShards returns the set of shards that only pinned keys may use.
func (r Rules) GetReservedShards() map[domain.ShardID]bool {
	reserved := map[domain.ShardID]bool{}
	for _, pin := range r.Pins {
		for _, shard := range pin.Shards {
			reserved[shard] = reserved[shard] || pin.IsReserved
		}
	}
	return reserved
}

// FindPin returns the pin that covers key, or nil.
func (r Rules) FindPin(key string) *Pin {
	index := sort.Search(len(r.Pins), func(index int) bool { return r.Pins[index].Start > key }) - 1
	if index < 0 || !r.Pins[index].ContainsKey(key) {
		return nil
	}
	return &r.Pins[index]
}

func (r Rules) isAllowed(key string, shard domain.ShardID, reserved map[domain.ShardID]bool) bool {
	if pin := r.FindPin(key); pin != nil {
		return slices.Contains(pin.Shards, shard)
	}
	return !reserved[shard]
}

// cutRoutes joins the adjacent routes of each shard, and cuts the result at the bounds of the rules and of extraSpans.
func (r Rules) cutRoutes(routing keyspace.Table, extraSpans ...keyspace.Span) keyspace.Table {
	var starts []string
	for _, route := range routing.Partition(keyspace.Span{}) {
		starts = append(starts, route.Start)
	}
	for _, pin := range r.Pins {
		starts = append(starts, pin.Start, pin.End)
	}
	for _, spread := range r.Spreads {
		starts = append(starts, spread.Start, spread.End)
	}
	for _, span := range extraSpans {
		starts = append(starts, span.Start, span.End)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	table := make(keyspace.Table, len(starts))
	for index, end := range slices.Concat(starts[1:], []string{""}) {
		table[index] = keyspace.Route{Span: keyspace.Span{Start: starts[index], End: end}, Shard: routing.FindRoute(starts[index]).Shard}
	}
	return table
}

// ListViolations returns the routes that a pin or a reservation excludes from their current shard.
func (r Rules) ListViolations(routing keyspace.Table) []keyspace.Route {
	reserved := r.GetReservedShards()
	return slices.DeleteFunc(r.cutRoutes(routing), func(route keyspace.Route) bool { return r.isAllowed(route.Start, route.Shard, reserved) })
}

// enforceAssignments moves the segments whose shard is draining or not allowed to hold them.
func (p *planner) enforceAssignments() {
	for _, segment := range p.segments {
		if !p.isFree[segment.Shard] {
			continue
		}
		reason := "placement rule"
		if p.shards[segment.Shard].IsDraining {
			reason = "shard removal"
		} else if p.Rules.isAllowed(segment.Start, segment.Shard, p.reserved) {
			continue
		}
		p.addRequiredMove(segment, p.listDestinations(segment), reason)
	}
}

// selectLeastLoaded returns the destination for keys of span. It mixes types only if all shards do.
func (p *planner) selectLeastLoaded(span keyspace.Span, shards []domain.ShardID) domain.ShardID {
	return slices.MinFunc(preferElements(shards, func(shard domain.ShardID) bool { return !p.mixesTypes(span, shard) }), p.compareLoads)
}

// compareLoads orders shards by the sum of their fractions of the cluster's Work and StoredBytes.
func (p *planner) compareLoads(a, b domain.ShardID) int {
	total, difference := p.Profile.GetLoad(keyspace.Span{}), p.loads[a].subtract(p.loads[b])
	return cmp.Compare(difference[Work]/max(total[Work], minLoad[Work])+difference[StoredBytes]/max(total[StoredBytes], 1), 0)
}

// enforceSpreads adds or removes one owner of each spread that has the wrong number. It waits for
// other moves in the span, since they change the segments.
func (p *planner) enforceSpreads() {
	for _, spread := range p.Rules.Spreads {
		isInside := func(move Move) bool { return move.Overlaps(spread.Span) }
		owners := ListOwners(p.Routing, spread.Span)
		if len(owners) == spread.ShardCount || slices.ContainsFunc(p.ActiveMoves, isInside) || slices.ContainsFunc(p.moves, isInside) {
			continue
		}
		segments := slices.DeleteFunc(slices.Clone(p.segments), func(segment keyspace.Route) bool { return !spread.ContainsSpan(segment.Span) })
		if len(owners) < spread.ShardCount {
			p.addOwner(spread, segments, owners)
		} else {
			p.removeOwner(segments, owners)
		}
	}
}

// addOwner moves the upper half of the largest divisible segment to a shard outside owners.
func (p *planner) addOwner(spread Spread, segments []keyspace.Route, owners []domain.ShardID) {
	slices.SortStableFunc(segments, func(a, b keyspace.Route) int {
		return cmp.Compare(p.Profile.GetLoad(b.Span)[StoredBytes], p.Profile.GetLoad(a.Span)[StoredBytes])
	})
	for _, segment := range segments {
		destinations := slices.DeleteFunc(p.listDestinations(segment), func(shard domain.ShardID) bool { return slices.Contains(owners, shard) })
		if !p.isFree[segment.Shard] || len(destinations) == 0 {
			continue
		}
		if middle := p.findCut(spread.Start, segment.Span); middle != "" {
			p.addRequiredMove(keyspace.Route{Span: keyspace.Span{Start: middle, End: segment.End}, Shard: segment.Shard}, destinations, "spread rule")
			return
		}
	}
}

// removeOwner moves one segment from the owner with the fewest segments to an owner with at least
// as many. Repeating this empties an owner, because it never moves a segment back.
func (p *planner) removeOwner(segments []keyspace.Route, owners []domain.ShardID) {
	segmentCounts := map[domain.ShardID]int{}
	for _, segment := range segments {
		segmentCounts[segment.Shard]++
	}
	slices.SortStableFunc(segments, func(a, b keyspace.Route) int {
		return cmp.Or(cmp.Compare(segmentCounts[a.Shard], segmentCounts[b.Shard]),
			cmp.Compare(p.Profile.GetLoad(a.Span)[StoredBytes], p.Profile.GetLoad(b.Span)[StoredBytes]))
	})
	for _, segment := range segments {
		destinations := slices.DeleteFunc(p.listDestinations(segment), func(shard domain.ShardID) bool {
			return !slices.Contains(owners, shard) || segmentCounts[shard] < segmentCounts[segment.Shard]
		})
		if p.isFree[segment.Shard] && len(destinations) > 0 {
			p.addRequiredMove(segment, destinations, "spread rule")
			return
		}
	}
}

// keepsSpread reports whether moving piece to destination preserves its spread's number of owners.
func (p *planner) keepsSpread(piece keyspace.Span, destination domain.ShardID) bool {
	for _, spread := range p.Rules.Spreads {
		if spread.ContainsSpan(piece) {
			return len(ListOwners(p.Routing.Assign(piece, destination), spread.Span)) == len(ListOwners(p.Routing, spread.Span))
		}
	}
	return true
}
