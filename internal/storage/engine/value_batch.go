package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"reflect"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// ValueBatch reads the separated values of one Iterator at the end, one blob file after another: neighboring keys have
// their values in many files, and a Pebble iterator keeps only five of them open. The zero value is empty.
type ValueBatch struct {
	deferred []deferredValue
	handles  []byte
}

type deferredValue struct {
	itemIndex int
	handle    []byte
	fetcher   pebble.LazyFetcher
}

// AddValue returns the current value of iterator, which is valid until that moves, unless it is left for VisitValues.
func (b *ValueBatch) AddValue(iterator *Iterator, itemIndex int) (value []byte, isDeferred bool) {
	lazy := iterator.LazyValue()
	if lazy.Fetcher == nil {
		return lazy.ValueOrHandle, false
	}
	b.deferred = append(b.deferred, deferredValue{itemIndex: itemIndex})
	deferred := &b.deferred[len(b.deferred)-1]
	lazy, b.handles = lazy.Clone(b.handles, &deferred.fetcher)
	deferred.handle = lazy.ValueOrHandle
	return nil, true
}

// ListItems returns the item indexes of the deferred values.
func (b *ValueBatch) ListItems() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range b.deferred {
			if !yield(b.deferred[index].itemIndex) {
				return
			}
		}
	}
}

// RemoveItems drops the deferred values for whose item index shouldRemove returns true.
func (b *ValueBatch) RemoveItems(shouldRemove func(itemIndex int) bool) {
	b.deferred = slices.DeleteFunc(b.deferred, func(deferred deferredValue) bool { return shouldRemove(deferred.itemIndex) })
}

// GetByteCount returns the total size of the deferred values.
func (b *ValueBatch) GetByteCount() (byteCount int) {
	for index := range b.deferred {
		byteCount += int(b.deferred[index].fetcher.Attribute.ValueLen)
	}
	return byteCount
}

// VisitValues passes the deferred values to visit, each valid only during the call, and empties the batch. The iterator
// must still be open.
func (b *ValueBatch) VisitValues(visit func(itemIndex int, value []byte) error) (err error) {
	deferred := b.deferred
	if b.deferred, b.handles = b.deferred[:0], b.handles[:0]; len(deferred) == 0 {
		return nil
	}
	slices.SortFunc(deferred, func(a, b deferredValue) int {
		return cmp.Or(cmp.Compare(a.fetcher.BlobFileID, b.fetcher.BlobFileID), a.itemIndex-b.itemIndex)
	})
	uncached := uncachedFetchers.Get().(*uncachedFetcher)
	defer func() { err = errors.Join(err, uncached.close()) }()
	for index := 0; index < len(deferred) && err == nil; index++ {
		var value []byte
		if value, err = uncached.fetchValue(&deferred[index]); err == nil {
			err = visit(deferred[index].itemIndex, value)
		}
	}
	return err
}

// storedGap states that Pebble has no record of a snapshot from start to end. A nil end is unbounded.
type storedGap struct{ start, end []byte }

// VisitRecords passes about maxBytes of the records from start on to visit, in key order. nextKey is nil after the
// last record. The arguments of visit are valid only during the call.
//
// To find its next record, Pebble steps over every key that is newer than the snapshot. A call that continues the last one
// does not repeat that search, which would otherwise cost up to a whole database for each maxBytes of the write buffers.
func (s *Snapshot) VisitRecords(start []byte, maxBytes int, visit func(key, value []byte) error) (nextKey []byte, err error) {
	storedBounds := &pebble.IterOptions{LowerBound: start}
	if gap := s.lastGap.Load(); gap != nil && bytes.Equal(gap.start, start) {
		if storedBounds.LowerBound = gap.end; gap.end == nil {
			storedBounds.LowerBound, storedBounds.UpperBound = start, start
		}
	}
	stored, err := s.stored.NewIter(storedBounds)
	if err != nil {
		return nil, err
	}
	nextKey, err = newIterator(stored, s.overlay, &pebble.IterOptions{LowerBound: start}).visitRecords(maxBytes, visit)
	if err == nil && nextKey != nil {
		gap := &storedGap{start: slices.Clone(nextKey)}
		if stored.Valid() {
			gap.end = slices.Clone(stored.Key())
		}
		s.lastGap.Store(gap)
	}
	return nextKey, errors.Join(err, stored.Close())
}

func (i *Iterator) visitRecords(maxBytes int, visit func(key, value []byte) error) (nextKey []byte, err error) {
	type record struct{ key, value []byte }
	var records []record
	var values ValueBatch
	var chunks arena
	var memory allocator
	copyBytes := func(data []byte) []byte {
		start := memory.allocateBytes(&chunks, len(data))
		return append(chunks.getBytes(start)[:0:len(data)], data...)
	}
	for i.First(); i.Valid() && maxBytes > 0; i.Next() {
		lazy := i.LazyValue()
		value, _ := values.AddValue(i, len(records))
		records, maxBytes = append(records, record{copyBytes(i.Key()), copyBytes(value)}), maxBytes-len(i.Key())-lazy.Len()
	}
	if i.Valid() {
		nextKey = slices.Clone(i.Key())
	}
	if err = i.Error(); err == nil {
		err = values.VisitValues(func(index int, value []byte) error {
			records[index].value = copyBytes(value)
			return nil
		})
	}
	for index := 0; index < len(records) && err == nil; index++ {
		err = visit(records[index].key, records[index].value)
	}
	return nextKey, err
}

// uncachedFetcher reads the blocks of values into reused buffers, as a compaction does. Adding them to the block cache
// would nearly double their cost, and evict the blocks that hold keys.
type uncachedFetcher struct {
	// files is nil until the first value of a blob file. It has the fields of an iterator's fetcher, for which Pebble 2.1
	// has neither an accessor nor an option.
	files       blob.FileMapping
	readers     blob.ReaderProvider
	environment block.ReadEnv

	fetcher  blob.ValueFetcher
	buffers  *block.BufferPool
	lastFile uint64
	// byteCount is the size of the values fetched since buffers was empty.
	byteCount int
}

// uncachedFetchers keep their buffers, because an allocation in Pebble's fragmented C heap costs as much as the read of a block.
var uncachedFetchers = sync.Pool{New: func() any {
	const bufferCount = 10
	f := &uncachedFetcher{buffers: &block.BufferPool{}}
	f.buffers.Init(bufferCount)
	runtime.AddCleanup(f, (*block.BufferPool).Release, f.buffers)
	return f
}}

func (f *uncachedFetcher) fetchValue(deferred *deferredValue) (value []byte, err error) {
	lazy, source := &deferred.fetcher, deferred.fetcher.Fetcher
	f.byteCount += int(lazy.Attribute.ValueLen)
	if cached, isBlob := source.(*blob.ValueFetcher); isBlob {
		if source = &f.fetcher; f.files == nil {
			f.initialize(cached)
		}
		if f.lastFile != uint64(lazy.BlobFileID) {
			f.lastFile = uint64(lazy.BlobFileID)
			if err := f.cacheIndex(lazy); err != nil {
				return nil, err
			}
		}
	}
	value, _, err = source.FetchHandle(context.Background(), deferred.handle, lazy.BlobFileID, lazy.Attribute.ValueLen, nil)
	return value, err
}

func (f *uncachedFetcher) initialize(cached *blob.ValueFetcher) {
	f.files, f.readers = getField(cached, "fileMapping").(blob.FileMapping), getField(cached, "readerProvider").(blob.ReaderProvider)
	f.environment = getField(cached, "env").(block.ReadEnv)
	buffered := f.environment
	buffered.BufferPool = f.buffers
	f.fetcher.Init(f.files, f.readers, buffered)
}

// cacheIndex brings the index of a value's file into the block cache, since each batch needs it again.
func (f *uncachedFetcher) cacheIndex(lazy *pebble.LazyFetcher) error {
	number, isFound := f.files.Lookup(lazy.BlobFileID)
	if !isFound {
		return nil // FetchHandle reports that.
	}
	reader, closeReader, err := f.readers.GetValueReader(context.Background(), number)
	if err != nil {
		return err
	}
	defer closeReader()
	index, err := reader.ReadIndexBlock(context.Background(), f.environment, nil)
	index.Release()
	return err
}

// close returns f to uncachedFetchers. It releases the buffers after every releaseBytes, so that large ones do not last.
func (f *uncachedFetcher) close() error {
	const releaseBytes = 512 << 10
	err := f.fetcher.Close()
	if f.byteCount >= releaseBytes {
		f.buffers.Release()
		f.byteCount = 0
	}
	*f = uncachedFetcher{buffers: f.buffers, byteCount: f.byteCount}
	uncachedFetchers.Put(f)
	return err
}

func getField(fetcher *blob.ValueFetcher, name string) any {
	field := reflect.ValueOf(fetcher).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface()
}
