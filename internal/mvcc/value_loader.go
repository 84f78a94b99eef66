package mvcc

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// valueLoader copies the values of one page. It reads separated values at the end, one blob file
// after another: neighboring keys have their values in many files, and a Pebble iterator keeps
// only five of them open.
type valueLoader struct {
	values   arena
	deferred []deferredValue
	handles  []byte
}

type deferredValue struct {
	itemIndex int
	handle    []byte
	fetcher   pebble.LazyFetcher
}

// addVersion returns the current version of versions. If its value is separated, Value and Request
// stay unset until loadValues.
func (l *valueLoader) addVersion(versions *versionIterator, itemIndex int) (version wire.StoredVersion, err error) {
	lazy := versions.LazyValue()
	if lazy.Fetcher == nil {
		return versions.copyVersion(versions.getUserKey(), &l.values)
	}
	l.deferred = append(l.deferred, deferredValue{itemIndex: itemIndex})
	deferred := &l.deferred[len(l.deferred)-1]
	lazy, l.handles = lazy.Clone(l.handles, &deferred.fetcher)
	deferred.handle = lazy.ValueOrHandle
	version.KeyValue, err = versions.readMetadata(versions.getUserKey())
	return version, err
}

// loadValues passes the deferred values to setValue. The iterator must still be open.
func (l *valueLoader) loadValues(setValue func(itemIndex int, value []byte, request wire.RequestID)) error {
	byteCount := 0
	for index := range l.deferred {
		byteCount += int(l.deferred[index].fetcher.Attribute.ValueLen)
	}
	slices.SortFunc(l.deferred, func(a, b deferredValue) int {
		return cmp.Or(cmp.Compare(a.fetcher.BlobFileID, b.fetcher.BlobFileID), a.itemIndex-b.itemIndex)
	})
	values := arena{free: make([]byte, byteCount)}
	for index := range l.deferred {
		deferred := &l.deferred[index]
		lazy := pebble.LazyValue{ValueOrHandle: deferred.handle, Fetcher: &deferred.fetcher}
		stored, _, err := lazy.Value(nil)
		if err != nil {
			return err
		}
		value, request, err := decodeValue(stored)
		if err != nil {
			return err
		}
		setValue(deferred.itemIndex, values.copyBytes(value), request)
	}
	return nil
}
