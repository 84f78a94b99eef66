package mvcc

import (
	"maps"
	"slices"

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

// maxSegmentScopeBytes bounds the memory of a segment with long namespaces or types.
const maxSegmentScopeBytes = 512 << 10

// segment is the index of the appended changes above state.indexedThrough, not yet stored.
type segment struct {
	// scopes and revisions have the narrowest scope and the revision of each change.
	scopes    packedStrings
	revisions []domain.Revision
	// lastRevision is the last appended revision, also while the segment is empty.
	lastRevision domain.Revision
}

func (s *segment) addChange(scope keyspace.Scope, revision domain.Revision) {
	s.scopes.addString(getNarrowestPrefix(scope))
	s.revisions, s.lastRevision = append(s.revisions, revision), revision
}

// scopeRecord is the index record of one scope. Its last revision is the base of the next one.
type scopeRecord struct {
	value        []byte
	lastRevision domain.Revision
}

// buildRecords groups the changes by scope. Doing that for each change would miss the CPU caches several times.
// The keys of the result are valid until the next change.
func (s *segment) buildRecords(layout keyspace.Layout) map[string]scopeRecord {
	records := make(map[string]scopeRecord, len(s.revisions)/2)
	for index, revision := range s.revisions {
		scope := layout.ParseScope(s.scopes.getString(index))
		for _, prefix := range [...]string{scope.Type, scope.Namespace} {
			if record := records[prefix]; prefix != "" {
				records[prefix] = scopeRecord{appendUnsigned(record.value, revision-record.lastRevision), revision}
			}
		}
	}
	return records
}

func (s *Store) loadSegment(v *view) error {
	s.segment = segment{lastRevision: s.state.indexedThrough}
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
	var keyBuffer [256]byte
	var previousSuffix []byte
	if previous.IsLive() {
		previousKey := appendRecordKey(keyBuffer[:0], previous)
		previousSuffix = previousKey[splitKey(previousKey):]
	}
	kind := changeTombstone
	if version.IsLive() {
		kind = changePut
	} else if version.HasKeyChecksum {
		kind = changeCheckedTombstone
	}
	record = appendUnsigned(appendUnsigned(record, version.ModRevision-base), kind)
	return appendBytes(appendBytes(record, version.Key), previousSuffix)
}

// changeLogWriter is the part of a Writer that adds to the change logs.
type changeLogWriter struct {
	*storeChange
	// recordEntryCount is the number of changes in the open record.
	recordEntryCount int
}

// logAppend adds a change to the open record of the appended log.
func (w *changeLogWriter) logAppend(version, previous *domain.KeyValue, boundsBytes bool) {
	s := w.store
	base := s.segment.lastRevision
	if w.recordEntryCount == 0 {
		base, w.record = 0, appendUnsigned(w.record[:0], s.state.generation)
	}
	w.record = appendLogEntry(w.record, base, version, previous)
	w.recordEntryCount++
	s.segment.addChange(s.layout.ParseScope(version.Key), version.ModRevision)
	if len(s.segment.revisions) >= s.blockKeyCount || boundsBytes && len(s.segment.scopes.data) >= maxSegmentScopeBytes {
		w.sealSegment()
	} else if w.recordEntryCount == maxRecordEntryCount {
		w.closeRecord()
	}
}

func (w *changeLogWriter) closeRecord() {
	if w.recordEntryCount > 0 {
		w.recordEntryCount = 0
		w.key = appendLogKey(w.key[:0], logAppended, w.store.segment.lastRevision)
		w.batch.Set(w.key, w.record)
	}
}

// sealSegment stores one index record per scope of the segment, and the list of these scopes.
func (w *changeLogWriter) sealSegment() {
	w.closeRecord()
	s := &w.store.segment
	var directory []byte
	records := s.buildRecords(w.store.layout)
	for _, scope := range slices.Sorted(maps.Keys(records)) {
		w.key = appendIndexKey(w.key[:0], logAppended, scope, s.lastRevision)
		w.batch.Set(w.key, records[scope].value)
		directory = appendBytes(directory, scope)
	}
	w.batch.Set(appendRevision([]byte{tableSegments}, s.lastRevision), directory)
	s.scopes.clearStrings()
	s.revisions = s.revisions[:0]
	w.updateState().indexedThrough = s.lastRevision
}

// logImport adds a change to the imported log and its index.
func (w *changeLogWriter) logImport(version, previous *domain.KeyValue) {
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
