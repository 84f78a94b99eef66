package versioncache

import (
	"math/bits"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// stripeCount divides the index of a table, so that the growth of one part is brief.
	stripeCount   = 32
	minSlotCount  = 2
	indexSlotSize = 8
	// parityBit is the bit of a stored tag that gives its slot an even number of set bits.
	parityBit = 1
)

// indexSlot is empty if its tag is zero.
type indexSlot struct {
	tag      uint32
	location cacheLocation
}

func newIndexSlot(hash uint64, location cacheLocation) indexSlot {
	slot := indexSlot{getTag(hash), location}
	slot.tag |= slot.computeParity()
	return slot
}

func (s indexSlot) computeParity() uint32 {
	return uint32(bits.OnesCount32(s.tag^uint32(s.location))) & parityBit
}

// getTag returns bits of hash that do not select the stripe. The result is not zero, and lacks parityBit.
func getTag(hash uint64) uint32 { return max(uint32(hash>>32)&^parityBit, 2) }

// indexStripe maps the tags of one stripe of hashes to locations by linear probing. Several slots may have the same
// tag. A lookup misses the CPU caches once, where a Go map of this size misses them three times.
type indexStripe struct {
	// slots is empty, or its length is a power of two above usedCount, so every probe sequence ends.
	slots     []indexSlot
	usedCount int
	// hasAlteredSlot is true once a slot with odd parity has been read or moved.
	hasAlteredSlot bool
	// lastRemoval is the table's removalCount as of the last key of the stripe that has lost its entry.
	lastRemoval uint64
	// lastDeletion is at or above the revision of each tombstone that is the latest version of a key without an entry.
	lastDeletion domain.Revision
}

// getHome preserves the order of the tags, so that resizeSlots reads and writes sequentially.
func (x *indexStripe) getHome(tag uint32) int { return int(uint64(tag) * uint64(len(x.slots)) >> 32) }

func (x *indexStripe) getNext(index int) int { return (index + 1) & (len(x.slots) - 1) }

// getHomeSlot returns an empty slice if the stripe has no slots.
func (x *indexStripe) getHomeSlot(tag uint32) []indexSlot {
	return x.slots[x.getHome(tag):][:min(len(x.slots), 1)]
}

// isOccupied returns false for an empty or altered slot, and records the latter in hasAlteredSlot.
func (x *indexStripe) isOccupied(slot indexSlot) bool {
	if slot.computeParity() != 0 {
		x.hasAlteredSlot = true
		return false
	}
	return slot.tag != 0
}

// findSlot returns the index of the first slot with tag whose location matches, or -1.
func (x *indexStripe) findSlot(tag uint32, isMatch func(cacheLocation) bool) int {
	if x.usedCount == 0 {
		return -1
	}
	for index := x.getHome(tag); x.isOccupied(x.slots[index]); index = x.getNext(index) {
		if x.slots[index].tag&^parityBit == tag && isMatch(x.slots[index].location) {
			return index
		}
	}
	return -1
}

// addSlot returns the growth of the stripe in bytes.
func (x *indexStripe) addSlot(added indexSlot) (growth int) {
	if x.usedCount++; x.usedCount*4 > len(x.slots)*3 {
		growth = x.resizeSlots(max(2*len(x.slots), minSlotCount))
	}
	x.storeSlot(added)
	return growth
}

func (x *indexStripe) storeSlot(stored indexSlot) {
	index := x.getHome(stored.tag)
	for x.slots[index].tag != 0 {
		index = x.getNext(index)
	}
	x.slots[index] = stored
}

// deleteSlot moves back each later slot whose search passes the gap. It returns the growth of the stripe in bytes.
func (x *indexStripe) deleteSlot(gap int) (growth int) {
	mask := len(x.slots) - 1
	for index := x.getNext(gap); x.isOccupied(x.slots[index]); index = x.getNext(index) {
		if (index-x.getHome(x.slots[index].tag))&mask >= (index-gap)&mask {
			x.slots[gap], gap = x.slots[index], index
		}
	}
	x.slots[gap] = indexSlot{}
	if x.usedCount--; x.usedCount == 0 {
		return x.resizeSlots(0)
	} else if x.usedCount*8 < len(x.slots) {
		return x.resizeSlots(len(x.slots) / 2)
	}
	return 0
}

func (x *indexStripe) resizeSlots(slotCount int) (growth int) {
	previous := x.slots
	x.slots = make([]indexSlot, slotCount)
	for _, moved := range previous {
		if x.isOccupied(moved) {
			x.storeSlot(moved)
		}
	}
	return (slotCount - len(previous)) * indexSlotSize
}
