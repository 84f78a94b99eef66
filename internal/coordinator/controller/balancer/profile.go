package balancer

import (
	"slices"
	"sort"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Dimension is one component of a Load.
type Dimension int

// The components of a Load. Traffic is per second.
const (
	// Requests counts point reads and writes.
	Requests Dimension = iota
	Writes
	FeedBytes
	StoredBytes
	// Keys counts live keys.
	Keys
	// Growth is the change of StoredBytes per second.
	Growth
	// Work estimates CPU time in point reads, and SentBytes network traffic. NewProfile derives both.
	Work
	SentBytes

	dimensionCount
)

const (
	// writeCost is the CPU time of a write on all replicas, in point reads.
	writeCost = 8
	// typicalValueBytes is the size of a compressed Kubernetes object.
	typicalValueBytes = 1 << 10
)

// Load is the size and traffic of a set of keys.
type Load [dimensionCount]float64

func (l Load) add(other Load) Load {
	for dimension := range l {
		l[dimension] += other[dimension]
	}
	return l
}

func (l Load) subtract(other Load) Load {
	for dimension := range l {
		l[dimension] -= other[dimension]
	}
	return l
}

func (l Load) estimateSentBytes() float64 {
	return l[FeedBytes] + typicalValueBytes*(l[Requests]+l[Writes])
}

// Point is load that is attributed to one key.
type Point struct {
	Key  string
	Load Load
}

// Profile is the distribution of load over the key space. It does not depend on which shard owns a
// key, so it stays valid across moves. It is immutable, and its zero value is empty.
type Profile struct {
	// keys is sorted and has no duplicates.
	keys []string
	// sums[index] is the load of keys[:index+1].
	sums []Load
}

// NewProfile returns the profile of points, which it sorts in place.
func NewProfile(points []Point) Profile {
	slices.SortStableFunc(points, func(a, b Point) int { return strings.Compare(a.Key, b.Key) })
	var profile Profile
	var sum Load
	for _, point := range points {
		point.Load[Work] = point.Load[Requests] + (writeCost-1)*point.Load[Writes]
		point.Load[SentBytes] = point.Load.estimateSentBytes()
		sum = sum.add(point.Load)
		if last := len(profile.keys) - 1; last >= 0 && profile.keys[last] == point.Key {
			profile.sums[last] = sum
		} else {
			profile.keys, profile.sums = append(profile.keys, point.Key), append(profile.sums, sum)
		}
	}
	return profile
}

func (p Profile) findRange(span keyspace.Span) (low, high int) {
	low, high = sort.SearchStrings(p.keys, span.Start), len(p.keys)
	if span.End != "" {
		high = max(low, sort.SearchStrings(p.keys, span.End))
	}
	return low, high
}

func (p Profile) sumBefore(index int) Load {
	if index == 0 {
		return Load{}
	}
	return p.sums[index-1]
}

// GetLoad returns the load of span.
func (p Profile) GetLoad(span keyspace.Span) Load {
	low, high := p.findRange(span)
	return p.sumBefore(high).subtract(p.sumBefore(low))
}

// steadyPartCount is the number of parts of equal load in which isLoadSteady compares two profiles.
const steadyPartCount = 8

// isLoadSteady reports whether more than half of span's load was on the same keys in earlier. Load that
// advances through span, or jumps within it, is not steady.
func (p Profile) isLoadSteady(earlier Profile, span keyspace.Span, dimension Dimension) bool {
	first, end := p.findRange(span)
	total, common := p.GetLoad(span)[dimension], 0.0
	for last := first; last < end; last++ {
		amount := p.sums[last][dimension] - p.sumBefore(first)[dimension]
		if amount == 0 {
			first = last + 1
		} else if amount >= total/steadyPartCount || last == end-1 {
			common += min(amount, earlier.GetLoad(keyspace.Span{Start: p.keys[first], End: p.keys[last] + "\x00"})[dimension])
			first = last + 1
		}
	}
	return 2*common > total
}

// ListGrowth returns points whose Growth is the change from previous to current over seconds. It omits events
// and leases, whose size is bounded by their TTL and by the number of nodes.
func ListGrowth(layout keyspace.Layout, previous, current []Point, seconds float64) (points []Point) {
	bounded := listSeparateSpans(layout)
	addPoints := func(blocks []Point, factor float64) {
		for _, block := range blocks {
			if !slices.ContainsFunc(bounded, func(span keyspace.Span) bool { return span.ContainsKey(block.Key) }) {
				points = append(points, Point{block.Key, Load{Growth: factor * block.Load[StoredBytes]}})
			}
		}
	}
	addPoints(previous, -1/seconds)
	addPoints(current, 1/seconds)
	return points
}

// ListTypes returns the prefixes of the resource types that have load, in key order.
func (p Profile) ListTypes(layout keyspace.Layout) []string {
	var prefixes []string
	for index := 0; index < len(p.keys); index++ {
		if prefix := layout.ParseScope(p.keys[index]).Type; prefix != "" {
			prefixes = append(prefixes, prefix)
			_, high := p.findRange(keyspace.NewPrefixSpan(prefix))
			index = high - 1
		}
	}
	return prefixes
}
