package mvcc

import (
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A step of a load ends after loadedSlabCount slabs' worth of entries, or the keys of loadedBlockCount full blocks.
const loadedSlabCount, loadedBlockCount = 24, 2

// scannedVersion is the latest version of a key, without its value.
type scannedVersion struct {
	domain.KeyValue
	cached cacheKey
	// entrySize is zero for a version that gets no entry.
	entrySize int
	entry     cacheEntry
}

// scanBuffers would otherwise be as much garbage as the entries of a step take.
type scanBuffers struct {
	scanned []scannedVersion
	loader  valueLoader
}

var scanBufferPool = sync.Pool{New: func() any { return new(scanBuffers) }}

// loadSpan passes the latest versions of the first keys of span to the cache, and returns the rest of span, if any.
// It fills new slabs before it takes the table's mutex, and reads values only while the cache has capacity.
func (s *Store) loadSpan(span keyspace.Span) (remaining []keyspace.Span, err error) {
	cache := s.cache.cache
	var epochs []cacheEpoch
	s.cache.updateTables(func(t *cacheTable) { epochs = append(epochs, cacheEpoch(t.removalCount)) })
	v := view{db: s.db}
	defer v.close(&err)
	versions, err := v.openVersions(newSpanRange(tableVersions, span))
	if err != nil {
		return nil, err
	}
	buffers := scanBufferPool.Get().(*scanBuffers)
	scanned, loader := buffers.scanned[:0], buffers.loader
	byteCount, hasCapacity := 0, cache.hasCapacity()
	s.db.SetBulkReads(hasCapacity)
	for versions.First(); versions.Valid(); versions.NextPrefix() {
		var version scannedVersion
		if version.KeyValue, err = versions.readMetadata(versions.getUserKey()); err != nil {
			return nil, err
		}
		if byteCount > loadedSlabCount*cache.slabSize || len(scanned) >= loadedBlockCount*s.blockKeyCount {
			remaining = []keyspace.Span{{Start: version.Key, End: span.End}}
			break
		}
		if size := computeEntrySize(len(version.Key), versions.getValueSize()); hasCapacity && version.IsLive() && cache.canHoldEntry(size) {
			if version.Value, _, err = loader.addValue(versions, len(scanned)); err != nil {
				return nil, err
			}
			version.entrySize, byteCount = size, byteCount+size
		}
		version.cached = s.cache.newKey(version.Key)
		scanned = append(scanned, version)
	}
	if err := versions.Error(); err != nil {
		return nil, err
	}
	slabs := make([][][]byte, len(epochs))
	for index, table := range s.cache.tables {
		slabs[index] = table.allocateEntries(scanned)
	}
	if err := loader.visitValues(func(index int, value []byte, _ domain.RequestID) {
		version := scanned[index].KeyValue
		version.Value = value
		scanned[index].entry.encodeVersion(version.Key, &version)
	}); err != nil {
		return nil, err
	}
	for index, table := range s.cache.tables {
		for _, data := range slabs[index] {
			table.adoptSlab(data, epochs[index])
		}
	}
	omitVersions(scanned)
	*buffers = scanBuffers{scanned, loader}
	scanBufferPool.Put(buffers)
	return remaining, nil
}

// allocateEntries sets the entry of each version of t that gets one, and encodes the version with the Value that it has.
// It needs no mutex.
func (t *cacheTable) allocateEntries(scanned []scannedVersion) (slabs [][]byte) {
	var selected []*scannedVersion
	for index := range scanned {
		if version := &scanned[index]; version.cached.table == t && version.entrySize > 0 {
			selected = append(selected, version)
		}
	}
	for len(selected) > 0 {
		count, size := 0, 0
		for ; count < len(selected) && (size == 0 || size+selected[count].entrySize <= t.cache.slabSize); count++ {
			size += selected[count].entrySize
		}
		data := make([]byte, size)
		slabs = append(slabs, data)
		for _, version := range selected[:count] {
			version.entry, data = data[:version.entrySize], data[version.entrySize:]
			version.entry.encodeVersion(version.Key, &version.KeyValue)
		}
		selected = selected[count:]
	}
	return slabs
}

// adoptSlab is fillVersion for the entries in data.
func (t *cacheTable) adoptSlab(data []byte, epoch cacheEpoch) {
	t.mutex.Lock()
	defer t.finishInsertion()
	if t.isClosed {
		return
	}
	canKeep := t.canAddSlab()
	slab := t.addSlab(data)
	t.slabs.visitEntries(slab, func(entry cacheEntry, _ cacheLocation) {
		k := t.newKey(entry.getKey())
		cpucache.PrefetchSlice(t.getStripe(k).getHomeSlot(getTag(k.hash)))
	})
	t.slabs.visitEntries(slab, func(entry cacheEntry, location cacheLocation) {
		k := t.newKey(entry.getKey())
		if _, present := t.findEntry(k); present != nil || !t.verifyEntry(entry) {
			t.slabs.supersedeEntry(location)
		} else if canKeep && !t.hasRemovalSince(k, epoch) {
			t.addSlot(k, location)
		} else {
			version := entry.decodeVersion(k.key)
			t.omitVersion(k, &version)
			t.slabs.supersedeEntry(location)
		}
	})
	if t.slabs.list[slab].currentSize == 0 {
		t.slabs.removeSlab(slab, nil)
	}
}

// omitVersions records the versions that have no entry.
func omitVersions(scanned []scannedVersion) {
	for index := range scanned {
		if version := &scanned[index]; version.entrySize == 0 {
			t := version.cached.table
			t.mutex.Lock()
			t.omitVersion(version.cached, &version.KeyValue)
			t.finishInsertion()
		}
	}
}
