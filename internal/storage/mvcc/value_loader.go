package mvcc

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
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

// addValue returns the value of the current version of versions, or zero if that is left for loadValues.
func (l *valueLoader) addValue(versions *versionIterator, itemIndex int) (value []byte, request domain.RequestID, err error) {
	lazy := versions.LazyValue()
	if lazy.Fetcher == nil {
		value, request, err = decodeValue(lazy.ValueOrHandle)
		return l.values.copyBytes(value), request, err
	}
	l.deferred = append(l.deferred, deferredValue{itemIndex: itemIndex})
	deferred := &l.deferred[len(l.deferred)-1]
	lazy, l.handles = lazy.Clone(l.handles, &deferred.fetcher)
	deferred.handle = lazy.ValueOrHandle
	return nil, request, nil
}

// loadValues passes copies of the deferred values to setValue. The iterator must still be open.
func (l *valueLoader) loadValues(setValue func(itemIndex int, value []byte, request domain.RequestID)) error {
	byteCount := 0
	for index := range l.deferred {
		byteCount += int(l.deferred[index].fetcher.Attribute.ValueLen)
	}
	values := arena{free: make([]byte, byteCount)}
	return l.visitValues(func(itemIndex int, value []byte, request domain.RequestID) {
		setValue(itemIndex, values.copyBytes(value), request)
	})
}

// visitValues is loadValues with values that are valid only during the call of visit.
func (l *valueLoader) visitValues(visit func(itemIndex int, value []byte, request domain.RequestID)) error {
	slices.SortFunc(l.deferred, func(a, b deferredValue) int {
		return cmp.Or(cmp.Compare(a.fetcher.BlobFileID, b.fetcher.BlobFileID), a.itemIndex-b.itemIndex)
	})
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
		visit(deferred.itemIndex, value, request)
	}
	return nil
}
