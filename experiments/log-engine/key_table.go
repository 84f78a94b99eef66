package logengine

import (
	"hash/maphash"
	"time"
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	arenaUnitBytes     = 16
	arenaChunkBits     = 16
	hashPartitionCount = 256
	maxKeyBytes        = 1<<16 - 1
)

// keyID is the offset of a keyEntry in the arena, in units of arenaUnitBytes. Zero is invalid.
type keyID uint32

// keyEntry holds the metadata of a key's latest version in 64 bytes. The key follows it in the arena.
type keyEntry struct {
	modRevision, createRevision domain.Revision
	version, lease              int64
	deadline                    time.Duration
	location                    location
	// latestChange is valid only if modRevision is above Store.discardedThrough.
	latestChange changeID
	blockID      uint32
	keyLength    uint16
}

const entryBytes = int(unsafe.Sizeof(keyEntry{}))

// getKey returns a string that aliases the arena. It is valid while the index lock is held.
func (e *keyEntry) getKey() string {
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(e), entryBytes)), e.keyLength)
}

func (e *keyEntry) getMetadata(key string) domain.KeyValue {
	return domain.KeyValue{Key: key, ModRevision: e.modRevision, CreateRevision: e.createRevision,
		Version: e.version, Lease: e.lease, Deadline: e.deadline}
}

func (e *keyEntry) setVersion(version *domain.KeyValue, address location) {
	e.modRevision, e.createRevision, e.version = version.ModRevision, version.CreateRevision, version.Version
	e.lease, e.deadline, e.location = version.Lease, version.Deadline, address
}

type hashSlot struct {
	hash uint32
	id   keyID
}

// hashPartition uses linear probing. Partitions grow separately, which bounds the pause of a rehash.
type hashPartition struct {
	slots    []hashSlot
	keyCount int
}

// keyTable is an arena of entries with a hash index. Its chunks and slots contain no pointers.
type keyTable struct {
	seed       maphash.Seed
	chunks     []*[1 << arenaChunkBits][arenaUnitBytes / 8]uint64
	nextID     keyID
	freeLists  map[int][]keyID
	partitions [hashPartitionCount]hashPartition
	keyCount   int
}

func newKeyTable() *keyTable {
	t := &keyTable{seed: maphash.MakeSeed(), nextID: 4, freeLists: map[int][]keyID{}}
	for index := range t.partitions {
		t.partitions[index].slots = make([]hashSlot, 2)
	}
	return t
}

func (t *keyTable) getEntry(id keyID) *keyEntry {
	return (*keyEntry)(unsafe.Pointer(&t.chunks[id>>arenaChunkBits][id&(1<<arenaChunkBits-1)]))
}

func (t *keyTable) hashKey(key string) (*hashPartition, uint32) {
	hash := maphash.String(t.seed, key)
	return &t.partitions[hash>>32%hashPartitionCount], uint32(hash)
}

func (t *keyTable) findKey(key string) keyID {
	partition, hash := t.hashKey(key)
	mask := uint32(len(partition.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		slot := partition.slots[index]
		if slot.id == 0 || (slot.hash == hash && t.getEntry(slot.id).getKey() == key) {
			return slot.id
		}
	}
}

func countUnits(keyLength int) int { return (entryBytes+keyLength)/arenaUnitBytes + 1 }

func (t *keyTable) allocateEntry(unitCount int) keyID {
	if list := t.freeLists[unitCount]; len(list) > 0 {
		t.freeLists[unitCount] = list[:len(list)-1]
		return list[len(list)-1]
	}
	if limit := keyID(len(t.chunks)) << arenaChunkBits; t.nextID+keyID(unitCount) > limit {
		t.nextID = max(t.nextID, limit)
		t.chunks = append(t.chunks, new([1 << arenaChunkBits][arenaUnitBytes / 8]uint64))
	}
	t.nextID += keyID(unitCount)
	return t.nextID - keyID(unitCount)
}

// insertKey requires that key is absent.
func (t *keyTable) insertKey(key string) keyID {
	id := t.allocateEntry(countUnits(len(key)))
	entry := t.getEntry(id)
	*entry = keyEntry{keyLength: uint16(len(key))}
	copy(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(entry), entryBytes)), len(key)), key)
	partition, hash := t.hashKey(key)
	if partition.keyCount++; partition.keyCount*4 > len(partition.slots)*3 {
		oldSlots := partition.slots
		partition.slots = make([]hashSlot, 2*len(oldSlots))
		for _, slot := range oldSlots {
			if slot.id != 0 {
				partition.insertSlot(slot)
			}
		}
	}
	partition.insertSlot(hashSlot{hash, id})
	t.keyCount++
	return id
}

func (p *hashPartition) insertSlot(slot hashSlot) {
	mask := uint32(len(p.slots) - 1)
	index := slot.hash & mask
	for p.slots[index].id != 0 {
		index = (index + 1) & mask
	}
	p.slots[index] = slot
}

func (t *keyTable) deleteKey(id keyID) {
	entry := t.getEntry(id)
	partition, hash := t.hashKey(entry.getKey())
	slots, mask := partition.slots, uint32(len(partition.slots)-1)
	empty := hash & mask
	for slots[empty].id != id {
		empty = (empty + 1) & mask
	}
	for index := (empty + 1) & mask; slots[index].id != 0; index = (index + 1) & mask {
		if (index-slots[index].hash)&mask >= (index-empty)&mask {
			slots[empty], empty = slots[index], index
		}
	}
	slots[empty] = hashSlot{}
	partition.keyCount--
	t.keyCount--
	unitCount := countUnits(int(entry.keyLength))
	t.freeLists[unitCount] = append(t.freeLists[unitCount], id)
	*entry = keyEntry{}
}
