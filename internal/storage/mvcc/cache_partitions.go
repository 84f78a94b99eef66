package mvcc

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// cachePartitions divides the keys of one store among tables, by their hashes. With one mutex, the goroutines of a load
// and of cache misses form a convoy that the event loop has to join.
type cachePartitions struct {
	cache  *Cache
	tables []*cacheTable
}

func (c *Cache) addPartitions() cachePartitions {
	// Each table has slabs that are partly filled, so a small cache has few.
	const minCount, maxCount, bytesPerPartition = 2, 16, 256 << 20
	p := cachePartitions{cache: c}
	for range min(max(c.capacity/bytesPerPartition, minCount), maxCount) {
		p.tables = append(p.tables, c.addTable())
	}
	return p
}

// newKey selects the table by bits of the hash that neither the index nor the filter uses.
func (p *cachePartitions) newKey(key string) cacheKey {
	hash := p.cache.hashKey(key)
	return cacheKey{p.tables[hash>>18%64*uint64(len(p.tables))/64], key, hash}
}

// containsTable reports whether isSelected, which runs under the table's mutex, is true for any table.
func (p *cachePartitions) containsTable(isSelected func(*cacheTable) bool) bool {
	return slices.ContainsFunc(p.tables, func(t *cacheTable) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return isSelected(t)
	})
}

// updateTables calls update on each table under its mutex.
func (p *cachePartitions) updateTables(update func(*cacheTable)) {
	for _, t := range p.tables {
		t.mutex.Lock()
		update(t)
		t.publishAndUnlock()
	}
}

func (p *cachePartitions) invalidateSpan(span keyspace.Span) {
	p.updateTables(func(t *cacheTable) { t.invalidateSpan(span) })
}

// IsResident reports whether the cache has the latest version of every key. It takes no lock.
func (s *Store) IsResident() bool {
	return !slices.ContainsFunc(s.cache.tables, func(t *cacheTable) bool { return !t.isResident.Load() })
}

// TouchKeys brings the cache entries of keys into the CPU caches. A lookup waits for two loads from memory, one after
// the other. Here those of many keys overlap. It changes no result and does no I/O.
func (s *Store) TouchKeys(keys []string) {
	// That is about the number of loads that a core can have in flight.
	const groupSize = 16
	var group [groupSize]cacheKey
	var slots [groupSize][]indexSlot
	var entries [groupSize][]byte
	for len(keys) > 1 {
		count := min(len(keys), groupSize)
		for index := range count {
			group[index] = s.cache.newKey(keys[index])
			slots[index] = group[index].locateSlot()
		}
		prefetchSlices(slots[:count])
		for index := range count {
			entries[index] = group[index].locateEntry()
		}
		prefetchSlices(entries[:count])
		keys = keys[count:]
	}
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
func (k cacheKey) locateSlot() (slot []indexSlot) {
	if t := k.table; t.mutex.TryLock() {
		slot = t.getStripe(k).getHomeSlot(getTag(k.hash))
		t.mutex.Unlock()
	}
	return slot
}

func (k cacheKey) locateEntry() (entry []byte) {
	if t := k.table; t.mutex.TryLock() {
		t.getStripe(k).findSlot(getTag(k.hash), func(location cacheLocation) bool {
			entry = t.slabs.getEntry(location)
			return true
		})
		t.mutex.Unlock()
	}
	return entry[:min(len(entry), 2*entryAlignment)]
}
