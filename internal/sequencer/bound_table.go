package sequencer

import (
	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// wayCount makes a boundSet fit one cache line.
const wayCount = 4

// boundTable holds a member's bound of every key in constant memory. A bound never decreases.
type boundTable struct {
	sets []boundSet
	// minBound applies to all keys.
	minBound domain.Revision
}

// boundSet holds the keys with the highest bounds among those that map to it. The other keys share
// evictedBound, so a write raises the bound of another key only after wayCount further keys were written.
type boundSet struct {
	keys         [wayCount]KeyHash
	bounds       [wayCount]domain.Revision
	evictedBound domain.Revision
}

func (t *boundTable) getSet(key KeyHash) *boundSet {
	return &t.sets[uint64(key)*uint64(len(t.sets))>>32]
}

// prefetchSets lets the cache misses of keys overlap.
func (t *boundTable) prefetchSets(keys []KeyHash) {
	for _, key := range keys {
		cpucache.PrefetchObject(t.getSet(key))
	}
}

func (t *boundTable) raiseBound(key KeyHash, bound domain.Revision) {
	set, lowest := t.getSet(key), 0
	for way := range wayCount {
		if set.keys[way] == key {
			set.bounds[way] = max(set.bounds[way], bound)
			return
		}
		if set.bounds[way] < set.bounds[lowest] {
			lowest = way
		}
	}
	set.evictedBound = max(set.evictedBound, set.bounds[lowest])
	if failpoint.IsEnabled("evicted-bound-forgotten") {
		set.evictedBound = 0
	}
	set.keys[lowest], set.bounds[lowest] = key, bound
}

func (t *boundTable) listBounds(keys []KeyHash) []domain.Revision {
	t.prefetchSets(keys)
	bounds := make([]domain.Revision, len(keys))
	for index, key := range keys {
		set := t.getSet(key)
		bounds[index] = max(t.minBound, set.evictedBound)
		for way := range wayCount {
			if set.keys[way] == key {
				bounds[index] = max(bounds[index], set.bounds[way])
			}
		}
	}
	return bounds
}
