package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// view opens iterators that all see the database as of the first one.
type view struct {
	db        *engine.DB
	iterators []*engine.Iterator
	// points is the iterator of seekLatest, once opened.
	points *versionIterator
	// checksumError is that of all versionIterators.
	checksumError error
}

func (v *view) openIterator(keys keyRange) (iterator *engine.Iterator, err error) {
	options := pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper, UseL6Filters: true}
	if len(v.iterators) == 0 {
		iterator, err = v.db.NewIter(&options)
	} else {
		iterator, err = v.iterators[0].Clone(&options)
	}
	if err == nil {
		v.iterators = append(v.iterators, iterator)
	}
	return iterator, err
}

func (v *view) openVersions(keys keyRange) (*versionIterator, error) {
	iterator, err := v.openIterator(keys)
	return &versionIterator{Iterator: iterator, checksumError: &v.checksumError}, err
}

// seekLatest returns an iterator on the newest version of key, or nil if there is none. All calls
// share one iterator.
func (v *view) seekLatest(key string) (*versionIterator, error) {
	if v.points == nil {
		points, err := v.openVersions(keyRange{})
		if err != nil {
			return nil, err
		}
		v.points = points
	}
	if !v.points.seekVersion(key, maxRevision) {
		return nil, v.points.Error()
	}
	return v.points, nil
}

// visitRecords calls visit on the records of keys in order, until it returns false or an error.
// The arguments of visit are valid only during the call.
func (v *view) visitRecords(keys keyRange, visit func(key, value []byte) (bool, error)) error {
	iterator, err := v.openIterator(keys)
	if err != nil {
		return err
	}
	// NextPrefix skips the overwritten copies of a record with one seek.
	for iterator.First(); iterator.Valid(); iterator.NextPrefix() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if shouldContinue, err := visit(iterator.Key(), value); !shouldContinue || err != nil {
			return err
		}
	}
	return iterator.Error()
}

// close closes the iterators and adds their errors to *err.
func (v *view) close(err *error) {
	if v.checksumError != nil {
		*err = v.checksumError // Any other error may be its consequence.
	}
	for _, iterator := range v.iterators {
		if closeErr := iterator.Close(); closeErr != nil {
			*err = errors.Join(*err, closeErr)
		}
	}
	v.iterators, v.points = nil, nil
}
