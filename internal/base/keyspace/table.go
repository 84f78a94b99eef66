package keyspace

import (
	"slices"
	"sort"
)

// ShardID identifies one replicated database. IDs are never reused.
type ShardID uint32

// Route assigns a span to the shard that owns it.
type Route struct {
	Span
	Shard ShardID `json:"shard"`
}

// Table is the routing table: sorted, adjacent routes that cover the whole key space. It is empty
// only before the first shard exists. Methods return copies and never modify the receiver.
type Table []Route

func (t Table) findIndex(key string) int {
	return sort.Search(len(t), func(index int) bool { return t[index].Start > key }) - 1
}

// FindRoute returns the route that contains key. The table must not be empty.
func (t Table) FindRoute(key string) Route { return t[t.findIndex(key)] }

// Partition returns the routes that overlap span, clipped to it, with adjacent routes of one shard
// joined.
func (t Table) Partition(span Span) []Route {
	var parts []Route
	for index := t.findIndex(span.Start); index >= 0 && index < len(t) && t[index].Overlaps(span); index++ {
		part := Route{Span: t[index].Intersect(span), Shard: t[index].Shard}
		if last := len(parts) - 1; last >= 0 && parts[last].Shard == part.Shard {
			parts[last].End = part.End
		} else {
			parts = append(parts, part)
		}
	}
	return parts
}

// SplitAt returns a table with a route boundary at each of keys.
func (t Table) SplitAt(keys ...string) Table {
	result := slices.Clone(t)
	for _, key := range keys {
		index := result.findIndex(key)
		if upper := result[index]; upper.Start != key {
			result[index].End, upper.Start = key, key
			result = slices.Insert(result, index+1, upper)
		}
	}
	return result
}

// Assign returns a table in which span is exactly one route, owned by shard.
func (t Table) Assign(span Span, shard ShardID) Table {
	result := t.SplitAt(span.Start).SplitAt(span.End)
	end := len(result)
	if span.End != "" {
		end = result.findIndex(span.End)
	}
	return slices.Replace(result, result.findIndex(span.Start), end, Route{Span: span, Shard: shard})
}
