// Package logengine is a prototype of a log-structured replacement for kshard's internal/mvcc and
// internal/engine. A Store has one writer goroutine and any number of readers. A reader may pass only
// a revision for which Apply has returned.
package logengine

import (
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	changeChunkSize = 1 << 14
	bucketShift     = 28
)

// Options configures a Store. Zero selects the default of a field.
type Options struct {
	Layout        keyspace.Layout
	SegmentBytes  int64
	BlockKeyCount int
	// GarbageRatio is the tolerated fraction of dead bytes in the segments below the compaction revision.
	GarbageRatio float64
	UseMmap      bool
}

// changeID is a sequence number modulo 2^32.
type changeID uint32

// change is a retained write. It is an entry of the change log and an undo record of its key.
type change struct {
	revision          domain.Revision
	current, previous location
	id                keyID
	// previousDistance is the difference to the changeID of the key's preceding change, or zero.
	previousDistance uint32
}

type changeChunk struct {
	changes         [changeChunkSize]change
	namespaceHashes [changeChunkSize]uint32
	// firstOffsets has the offset of the key's first change in this chunk. It limits the search for an
	// old version of a frequently written key to one step per chunk, plus the steps in the last chunk.
	firstOffsets [changeChunkSize]uint16
}

// changeLog is a queue of the changes in [first, end). chunks[0] starts at base.
type changeLog struct {
	chunks           []*changeChunk
	base, first, end changeID
}

func (l *changeLog) getChunk(id changeID) *changeChunk { return l.chunks[(id-l.base)/changeChunkSize] }
func (l *changeLog) getChange(id changeID) *change {
	return &l.getChunk(id).changes[id%changeChunkSize]
}

// getPrevious returns the preceding change of the same key, if that is retained.
func (l *changeLog) getPrevious(id changeID) (changeID, bool) {
	distance := changeID(l.getChange(id).previousDistance)
	return id - distance, distance != 0 && distance <= id-l.first
}

func (l *changeLog) findFirstAbove(revision domain.Revision) changeID {
	return l.first + changeID(sort.Search(int(l.end-l.first), func(index int) bool {
		return l.getChange(l.first+changeID(index)).revision > revision
	}))
}

// deadlineEntry is obsolete once the key's revision or deadline differs.
type deadlineEntry struct {
	deadline    time.Duration
	id          keyID
	lowRevision uint32
}

type deadlineBucket struct {
	number  int64
	entries []deadlineEntry
}

// Store is the multi-version key-value store of one replica.
type Store struct {
	directory string
	options   Options

	// fileMutex keeps the segments in slots open while a reader holds locations.
	fileMutex sync.RWMutex
	slots     [maxSegmentCount]atomic.Pointer[segment]

	// indexMutex guards the next group. The writer reads it without the lock. No I/O runs under it.
	indexMutex       sync.RWMutex
	table            *keyTable
	ordered          orderedIndex
	log              changeLog
	deadlines        []deadlineBucket
	deadlineCount    int
	compactRevision  domain.Revision
	discardedThrough domain.Revision
	// marks maps a namespace or type prefix to its highest discarded revision.
	marks map[string]*domain.Revision

	// The remaining fields belong to the writer.
	lastRevision      domain.Revision
	segments          []*segment
	active, base      *segment
	retired           []*segment
	lastSegmentNumber uint64
	victim            *footerCursor
	syncResult        chan error
	writer            Writer
}

func (s *Store) hashNamespace(namespace string) uint32 {
	return uint32(maphash.String(s.table.seed, namespace))
}

// logChange appends a change of entry, which still describes the preceding version.
func (s *Store) logChange(id keyID, entry *keyEntry, version *domain.KeyValue, address location) {
	l := &s.log
	if int(l.end-l.base) == len(l.chunks)*changeChunkSize {
		l.chunks = append(l.chunks, new(changeChunk))
	}
	added := change{revision: version.ModRevision, current: address, id: id}
	if entry.location.isLive() {
		added.previous = entry.location
	}
	if entry.modRevision > s.discardedThrough {
		added.previousDistance = uint32(l.end - entry.latestChange)
	}
	*l.getChange(l.end) = added
	l.getChunk(l.end).namespaceHashes[l.end%changeChunkSize] = s.hashNamespace(s.options.Layout.ParseScope(version.Key).Namespace)
	chunk, offset := l.getChunk(l.end), uint32(l.end%changeChunkSize)
	if chunk.firstOffsets[offset] = uint16(offset); added.previousDistance <= offset {
		chunk.firstOffsets[offset] = chunk.firstOffsets[offset-added.previousDistance]
	}
	entry.latestChange = l.end
	l.end++
}

// getCountDifference returns 1 for a creation, -1 for a deletion and 0 otherwise.
func (c *change) getCountDifference() int32 {
	switch {
	case c.current.isLive() == c.previous.isLive():
		return 0
	case c.current.isLive():
		return 1
	}
	return -1
}

func (s *Store) indexDeadline(id keyID, entry *keyEntry) {
	if entry.deadline == 0 {
		return
	}
	s.deadlineCount++
	number := int64(entry.deadline >> bucketShift)
	index := sort.Search(len(s.deadlines), func(index int) bool { return s.deadlines[index].number >= number })
	if index == len(s.deadlines) || s.deadlines[index].number != number {
		s.deadlines = slices.Insert(s.deadlines, index, deadlineBucket{number: number})
	}
	s.deadlines[index].entries = append(s.deadlines[index].entries, deadlineEntry{entry.deadline, id, uint32(entry.modRevision)})
}

// findVersion returns the field that addresses the version of entry as of revision.
func (s *Store) findVersion(entry *keyEntry, revision domain.Revision) *location {
	if entry.modRevision <= revision {
		return &entry.location
	}
	for id := entry.latestChange; ; {
		if offset := id % changeChunkSize; changeID(s.log.getChange(id).previousDistance) <= offset {
			first := id - offset + changeID(s.log.getChunk(id).firstOffsets[offset])
			if id-first <= id-s.log.first && s.log.getChange(first).revision > revision {
				id = first
			}
		}
		previous, isRetained := s.log.getPrevious(id)
		if !isRetained || s.log.getChange(previous).revision <= revision {
			return &s.log.getChange(id).previous
		}
		id = previous
	}
}

// CountEntries returns the number of stored keys, deleted ones included, and of retained changes.
func (s *Store) CountEntries() (keyCount, changeCount int) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.table.keyCount, int(s.log.end - s.log.first)
}

// CountLiveBytes returns the size of the records that are not dead. Only the writer may call it.
func (s *Store) CountLiveBytes() (byteCount int64) {
	for _, g := range s.segments {
		byteCount += g.LiveBytes
	}
	return byteCount
}
