package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// view opens iterators that all see the database as of the first one.
type view struct {
	db        *pebble.DB
	iterators []*pebble.Iterator
}

func (v *view) openIterator(keys keyRange) (iterator *pebble.Iterator, err error) {
	options := pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper, UseL6Filters: true}
	if len(v.iterators) == 0 {
		iterator, err = v.db.NewIter(&options)
	} else {
		iterator, err = v.iterators[0].Clone(pebble.CloneOptions{IterOptions: &options})
	}
	if err == nil {
		v.iterators = append(v.iterators, iterator)
	}
	return iterator, err
}

func (v *view) openVersions(keys keyRange) (*versionIterator, error) {
	iterator, err := v.openIterator(keys)
	return &versionIterator{Iterator: iterator}, err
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
	for _, iterator := range v.iterators {
		if closeErr := iterator.Close(); closeErr != nil {
			*err = errors.Join(*err, closeErr)
		}
	}
	v.iterators = nil
}
