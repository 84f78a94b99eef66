package versioncache

import "unsafe"

const OffsetChecksum, EntryHeaderSize, IndexSlotSize = offsetChecksum, entryHeaderSize, indexSlotSize

// findKey requires that c has one store.
func (c *Cache) findKey(key string) Key { return (&Partitions{c, c.tables}).NewKey(key) }

// AlterEntry flips a bit at offset in the entry of key.
func (c *Cache) AlterEntry(key string, offset int) {
	k := c.findKey(key)
	_, entry := k.table.findEntry(k)
	entry[offset] ^= 1
}

// AlterSlot flips bit in the index slot of key, and then resizes the index if isResized.
func (c *Cache) AlterSlot(key string, bit int, isResized bool) {
	k := c.findKey(key)
	stripe, mask := k.table.getStripe(k), uint64(1)<<bit
	index, _ := k.table.findEntry(k)
	stripe.slots[index].tag ^= uint32(mask)
	stripe.slots[index].location ^= cacheLocation(mask >> 32)
	if isResized {
		k.table.indexSize += stripe.resizeSlots(64)
	}
}

const ChangeRecordSize = int(unsafe.Sizeof(changeRecord{}))

// AlterChange flips bit in the record of the change at index, which the header and the key of its entry follow. c must have one history.
func (c *Cache) AlterChange(index, bit int) {
	slab := &c.histories[0].slabs[0]
	data := unsafe.Slice((*byte)(unsafe.Pointer(&slab.records[index])), ChangeRecordSize)
	if bit >= 8*ChangeRecordSize {
		data, bit = slab.data[slab.records[index].offset:], bit-8*ChangeRecordSize
	}
	data[bit/8] ^= 1 << (bit % 8)
}
