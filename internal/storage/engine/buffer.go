package engine

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxUnsortedCount bounds the records that a reader has to sort.
	maxUnsortedCount = 2048
	// recordOverhead is the memory of a record besides its key and its value. It exceeds the overhead
	// in a Pebble batch.
	recordOverhead = recordHeaderSize + 12
	// bytesPerFilterWord is the buffer size for each 64 bits of its filter. That is about three records.
	bytesPerFilterWord = 1024
)

// buffer holds the records of consecutive commits.
type buffer struct {
	chunks       arena
	keys, values allocator
	// records is in commit order, and only grows.
	records     []address
	recordBytes int
	// deletedRanges hides the keys of older buffers and of Pebble. The index omits the records that they delete.
	deletedRanges rangeSet
	// filter covers the keys that have a suffix. A prefix seek to such a key can find no others.
	filter Filter
	// index covers a prefix of records. Any reader may replace it with one that covers more.
	index atomic.Pointer[sortedIndex]
	// snapshotCount is the number of open snapshots that show the buffer.
	snapshotCount int
	isDrained     bool
}

func newBuffer(expectedSize int64) *buffer {
	b := &buffer{filter: make(Filter, 1+expectedSize/bytesPerFilterWord)}
	b.index.Store(newSortedIndex(nil, nil, 0))
	return b
}

func (b *buffer) addRecord(key, value []byte, isDeletion bool) {
	record := b.keys.allocateBytes(&b.chunks, recordHeaderSize+len(key))
	data := b.chunks.getBytes(record)
	binary.LittleEndian.PutUint32(data[offsetKeySize:], uint32(len(key)))
	copy(data[recordHeaderSize:], key)
	if isDeletion {
		binary.LittleEndian.PutUint32(data[offsetValueSize:], deletionSize)
	} else {
		valueAddress := b.values.allocateBytes(&b.chunks, len(value))
		copy(b.chunks.getBytes(valueAddress), value)
		binary.LittleEndian.PutUint32(data[offsetValueSize:], uint32(len(value)))
		binary.LittleEndian.PutUint32(data[offsetValueAddress:], uint32(valueAddress))
	}
	b.records = append(b.records, record)
	b.recordBytes += recordOverhead + len(key) + len(value)
	if len(b.records)-b.index.Load().recordCount >= maxUnsortedCount {
		view := b.getView()
		view.completeIndex()
	}
}

func (b *buffer) deleteRanges(ranges rangeSet) {
	view := b.getView()
	view.completeIndex()
	// No earlier view has more records, so none replaces this index.
	b.index.Store(newSortedIndex(ranges.filterRun(b.chunks, view.index.older.waitForRun()), ranges.filterRun(b.chunks, view.index.newer), len(b.records)))
	b.deletedRanges = newRangeSet(slices.Concat(b.deletedRanges, ranges))
	for _, deleted := range ranges {
		b.recordBytes += recordOverhead + len(deleted.start) + len(deleted.end)
	}
}

// bufferView is the contents of a buffer at one time.
type bufferView struct {
	buffer        *buffer
	chunks        arena
	records       []address
	index         *sortedIndex
	deletedRanges rangeSet
}

// getView requires DB.mutex.
func (b *buffer) getView() bufferView {
	return bufferView{b, b.chunks, b.records, b.index.Load(), b.deletedRanges}
}

// completeIndex extends the view's index to all its records, and shares the result with later views.
func (v *bufferView) completeIndex() {
	v.index = v.index.addRecords(v.chunks, v.records[v.index.recordCount:])
	if shared := v.buffer.index.Load(); shared.recordCount < v.index.recordCount {
		v.buffer.index.CompareAndSwap(shared, v.index)
	}
}

// copyRecords adds the range deletions to batch, and then the newest record of each key, in key order.
func (v *bufferView) copyRecords(batch *pebble.Batch) (err error) {
	for _, deleted := range v.deletedRanges {
		if err := batch.DeleteRange(deleted.start, deleted.end, nil); err != nil {
			return err
		}
	}
	v.completeIndex()
	sorted := mergeRuns(v.chunks, v.index.older.waitForRun(), v.index.newer)
	for index, entry := range sorted {
		sorted[index:].prefetchRecords(v.chunks)
		if key := v.chunks.getKey(entry.record); v.chunks.isDeletion(entry.record) {
			err = batch.Delete(key, nil)
		} else {
			err = batch.Set(key, v.chunks.getValue(entry.record), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findDeletedRange returns a range of views that contains key, or nil.
func findDeletedRange(views []bufferView, key []byte) (deleted *keyRange) {
	for index := range views {
		if ranges := views[index].deletedRanges; len(ranges) > 0 && deleted == nil {
			deleted = ranges.findRange(key)
		}
	}
	return deleted
}

// overlay is the contents of all buffers of a DB at one time. It is safe for concurrent use.
type overlay struct {
	db *DB
	// views is newest first, and a slice of viewArray.
	views     []bufferView
	viewArray [2]bufferView
	indexOnce sync.Once
}

// getOverlay requires mutex.
func (d *DB) getOverlay() *overlay {
	o := &overlay{db: d}
	o.views = o.viewArray[:0]
	for _, b := range [...]*buffer{d.active, d.draining} {
		if b != nil {
			o.views = append(o.views, b.getView())
		}
	}
	return o
}

func (o *overlay) mayContainPrefix(prefix []byte) bool {
	o.db.mutex.Lock()
	defer o.db.mutex.Unlock()
	for index := range o.views {
		if o.views[index].buffer.filter.MayContainHash(xxhash.Sum64(prefix)) {
			return true
		}
	}
	return false
}

// openCursors returns a cursor for each run, newest first. The result is not nil.
func (o *overlay) openCursors() []cursor {
	o.indexOnce.Do(func() {
		for index := range o.views {
			o.views[index].completeIndex()
		}
	})
	cursors := make([]cursor, 0, 3*len(o.views))
	for index, view := range o.views {
		older := view.index.older.parts.Load()
		for _, sorted := range [...]run{view.index.newer, older[0], older[1]} {
			if len(sorted) > 0 {
				cursors = append(cursors, cursor{chunks: view.chunks, run: sorted, newerViews: o.views[:index]})
			}
		}
	}
	return cursors
}
