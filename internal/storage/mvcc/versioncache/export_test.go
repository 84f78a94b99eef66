package versioncache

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
