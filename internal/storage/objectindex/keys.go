package objectindex

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// These tables follow those of mvcc. docs/storage-format.md describes each.
const (
	tableState byte = iota + 13
	tableTerms
	tableEntries
	tableGarbage
)

const (
	// tablePrefixSize covers the table and the ID of an index.
	tablePrefixSize = 5
	termSize        = 10
	termPrefixSize  = tablePrefixSize + termSize
	revisionSize    = 8
	// openEnd is the end of an entry that describes the latest version of its key.
	openEnd = domain.Revision(math.MaxInt64)
)

var errCorrupt = errors.New("malformed record in an object index; replace this replica")

func appendTablePrefix(buffer []byte, table byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, table), id)
}

// appendTermKey appends the key of the record that holds the term of key's latest version.
func appendTermKey(buffer []byte, id uint32, key string) []byte {
	return append(appendTablePrefix(buffer, tableTerms, id), key...)
}

// getTermBounds returns the range of the term records of span, which must have an end.
func getTermBounds(id uint32, span keyspace.Span) (lower, upper []byte) {
	return appendTermKey(nil, id, span.Start), appendTermKey(nil, id, span.End)
}

func getTableBounds(table byte, id uint32) (lower, upper []byte) {
	return appendTablePrefix(nil, table, id), appendTablePrefix(nil, table, id+1)
}

// appendEntryStart appends a position that is below the entries of key and above those of all lower keys.
func appendEntryStart(buffer []byte, id uint32, value term, key string) []byte {
	return engine.AppendEscaped(append(appendTablePrefix(buffer, tableEntries, id), value[:]...), key)
}

func appendEntryKey(buffer []byte, id uint32, value term, key string, end domain.Revision) []byte {
	return appendRevision(append(appendEntryStart(buffer, id, value, key), engine.Terminator), end)
}

// entry is a decoded key of tableEntries.
type entry struct {
	term       term
	escapedKey []byte
	end        domain.Revision
}

func decodeEntry(entryKey []byte) (entry, error) {
	keyEnd := len(entryKey) - revisionSize - 1
	if keyEnd < termPrefixSize {
		return entry{}, errCorrupt
	}
	return entry{term(entryKey[tablePrefixSize:termPrefixSize]), entryKey[termPrefixSize:keyEnd], decodeRevision(entryKey[keyEnd+1:])}, nil
}

// appendGarbagePrefix appends the start of a key of tableGarbage. The key of the closed entry follows it.
func appendGarbagePrefix(buffer []byte, end domain.Revision) []byte {
	return appendRevision(append(buffer, tableGarbage), end)
}

func appendRevision(buffer []byte, revision domain.Revision) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(revision))
}

func decodeRevision(data []byte) domain.Revision {
	return domain.Revision(binary.BigEndian.Uint64(data))
}
