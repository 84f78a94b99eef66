package objectindex

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// DiscardEntries deletes the oldest closed entries that end below compactRevision, at most limit for each index.
// It reports whether no such entry existed.
func (w *Writer) DiscardEntries(compactRevision domain.Revision, limit int) (isComplete bool, err error) {
	if w.state.lastID == 0 || w.minGarbageEnd >= compactRevision {
		return true, nil
	}
	garbage, err := w.view.OpenIterator(appendGarbagePrefix(nil, w.minGarbageEnd), appendGarbagePrefix(nil, compactRevision))
	if err != nil {
		return false, err
	}
	const prefixSize = 1 + revisionSize
	isComplete, limit = !garbage.First(), limit*max(len(w.state.Indexes), 1)
	for ; garbage.Valid(); garbage.Next() {
		key := garbage.Key()
		if len(key) < prefixSize+termPrefixSize || key[prefixSize] != tableEntries {
			return false, errCorrupt
		}
		if limit--; limit < 0 {
			w.minGarbageEnd = decodeRevision(key[1:])
			return false, nil
		}
		w.batch.Delete(key[prefixSize:])
		w.batch.Delete(key)
	}
	w.minGarbageEnd = compactRevision
	return isComplete, garbage.Error()
}

// ClearSpan accompanies the removal of all versions of span. Entries are ordered by term, so unless span
// contains a whole index, they remain as surplus candidates until PurgeEntries.
func (w *Writer) ClearSpan(span keyspace.Span) {
	for position := range w.state.Indexes {
		indexed := w.state.Indexes[position].Definition.GetSpan()
		cleared := indexed.Intersect(span)
		if cleared.IsEmpty() {
			continue
		}
		index := w.updateIndex(position)
		w.batch.DeleteRange(getTermBounds(index.ID, cleared))
		switch {
		case cleared == indexed:
			w.batch.DeleteRange(getTableBounds(tableEntries, index.ID))
			*index = Index{ID: index.ID, Definition: index.Definition}
		case index.purgePassCount == 0:
			index.purgeSpan, index.purgePassCount = cleared, 1
		default: // The running pass may have skipped entries of cleared.
			index.purgeSpan, index.purgePassCount = index.purgeSpan.Extend(cleared), 2
		}
	}
}

// PurgeEntries examines up to limit entries, and deletes the open ones that ClearSpan has left.
func (w *Writer) PurgeEntries(limit int) error {
	position := slices.IndexFunc(w.state.Indexes, func(index Index) bool { return index.purgePassCount > 0 })
	if position < 0 {
		return nil
	}
	index := w.updateIndex(position)
	entries, err := w.view.OpenIterator(getTableBounds(tableEntries, index.ID))
	if err != nil {
		return err
	}
	for entries.SeekGE(append(appendTablePrefix(nil, tableEntries, index.ID), index.purgeCursor...)); entries.Valid(); entries.Next() {
		if limit--; limit < 0 {
			index.purgeCursor = string(entries.Key()[tablePrefixSize:])
			return nil
		}
		if err := w.purgeEntry(index, entries.Key()); err != nil {
			return err
		}
	}
	index.purgePassCount, index.purgeCursor = index.purgePassCount-1, ""
	return entries.Error()
}

// purgeEntry keeps an entry that the term record confirms, since its key may have returned to the shard.
func (w *Writer) purgeEntry(index *Index, entryKey []byte) error {
	stored, err := decodeEntry(entryKey)
	key := engine.DecodeEscaped(stored.escapedKey)
	if err != nil || stored.end != openEnd || !index.purgeSpan.ContainsKey(key) {
		return err
	}
	latest, err := w.readTerm(index.ID, key)
	if err == nil && latest != (optionalTerm{stored.term, true}) {
		w.batch.Delete(entryKey)
	}
	return err
}
