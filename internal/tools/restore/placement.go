package restore

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	// A segment ends at the first namespace after minSegmentBytes, or anywhere after minPartBytes.
	minSegmentBytes = 256 << 10
	// minPartBytes is the size below which a type is neither split nor moved.
	minPartBytes = 8 << 20
)

// segment is a run of keys of one type. Its start is a possible route boundary.
type segment struct {
	start     string
	byteCount int64
}

type typeSize struct {
	// prefix is empty for keys that belong to no type.
	prefix    string
	segments  []segment
	byteCount int64
}

// sizeProfile records how the data of a snapshot is distributed over the key space.
type sizeProfile struct {
	layout        keyspace.Layout
	types         []typeSize
	lastNamespace string
}

// addObject must be called in ascending key order.
func (p *sizeProfile) addObject(key string, valueLength int) {
	scope := p.layout.ParseScope(key)
	if len(p.types) == 0 || p.types[len(p.types)-1].prefix != scope.Type {
		p.types = append(p.types, typeSize{prefix: scope.Type, segments: []segment{{start: cmp.Or(scope.Type, key)}}})
	}
	current := &p.types[len(p.types)-1]
	boundary, threshold := key, int64(minPartBytes)
	if scope.Namespace == "" || scope.Namespace != p.lastNamespace {
		boundary, threshold = cmp.Or(scope.Namespace, key), minSegmentBytes
	}
	if current.segments[len(current.segments)-1].byteCount >= threshold && utf8.ValidString(boundary) && !p.layout.DividesType(key) {
		current.segments = append(current.segments, segment{start: boundary})
	}
	size := int64(valueLength + paging.ObjectOverheadBytes)
	current.segments[len(current.segments)-1].byteCount += size
	current.byteCount += size
	p.lastNamespace = scope.Namespace
}

// planRoutes returns the moves that give each shard of an empty cluster about the same size. It
// splits a type only if it exceeds a shard's share, never splits an indivisible one, and leaves the spans and
// the reserved shards of the operator's rules alone.
func (p *sizeProfile) planRoutes(state *cluster.State) (routes []keyspace.Route) {
	shards := state.ListGeneralShards(state.Rules)
	if len(shards) < 2 {
		return nil
	}
	var large []typeSize
	var totalBytes int64
	loads := map[domain.ShardID]int64{}
	for _, current := range p.types {
		span := keyspace.NewPrefixSpan(current.prefix)
		hasRule := slices.ContainsFunc(state.Rules, func(rule cluster.PlacementRule) bool { return rule.GetSpan().Overlaps(span) })
		if current.prefix != "" && current.byteCount >= minPartBytes && !hasRule && utf8.ValidString(current.prefix) {
			large, totalBytes = append(large, current), totalBytes+current.byteCount
			continue
		}
		for _, part := range current.segments {
			loads[state.Routing.FindRoute(part.start).Shard] += part.byteCount
		}
	}
	for _, shard := range shards {
		totalBytes += loads[shard]
	}
	// The margin avoids splitting a type that is only slightly above the mean.
	capacity := max(totalBytes/int64(len(shards))*11/10, minPartBytes)
	// Small types go first, so that they stay whole and the large ones fill the remaining space.
	slices.SortStableFunc(large, func(a, b typeSize) int { return cmp.Compare(a.byteCount, b.byteCount) })
	for _, current := range large {
		for rest := current.segments; len(rest) > 0; {
			route := keyspace.Route{Span: keyspace.Span{Start: rest[0].start, End: keyspace.NewPrefixSpan(current.prefix).End}}
			route.Shard = slices.MinFunc(shards, func(a, b domain.ShardID) int { return cmp.Compare(loads[a], loads[b]) })
			if owner := state.Routing.FindRoute(route.Start).Shard; slices.Contains(shards, owner) && loads[owner] < loads[route.Shard]+capacity/10 {
				route.Shard = owner
			}
			for isFirst := true; len(rest) > 0 && (isFirst || loads[route.Shard]+rest[0].byteCount <= capacity); isFirst = false {
				loads[route.Shard], rest = loads[route.Shard]+rest[0].byteCount, rest[1:]
			}
			if len(rest) > 0 {
				route.End = rest[0].start
			}
			if owners := state.Routing.Partition(route.Span); len(owners) > 1 || owners[0].Shard != route.Shard {
				routes = append(routes, route)
			}
		}
	}
	return routes
}
