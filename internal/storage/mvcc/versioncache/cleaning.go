package versioncache

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A table is cleaned while less than minUtilization of its slabs is current, even if the cache has capacity: the kernel
// uses the remaining memory for files. It may always keep its part of 1/historyDivisor of the cache as history.
const minUtilization, historyDivisor = 0.8, 8

// limitGarbage requires the mutex, as do the other methods that do not lock it.
func (t *cacheTable) limitGarbage() {
	const maxCleanedSlabCount = 4
	for count := 0; count < maxCleanedSlabCount && int64(t.slabs.size-t.slabs.currentSize) > t.cache.getTableShare()/historyDivisor; count++ {
		if share, hasSlab := t.slabs.getUtilization(); !hasSlab || share >= minUtilization || !t.cleanSlab() {
			return
		}
	}
}

// cleanSlab copies the current entries out of the emptiest slab and drops it, unless that would free too little.
func (t *cacheTable) cleanSlab() bool {
	slab, isFound := t.slabs.findEmptiestSlab(evictionShare)
	if isFound {
		t.removeSlab(slab, func(entry cacheEntry) (entryState, bool) { return entry.getState(), true })
	}
	return isFound
}

// evictSlab drops the oldest slab. With keepsUsedEntries, the entries that have been read get another turn.
func (t *cacheTable) evictSlab(keepsUsedEntries bool) bool {
	if len(t.slabs.used) == 0 {
		return false
	}
	t.removeSlab(t.slabs.used[0], func(entry cacheEntry) (entryState, bool) {
		return entryUnused, keepsUsedEntries && entry.getState() == entryUsed
	})
	return true
}

// removeSlab drops slab. selectEntry says whether an entry is copied, and with which state.
func (t *cacheTable) removeSlab(slab uint32, selectEntry func(cacheEntry) (state entryState, isKept bool)) {
	t.slabs.removeSlab(slab, func(entry cacheEntry, location cacheLocation) {
		if !t.verifyEntry(entry) {
			return
		}
		k := t.newKey(entry.getKey())
		slot, found := t.findEntry(k)
		if found == nil {
			return
		}
		version := entry.decodeVersion(k.key)
		state, isKept := selectEntry(entry)
		if !isKept || !t.shouldStore(k, &version) {
			t.evictEntry(k, slot, entry)
			return
		}
		target := t.allocateEntry(streamCopied, entry.getSize())
		copy(t.slabs.getEntry(target), entry[:entry.getSize()])
		t.slabs.getEntry(target).setState(state)
		t.slabs.supersedeEntry(location)
		t.getStripe(k).slots[slot] = newIndexSlot(k.hash, target)
	})
}

// InvalidateSpan records that the store has no version in span any more.
func (t *cacheTable) invalidateSpan(span keyspace.Span) {
	t.clearedSpans, t.clearCount, t.slabs.open = append(t.clearedSpans, span), t.clearCount+1, [streamCount]uint32{}
	t.removalCount++
	for index := range t.stripes {
		t.stripes[index].lastRemoval = t.removalCount
	}
}

// sweepSlab removes the void entries of one slab, and reports whether there was a slab that may have had any.
func (t *cacheTable) sweepSlab() bool {
	t.mutex.Lock()
	defer t.publishAndUnlock()
	index := slices.IndexFunc(t.slabs.list, func(slab cacheSlab) bool { return slab.data != nil && slab.clearCount < t.clearCount })
	if index < 0 {
		t.clearedSpans = nil
		return false
	}
	slab := uint32(index)
	t.slabs.visitEntries(slab, func(entry cacheEntry, _ cacheLocation) {
		if t.verifyEntry(entry) && t.isInvalidated(entry.getKey(), slab) {
			t.findEntry(t.newKey(entry.getKey()))
		}
	})
	t.slabs.list[slab].clearCount = t.clearCount
	t.limitGarbage()
	return true
}
