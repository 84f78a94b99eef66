package versioncache

import (
	"encoding/binary"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The offsets of the fields of a cache entry. The key and the value follow the header.
const (
	// offsetState holds the entryState in its lowest byte, and a checksum of the other fields and the key in its upper half.
	offsetState = 8 * iota
	// offsetSizes holds HasKeyChecksum in its lowest byte, the key's size in the next three, and the value's size.
	offsetSizes
	offsetModRevision
	offsetCreateRevision
	offsetVersion
	offsetLease
	offsetDeadline
	// offsetPrevious holds the entryLink to the version that this one replaced.
	offsetPrevious
	entryHeaderSize
)

const offsetChecksum = offsetState + 4

// entryAlignment is a line of the CPU caches, so that a lookup reads two for the header and a usual key.
const entryAlignment = 64

// entryState is the only byte of an indexed entry that ever changes.
type entryState byte

const (
	entryUnused entryState = iota
	// entryUsed has been read since it was last written or spared from eviction.
	entryUsed
	// entrySuperseded is not in the index.
	entrySuperseded
)

// cacheEntry starts with an encoded version, which may be a tombstone, or zero for a key without any.
type cacheEntry []byte

func computeEntrySize(keySize, valueSize int) int {
	return (entryHeaderSize + keySize + valueSize + entryAlignment - 1) / entryAlignment * entryAlignment
}

func (e cacheEntry) encodeVersion(key string, version *domain.KeyValue) {
	for index, field := range [...]int64{
		int64(len(version.Value))<<32 | int64(len(key))<<8,
		int64(version.ModRevision), int64(version.CreateRevision), version.Version, version.Lease, int64(version.Deadline),
	} {
		binary.LittleEndian.PutUint64(e[offsetSizes+8*index:], uint64(field))
	}
	if version.HasKeyChecksum {
		e[offsetSizes] = 1
	}
	copy(e[entryHeaderSize:], key)
	copy(e[entryHeaderSize+len(key):], version.Value)
	e.updateChecksum()
}

// computeChecksum omits the value, which has its own checksum. It tolerates an altered key size.
func (e cacheEntry) computeChecksum() uint32 {
	keySize, _ := e.getSizes()
	return uint32(xxhash.Sum64(e[offsetSizes:min(entryHeaderSize+keySize, len(e))]))
}

func (e cacheEntry) updateChecksum() {
	binary.LittleEndian.PutUint32(e[offsetChecksum:], e.computeChecksum())
}

func (e cacheEntry) isIntact() bool {
	return binary.LittleEndian.Uint32(e[offsetChecksum:]) == e.computeChecksum()
}

// decodeVersion returns the version of key, whose Value aliases the entry.
func (e cacheEntry) decodeVersion(key string) domain.KeyValue {
	return domain.KeyValue{
		Key:            key,
		Value:          e.getValue(),
		ModRevision:    domain.Revision(e.readField(offsetModRevision)),
		CreateRevision: domain.Revision(e.readField(offsetCreateRevision)),
		Version:        e.readField(offsetVersion),
		Lease:          e.readField(offsetLease),
		Deadline:       time.Duration(e.readField(offsetDeadline)),
		HasKeyChecksum: e[offsetSizes] != 0,
	}
}

func (e cacheEntry) readField(offset int) int64 { return int64(binary.LittleEndian.Uint64(e[offset:])) }

func (e cacheEntry) getPrevious() entryLink { return entryLink(e.readField(offsetPrevious)) }

func (e cacheEntry) setPrevious(link entryLink) {
	binary.LittleEndian.PutUint64(e[offsetPrevious:], uint64(link))
	e.updateChecksum()
}

func (e cacheEntry) getState() entryState { return entryState(e[offsetState]) }

func (e cacheEntry) setState(state entryState) { e[offsetState] = byte(state) }

func (e cacheEntry) getSizes() (keySize, valueSize int) {
	sizes := e.readField(offsetSizes)
	return int(uint32(sizes) >> 8), int(sizes >> 32)
}

func (e cacheEntry) getSize() int { return computeEntrySize(e.getSizes()) }

// getKey aliases the entry, whose key never changes.
func (e cacheEntry) getKey() string {
	keySize, _ := e.getSizes()
	return unsafe.String(&e[entryHeaderSize], keySize)
}

func (e cacheEntry) getValue() []byte {
	keySize, valueSize := e.getSizes()
	if valueSize == 0 {
		return nil
	}
	return e[entryHeaderSize+keySize:][:valueSize:valueSize]
}
