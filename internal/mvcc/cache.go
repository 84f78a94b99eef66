package mvcc

import (
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	maxPartitionCount = 16
	minSlabCount      = 8
	maxSlabSize       = 256 << 10
	// maxCleanedSlabCount bounds the slabs that one insertion copies.
	maxCleanedSlabCount   = 3
	writeCountStripeCount = 256
	// indexEntryCost is the approximate memory of one entry of cachePartition.index.
	indexEntryCost = 32
)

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
// at least half of the slabs' bytes are superseded, the oldest slab is cleaned: its current entries
// are appended again. The cache therefore grows only to twice the size of its current entries, and
// overwrites of a few keys do not displace the rest. At its capacity, eviction is first-in
// first-out, and a hit in the oldest quarter appends the entry again.
type Cache struct {
	// seed affects only which entries are cached, never a result.
	seed       maphash.Seed
	lastOwner  atomic.Uint64
	partitions []cachePartition
}

type cachePartition struct {
	mutex sync.Mutex
	seed  maphash.Seed
	// index maps the hash of an owner and a key to the newest entry with that hash.
	index map[uint64]cacheLocation
	// slabs is a queue, oldest first. slabs[0] has the number firstSlab.
	slabs     [][]byte
	firstSlab uint32
	slabSize  int
	capacity  int
	// currentSize is the size of the entries that index refers to.
	currentSize int
	// writeCounts counts the writes per stripe of hashes, so that a fill can detect a race.
	writeCounts [writeCountStripeCount]uint64
}

// cacheMiss describes a key at the time of a failed lookup.
type cacheMiss struct {
	writeCount uint64
}

type cacheLocation struct{ slab, offset, size uint32 }

// NewCache returns a cache that holds at most about the given number of bytes.
func NewCache(bytes int64) *Cache {
	partitionCount := min(max(bytes/(4*minSlabCount*maxSlabSize), 1), maxPartitionCount)
	cache := &Cache{seed: maphash.MakeSeed(), partitions: make([]cachePartition, partitionCount)}
	for index := range cache.partitions {
		partition := &cache.partitions[index]
		partition.seed = cache.seed
		partition.index = map[uint64]cacheLocation{}
		partition.capacity = int(max(bytes, 0) / partitionCount)
		partition.slabSize = min(partition.capacity/minSlabCount, maxSlabSize)
	}
	return cache
}

// cacheKey identifies a key of one owner.
type cacheKey struct {
	partition *cachePartition
	owner     *cacheOwner
	hash      uint64
	key       string
}

func mixOwner(keyHash, owner uint64) uint64 { return keyHash + owner*0x9e3779b97f4a7c15 }

func (c *Cache) newKey(owner *cacheOwner, key string) cacheKey {
	hash := mixOwner(maphash.String(c.seed, key), owner.number)
	return cacheKey{&c.partitions[(hash>>32)*uint64(len(c.partitions))>>32], owner, hash, key}
}

// getVersion returns the latest version, which may be a tombstone, or zero for a key without any.
func (k cacheKey) getVersion() (version wire.KeyValue, miss cacheMiss, isFound bool) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	location, isFound := p.index[k.hash]
	if !isFound {
		return version, k.describeMiss(), false
	}
	age := int(location.slab - p.firstSlab)
	entry := p.slabs[age][location.offset:]
	if !k.owner.isEntryValid(entry, k.key) {
		return version, k.describeMiss(), false
	}
	version = wire.KeyValue{
		Key:            k.key,
		ModRevision:    wire.Revision(readField(entry, offsetModRevision)),
		CreateRevision: wire.Revision(readField(entry, offsetCreateRevision)),
		Version:        readField(entry, offsetVersion),
		Lease:          readField(entry, offsetLease),
		Deadline:       time.Duration(readField(entry, offsetDeadline)),
	}
	if _, value := splitEntry(entry); len(value) > 0 {
		version.Value = value
	}
	if age < len(p.slabs)/4 && p.getSize() > p.capacity*3/4 {
		k.appendEntry(&version)
	}
	return version, miss, true
}

// peekValue returns the value of the version at modRevision, if that is cached. It does not count as
// a use, so a scan keeps nothing in the cache.
func (k cacheKey) peekValue(modRevision wire.Revision) (value []byte, isFound bool) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	location, isFound := p.index[k.hash]
	if !isFound {
		return nil, false
	}
	entry := p.slabs[location.slab-p.firstSlab][location.offset:]
	_, value = splitEntry(entry)
	return value, len(value) > 0 && readField(entry, offsetModRevision) == int64(modRevision) && k.owner.isEntryValid(entry, k.key)
}

// describeMiss requires the mutex.
func (k cacheKey) describeMiss() cacheMiss {
	return cacheMiss{k.partition.writeCounts[k.hash%writeCountStripeCount]}
}

// setVersion records a committed write. A nil version removes the entry.
func (k cacheKey) setVersion(version *wire.KeyValue) {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeCounts[k.hash%writeCountStripeCount]++
	if version == nil || !k.appendEntry(version) {
		p.currentSize -= int(p.index[k.hash].size)
		delete(p.index, k.hash)
	}
}

// fillVersion caches the latest version of a view that was opened after getVersion returned
// miss, unless a write may have superseded it. It reports whether it did, and then points
// version.Value at the cached copy.
func (k cacheKey) fillVersion(version *wire.KeyValue, miss cacheMiss) bool {
	p := k.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writeCounts[k.hash%writeCountStripeCount] != miss.writeCount || !k.appendEntry(version) {
		return false
	}
	if slab := p.slabs[len(p.slabs)-1]; len(version.Value) > 0 {
		version.Value = slab[len(slab)-len(version.Value) : len(slab) : len(slab)]
	}
	return true
}

// appendEntry requires the mutex. It reports false for an entry that exceeds a slab.
func (k cacheKey) appendEntry(version *wire.KeyValue) bool {
	p := k.partition
	size := entryHeaderSize + len(k.key) + len(version.Value)
	if size > p.slabSize {
		return false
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
	_ = append(append(entry, k.key...), version.Value...) // fills the entry
	return true
}

func (p *cachePartition) hasRoom(size int) bool {
	return len(p.slabs) > 0 && len(p.slabs[len(p.slabs)-1])+size <= p.slabSize
}

// allocateEntry returns size bytes at the end of the newest slab, and indexes them under hash.
func (p *cachePartition) allocateEntry(hash uint64, size int) []byte {
	if !p.hasRoom(size) {
		p.slabs = append(p.slabs, make([]byte, 0, p.slabSize))
	}
	last := len(p.slabs) - 1
	offset := len(p.slabs[last])
	p.currentSize += size - int(p.index[hash].size)
	p.index[hash] = cacheLocation{p.firstSlab + uint32(last), uint32(offset), uint32(size)}
	p.slabs[last] = p.slabs[last][:offset+size]
	return p.slabs[last][offset:]
}

func (p *cachePartition) getSize() int { return len(p.slabs)*p.slabSize + len(p.index)*indexEntryCost }

// reclaimSlabs makes room for one more slab.
func (p *cachePartition) reclaimSlabs() {
	for count := 0; count < maxCleanedSlabCount && (len(p.slabs)-minSlabCount)*p.slabSize > 2*p.currentSize; count++ {
		p.removeOldestSlab(true)
	}
	for len(p.slabs) > 0 && p.getSize()+p.slabSize > p.capacity {
		p.removeOldestSlab(false)
	}
}

func (p *cachePartition) removeOldestSlab(keepsEntries bool) {
	slab := p.slabs[0]
	for offset := 0; offset < len(slab); {
		key, value := splitEntry(slab[offset:])
		size := entryHeaderSize + len(key) + len(value)
		hash := mixOwner(maphash.Bytes(p.seed, key), uint64(readField(slab[offset:], offsetOwner)))
		if isCurrent := p.index[hash] == (cacheLocation{p.firstSlab, uint32(offset), uint32(size)}); isCurrent && keepsEntries {
			copy(p.allocateEntry(hash, size), slab[offset:])
		} else if isCurrent {
			p.currentSize -= size
			delete(p.index, hash)
		}
		offset += size
	}
	p.slabs[0] = nil
	p.slabs = p.slabs[1:]
	p.firstSlab++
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
