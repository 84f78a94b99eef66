package mvcc

import (
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const maxPartitionCount = 16

// The offsets of the fields of a cache entry. The key and the value follow the header.
const (
	offsetOwner = 8 * iota
	offsetClearCount
	offsetSizes
	offsetModRevision
	offsetCreateRevision
	offsetVersion
	offsetLease
	offsetDeadline
	entryHeaderSize
)

// Cache holds the latest version of recently used keys for all stores of a node. It is safe for
// concurrent use.
//
// Entries are appended to slabs without pointers, which the garbage collector does not scan. A
// slab is never overwritten, only dropped, so a returned value stays valid without a copy. While
// the cache is full, or half of its bytes are superseded, the slab with the fewest current bytes is
// cleaned: its current entries are appended again. The cache therefore grows only to twice the size
// of its current entries, and overwrites do not displace other keys. If no slab is worth cleaning,
// eviction is first-in first-out, and a hit in the oldest quarter appends the entry again.
type Cache struct {
	// seed affects only which entries are cached, never a result.
	seed      maphash.Seed
	lastOwner atomic.Uint64
	// clearedOwners maps the number of each owner with void entries to its latest *cacheOwner.
	clearedOwners sync.Map
	partitions    []cachePartition
}

// cacheMiss describes a key at the time of a failed lookup.
type cacheMiss struct {
	writeCount uint64
}

// NewCache returns a cache that holds at most about the given number of bytes.
func NewCache(bytes int64) *Cache {
	partitionCount := min(max(bytes/(4*minSlabCount*maxSlabSize), 1), maxPartitionCount)
	cache := &Cache{seed: maphash.MakeSeed(), partitions: make([]cachePartition, partitionCount)}
	for index := range cache.partitions {
		partition := &cache.partitions[index]
		partition.cache = cache
		partition.index.slots = make([]indexSlot, minIndexSlotCount)
		partition.capacity = int(min(max(bytes, 0)/partitionCount, maxSlabCount*maxSlabSize))
		partition.slabSize = min(partition.capacity/minSlabCount, maxSlabSize)
	}
	return cache
}

// cacheKey identifies a key of one owner.
type cacheKey struct {
	partition *cachePartition
	owner     *cacheOwner
	hash      uint32
	key       string
}

func mixOwner(keyHash, owner uint64) uint64 { return keyHash + owner*0x9e3779b97f4a7c15 }

// getIndexHash returns the bits of hash that do not select the partition. The result is not zero.
func getIndexHash(hash uint64) uint32 { return max(uint32(hash), 1) }

func (c *Cache) newKey(owner *cacheOwner, key string) cacheKey {
	hash := mixOwner(maphash.String(c.seed, key), owner.number)
	return cacheKey{&c.partitions[(hash>>32)*uint64(len(c.partitions))>>32], owner, getIndexHash(hash), key}
}

// getVersion returns the latest version, which may be a tombstone, or zero for a key without any.
func (k cacheKey) getVersion() (version domain.KeyValue, miss cacheMiss, isFound bool) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	location, isFound := p.index.getLocation(k.hash)
	if !isFound {
		return version, k.describeMiss(), false
	}
	entry := p.getEntry(location)
	if !k.owner.isEntryValid(entry, k.key) {
		return version, k.describeMiss(), false
	}
	version = domain.KeyValue{
		Key:            k.key,
		ModRevision:    domain.Revision(readField(entry, offsetModRevision)),
		CreateRevision: domain.Revision(readField(entry, offsetCreateRevision)),
		Version:        readField(entry, offsetVersion),
		Lease:          readField(entry, offsetLease),
		Deadline:       time.Duration(readField(entry, offsetDeadline)),
	}
	if _, value := splitEntry(entry); len(value) > 0 {
		version.Value = value
	}
	if p.slabs[location.slab].sequence < p.evictionSequence {
		k.appendEntry(&version)
	}
	return version, miss, true
}

// peekValue returns the value of the version at modRevision, if that is cached. It does not count as
// a use, so a scan keeps nothing in the cache.
func (k cacheKey) peekValue(modRevision domain.Revision) (value []byte, isFound bool) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	location, isFound := p.index.getLocation(k.hash)
	if !isFound {
		return nil, false
	}
	entry := p.getEntry(location)
	_, value = splitEntry(entry)
	return value, len(value) > 0 && readField(entry, offsetModRevision) == int64(modRevision) && k.owner.isEntryValid(entry, k.key)
}

// describeMiss requires the mutex.
func (k cacheKey) describeMiss() cacheMiss {
	return cacheMiss{k.partition.writeCounts[k.hash%writeCountStripeCount]}
}

// setVersion records a committed write. A nil version removes the entry.
func (k cacheKey) setVersion(version *domain.KeyValue) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeCounts[k.hash%writeCountStripeCount]++
	if version == nil || k.appendEntry(version) == nil {
		p.removeEntry(k.hash)
	}
}

// fillVersion caches the latest version of a view that was opened after getVersion returned
// miss, unless a write may have superseded it. It reports whether it did, and then points
// version.Value at the cached copy.
func (k cacheKey) fillVersion(version *domain.KeyValue, miss cacheMiss) bool {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writeCounts[k.hash%writeCountStripeCount] != miss.writeCount {
		return false
	}
	entry := k.appendEntry(version)
	if entry != nil && len(version.Value) > 0 {
		_, version.Value = splitEntry(entry)
	}
	return entry != nil
}

// appendEntry requires the mutex. It returns the entry, or nil for one that exceeds a slab.
func (k cacheKey) appendEntry(version *domain.KeyValue) []byte {
	p := k.partition
	size := getEntrySize(k.key, version.Value)
	if size > p.slabSize {
		return nil
	}
	if !p.hasRoom(size) {
		p.reclaimSlabs()
	}
	entry := p.allocateEntry(k.hash, size)[:0]
	for _, field := range [...]int64{
		int64(k.owner.number), int64(len(k.owner.clearedSpans)), int64(len(k.key))<<32 | int64(len(version.Value)),
		int64(version.ModRevision), int64(version.CreateRevision), version.Version, version.Lease, int64(version.Deadline),
	} {
		entry = binary.LittleEndian.AppendUint64(entry, uint64(field))
	}
	return append(append(entry, k.key...), version.Value...)
}

func getEntrySize[Key string | []byte](key Key, value []byte) int {
	return (entryHeaderSize + len(key) + len(value) + entryAlignment - 1) / entryAlignment * entryAlignment
}

func readField(entry []byte, offset int) int64 {
	return int64(binary.LittleEndian.Uint64(entry[offset:]))
}

func splitEntry(entry []byte) (key, value []byte) {
	sizes := readField(entry, offsetSizes)
	keyEnd := entryHeaderSize + sizes>>32
	valueEnd := keyEnd + int64(uint32(sizes))
	return entry[entryHeaderSize:keyEnd], entry[keyEnd:valueEnd:valueEnd]
}
