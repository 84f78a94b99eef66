package mvcc

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// The stored kinds of a change.
const (
	changePut = iota
	changeTombstone
	changeCheckedTombstone
)

// logEntry is one change. Its slices are valid until its reader advances.
type logEntry struct {
	revision    domain.Revision
	generation  int64
	isTombstone bool
	// hasKeyChecksum is set only for a tombstone.
	hasKeyChecksum bool
	key            []byte
	// previousSuffix completes the Pebble key of the live version that the change replaced, if any.
	previousSuffix []byte
}

func (e *logEntry) isInSpan(span keyspace.Span) bool {
	return string(e.key) >= span.Start && (span.End == "" || string(e.key) < span.End)
}

// decodeNext replaces the entry with its successor in the same record.
func (e *logEntry) decodeNext(record *decoder) {
	e.revision += record.readRevision()
	kind := record.readUnsigned()
	e.isTombstone, e.hasKeyChecksum = kind != changePut, kind == changeCheckedTombstone
	e.key, e.previousSuffix = record.readBytes(), record.readBytes()
}

// logStream yields the entries of one log above a revision, in revision order. With a scope, it
// skips the records that the index shows to have no change in the scope.
type logStream struct {
	entry   logEntry
	isValid bool

	kind  logKind
	scope string
	after domain.Revision
	// indexedThrough is the revision through which the index applies. It is zero without a scope.
	indexedThrough domain.Revision
	// position is the revision through which records have been loaded or skipped.
	position domain.Revision
	records  *engine.Iterator
	record   decoder
	index    *engine.Iterator
	// pointers is the rest of the current index record, and pointer its last decoded revision.
	pointers decoder
	pointer  domain.Revision
	seekKey  []byte
}

func (v *view) openLogStream(kind logKind, scope string, after, indexedThrough domain.Revision) (s *logStream, err error) {
	s = &logStream{kind: kind, scope: scope, after: after, position: after}
	if s.records, err = v.openIterator(newTableRange(logTables[kind])); err != nil {
		return nil, err
	}
	if scope != "" && after < indexedThrough {
		s.indexedThrough = indexedThrough
		if s.index, err = v.openIterator(newNameRange(indexTables[kind], scope)); err != nil {
			return nil, err
		}
	}
	return s, s.advance()
}

func (s *logStream) advance() error {
	for {
		if !s.record.hasMore() {
			if s.isValid = s.findRecord(); !s.isValid {
				return s.records.Error()
			}
			s.position = decodeRevision(s.records.Key()[1:])
			s.record.data, s.record.err = s.records.ValueAndErr()
			if s.record.err != nil {
				return s.record.err
			}
			s.entry = logEntry{generation: s.record.readUnsigned()}
		}
		s.entry.decodeNext(&s.record)
		if s.record.err != nil || s.pointers.err != nil {
			return errCorrupt
		}
		if s.entry.revision > s.after {
			return nil
		}
	}
}

// findRecord moves records to the next relevant record.
func (s *logStream) findRecord() bool {
	if s.records.Valid() {
		if !s.records.Next() {
			return false
		}
		// Imported records may share a revision.
		if s.position >= s.indexedThrough || decodeRevision(s.records.Key()[1:]) == s.position {
			return true
		}
	}
	if s.position < s.indexedThrough {
		s.position = s.findPointer() - 1
	}
	if s.records.Valid() && decodeRevision(s.records.Key()[1:]) > s.position {
		return true
	}
	s.seekKey = appendLogKey(s.seekKey[:0], s.kind, s.position+1)
	return s.records.SeekGE(s.seekKey)
}

// findPointer returns the scope's first revision above position, or the first unindexed revision.
// The view reports an error of the index iterator when it closes.
func (s *logStream) findPointer() domain.Revision {
	for s.pointer <= s.position {
		if !s.pointers.hasMore() {
			s.seekKey = appendIndexKey(s.seekKey[:0], s.kind, s.scope, s.position+1)
			if s.index.Valid() && !s.index.Next() {
				return s.indexedThrough + 1
			}
			if (!s.index.Valid() || decodeTrailingRevision(s.index.Key()) <= s.position) && !s.index.SeekGE(s.seekKey) {
				return s.indexedThrough + 1
			}
			s.pointers.data, s.pointer = s.index.Value(), 0
		}
		s.pointer += s.pointers.readRevision()
	}
	return s.pointer
}

// logReader merges both logs in revision order. It yields void entries too.
type logReader struct {
	streams []*logStream
	// current is the stream of the last returned entry.
	current *logStream
}

// openLog returns a reader of at least the changes of scope above after.
func (v *view) openLog(stored *state, scope string, after domain.Revision) (*logReader, error) {
	reader := &logReader{}
	for kind, indexedThrough := range [logCount]domain.Revision{stored.indexedThrough, stored.lastImported} {
		start := max(after, stored.discardedThrough[kind])
		if logKind(kind) == logImported && start >= stored.lastImported {
			continue
		}
		stream, err := v.openLogStream(logKind(kind), scope, start, indexedThrough)
		if err != nil {
			return nil, err
		}
		reader.streams = append(reader.streams, stream)
	}
	return reader, nil
}

// readEntry returns the next entry, or nil at the end.
func (r *logReader) readEntry() (*logEntry, error) {
	if r.current != nil {
		if err := r.current.advance(); err != nil {
			return nil, err
		}
		r.current = nil
	}
	for _, stream := range r.streams {
		if stream.isValid && (r.current == nil || stream.entry.revision < r.current.entry.revision) {
			r.current = stream
		}
	}
	if r.current == nil {
		return nil, nil
	}
	return &r.current.entry, nil
}
