package engine

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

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
	var uncached *uncachedFetcher
	for index := 0; index < len(deferred) && err == nil; index++ {
		lazy := &deferred[index].fetcher
		source := lazy.Fetcher
		// The first value of a file brings its index into the block cache.
		if cached, isBlob := source.(*blob.ValueFetcher); isBlob && index > 0 && deferred[index-1].fetcher.BlobFileID == lazy.BlobFileID {
			if uncached == nil {
				uncached = newUncachedFetcher(cached)
			}
			source = &uncached.ValueFetcher
		}
		var value []byte
		if value, _, err = source.FetchHandle(context.Background(), deferred[index].handle, lazy.BlobFileID, lazy.Attribute.ValueLen, nil); err == nil {
			err = visit(deferred[index].itemIndex, value)
		}
	}
	if uncached != nil {
		err = errors.Join(err, uncached.Close())
		uncached.buffers.Release()
	}
	return err
}

// uncachedFetcher reads blocks into reused buffers, as a compaction does. Adding them to the block cache would double the
// cost of a scan, and evict the blocks that point reads need.
type uncachedFetcher struct {
	blob.ValueFetcher
	buffers block.BufferPool
}

// newUncachedFetcher uses the files of cached. Pebble 2.1 has no option for this, and no accessor for those files.
func newUncachedFetcher(cached *blob.ValueFetcher) *uncachedFetcher {
	const bufferCount = 10
	f := &uncachedFetcher{}
	f.buffers.Init(bufferCount)
	environment := getField(cached, "env").(block.ReadEnv)
	environment.BufferPool = &f.buffers
	f.Init(getField(cached, "fileMapping").(blob.FileMapping), getField(cached, "readerProvider").(blob.ReaderProvider), environment)
	return f
}

func getField(fetcher *blob.ValueFetcher, name string) any {
	field := reflect.ValueOf(fetcher).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface()
}
