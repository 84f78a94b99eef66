package versioncache

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// The histories of all stores share the capacity that the tables leave free. They displace latest versions only for
	// 1/idleHistoryDivisor of it, and up to 1/maxHistoryDivisor while readers need older changes. journal/change-history.md has the costs.
	idleHistoryDivisor, maxHistoryDivisor = 16, 4
	// A history omits a value above 1/maxHistoryValueDivisor of the capacity.
	maxHistoryValueDivisor = 64
)

// History holds the latest appended changes of one store in revision order, each with the version that it replaced.
// The version that a change created is either the one that the key's next change replaced, or the latest, which
// Partitions has. So no value is stored twice. A History is safe for concurrent use.
//
// Invariant: while slabs is not empty, it has every change that the store has appended above slabs[0].after.
type History struct {
	cache *Cache
	// isEnabled changes under mutex.
	isEnabled atomic.Bool
	mutex     sync.Mutex
	slabs     []historySlab
	// floor is the last argument of AddChange.
	floor domain.Revision
}

// historySlab holds consecutive changes above after. data is never reused, so its entries stay valid without a copy.
type historySlab struct {
	after domain.Revision
	// lastUse is Cache.historyClock as of the slab's creation, or of the last read that needed the changes from it on.
	lastUse int64
	// data has one cacheEntry for each record, with the key and the replaced version.
	data    []byte
	records []changeRecord
}

func (s *historySlab) getSize() int64 {
	return int64(int(unsafe.Sizeof(*s)) + cap(s.data) + cap(s.records)*int(unsafe.Sizeof(changeRecord{})))
}

// getRevisionBefore returns the revision of the change that precedes index, which may be len(s.records).
func (s *historySlab) getRevisionBefore(index int) domain.Revision {
	if index == 0 {
		return s.after
	}
	return s.records[index-1].revision
}

// AddHistory returns the disabled history of a new store.
func (c *Cache) AddHistory() *History { return &History{cache: c} }

// IsEnabled reports whether AddChange has an effect. It takes no lock.
func (h *History) IsEnabled() bool { return h.isEnabled.Load() }

// SetEnabled starts or ends the recording of changes. A disabled history takes no memory.
func (h *History) SetEnabled(isEnabled bool) {
	c := h.cache
	c.historyMutex.Lock()
	defer c.historyMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isEnabled.Store(isEnabled)
	if c.histories = slices.DeleteFunc(c.histories, func(other *History) bool { return other == h }); isEnabled {
		c.histories = append(c.histories, h)
	} else {
		h.dropSlabs(len(h.slabs))
	}
	c.historyCount.Store(int64(len(c.histories)))
}

// DiscardChanges drops at least the changes below revision.
func (h *History) DiscardChanges(revision domain.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropSlabs(sort.Search(len(h.slabs), func(index int) bool { return h.slabs[index].records[0].revision >= revision }))
}

// RetainChanges delays the eviction of the changes above revision, which a reader is likely to request.
func (h *History) RetainChanges(revision domain.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.slabs) > 0 {
		h.slabs[h.findSlab(revision)].lastUse = h.cache.historyClock.Load()
	}
}

// dropSlabs drops the oldest count slabs. It requires the mutex, as do all unexported methods.
func (h *History) dropSlabs(count int) {
	for index := range count {
		h.cache.addHistorySize(-h.slabs[index].getSize())
		if next := index + 1; next < len(h.slabs) {
			h.slabs[next].lastUse = max(h.slabs[next].lastUse, h.slabs[index].lastUse)
		}
		h.slabs[index] = historySlab{}
	}
	h.slabs = h.slabs[count:]
}

func (c *Cache) addHistorySize(growth int64) {
	c.historySize.Add(growth)
	c.size.Add(growth)
}

// AddChange records a committed change above all earlier ones. The history serves no reads from below floor, which must be at or
// above every change that the store has got in another way.
func (h *History) AddChange(change *Change, tags ScopeTags, floor domain.Revision) {
	h.mutex.Lock()
	hasGrown := h.isEnabled.Load() && h.appendChange(change, tags)
	h.floor = floor
	h.mutex.Unlock()
	if hasGrown {
		h.cache.limitHistories()
		h.cache.reclaimMemory()
		h.cache.prepareSlabs()
	}
}

func (h *History) appendChange(change *Change, tags ScopeTags) (hasGrown bool) {
	key, revision, previous := change.Current.Key, change.Current.ModRevision, change.Previous
	record := changeRecord{revision: revision, tags: tags}
	if !change.Current.IsLive() {
		record.tags |= flagTombstone
	}
	if !change.HasPrevious || int64(len(previous.Value)) > h.cache.capacity/maxHistoryValueDivisor {
		record.tags, previous.Value = record.tags|flagOmittedValue, nil
	}
	if replaced, _ := h.findRecord(previous.ModRevision); replaced != nil {
		replaced.successorDistance = uint32(revision - replaced.revision)
	}
	size := computeEntrySize(len(key), len(previous.Value))
	slab, oldSize := h.getOpenSlab(size, revision)
	record.offset = uint32(len(slab.data))
	record.checksum = record.computeChecksum(slab.getRevisionBefore(len(slab.records)))
	slab.data, slab.records = slab.data[:len(slab.data)+size], append(slab.records, record)
	cacheEntry(slab.data[record.offset:]).encodeVersion(key, &previous)
	if hasGrown = slab.getSize() > oldSize; hasGrown {
		h.cache.addHistorySize(slab.getSize() - oldSize)
		h.cache.historyClock.Add(slab.getSize() - oldSize)
	}
	return hasGrown
}

// getOpenSlab returns a slab with size free bytes for the change at revision, and the part of its size that is charged.
func (h *History) getOpenSlab(size int, revision domain.Revision) (slab *historySlab, chargedSize int64) {
	added := historySlab{after: revision - 1}
	if len(h.slabs) > 0 {
		if slab = &h.slabs[len(h.slabs)-1]; len(slab.data)+size <= cap(slab.data) {
			return slab, slab.getSize()
		}
		added.after, added.records = slab.getRevisionBefore(len(slab.records)), make([]changeRecord, 0, len(slab.records)*9/8)
	}
	added.lastUse = h.cache.historyClock.Load()
	if size = max(size, h.cache.getHistorySlabSize()); size != h.cache.slabSize {
		added.data = make([]byte, 0, size)
	} else {
		added.data = h.cache.takeSlab()[:0]
	}
	h.slabs = append(h.slabs, added)
	return &h.slabs[len(h.slabs)-1], 0
}

// getHistorySlabSize leaves each history minHistorySlabCount slabs in a full cache. If their open slabs did not fit,
// every write would allocate one and drop another.
func (c *Cache) getHistorySlabSize() int {
	const minHistorySlabCount = 2
	return min(c.slabSize, int(c.capacity/idleHistoryDivisor/minHistorySlabCount/max(c.historyCount.Load(), 1)))
}

// limitHistories drops the first slab of the history in which that has been unused for longest, while the cache is nearly full.
// The caller must hold no history's mutex.
func (c *Cache) limitHistories() {
	c.historyMutex.Lock()
	defer c.historyMutex.Unlock()
	for idleSize := c.capacity / idleHistoryDivisor; c.historySize.Load() > idleSize && c.size.Load() > c.capacity-idleSize; {
		var oldest *History
		var lastUse int64
		for _, h := range c.histories {
			h.mutex.Lock()
			if len(h.slabs) > 0 && (oldest == nil || h.slabs[0].lastUse < lastUse) {
				oldest, lastUse = h, h.slabs[0].lastUse
			}
			h.mutex.Unlock()
		}
		if oldest == nil || c.historyClock.Load()-lastUse <= idleSize && c.historySize.Load() <= c.capacity/maxHistoryDivisor {
			return
		}
		oldest.mutex.Lock()
		oldest.dropSlabs(min(len(oldest.slabs), 1))
		oldest.mutex.Unlock()
	}
}
