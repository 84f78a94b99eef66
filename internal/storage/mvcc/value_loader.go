package mvcc

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// valueLoader copies the values of one page. It reads the separated ones at the end.
type valueLoader struct {
	values arena
	batch  engine.ValueBatch
}

// addValue returns the value of the current version of versions, or zero if that is left for loadValues.
func (l *valueLoader) addValue(versions *versionIterator, itemIndex int) (value []byte, request domain.RequestID, err error) {
	if stored, isDeferred := l.batch.AddValue(versions.Iterator, itemIndex); !isDeferred {
		value, request, err = decodeValue(stored)
	}
	return l.values.copyBytes(value), request, err
}

// loadValues passes copies of the deferred values to setValue. The iterator must still be open.
func (l *valueLoader) loadValues(setValue func(itemIndex int, value []byte, request domain.RequestID)) error {
	values := arena{free: make([]byte, l.batch.GetByteCount())}
	return l.visitValues(func(itemIndex int, value []byte, request domain.RequestID) {
		setValue(itemIndex, values.copyBytes(value), request)
	})
}

// visitValues is loadValues with values that are valid only during the call of visit.
func (l *valueLoader) visitValues(visit func(itemIndex int, value []byte, request domain.RequestID)) error {
	return l.batch.VisitValues(func(itemIndex int, stored []byte) error {
		value, request, err := decodeValue(stored)
		if err == nil {
			visit(itemIndex, value, request)
		}
		return err
	})
}

// visitValue is visitValues for the current version alone. Unlike readVersion, it adds no value to the block cache.
func (i *versionIterator) visitValue(visit func(itemIndex int, value []byte, request domain.RequestID)) error {
	var loader valueLoader
	stored, isDeferred := loader.batch.AddValue(i.Iterator, 0)
	if isDeferred {
		return loader.visitValues(visit)
	}
	value, request, err := decodeValue(stored)
	if err == nil {
		visit(0, value, request)
	}
	return err
}
