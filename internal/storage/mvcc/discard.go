package mvcc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Discard raises the compaction revision to at least compactRevision, and does one step of garbage
// collection that covers about limit changes. Repeat it until isComplete. elapsed is the shard's
// replicated clock. It must be the only change of its Writer.
func (w *Writer) Discard(compactRevision domain.Revision, limit int, elapsed time.Duration) (isComplete bool, err error) {
	if err := w.beginExclusive("Discard"); err != nil {
		return false, err
	}
	w.updateState().raiseCompaction(compactRevision)
	if w.watermarks.tracksUntypedKeys {
		w.store.state.rootWatermark.startUntypedBounds()
	}
	areIndexesComplete, err := w.store.indexes.DiscardEntries(w.store.state.compactRevision, max(limit, 1))
	if err == nil {
		isComplete, err = w.collectGarbage(max(limit, 1), elapsed)
	}
	return isComplete && areIndexesComplete, w.finishCall(err)
}

// HasImportedChanges reports whether the imported log has a change that Discard has not deleted.
func (w *Writer) HasImportedChanges() bool {
	return w.store.state.discardedThrough[logImported] < w.store.state.lastImported
}

// CompactImportedLog frees the disk space of the discarded imported changes. Pebble does not do that
// after the last of them, since no later write overlaps their files.
func (s *Store) CompactImportedLog() error {
	err := s.db.Compact(context.Background(), []byte{tableImportedIndex}, []byte{tableImportedLog + 1})
	if errors.Is(err, engine.ErrNoSpace) {
		return nil // A node that is near full repeats the compaction of its databases.
	}
	return err
}

// collectGarbage runs the first phase that has work, since a phase cannot read another's batch.
func (w *Writer) collectGarbage(limit int, elapsed time.Duration) (isComplete bool, err error) {
	current, open := &w.store.state, &w.store.segment
	if len(open.revisions) > 0 && open.revisions[0] < current.compactRevision {
		// Open rebuilds the segment from its log records, so they must outlive it.
		w.changeLog.sealSegment()
		return false, nil
	}
	if count, err := w.discardChanges(limit, elapsed); count > 0 || err != nil {
		return false, err
	}
	current.clears = slices.DeleteFunc(current.clears, func(cleared clearedSpan) bool {
		return cleared.lastRevision < current.compactRevision
	})
	if isComplete, err := w.trimBlocks(limit); !isComplete || err != nil {
		return false, err
	}
	return true, w.watermarks.foldWatermarks(limit, elapsed)
}

// discardChanges deletes the oldest changes below the compaction revision, in revision order and
// in whole revisions, together with the versions that they replaced. It reads no version.
func (w *Writer) discardChanges(limit int, elapsed time.Duration) (count int, err error) {
	current := &w.store.state
	reader, err := w.view.openLog(current, "", 0)
	if err != nil {
		return 0, err
	}
	appendedBefore, markBound := current.discardedThrough[logAppended], current.rootWatermark.Highest
	highest := make(map[string]domain.Revision, min(limit, defaultBlockKeyCount))
	for lastRevision := domain.Revision(0); ; count++ {
		entry, err := reader.readEntry()
		if err != nil {
			return 0, err
		}
		if entry == nil || entry.revision >= current.compactRevision || (count >= limit && entry.revision > lastRevision) {
			break
		}
		lastRevision = entry.revision
		key, stream := string(entry.key), reader.current
		scope := w.store.layout.ParseScope(key)
		current.discardedThrough[stream.kind] = entry.revision
		if !stream.record.hasMore() {
			w.batch.Delete(stream.records.Key())
		}
		for _, prefix := range [...]string{scope.Type, scope.Namespace} {
			if prefix != "" && stream.kind == logImported {
				w.key = appendIndexKey(w.key[:0], logImported, prefix, entry.revision)
				w.batch.Delete(w.key)
			}
		}
		if current.isInvalidated(entry) {
			continue
		}
		w.discardVersions(key, entry)
		current.rootWatermark.Highest = max(current.rootWatermark.Highest, entry.revision)
		if scope.Type != "" {
			highest[getNarrowestPrefix(scope)] = entry.revision
		} else {
			current.rootWatermark.raiseUntypedBounds(w.store.layout, keyspace.NewKeySpan(key), &DiscardWatermark{Highest: entry.revision})
		}
	}
	if err := w.discardSegments(appendedBefore, current.discardedThrough[logAppended]); err != nil {
		return 0, err
	}
	return count, w.watermarks.raiseWatermarks(highest, markBound, elapsed)
}

func (w *Writer) discardVersions(key string, entry *logEntry) {
	if len(entry.previousSuffix) > 0 {
		w.key = append(appendPrefix(w.key[:0], tableVersions, key), entry.previousSuffix...)
		w.batch.Delete(w.key)
	}
	if entry.isTombstone {
		w.key = appendRecordKey(w.key[:0], &domain.KeyValue{Key: key, ModRevision: entry.revision, HasKeyChecksum: entry.hasKeyChecksum})
		w.batch.Delete(w.key)
	}
}

// discardSegments deletes the index records of the segments that end in (after, through].
func (w *Writer) discardSegments(after, through domain.Revision) error {
	if through < w.store.nextSegmentEnd {
		return nil
	}
	keys := newTableRange(tableSegments)
	keys.lower = appendRevision(keys.lower, after+1)
	return w.view.visitRecords(keys, func(key, value []byte) (bool, error) {
		if w.store.nextSegmentEnd = decodeTrailingRevision(key); w.store.nextSegmentEnd > through {
			return false, nil
		}
		scopes := decoder{data: value}
		for scopes.hasMore() {
			w.key = appendIndexKey(w.key[:0], logAppended, string(scopes.readBytes()), decodeTrailingRevision(key))
			w.batch.Delete(w.key)
		}
		w.batch.Delete(key)
		return true, scopes.err
	})
}
