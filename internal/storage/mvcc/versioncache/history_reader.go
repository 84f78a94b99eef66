package versioncache

import (
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Change is an event whose versions may be unknown. Current always has its Key and ModRevision.
type Change struct {
	domain.Event
	HasCurrent, HasPrevious bool
}

// ScopeTags has hashes of the type and the namespace of a key, by which a read skips most changes outside its span.
type ScopeTags uint32

// The fields of changeRecord.tags.
const (
	flagTombstone ScopeTags = 1 << iota
	flagOmittedValue
	typeMask      ScopeTags = 0x0000_0ffc
	namespaceMask ScopeTags = 0xffff_f000
)

// ComputeScopeTags returns the tags of the keys in scope. The tag of an empty field of scope is zero.
func ComputeScopeTags(scope keyspace.Scope) (tags ScopeTags) {
	if scope.Type != "" {
		tags |= ScopeTags(xxhash.Sum64String(scope.Type)) & typeMask
	}
	if scope.Namespace != "" {
		tags |= ScopeTags(xxhash.Sum64String(scope.Namespace)) & namespaceMask
	}
	return tags
}

// getMask returns the bits in which the tags of each key in the scope equal t.
func (t ScopeTags) getMask() (mask ScopeTags) {
	for _, field := range [...]ScopeTags{typeMask, namespaceMask} {
		if t&field != 0 {
			mask |= field
		}
	}
	return mask
}

// changeRecord is the index entry of one change.
type changeRecord struct {
	revision domain.Revision
	offset   uint32
	tags     ScopeTags
	checksum uint32
	// successorDistance leads to the revision of the key's next change, or is zero. A reader verifies what it finds there.
	successorDistance uint32
}

// computeChecksum includes the revision of the preceding change, so an intact record proves that none is between them.
func (r *changeRecord) computeChecksum(precedingRevision domain.Revision) uint32 {
	sum := uint64(r.revision)*0x9e3779b185ebca87 + uint64(precedingRevision)*0xc2b2ae3d27d4eb4f + (uint64(r.offset)<<32|uint64(r.tags))*0x165667b19e3779f9
	return uint32(sum >> 32)
}

func (s *historySlab) isRecordIntact(index int) bool {
	return s.records[index].checksum == s.records[index].computeChecksum(s.getRevisionBefore(index))
}

// findSlab returns the slab that covers revision, or else the nearest one. h must have a slab.
func (h *History) findSlab(revision domain.Revision) int {
	return sort.Search(len(h.slabs)-1, func(index int) bool { return h.slabs[index+1].after >= revision })
}

// findPosition returns the last change at or below revision in the result of findSlab, or else its first change.
func (h *History) findPosition(revision domain.Revision) (slabIndex, index int) {
	slabIndex = h.findSlab(revision)
	records := h.slabs[slabIndex].records
	return slabIndex, sort.Search(len(records)-1, func(index int) bool { return records[index+1].revision > revision })
}

// findRecord returns the intact record at revision and its entry, or nil.
func (h *History) findRecord(revision domain.Revision) (*changeRecord, cacheEntry) {
	if len(h.slabs) == 0 || revision <= h.slabs[0].after {
		return nil, nil
	}
	slabIndex, index := h.findPosition(revision)
	if slab := &h.slabs[slabIndex]; slab.records[index].revision == revision && slab.isRecordIntact(index) {
		return &slab.records[index], slab.data[slab.records[index].offset:]
	}
	return nil, nil
}

// GetStart returns the lowest revision from which ReadChanges can read, if there is one.
func (h *History) GetStart() (revision domain.Revision, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.slabs) == 0 {
		return 0, false
	}
	return max(h.floor, h.slabs[0].after), true
}

// ChangeQuery selects the changes of Span in (After, Through].
type ChangeQuery struct {
	Span keyspace.Span
	// Tags are those of a scope that contains Span.
	Tags           ScopeTags
	After, Through domain.Revision
}

// maxScannedRecordCount bounds the time for which a read holds the mutex.
const maxScannedRecordCount = 4096

// ReadChanges fills at most the capacity of buffer with the first changes of query. reached is the revision through which
// those are complete. It equals query.After if the history does not cover that revision. An altered history empties itself.
func (h *History) ReadChanges(query *ChangeQuery, buffer []Change) (changes []Change, reached domain.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.slabs) == 0 || query.After < max(h.floor, h.slabs[0].after) {
		return nil, query.After
	}
	changes, reached, isIntact := h.scanRecords(query, buffer[:0])
	if !isIntact {
		h.dropSlabs(len(h.slabs))
		return nil, query.After
	}
	return changes, reached
}

func (h *History) scanRecords(query *ChangeQuery, changes []Change) (_ []Change, reached domain.Revision, isIntact bool) {
	slabIndex, index := h.findPosition(query.After)
	for mask, scannedCount := query.Tags.getMask(), 0; slabIndex < len(h.slabs); slabIndex, index = slabIndex+1, 0 {
		for slab := &h.slabs[slabIndex]; index < len(slab.records); index, scannedCount = index+1, scannedCount+1 {
			record := &slab.records[index]
			switch {
			case !slab.isRecordIntact(index):
				return nil, 0, false
			case record.revision > query.Through:
				return changes, query.Through, true
			case len(changes) == cap(changes) || scannedCount == maxScannedRecordCount:
				return changes, record.revision - 1, true
			case record.revision <= query.After || record.tags&mask != query.Tags:
				continue
			}
			if next := index + 4; next < len(slab.records) && slab.records[next].tags&mask == query.Tags {
				header := slab.data[min(int(slab.records[next].offset), len(slab.data)-1):]
				cpucache.PrefetchSlice(header[:min(len(header), 2*entryAlignment)])
			}
			entry := cacheEntry(slab.data[record.offset:])
			if !entry.isIntact() {
				return nil, 0, false
			}
			if query.Span.ContainsKey(entry.getKey()) {
				changes = changes[:len(changes)+1]
				h.decodeChange(record, entry, &changes[len(changes)-1])
			}
		}
	}
	return changes, query.Through, true
}

func (h *History) decodeChange(record *changeRecord, entry cacheEntry, change *Change) {
	key := entry.getKey()
	change.Current, change.HasCurrent = domain.KeyValue{Key: key, ModRevision: record.revision}, record.tags&flagTombstone != 0
	change.Previous, change.HasPrevious = entry.decodeVersion(key).HideTombstone(), record.tags&flagOmittedValue == 0
	if change.HasCurrent || record.successorDistance == 0 {
		return
	}
	successor, replaced := h.findRecord(record.revision + domain.Revision(record.successorDistance))
	if successor != nil && successor.tags&flagOmittedValue == 0 && replaced.isIntact() && replaced.getKey() == key &&
		replaced.readField(offsetModRevision) == int64(record.revision) {
		change.Current, change.HasCurrent = replaced.decodeVersion(key), true
	}
}
