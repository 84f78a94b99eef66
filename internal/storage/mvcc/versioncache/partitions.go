package versioncache

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Partitions divides the keys of one store among tables, by their hashes. With one mutex, the goroutines of a load
// and of cache misses form a convoy that the event loop has to join.
type Partitions struct {
	cache  *Cache
	tables []*cacheTable
}

// AddPartitions returns the empty tables of a new store.
func (c *Cache) AddPartitions() Partitions {
	// Each table has slabs that are partly filled, so a small cache has few.
	const minCount, maxCount, bytesPerPartition = 2, 16, 256 << 20
	p := Partitions{cache: c}
	for range min(max(c.capacity/bytesPerPartition, minCount), maxCount) {
		p.tables = append(p.tables, c.addTable())
	}
	return p
}

// NewKey selects the table by bits of the hash that neither the index nor the filter uses.
func (p *Partitions) NewKey(key string) Key {
	hash := p.cache.hashKey(key)
	return Key{p.tables[hash>>18%64*uint64(len(p.tables))/64], key, hash}
}

// containsTable reports whether isSelected, which runs under the table's mutex, is true for any table.
func (p *Partitions) containsTable(isSelected func(*cacheTable) bool) bool {
	return slices.ContainsFunc(p.tables, func(t *cacheTable) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return isSelected(t)
	})
}

// updateTables calls update on each table under its mutex.
func (p *Partitions) updateTables(update func(*cacheTable)) {
	for _, t := range p.tables {
		t.mutex.Lock()
		update(t)
		t.publishAndUnlock()
	}
}

// Release returns the memory of p to its Cache. All later lookups miss.
func (p *Partitions) Release() {
	for _, table := range p.tables {
		p.cache.removeTable(table)
	}
}

// HasCapacity reports whether values that nobody has asked for may be added.
func (p *Partitions) HasCapacity() bool { return p.cache.hasCapacity() }

// HasAlteredEntry reports whether a checksum has not matched. The lookups in that table miss from then on.
func (p *Partitions) HasAlteredEntry() bool {
	return p.containsTable(func(t *cacheTable) bool { return t.hasAlteredEntry })
}

// NeedsSweep reports whether the entries of an invalidated span may still take memory.
func (p *Partitions) NeedsSweep() bool {
	return p.containsTable(func(t *cacheTable) bool { return len(t.clearedSpans) > 0 })
}

// SweepSlabs frees such entries in one slab of each table. It holds some table's mutex throughout, so lookups hardly advance meanwhile.
func (p *Partitions) SweepSlabs() {
	for _, table := range p.tables {
		table.sweepSlab()
	}
}

// InvalidateSpan voids the entries of span, in constant time.
func (p *Partitions) InvalidateSpan(span keyspace.Span) {
	p.updateTables(func(t *cacheTable) { t.invalidateSpan(span) })
}

// IsResident reports whether the cache has the latest version of every key. It takes no lock.
func (p *Partitions) IsResident() bool {
	return !slices.ContainsFunc(p.tables, func(t *cacheTable) bool { return !t.isResident.Load() })
}

// TouchKeys brings the cache entries of keys into the CPU caches. A lookup waits for two loads from memory, one after
// the other. Here those of many keys overlap. It changes no result and does no I/O.
func (p *Partitions) TouchKeys(keys []string) {
	var group [touchGroupSize]Key
	for len(keys) > 1 {
		count := min(len(keys), touchGroupSize)
		for index := range count {
			group[index] = p.NewKey(keys[index])
		}
		touchGroup(group[:count])
		keys = keys[count:]
	}
}

// PeekValues sets the Value of each of the live versions that is cached. Its lookups overlap like those of TouchKeys. They
// do not count as uses, so a scan keeps nothing in the cache.
func (p *Partitions) PeekValues(versions []*domain.KeyValue) {
	var group [touchGroupSize]Key
	for chunk := range slices.Chunk(versions, touchGroupSize) {
		for index, version := range chunk {
			group[index] = p.NewKey(version.Key)
		}
		touchGroup(group[:len(chunk)])
		for index, version := range chunk {
			if cached, _ := group[index].GetVersion(version.ModRevision, false); cached.ModRevision == version.ModRevision {
				version.Value = cached.Value
			}
		}
	}
}

// touchGroupSize is about the number of loads that a core can have in flight.
const touchGroupSize = 16

func touchGroup(group []Key) {
	var slots [touchGroupSize][]indexSlot
	var entries [touchGroupSize][]byte
	for index := range group {
		slots[index] = group[index].locateSlot()
	}
	prefetchSlices(slots[:len(group)])
	for index := range group {
		entries[index] = group[index].locateEntry()
	}
	prefetchSlices(entries[:len(group)])
}

// prefetchSlices runs without a mutex, whose atomic instructions would wait for each miss of the TLB.
func prefetchSlices[T any](targets [][]T) {
	for _, target := range targets {
		if len(target) > 0 {
			cpucache.PrefetchSlice(target)
		}
	}
}

// locateSlot returns the first slot that a lookup reads, or nil. Like the result of locateEntry, it is only for a prefetch.
func (k Key) locateSlot() (slot []indexSlot) {
	if t := k.table; t.mutex.TryLock() {
		slot = t.getStripe(k).getHomeSlot(getTag(k.hash))
		t.mutex.Unlock()
	}
	return slot
}

func (k Key) locateEntry() (entry []byte) {
	if t := k.table; t.mutex.TryLock() {
		t.getStripe(k).findSlot(getTag(k.hash), func(location cacheLocation) bool {
			entry = t.slabs.getEntry(location)
			return true
		})
		t.mutex.Unlock()
	}
	return entry[:min(len(entry), entryHeaderSize+len(k.key))]
}
