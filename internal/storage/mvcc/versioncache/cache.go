// Package versioncache keeps the latest versions of keys, and the latest changes, in memory, for the stores of package mvcc on one node.
//
// A store tells its Partitions of every committed write. A lookup therefore returns the right version or misses, and
// after a load it also answers for absent keys. Entries lie in slabs without pointers, which the garbage collector
// does not scan, and each has a checksum. All exported types but LoadBatch are safe for concurrent use.
package versioncache

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// Loads and imports add values while the current entries take less than loadShare of the capacity.
	loadShare = 0.8
	// Cleaning a slab of which evictionShare is current would copy too much for the space that it frees. A full cache
	// that finds no emptier one evicts instead.
	evictionShare = 0.8
	// maxCopiedSlabCount bounds the slabs whose entries one call of reclaimMemory keeps.
	maxCopiedSlabCount = 16
)

// Cache holds the latest versions of the keys of all stores of a node, and divides its capacity among their
// tables. It is safe for concurrent use.
type Cache struct {
	capacity int64
	slabSize int
	// seed affects only which lookups miss, never a result.
	seed uint64
	// size is the memory of all tables and histories, and currentSize the part of the tables that no cleaning can free.
	size, currentSize atomic.Int64
	// lastSequence numbers the slabs of all tables by age.
	lastSequence atomic.Uint64
	// spareSlabs are resident. The fault of a huge page takes milliseconds, for which no table may be locked.
	spareSlabs chan []byte

	// mutex guards tables, and is acquired before cacheTable.mutex.
	mutex      sync.Mutex
	tables     []*cacheTable
	tableCount atomic.Int64

	// historyMutex guards histories, which has the enabled ones, and is acquired before History.mutex.
	historyMutex sync.Mutex
	histories    []*History
	historyCount atomic.Int64
	// historySize is the part of size that they take, and historyClock the sum of all its increases.
	historySize, historyClock atomic.Int64
}

// Statistics are the gauges of a Cache, in bytes.
type Statistics struct {
	// CurrentSize is Size without the superseded versions, and without the history that would yield to latest versions.
	Capacity, Size, CurrentSize int64
}

// NewCache returns a cache that holds at most about capacity bytes. seed keys its hash function.
func NewCache(capacity int64, seed uint64) *Cache {
	const minSlabCount, spareSlabCount = 512, 4
	return &Cache{capacity: capacity, seed: seed, slabSize: int(min(capacity/minSlabCount, maxSlabSize)), spareSlabs: make(chan []byte, spareSlabCount)}
}

// GetStatistics returns the current gauges.
func (c *Cache) GetStatistics() Statistics {
	return Statistics{c.capacity, c.size.Load(), c.getCurrentSize()}
}

func (c *Cache) getCurrentSize() int64 {
	return c.currentSize.Load() + min(c.historySize.Load(), c.capacity/idleHistoryDivisor)
}

func (c *Cache) hashKey(key string) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(c.seed)
	_, _ = digest.WriteString(key)
	return digest.Sum64()
}

// takeSlab returns slabSize zero bytes.
func (c *Cache) takeSlab() []byte {
	select {
	case data := <-c.spareSlabs:
		return data
	default:
		return make([]byte, c.slabSize)
	}
}

// prepareSlabs replaces the spare slabs that have been taken. The caller must hold no table's mutex.
func (c *Cache) prepareSlabs() {
	const pageSize = 4096
	for range cap(c.spareSlabs) - len(c.spareSlabs) {
		data := make([]byte, c.slabSize)
		for offset := 0; offset < len(data); offset += pageSize {
			data[offset] = 0
		}
		select {
		case c.spareSlabs <- data:
		default:
		}
	}
}

func (c *Cache) addTable() *cacheTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := &cacheTable{cache: c}
	c.tables = append(c.tables, table)
	c.tableCount.Store(int64(len(c.tables)))
	return table
}

// removeTable frees the memory of table, whose later lookups all miss.
func (c *Cache) removeTable(table *cacheTable) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables = slices.DeleteFunc(c.tables, func(other *cacheTable) bool { return other == table })
	c.tableCount.Store(int64(len(c.tables)))
	table.mutex.Lock()
	defer table.publishAndUnlock()
	table.cacheContents, table.isClosed = cacheContents{}, true
}

// getTableShare returns the capacity divided by the number of tables.
func (c *Cache) getTableShare() int64 { return c.capacity / max(c.tableCount.Load(), 1) }

// canHoldEntry reports whether an entry of size bytes is worth the others that it displaces.
func (c *Cache) canHoldEntry(size int) bool { return int64(size) <= c.capacity/16 }

// hasCapacity reports whether values that nobody has asked for may be added.
func (c *Cache) hasCapacity() bool {
	return float64(c.getCurrentSize()) < loadShare*float64(c.capacity)
}

// reclaimMemory removes slabs until the cache is within its capacity. The caller must hold no mutex of a table or a history.
func (c *Cache) reclaimMemory() {
	if c.size.Load() <= c.capacity {
		return
	}
	c.limitHistories()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count := 0; c.size.Load() > c.capacity; count++ {
		if canCopy := count < maxCopiedSlabCount; (!canCopy || !c.cleanSlab()) && !c.evictSlab(canCopy) {
			return
		}
	}
}

// cleanSlab cleans a slab of the table that has the largest share of superseded bytes.
func (c *Cache) cleanSlab() bool {
	return c.removeSlab(func(t *cacheTable) (float64, bool) { return t.slabs.getUtilization() }, (*cacheTable).cleanSlab)
}

// evictSlab evicts the oldest slab of any table.
func (c *Cache) evictSlab(keepsUsedEntries bool) bool {
	return c.removeSlab(func(t *cacheTable) (float64, bool) {
		sequence, hasSlab := t.slabs.getOldestSequence()
		return float64(sequence), hasSlab
	}, func(t *cacheTable) bool { return t.evictSlab(keepsUsedEntries) })
}

// removeSlab calls remove on the eligible table of the lowest rank. Both functions run under the table's mutex.
func (c *Cache) removeSlab(getRank func(*cacheTable) (rank float64, isEligible bool), remove func(*cacheTable) bool) bool {
	var selected *cacheTable
	var lowestRank float64
	for _, table := range c.tables {
		table.mutex.Lock()
		if rank, isEligible := getRank(table); isEligible && (selected == nil || rank < lowestRank) {
			selected, lowestRank = table, rank
		}
		table.mutex.Unlock()
	}
	if selected == nil {
		return false
	}
	selected.mutex.Lock()
	defer selected.publishAndUnlock()
	return remove(selected)
}
