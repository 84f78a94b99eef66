package mvcc

import (
	"maps"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// logKind selects one of the two change logs. Appended changes arrive in revision order, so they
// are packed and indexed in bulk. Imported changes arrive in any order and take one record each.
type logKind int

const (
	logAppended logKind = iota
	logImported
	logCount
)

var (
	logTables   = [logCount]byte{tableAppendedLog, tableImportedLog}
	indexTables = [logCount]byte{tableAppendedIndex, tableImportedIndex}
)

// maxRecordEntryCount bounds the entries that a reader decodes to reach one indexed change.
const maxRecordEntryCount = 64

// segment is the index of the appended changes above state.indexedThrough, not yet stored.
type segment struct {
	// scopes maps the prefix of a type or namespace to its revisions, ascending.
	scopes        map[string]*[]domain.Revision
	entryCount    int
	firstRevision domain.Revision
	// lastRevision is the last appended revision, also while the segment is empty.
	lastRevision domain.Revision
}

func (s *segment) addChange(scope keyspace.Scope, revision domain.Revision) {
	if s.entryCount == 0 {
		s.firstRevision = revision
	}
	s.entryCount++
	s.lastRevision = revision
	for _, prefix := range [...]string{scope.Type, scope.Namespace} {
		if prefix == "" {
			break
		}
		revisions := s.scopes[prefix]
		if revisions == nil {
			revisions = new([]domain.Revision)
			s.scopes[strings.Clone(prefix)] = revisions
		}
		*revisions = append(*revisions, revision)
	}
}

func (s *Store) loadSegment(v *view) error {
	s.segment = segment{scopes: map[string]*[]domain.Revision{}, lastRevision: s.state.indexedThrough}
	stream, err := v.openLogStream(logAppended, "", s.state.indexedThrough, 0)
	for ; err == nil && stream.isValid; err = stream.advance() {
		s.segment.addChange(s.layout.ParseScope(string(stream.entry.key)), stream.entry.revision)
	}
	return err
}

// appendLogKey appends the key of the record that ends at revision. In the imported log, the user
// key follows.
func appendLogKey(buffer []byte, kind logKind, revision domain.Revision) []byte {
	return appendRevision(append(buffer, logTables[kind]), revision)
}

func appendIndexKey(buffer []byte, kind logKind, scope string, revision domain.Revision) []byte {
	return appendRevision(appendPrefix(buffer, indexTables[kind], scope), revision)
}

// appendLogEntry appends a change to a record whose preceding entry has revision base.
func appendLogEntry(record []byte, base domain.Revision, version, previous *domain.KeyValue) []byte {
	var suffixBuffer [64]byte
	var previousSuffix []byte
	if previous.IsLive() {
		previousSuffix = appendSuffix(suffixBuffer[:0], previous)
	}
	isTombstone := 1
	if version.IsLive() {
		isTombstone = 0
	}
	record = appendUnsigned(appendUnsigned(record, version.ModRevision-base), isTombstone)
	return appendBytes(appendBytes(record, version.Key), previousSuffix)
}

// logAppend adds a change to the open record of the appended log.
func (w *Writer) logAppend(version, previous *domain.KeyValue) {
	s := w.store
	base := s.segment.lastRevision
	if w.recordEntryCount == 0 {
		base, w.record = 0, appendUnsigned(w.record[:0], s.state.generation)
	}
	w.record = appendLogEntry(w.record, base, version, previous)
	w.recordEntryCount++
	s.segment.addChange(s.layout.ParseScope(version.Key), version.ModRevision)
	if s.segment.entryCount >= s.blockKeyCount {
		w.sealSegment()
	} else if w.recordEntryCount == maxRecordEntryCount {
		w.closeRecord()
	}
}

func (w *Writer) closeRecord() {
	if w.recordEntryCount > 0 {
		w.recordEntryCount = 0
		w.key = appendLogKey(w.key[:0], logAppended, w.store.segment.lastRevision)
		w.batch.Set(w.key, w.record)
	}
}

// sealSegment stores one index record per scope of the segment, and the list of these scopes.
func (w *Writer) sealSegment() {
	w.closeRecord()
	s := &w.store.segment
	var directory []byte
	for _, scope := range slices.Sorted(maps.Keys(s.scopes)) {
		w.key, w.value = appendIndexKey(w.key[:0], logAppended, scope, s.lastRevision), w.value[:0]
		var base domain.Revision
		for _, revision := range *s.scopes[scope] {
			w.value, base = appendUnsigned(w.value, revision-base), revision
		}
		w.batch.Set(w.key, w.value)
		directory = appendBytes(directory, scope)
	}
	w.batch.Set(appendRevision([]byte{tableSegments}, s.lastRevision), directory)
	clear(s.scopes)
	s.entryCount = 0
	w.updateState().indexedThrough = s.lastRevision
}

// logImport adds a change to the imported log and its index.
func (w *Writer) logImport(version, previous *domain.KeyValue) {
	current, revision := w.updateState(), version.ModRevision
	current.lastImported = max(current.lastImported, revision)
	current.discardedThrough[logImported] = min(current.discardedThrough[logImported], revision-1)
	w.key = append(appendLogKey(w.key[:0], logImported, revision), version.Key...)
	w.value = appendLogEntry(appendUnsigned(w.value[:0], current.generation), 0, version, previous)
	w.batch.Set(w.key, w.value)
	w.value = appendUnsigned(w.value[:0], revision)
	scope := w.store.layout.ParseScope(version.Key)
	for _, prefix := range [...]string{scope.Type, scope.Namespace} {
		if prefix != "" {
			w.key = appendIndexKey(w.key[:0], logImported, prefix, revision)
			w.batch.Set(w.key, w.value)
		}
	}
}
