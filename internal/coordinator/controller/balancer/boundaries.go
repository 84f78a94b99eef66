package balancer

import (
	"math"
	"slices"
	"sort"
	"unicode/utf8"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// granularity is the finest kind of boundary that may delimit a piece of a span.
type granularity int

const (
	byType granularity = iota
	byNamespace
	byKey
)

// maxBoundaryLength bounds the size of the routing table.
const maxBoundaryLength = 512

// isValidBoundary rejects invalid UTF-8, because the catalog stores boundaries as JSON.
func isValidBoundary(key string) bool { return len(key) <= maxBoundaryLength && utf8.ValidString(key) }

// boundary is a key at which a span can be divided.
type boundary struct {
	key string
	// below is the load of all smaller keys.
	below Load
}

// listBoundaries returns span's start, its inner boundaries and its end, in key order.
func (p Profile) listBoundaries(layout keyspace.Layout, span keyspace.Span, finest granularity) []boundary {
	low, high := p.findRange(span)
	boundaries := []boundary{{span.Start, p.sumBefore(low)}}
	for index := low + 1; index < high; index++ {
		scope := layout.ParseScope(p.keys[index])
		// The coarsest key that separates this point from the previous one represents it.
		for _, key := range []string{scope.Type, scope.Namespace, p.keys[index]}[:finest+1] {
			if key > p.keys[index-1] && isValidBoundary(key) {
				boundaries = append(boundaries, boundary{key, p.sumBefore(index)})
				break
			}
		}
	}
	return append(boundaries, boundary{span.End, p.sumBefore(high)})
}

// findNearest returns the indexes of the two boundaries that enclose the cumulative load amount.
func findNearest(boundaries []boundary, dimension Dimension, amount float64) [2]int {
	index := sort.Search(len(boundaries), func(index int) bool { return boundaries[index].below[dimension] >= amount })
	return [2]int{max(index-1, 0), min(index, len(boundaries)-1)}
}

// dividesSmallType reports whether key is inside a type whose load in dimension is at most maxAmount. Such a type
// can move as a whole, and its controllers then never miss its changes because another of its shards is down.
func (p Profile) dividesSmallType(layout keyspace.Layout, key string, dimension Dimension, maxAmount float64) bool {
	prefix := layout.ParseScope(key).Type
	return prefix != "" && prefix != key && p.GetLoad(keyspace.NewPrefixSpan(prefix))[dimension] <= maxAmount
}

// maxPartError is how far a namespace boundary may be from the ideal one, as a fraction of a part.
const maxPartError = 0.4

// DivideEvenly returns the partCount-1 ascending keys that divide the keys under prefix into parts
// of about equal stored size. It cuts only the types that exceed a part, and prefers namespace boundaries.
// Where the profile has too few keys, it divides the alphabet of Kubernetes names instead.
// Unless allowsUnsafeSplit is set, an indivisible type counts as one key.
func (p Profile) DivideEvenly(layout keyspace.Layout, prefix string, partCount int, allowsUnsafeSplit bool) []string {
	span := keyspace.NewPrefixSpan(prefix)
	coarse, fine := p.listBoundaries(layout, span, byNamespace), p.listBoundaries(layout, span, byKey)
	meanPartBytes := p.GetLoad(span)[StoredBytes] / float64(partCount)
	isExcluded := func(b boundary) bool {
		return span.IsDividedAt(b.key) && ((layout.DividesType(b.key) && !allowsUnsafeSplit) || p.dividesSmallType(layout, b.key, StoredBytes, meanPartBytes))
	}
	coarse, fine = slices.DeleteFunc(coarse, isExcluded), slices.DeleteFunc(fine, isExcluded)
	if len(fine)-1 < partCount {
		return divideAlphabet(prefix, partCount)
	}
	keys := make([]string, 0, partCount-1)
	previous, last := 0, len(fine)-1
	for remaining := partCount; remaining > 1; remaining-- {
		partSize := (fine[last].below[StoredBytes] - fine[previous].below[StoredBytes]) / float64(remaining)
		ideal := fine[previous].below[StoredBytes] + partSize
		chosen := selectNearest(fine, ideal)
		if nearest := coarse[selectNearest(coarse, ideal)]; math.Abs(nearest.below[StoredBytes]-ideal) <= maxPartError*partSize {
			chosen = slices.IndexFunc(fine, func(b boundary) bool { return b.key == nearest.key })
		}
		// Every part, the remaining ones included, needs at least one point.
		previous = min(max(chosen, previous+1), last-remaining+1)
		keys = append(keys, fine[previous].key)
	}
	return keys
}

func selectNearest(boundaries []boundary, storedBytes float64) int {
	pair := findNearest(boundaries, StoredBytes, storedBytes)
	if storedBytes-boundaries[pair[0]].below[StoredBytes] < boundaries[pair[1]].below[StoredBytes]-storedBytes {
		return pair[0]
	}
	return pair[1]
}

// MaxPartCount is the highest partCount that DivideEvenly supports.
const MaxPartCount = 26 * 26

// divideAlphabet returns boundaries at equal steps through the two-letter names.
func divideAlphabet(prefix string, partCount int) []string {
	var keys []string
	for part := 1; part < partCount; part++ {
		position := part * MaxPartCount / partCount
		keys = append(keys, prefix+string(rune('a'+position/26))+string(rune('a'+position%26)))
	}
	return keys
}

// findMiddle returns a key that divides span, which lies under prefix, into two non-empty spans,
// or "" if it finds none.
func (p Profile) findMiddle(layout keyspace.Layout, prefix string, span keyspace.Span) string {
	for _, finest := range []granularity{byNamespace, byKey} {
		if boundaries := p.listBoundaries(layout, span, finest); len(boundaries) > 2 {
			middle := (boundaries[0].below[StoredBytes] + boundaries[len(boundaries)-1].below[StoredBytes]) / 2
			return boundaries[min(max(selectNearest(boundaries, middle), 1), len(boundaries)-2)].key
		}
	}
	keys := slices.DeleteFunc(divideAlphabet(prefix, MaxPartCount), func(key string) bool { return !span.IsDividedAt(key) })
	if len(keys) == 0 {
		return ""
	}
	return keys[len(keys)/2]
}
