package mvcc

// minIndexSlotCount is a power of two, as is every size of a cacheIndex.
const minIndexSlotCount = 8

// cacheLocation is the position of an entry. slab is an index of cachePartition.slabs.
type cacheLocation struct {
	slab uint16
	// offset is in units of entryAlignment.
	offset uint16
}

// indexSlot is empty if its hash is zero.
type indexSlot struct {
	hash     uint32
	location cacheLocation
}

const indexSlotSize = 8

// cacheIndex maps nonzero hashes to locations by linear probing. A lookup misses the CPU caches once,
// where a Go map of this size misses them three times.
type cacheIndex struct {
	slots []indexSlot
	// usedCount is at most three quarters of the slots, so every probe sequence ends.
	usedCount int
}

// getHome preserves the order of the hashes, so that growth reads and writes sequentially.
func (x *cacheIndex) getHome(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

// findSlot returns the index of the slot with hash, or else of the empty slot that ends the search.
func (x *cacheIndex) findSlot(hash uint32) int {
	index := x.getHome(hash)
	for x.slots[index].hash != hash && x.slots[index].hash != 0 {
		index = (index + 1) & (len(x.slots) - 1)
	}
	return index
}

func (x *cacheIndex) getLocation(hash uint32) (location cacheLocation, isFound bool) {
	slot := x.slots[x.findSlot(hash)]
	return slot.location, slot.hash != 0
}

func (x *cacheIndex) setLocation(hash uint32, location cacheLocation) {
	slot := &x.slots[x.findSlot(hash)]
	if slot.hash == 0 {
		x.usedCount++
	}
	*slot = indexSlot{hash, location}
	if previous := x.slots; x.usedCount > len(previous)/4*3 {
		x.slots = make([]indexSlot, 2*len(previous))
		for _, moved := range previous {
			if moved.hash != 0 {
				x.slots[x.findSlot(moved.hash)] = moved
			}
		}
	}
}

// deleteLocation requires that hash is present. It moves back each later slot whose search passes the gap.
func (x *cacheIndex) deleteLocation(hash uint32) {
	gap, mask := x.findSlot(hash), len(x.slots)-1
	for index := (gap + 1) & mask; x.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-x.getHome(x.slots[index].hash))&mask >= (index-gap)&mask {
			x.slots[gap], gap = x.slots[index], index
		}
	}
	x.slots[gap] = indexSlot{}
	x.usedCount--
}
