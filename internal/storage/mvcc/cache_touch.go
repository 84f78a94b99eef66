package mvcc

// touchGroupSize is about the number of loads that a core can have in flight.
const touchGroupSize = 16

// TouchKeys brings the cache entries of keys into the CPU caches. A lookup waits for two loads from memory, one after
// the other. Here those of many keys overlap. It changes no result and does no I/O.
func (s *Store) TouchKeys(keys []string) {
	var group [touchGroupSize]cacheKey
	for len(keys) > 1 {
		count := min(len(keys), len(group))
		for index := range count {
			group[index] = s.cache.newKey(keys[index])
		}
		s.cache.touchEntries(group[:count])
		keys = keys[count:]
	}
}

// touchEntries has no branch on a loaded value within the loops that load, since a misprediction would serialize them.
func (t *cacheTable) touchEntries(keys []cacheKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var sum byte
	for _, k := range keys {
		if stripe := t.getStripe(k); stripe.usedCount > 0 {
			sum += byte(stripe.slots[stripe.getHome(getTag(k.hash))].tag)
		}
	}
	locations := make([]cacheLocation, 0, touchGroupSize)
	for _, k := range keys {
		stripe := t.getStripe(k)
		if slot := stripe.findSlot(getTag(k.hash), func(cacheLocation) bool { return true }); slot >= 0 {
			locations = append(locations, stripe.slots[slot].location)
		}
	}
	for _, location := range locations {
		entry := t.slabs.getEntry(location)
		sum += entry[0] + entry[min(entryAlignment, len(entry)-1)]
	}
	t.touchedSum = sum
}
