package versioncache

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxHistoryDepth bounds the links that a lookup follows, each of which misses the CPU caches.
const maxHistoryDepth = 32

// cacheTable holds the latest versions of one partition of a store. Once it is complete, each live key has an entry or is in
// omitted, so a lookup also answers for the absent keys. While the store fits in memory, no lookup misses. A replaced
// version stays reachable from its successor until its slab is cleaned, which serves the recent history.
//
// It is safe for concurrent use, through the methods that lock mutex.
type cacheTable struct {
	cache *Cache
	mutex sync.Mutex
	// isResident is true while the table is complete and has omitted no key.
	isResident atomic.Bool
	cacheContents
	isClosed bool
	// hasAlteredEntry makes all lookups miss, since the table does not know whose entry it has lost.
	hasAlteredEntry bool
	// publishedSize and publishedCurrentSize are the table's parts of Cache.size and Cache.currentSize.
	publishedSize, publishedCurrentSize int
}

type cacheContents struct {
	slabs      cacheSlabs
	indexSize  int
	entryCount int
	isComplete bool
	omitted    omittedKeys
	// removalCount counts the events after which a key has no entry although its latest version may be new.
	removalCount uint64
	// clearedSpans has the last of the clearCount spans that Clear has removed. An entry is void if one that its slab
	// has not seen contains its key. A move thus takes no time here, and leaves the other keys cached.
	clearedSpans []keyspace.Span
	clearCount   int
	stripes      [stripeCount]indexStripe
}

// Epoch is the removalCount of a table before a view of the database was opened. A version from that view is
// still the latest if its key has neither an entry nor lost one since.
type Epoch uint64

// Key is a key with its hash and its table.
type Key struct {
	table *cacheTable
	key   string
	hash  uint64
}

func (t *cacheTable) newKey(key string) Key { return Key{t, key, t.cache.hashKey(key)} }

func (t *cacheTable) getStripe(k Key) *indexStripe { return &t.stripes[k.hash>>24%stripeCount] }

// publishAndUnlock ends a critical section that may have changed the size.
func (t *cacheTable) publishAndUnlock() {
	fixedSize := t.indexSize + t.omitted.getSize()
	if size := t.slabs.size + fixedSize; size != t.publishedSize {
		t.cache.size.Add(int64(size - t.publishedSize))
		t.publishedSize = size
	}
	t.cache.currentSize.Add(int64(t.slabs.currentSize + fixedSize - t.publishedCurrentSize))
	t.publishedCurrentSize = t.slabs.currentSize + fixedSize
	if isResident := t.isComplete && t.omitted.addedCount == 0; isResident != t.isResident.Load() {
		t.isResident.Store(isResident)
	}
	t.mutex.Unlock()
}

// finishInsertion ends a critical section that may have added a slab.
func (t *cacheTable) finishInsertion() {
	hasGrown := t.slabs.size+t.indexSize+t.omitted.getSize() > t.publishedSize
	if hasGrown {
		t.limitGarbage()
	}
	t.publishAndUnlock()
	if hasGrown {
		t.cache.reclaimMemory()
		t.cache.prepareSlabs()
	}
}

// findEntry returns the slot and the entry of k, or nil. It removes a void entry.
func (t *cacheTable) findEntry(k Key) (slot int, entry cacheEntry) {
	if t.hasAlteredEntry {
		return -1, nil // The index may refer to removed slabs.
	}
	stripe := t.getStripe(k)
	slot = stripe.findSlot(getTag(k.hash), func(location cacheLocation) bool {
		entry = t.slabs.getEntry(location)
		return t.verifyEntry(entry) && entry.getKey() == k.key
	})
	if t.hasAlteredEntry = t.hasAlteredEntry || stripe.hasAlteredSlot; slot < 0 || t.hasAlteredEntry {
		return -1, nil
	}
	if len(t.clearedSpans) > 0 && t.isInvalidated(k.key, stripe.slots[slot].location.getSlab()) {
		t.deleteSlot(stripe, slot)
		return -1, nil
	}
	return slot, entry
}

// verifyEntry must precede the use of the header or the key of entry.
func (t *cacheTable) verifyEntry(entry cacheEntry) bool {
	t.hasAlteredEntry = t.hasAlteredEntry || !entry.isIntact()
	return !t.hasAlteredEntry
}

func (t *cacheTable) isInvalidated(key string, slab uint32) bool {
	unseenCount := t.clearCount - t.slabs.list[slab].clearCount
	return slices.ContainsFunc(t.clearedSpans[len(t.clearedSpans)-unseenCount:], func(span keyspace.Span) bool { return span.ContainsKey(key) })
}

func (t *cacheTable) deleteSlot(stripe *indexStripe, slot int) {
	t.slabs.supersedeEntry(stripe.slots[slot].location)
	t.indexSize += stripe.deleteSlot(slot)
	t.entryCount--
}

func (t *cacheTable) addSlot(k Key, location cacheLocation) {
	t.indexSize += t.getStripe(k).addSlot(newIndexSlot(k.hash, location))
	t.entryCount++
}

// provesAbsence reports whether k is not live if it has no entry.
func (t *cacheTable) provesAbsence(k Key) bool {
	return t.isComplete && !t.hasAlteredEntry && !t.omitted.mayContainHash(k.hash)
}

// GetVersion returns key as of revision, or zero if it is absent or deleted. isUse protects the key from the next eviction.
func (k Key) GetVersion(revision domain.Revision, isUse bool) (version domain.KeyValue, isFound bool) {
	t := k.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, entry := t.findEntry(k)
	if entry == nil {
		return version, t.getStripe(k).lastDeletion <= revision && t.provesAbsence(k)
	}
	if isUse && entry.getState() != entryUsed {
		entry.setState(entryUsed)
	}
	for depth := 0; entry != nil && depth < maxHistoryDepth && (depth == 0 || t.verifyEntry(entry)); depth++ {
		if entry.readField(offsetModRevision) <= int64(revision) {
			return entry.decodeVersion(k.key).HideTombstone(), true
		}
		entry = t.slabs.followLink(entry.getPrevious())
	}
	return version, false
}

// BeginFill returns the argument of FillVersion, and whether key has no entry.
func (k Key) BeginFill() (epoch Epoch, isNeeded bool) {
	t := k.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, entry := t.findEntry(k)
	return Epoch(t.removalCount), entry == nil
}

// WriteMode says how a table records a version.
type WriteMode int

const (
	// WriteNext is for the immediate successor of the last version that the table has been given.
	WriteNext WriteMode = iota
	// WriteLatest is for a version whose predecessors have been skipped.
	WriteLatest
	// WriteOmitted leaves the key without an entry.
	WriteOmitted
)

// SetVersion records a committed write.
func (k Key) SetVersion(version *domain.KeyValue, mode WriteMode) {
	t := k.table
	t.mutex.Lock()
	defer t.finishInsertion()
	stripe := t.getStripe(k)
	slot, previous := t.findEntry(k)
	if mode == WriteOmitted || !t.canStore(k, version) {
		if previous != nil {
			t.deleteSlot(stripe, slot)
		}
		t.recordRemoval(k, version)
		return
	}
	location := t.appendEntry(k, version)
	if previous == nil {
		t.addSlot(k, location)
		return
	}
	// A reader may have filled in this version, or a later one of the same commit.
	if mode == WriteNext && previous.readField(offsetModRevision) < int64(version.ModRevision) {
		t.slabs.getEntry(location).setPrevious(t.slabs.newLink(stripe.slots[slot].location))
	}
	t.slabs.supersedeEntry(stripe.slots[slot].location)
	stripe.slots[slot] = newIndexSlot(k.hash, location)
}

// FillVersion caches the latest version of key in a view that was opened after epoch, unless a write may have
// superseded it. It reports whether it did, and then points version.Value at the cached copy.
func (k Key) FillVersion(version *domain.KeyValue, epoch Epoch) bool {
	t := k.table
	t.mutex.Lock()
	defer t.finishInsertion()
	if _, entry := t.findEntry(k); entry != nil || t.hasRemovalSince(k, epoch) || !t.shouldStore(k, version) {
		return false
	}
	location := t.appendEntry(k, version)
	t.addSlot(k, location)
	version.Value = t.slabs.getEntry(location).getValue()
	return true
}

// EvictKey makes the next lookup of key miss, if key has an entry.
func (k Key) EvictKey() {
	t := k.table
	t.mutex.Lock()
	defer t.finishInsertion()
	if slot, entry := t.findEntry(k); entry != nil {
		t.evictEntry(k, slot, entry)
	}
}

func (t *cacheTable) evictEntry(k Key, slot int, entry cacheEntry) {
	version := entry.decodeVersion(k.key)
	t.deleteSlot(t.getStripe(k), slot)
	t.recordRemoval(k, &version)
}

func (t *cacheTable) hasRemovalSince(k Key, epoch Epoch) bool {
	return t.getStripe(k).lastRemoval > uint64(epoch)
}

// recordRemoval must follow each event that leaves k, whose latest version is given, without an entry.
func (t *cacheTable) recordRemoval(k Key, version *domain.KeyValue) {
	t.removalCount++
	t.getStripe(k).lastRemoval = t.removalCount
	t.omitVersion(k, version)
}

// omitVersion keeps the answers for k right although version has no entry.
func (t *cacheTable) omitVersion(k Key, version *domain.KeyValue) {
	if stripe := t.getStripe(k); !version.IsLive() {
		stripe.lastDeletion = max(stripe.lastDeletion, version.ModRevision)
	} else if !t.isClosed {
		t.omitted.addHash(k.hash, t.entryCount, t.cache.getTableShare()/filterSizeDivisor)
	}
}

func (t *cacheTable) canAddSlab() bool { return !t.isClosed && !t.hasAlteredEntry && !t.slabs.isFull() }

func (t *cacheTable) canStore(k Key, version *domain.KeyValue) bool {
	return t.canAddSlab() && t.cache.canHoldEntry(computeEntrySize(len(k.key), len(version.Value)))
}

// shouldStore excludes a tombstone that no lookup of the latest version needs.
func (t *cacheTable) shouldStore(k Key, version *domain.KeyValue) bool {
	return (version.IsLive() || !t.provesAbsence(k)) && t.canStore(k, version)
}

func (t *cacheTable) appendEntry(k Key, version *domain.KeyValue) cacheLocation {
	location := t.allocateEntry(streamWritten, computeEntrySize(len(k.key), len(version.Value)))
	t.slabs.getEntry(location).encodeVersion(k.key, version)
	return location
}

func (t *cacheTable) allocateEntry(stream slabStream, size int) cacheLocation {
	location, isAllocated := t.slabs.extendSlab(stream, size)
	switch {
	case isAllocated:
		return location
	case size > t.cache.slabSize/sharedSizeDivisor:
		return newCacheLocation(t.addSlab(make([]byte, size)), 0)
	default:
		slab := t.addSlab(t.cache.takeSlab()[:size])
		t.slabs.open[stream] = slab + 1
		return newCacheLocation(slab, 0)
	}
}

func (t *cacheTable) addSlab(data []byte) uint32 {
	return t.slabs.addSlab(cacheSlab{data: data, sequence: t.cache.lastSequence.Add(1), clearCount: t.clearCount})
}
