package balancer

import (
	"math"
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
	// Keys counts live keys. It is not balanced.
	Keys
	// RecentRequests is the part of Requests that the newer half of the measurements contributed.
	// It is half of Requests under steady traffic. It is not balanced.
	RecentRequests

	dimensionCount
	balancedDimensionCount = StoredBytes + 1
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

// minRecentFraction is the least part of steady traffic that each half of the measurements contributes.
const minRecentFraction = 0.3

// hasSteadyTraffic reports false if the traffic of span has just begun or ended. It tests the lower
// and the upper half separately, to detect a bulk load that advances from one to the other.
func (p Profile) hasSteadyTraffic(span keyspace.Span) bool {
	low, high := p.findRange(span)
	start, end := p.sumBefore(low), p.sumBefore(high)
	median := p.sumBefore(low + sort.Search(high-low, func(offset int) bool { return 2*p.sums[low+offset][Requests] > start[Requests]+end[Requests] }))
	isSteady := func(load Load) bool {
		return math.Abs(load[RecentRequests]-load[Requests]/2) <= (0.5-minRecentFraction)*max(load[Requests], (end[Requests]-start[Requests])/2)
	}
	return isSteady(median.subtract(start)) && isSteady(end.subtract(median))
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
