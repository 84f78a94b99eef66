package versioncache

import (
	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// loadedSlabCount slabs' worth of entries fill a LoadBatch.
const loadedSlabCount = 24

// NeedsLoad reports whether a table is incomplete, or a new load would let it answer for more absent keys.
func (p *Partitions) NeedsLoad() bool {
	return p.containsTable(func(t *cacheTable) bool { return !t.isClosed && (!t.isComplete || t.omitted.isSaturated()) })
}

// StartLoad begins a load of about keyCount live keys. It must precede the views that its batches read.
func (p *Partitions) StartLoad(keyCount int) {
	p.updateTables(func(t *cacheTable) {
		t.isComplete, t.omitted = false, omittedKeys{expectedCount: keyCount / len(p.tables)}
	})
}

// FinishLoad requires that a committed LoadBatch, or a write since StartLoad, has had each key of the store.
func (p *Partitions) FinishLoad() { p.updateTables(func(t *cacheTable) { t.isComplete = !t.isClosed }) }

// LoadBatch passes the latest versions in one view of a database to the cache. It fills new slabs before it takes a table's
// mutex. The order of the calls is Reset, AddVersion, AllocateEntries, SetValue and Commit.
type LoadBatch struct {
	partitions  *Partitions
	hasCapacity bool
	scanned     []scannedVersion
	byteCount   int
	// epochs and slabs have an element for each table.
	epochs []Epoch
	slabs  [][][]byte
}

// scannedVersion is the latest version of a key, without its value.
type scannedVersion struct {
	domain.KeyValue
	cached Key
	// entrySize is zero for a version that gets no entry.
	entrySize int
	entry     cacheEntry
}

// Reset empties b, and must precede the opening of the view. It reports whether the batch accepts values.
func (b *LoadBatch) Reset(p *Partitions) (hasCapacity bool) {
	*b = LoadBatch{partitions: p, hasCapacity: p.HasCapacity(), scanned: b.scanned[:0]}
	p.updateTables(func(t *cacheTable) { b.epochs = append(b.epochs, Epoch(t.removalCount)) })
	return b.hasCapacity
}

// GetLength returns the number of added versions.
func (b *LoadBatch) GetLength() int { return len(b.scanned) }

// IsFull reports whether the batch should get no further version.
func (b *LoadBatch) IsFull() bool { return b.byteCount > loadedSlabCount*b.partitions.cache.slabSize }

// AcceptsValue reports whether version, whose value has valueSize bytes, gets an entry.
func (b *LoadBatch) AcceptsValue(version *domain.KeyValue, valueSize int) bool {
	return b.hasCapacity && version.IsLive() && b.partitions.cache.canHoldEntry(computeEntrySize(len(version.Key), valueSize))
}

// AddVersion appends version. If AcceptsValue, it must have its Value, or get it from SetValue.
func (b *LoadBatch) AddVersion(version *domain.KeyValue, valueSize int) {
	added := scannedVersion{KeyValue: *version, cached: b.partitions.NewKey(version.Key)}
	if b.AcceptsValue(version, valueSize) {
		added.entrySize = computeEntrySize(len(version.Key), valueSize)
	}
	b.scanned, b.byteCount = append(b.scanned, added), b.byteCount+added.entrySize
}

// AllocateEntries copies the added versions into new slabs.
func (b *LoadBatch) AllocateEntries() {
	for _, table := range b.partitions.tables {
		b.slabs = append(b.slabs, table.allocateEntries(b.scanned))
	}
}

// SetValue copies value into the entry of the version at index.
func (b *LoadBatch) SetValue(index int, value []byte) {
	version := b.scanned[index].KeyValue
	version.Value = value
	b.scanned[index].entry.encodeVersion(version.Key, &version)
}

// Commit adds the entries that no write has superseded since Reset, and records the other keys as omitted.
func (b *LoadBatch) Commit() {
	for index, table := range b.partitions.tables {
		for _, data := range b.slabs[index] {
			table.adoptSlab(data, b.epochs[index])
		}
	}
	omitVersions(b.scanned)
	b.partitions, b.slabs = nil, nil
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

// adoptSlab is FillVersion for the entries in data.
func (t *cacheTable) adoptSlab(data []byte, epoch Epoch) {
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
