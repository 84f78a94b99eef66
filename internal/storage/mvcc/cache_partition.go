package mvcc

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	minSlabCount = 8
	// These limits fit the fields of cacheLocation.
	maxSlabCount   = math.MaxUint16 - maxCleanedSlabCount
	maxSlabSize    = 256 << 10
	entryAlignment = 8
	// maxCleanedSlabCount bounds the slabs that one insertion copies.
	maxCleanedSlabCount   = 3
	writeCountStripeCount = 256
)

// cacheSlab is unused if data is nil.
type cacheSlab struct {
	data []byte
	// currentSize is the size of the entries that the index refers to.
	currentSize int
	// sequence orders the slabs by age.
	sequence uint64
}

// cachePartition allocates and evicts the entries of one range of hashes. Its methods require mutex.
type cachePartition struct {
	mutex sync.Mutex
	cache *Cache
	// index maps the hash of an owner and a key to the newest entry with that hash.
	index cacheIndex
	slabs []cacheSlab
	// usedSlabs, oldest first, and unusedSlabs together hold each index of slabs once.
	usedSlabs, unusedSlabs []uint16
	lastSequence           uint64
	slabSize, capacity     int
	// currentSize is the sum over the slabs.
	currentSize int
	// A hit in a slab with a sequence below evictionSequence appends its entry again.
	evictionSequence uint64
	// isEvicting is true if the newest slab has displaced current entries. Reading it needs no mutex.
	isEvicting atomic.Bool
	// unsweptCount slabs, from sweepIndex on and cyclically, may count void entries as current.
	sweepIndex, unsweptCount int
	// writeCounts counts the writes per stripe of hashes, so that a fill can detect a race.
	writeCounts [writeCountStripeCount]uint64
}

func (p *cachePartition) getSize() int {
	return len(p.usedSlabs)*p.slabSize + len(p.index.slots)*indexSlotSize
}

// getEntry returns the rest of the slab from location on.
func (p *cachePartition) getEntry(location cacheLocation) []byte {
	return p.slabs[location.slab].data[int(location.offset)*entryAlignment:]
}

// releaseEntry counts the entry of hash as superseded, and reports whether there is one. The caller
// then changes the index.
func (p *cachePartition) releaseEntry(hash uint32) bool {
	location, isFound := p.index.getLocation(hash)
	if isFound {
		size := getEntrySize(splitEntry(p.getEntry(location)))
		p.slabs[location.slab].currentSize -= size
		p.currentSize -= size
	}
	return isFound
}

func (p *cachePartition) removeEntry(hash uint32) {
	if p.releaseEntry(hash) {
		p.index.deleteLocation(hash)
	}
}

func (p *cachePartition) getNewestSlab() uint16 { return p.usedSlabs[len(p.usedSlabs)-1] }

func (p *cachePartition) hasRoom(size int) bool {
	return len(p.usedSlabs) > 0 && len(p.slabs[p.getNewestSlab()].data)+size <= p.slabSize
}

func (p *cachePartition) addSlab() {
	if len(p.unusedSlabs) == 0 {
		p.unusedSlabs, p.slabs = append(p.unusedSlabs, uint16(len(p.slabs))), append(p.slabs, cacheSlab{})
	}
	p.usedSlabs, p.unusedSlabs = append(p.usedSlabs, p.unusedSlabs[0]), p.unusedSlabs[1:]
	p.lastSequence++
	p.slabs[p.getNewestSlab()] = cacheSlab{data: make([]byte, 0, p.slabSize), sequence: p.lastSequence}
}

// allocateEntry returns size bytes at the end of the newest slab, and indexes them under hash.
func (p *cachePartition) allocateEntry(hash uint32, size int) []byte {
	if !p.hasRoom(size) {
		p.addSlab()
	}
	p.releaseEntry(hash)
	slab := &p.slabs[p.getNewestSlab()]
	offset := len(slab.data)
	p.index.setLocation(hash, cacheLocation{p.getNewestSlab(), uint16(offset / entryAlignment)})
	slab.data = slab.data[:offset+size]
	slab.currentSize += size
	p.currentSize += size
	return slab.data[offset:]
}

func (p *cachePartition) isFull() bool { return p.getSize()+p.slabSize > p.capacity }

// reclaimSlabs makes room for one more slab.
func (p *cachePartition) reclaimSlabs() {
	p.sweepSlabs()
	for count := 0; count < maxCleanedSlabCount && len(p.usedSlabs) > 1; count++ {
		if !p.isFull() && (len(p.usedSlabs)-minSlabCount)*p.slabSize <= 2*p.currentSize {
			break
		}
		candidates := p.usedSlabs[:len(p.usedSlabs)-1]
		emptiest := slices.MinFunc(candidates, func(a, b uint16) int { return p.slabs[a].currentSize - p.slabs[b].currentSize })
		if p.slabs[emptiest].currentSize > p.slabSize/5*3 {
			break
		}
		p.removeSlab(emptiest, true)
	}
	p.isEvicting.Store(p.isFull())
	for len(p.usedSlabs) > 0 && p.isFull() {
		p.removeSlab(p.usedSlabs[0], false)
	}
	if len(p.usedSlabs) > 0 && p.getSize() > p.capacity/4*3 {
		p.evictionSequence = p.slabs[p.usedSlabs[len(p.usedSlabs)/4]].sequence
	}
}

// sweepSlabs removes the void entries of the next few slabs, so that these get cleaned.
func (p *cachePartition) sweepSlabs() {
	for range min(p.unsweptCount, maxCleanedSlabCount) {
		p.visitCurrentEntries(uint16(p.sweepIndex), func(hash uint32, entry []byte) {
			if p.cache.isEntryVoid(entry) {
				p.removeEntry(hash)
			}
		})
		p.sweepIndex, p.unsweptCount = (p.sweepIndex+1)%len(p.slabs), p.unsweptCount-1
	}
}

func (p *cachePartition) visitCurrentEntries(slab uint16, visit func(hash uint32, entry []byte)) {
	for offset, data := 0, p.slabs[slab].data; offset < len(data) && p.slabs[slab].currentSize > 0; {
		key, value := splitEntry(data[offset:])
		entry := data[offset:][:getEntrySize(key, value)]
		hash := getIndexHash(mixOwner(maphash.Bytes(p.cache.seed, key), uint64(readField(entry, offsetOwner))))
		if location, isFound := p.index.getLocation(hash); isFound && location == (cacheLocation{slab, uint16(offset / entryAlignment)}) {
			visit(hash, entry)
		}
		offset += len(entry)
	}
}

// removeSlab moves or evicts the current entries of a slab. Those of the newest slab cannot move.
func (p *cachePartition) removeSlab(slab uint16, keepsEntries bool) {
	p.visitCurrentEntries(slab, func(hash uint32, entry []byte) {
		if keepsEntries {
			copy(p.allocateEntry(hash, len(entry)), entry)
		} else {
			p.removeEntry(hash)
		}
	})
	p.slabs[slab] = cacheSlab{}
	position := slices.Index(p.usedSlabs, slab)
	p.usedSlabs, p.unusedSlabs = slices.Delete(p.usedSlabs, position, position+1), append(p.unusedSlabs, slab)
}
