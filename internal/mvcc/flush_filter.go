package mvcc

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// flushedOptions are the options of an iterator that only calls seekVersion, and skips memtables.
var flushedOptions = pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: true}

// flushFilter lets a point read skip the memtables, whose search takes about a sixth of its time, if no
// version of its key can be there. The Cache keeps an upper bound of the last appended revision
// of every key, and the filter knows through which revision the appends are in tables.
//
// The memtables may still hold deletions by Discard. Ignoring those changes no retained revision.
type flushFilter struct {
	// flushedThrough is zero while unknown. Otherwise the tables hold every appended version at or
	// below it, and every Import and Clear.
	flushedThrough atomic.Int64
	// barrier is the last revision appended before the latest Open, Import or Clear, whose
	// changes the Cache's bounds do not cover. It belongs to the Writer.
	barrier wire.Revision
}

// isFlushed reports whether the tables hold all versions of a key whose lookup in the Cache missed.
func (f *flushFilter) isFlushed(miss cacheMiss) bool {
	flushedThrough := wire.Revision(f.flushedThrough.Load())
	return flushedThrough != 0 && miss.lastAppended <= flushedThrough
}

// setBarrier disables the filter until an append above lastRevision is flushed.
func (f *flushFilter) setBarrier(lastRevision wire.Revision) {
	f.barrier = lastRevision
	f.flushedThrough.Store(0)
}

// refreshFilter reads the flushed copy of the state record. Pebble flushes whole batches in order.
func (f *flushFilter) refreshFilter(db *pebble.DB) (err error) {
	v := view{db: db, skipsMemTables: true}
	defer v.close(&err)
	flushed, err := v.readState()
	if err == nil && flushed.indexedThrough > f.barrier {
		f.flushedThrough.Store(int64(flushed.indexedThrough))
	}
	return err
}
