package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// Batch is a list of changes that commit atomically. Its methods copy their arguments.
type Batch struct {
	db      *DB
	changes *pebble.Batch
	// hasRangeDeletion makes the batch bypass the buffer, which holds only changes of single keys.
	hasRangeDeletion bool
}

// NewBatch returns an empty batch, which the caller must close.
func (d *DB) NewBatch() *Batch { return &Batch{db: d, changes: d.stored.NewBatch()} }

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

// AddEncodedSets adds the changes in the Repr of a Pebble batch, which must all be sets.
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

// DeleteRange removes the keys in [start, end).
func (b *Batch) DeleteRange(start, end []byte) {
	b.hasRangeDeletion = true
	_ = b.changes.DeleteRange(start, end, nil)
}

// Commit makes the changes visible, but not durable. It waits while the Pool is full.
func (b *Batch) Commit() error {
	if b.hasRangeDeletion {
		return b.commitToPebble()
	}
	b.db.pool.waitForMemory(b.db)
	return b.commitToBuffer()
}

func (b *Batch) commitToPebble() error {
	d := b.db
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	size, err := d.drainBuffer()
	d.pool.finishFlush(size)
	if err != nil {
		return err
	}
	return b.changes.Commit(pebble.NoSync)
}

func (b *Batch) commitToBuffer() error {
	d := b.db
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.drainError != nil || b.changes.Empty() {
		return d.drainError
	}
	if d.active == nil {
		d.active = newBuffer(d.pool.maxBufferSize)
	}
	previousSize := d.active.recordBytes
	for reader := b.changes.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			d.pool.addBytes(d, int64(d.active.recordBytes-previousSize))
			return err
		}
		d.active.addRecord(key, value, kind == pebble.InternalKeyKindDelete)
		if prefix := d.split.Prefix(key); len(prefix) < len(key) {
			d.active.filter.addPrefix(prefix)
		}
	}
}

// Close releases the batch.
func (b *Batch) Close() error { return b.changes.Close() }
