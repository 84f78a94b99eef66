package versioncache

import "slices"

const (
	offsetBits   = 12
	maxSlabSize  = entryAlignment << offsetBits
	maxSlabCount = 1 << (32 - offsetBits)
	// An entry above 1/sharedSizeDivisor of the usual size of a slab gets a slab of its own.
	sharedSizeDivisor = 8
)

// cacheLocation is the number of a slab, followed by offsetBits bits of an offset in units of entryAlignment.
type cacheLocation uint32

func newCacheLocation(slab uint32, offset int) cacheLocation {
	return cacheLocation(slab<<offsetBits | uint32(offset/entryAlignment))
}

func (l cacheLocation) getSlab() uint32 { return uint32(l >> offsetBits) }

// entryLink is the lower half of a slab's sequence, followed by a location in that slab. Zero refers to nothing.
type entryLink uint64

// slabStream selects the slab to which an entry is appended. Most new versions are superseded within seconds, so
// their slabs become cheap to clean if the entries that have outlived a slab are kept apart.
type slabStream int

const (
	streamWritten slabStream = iota
	streamCopied
	streamCount
)

// cacheSlab is unused if data is nil. Its capacity never changes.
type cacheSlab struct {
	data     []byte
	sequence uint64
	// currentSize is the size of the entries that are not superseded.
	currentSize int
	// clearCount is the number of the table's cleared spans in which the slab has no void entry.
	clearCount int
}

// cacheSlabs allocates the entries of one table. Slabs have no pointers, so the garbage collector does not scan
// them. They are never reused, only dropped, so a returned value stays valid without a copy.
type cacheSlabs struct {
	list []cacheSlab
	// used, oldest first, and unused together hold each index of list once.
	used, unused []uint32
	// open has the index, plus one, of the slab that each stream fills.
	open              [streamCount]uint32
	size, currentSize int
}

func (s *cacheSlabs) getEntry(location cacheLocation) cacheEntry {
	return s.list[location.getSlab()].data[location%(1<<offsetBits)*entryAlignment:]
}

func (s *cacheSlabs) newLink(location cacheLocation) entryLink {
	return entryLink(s.list[location.getSlab()].sequence<<32) | entryLink(location)
}

// followLink returns nil if the entry's slab has been dropped.
func (s *cacheSlabs) followLink(link entryLink) cacheEntry {
	if sequence := uint32(link >> 32); sequence == 0 || sequence != uint32(s.list[cacheLocation(link).getSlab()].sequence) {
		return nil
	}
	return s.getEntry(cacheLocation(link))
}

// isFull leaves space for the slabs that a cleaning may open.
func (s *cacheSlabs) isFull() bool { return len(s.used) >= maxSlabCount-maxSlabSize/entryAlignment }

func (s *cacheSlabs) addSlab(added cacheSlab) (slab uint32) {
	if last := len(s.unused) - 1; last >= 0 {
		slab, s.unused = s.unused[last], s.unused[:last]
	} else {
		slab, s.list = uint32(len(s.list)), append(s.list, cacheSlab{})
	}
	added.currentSize = len(added.data)
	s.list[slab], s.used = added, append(s.used, slab)
	s.size, s.currentSize = s.size+cap(added.data), s.currentSize+added.currentSize
	return slab
}

// extendSlab allocates size bytes in the open slab of stream, if they fit.
func (s *cacheSlabs) extendSlab(stream slabStream, size int) (location cacheLocation, isAllocated bool) {
	if s.open[stream] == 0 {
		return 0, false
	}
	slab := &s.list[s.open[stream]-1]
	offset := len(slab.data)
	if offset+size > cap(slab.data) {
		return 0, false
	}
	slab.data, slab.currentSize, s.currentSize = slab.data[:offset+size], slab.currentSize+size, s.currentSize+size
	return newCacheLocation(s.open[stream]-1, offset), true
}

func (s *cacheSlabs) supersedeEntry(location cacheLocation) {
	entry := s.getEntry(location)
	entry.setState(entrySuperseded)
	s.list[location.getSlab()].currentSize -= entry.getSize()
	s.currentSize -= entry.getSize()
}

// visitEntries calls visit on the current entries of slab, to which visit must not append.
func (s *cacheSlabs) visitEntries(slab uint32, visit func(cacheEntry, cacheLocation)) {
	for offset, data := 0, s.list[slab].data; offset < len(data) && s.list[slab].currentSize > 0; {
		entry := cacheEntry(data[offset:])
		if entry.getState() != entrySuperseded {
			visit(entry, newCacheLocation(slab, offset))
		}
		offset += entry.getSize()
	}
}

// removeSlab drops slab after passing its current entries to supersede.
func (s *cacheSlabs) removeSlab(slab uint32, supersede func(cacheEntry, cacheLocation)) {
	if stream := slices.Index(s.open[:], slab+1); stream >= 0 {
		s.open[stream] = 0
	}
	s.visitEntries(slab, supersede)
	position := slices.Index(s.used, slab)
	s.used, s.unused = slices.Delete(s.used, position, position+1), append(s.unused, slab)
	s.size -= cap(s.list[slab].data)
	s.list[slab] = cacheSlab{}
}

// getUtilization returns the share of the closed slabs' memory that is current.
func (s *cacheSlabs) getUtilization() (share float64, hasClosedSlab bool) {
	size, currentSize := s.size, s.currentSize
	for _, open := range s.open {
		if open != 0 {
			size, currentSize = size-cap(s.list[open-1].data), currentSize-s.list[open-1].currentSize
		}
	}
	return float64(currentSize) / float64(max(size, 1)), size > 0
}

// findEmptiestSlab returns the closed slab with the lowest share of current bytes, if that is below maxShare.
func (s *cacheSlabs) findEmptiestSlab(maxShare float64) (emptiest uint32, isFound bool) {
	for index := range s.list {
		slab := &s.list[index]
		if float64(slab.currentSize) < maxShare*float64(cap(slab.data)) && !slices.Contains(s.open[:], uint32(index+1)) {
			emptiest, isFound, maxShare = uint32(index), true, float64(slab.currentSize)/float64(cap(slab.data))
		}
	}
	return emptiest, isFound
}

func (s *cacheSlabs) getOldestSequence() (sequence uint64, hasSlab bool) {
	if len(s.used) == 0 {
		return 0, false
	}
	return s.list[s.used[0]].sequence, true
}
