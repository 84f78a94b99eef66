package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// Batch is a list of changes that commit atomically. Its methods copy their arguments.
type Batch struct {
	db            *DB
	changes       *pebble.Batch
	deletedRanges []keyRange
}

// NewBatch returns an empty batch, which the caller must close.
func (d *DB) NewBatch() *Batch {
	// A chunk of a move or a restore exceeds Pebble's default of 1 MiB, and would grow a new buffer each time.
	const maxReusedBytes = 2 << 20
	return &Batch{db: d, changes: d.stored.NewBatch(pebble.WithMaxRetainedSizeBytes(maxReusedBytes))}
}

// Set commits one change.
func (d *DB) Set(key, value []byte) error {
	batch := d.NewBatch()
	batch.Set(key, value)
	return errors.Join(batch.Commit(), batch.Close())
}

// Set stores the concatenation of parts under key.
func (b *Batch) Set(key []byte, parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	operation := b.changes.SetDeferred(len(key), size)
	copy(operation.Key, key)
	value := operation.Value[:0]
	for _, part := range parts {
		value = append(value, part...)
	}
	_ = operation.Finish() // Only an indexed batch fails, here and below.
}

// SetEncoder encodes records for Batch.AddEncodedSets. The zero value is empty.
type SetEncoder struct{ sets pebble.Batch }

// AddRecord copies its arguments.
func (e *SetEncoder) AddRecord(key, value []byte) error { return e.sets.Set(key, value, nil) }

// GetBytes returns the encoded records.
func (e *SetEncoder) GetBytes() []byte { return e.sets.Repr() }

// AddEncodedSets adds the records of a SetEncoder.
func (b *Batch) AddEncodedSets(encoded []byte) error {
	header, ok := batchrepr.ReadHeader(encoded)
	if !ok {
		return pebble.ErrInvalidBatch
	}
	// batchrepr.Reader panics on truncated input.
	rest := encoded[batchrepr.HeaderLen:]
	for index := range header.Count {
		fields, isSet := bytes.CutPrefix(rest, []byte{byte(pebble.InternalKeyKindSet)})
		key, fields, _ := cutString(fields)
		value, fields, isComplete := cutString(fields)
		if !isSet || !isComplete {
			return fmt.Errorf("%w: change %d of %d is not a complete set", pebble.ErrInvalidBatch, index, header.Count)
		}
		b.Set(key, value)
		rest = fields
	}
	return nil
}

// cutString removes a length-prefixed string from the start of data.
func cutString(data []byte) (value, rest []byte, ok bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	return data[size:][:length], data[size:][length:], true
}

// Delete removes key.
func (b *Batch) Delete(key []byte) { _ = b.changes.Delete(key, nil) }

// DeleteRange removes the keys in [start, end). It takes effect before every Set of the batch.
func (b *Batch) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		b.deletedRanges = append(b.deletedRanges, keyRange{bytes.Clone(start), bytes.Clone(end)})
	}
}

// Commit makes the changes visible, but not durable. It waits while the Pool is full.
func (b *Batch) Commit() error {
	d := b.db
	d.pool.waitForMemory(d)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.drainError != nil || (b.changes.Empty() && len(b.deletedRanges) == 0) {
		return d.drainError
	}
	if d.active == nil {
		d.active = newBuffer(d.pool.maxBufferSize)
	}
	previousSize := d.active.recordBytes
	if len(b.deletedRanges) > 0 {
		d.active.deleteRanges(newRangeSet(b.deletedRanges))
		d.rangeDeletionCount.Add(1)
	}
	for reader := b.changes.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			d.pool.addBytes(d, int64(d.active.recordBytes-previousSize))
			return err
		}
		d.active.addRecord(key, value, kind == pebble.InternalKeyKindDelete)
		if prefix := d.split.Prefix(key); len(prefix) < len(key) {
			d.active.filter.AddHash(xxhash.Sum64(prefix))
		}
	}
}

// Close releases the batch.
func (b *Batch) Close() error { return b.changes.Close() }
