package mvcc

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// The first byte of a Pebble key names its table. Bytes 0 and 1 belong to the replication layer
// and the shard, and those after tableVersions to objectindex. docs/storage-format.md describes each table.
const (
	tableState byte = iota + 2
	tableBlocks
	tableCountPages
	tableWatermarks
	tableDeadlines
	tableSegments
	tableAppendedIndex
	tableImportedIndex
	tableImportedLog
	tableAppendedLog
	tableVersions
)

const (
	terminator, escape = engine.Terminator, engine.Escape

	revisionSize = 8
	maxRevision  = domain.Revision(math.MaxInt64)
)

var errCorrupt = errors.New("malformed record in the MVCC store; replace this replica")

// appendPrefix appends the table, the escaped name and the terminator.
func appendPrefix(buffer []byte, table byte, name string) []byte {
	return append(engine.AppendEscaped(append(buffer, table), name), terminator)
}

func appendRevision(buffer []byte, revision domain.Revision) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(revision))
}

// decodeRevision returns the revision at the start of data, or zero if data is too short.
func decodeRevision(data []byte) domain.Revision {
	if len(data) < revisionSize {
		return 0
	}
	return domain.Revision(binary.BigEndian.Uint64(data))
}

// keyRange is a half-open range of Pebble keys.
type keyRange struct{ lower, upper []byte }

func newTableRange(table byte) keyRange { return keyRange{[]byte{table}, []byte{table + 1}} }

// newSpanRange returns the keys of table whose escaped name is in span.
func newSpanRange(table byte, span keyspace.Span) keyRange {
	result := keyRange{engine.AppendEscaped([]byte{table}, span.Start), []byte{table + 1}}
	if span.End != "" {
		result.upper = engine.AppendEscaped([]byte{table}, span.End)
	}
	return result
}

// newNameRange returns the keys of table whose escaped name is name.
func newNameRange(table byte, name string) keyRange {
	return newSpanRange(table, keyspace.NewKeySpan(name))
}

// decoder consumes the fields of a record. The first error is sticky and empties data.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) hasMore() bool { return len(d.data) > 0 }

func (d *decoder) readUnsigned() int64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errCorrupt
		return 0
	}
	d.data = d.data[size:]
	return int64(value)
}

func (d *decoder) readSigned() int64 {
	value := uint64(d.readUnsigned())
	return int64(value>>1) ^ -int64(value&1)
}

func (d *decoder) readRevision() domain.Revision { return domain.Revision(d.readUnsigned()) }

// readBytes returns a slice of the record.
func (d *decoder) readBytes() []byte {
	length := d.readUnsigned()
	if length < 0 || length > int64(len(d.data)) {
		d.data, d.err = nil, errCorrupt
		return nil
	}
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

func appendUnsigned[T ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendBytes[T string | []byte](buffer []byte, value T) []byte {
	return append(appendUnsigned(buffer, len(value)), value...)
}
