package mvcc

import (
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// minGapSeekVersionCount is the size of a chunk from which findNewKeysEnd costs less than the lookups that it may save.
const minGapSeekVersionCount = 8

// Import stores chunk with its original revisions, and raises the compaction revision to the
// chunk's. It skips a version that is not newer than the key's stored one. It must be the only
// change of its Writer.
func (w *Writer) Import(chunk *Chunk) error { return w.ImportWithRecent(chunk, maxRevision) }

// ImportWithRecent is Import for a chunk whose versions above recentAfter have just been written
// to their source. Each of those must be newer than every stored version of its key. They enter
// the cache, which the others do only while it has capacity.
func (w *Writer) ImportWithRecent(chunk *Chunk, recentAfter domain.Revision) error {
	if err := w.beginExclusive("Import"); err != nil {
		return err
	}
	w.isImport, w.recentAfter = true, recentAfter
	return w.finishCall(w.importChunk(chunk))
}

func (w *Writer) importChunk(chunk *Chunk) error {
	current := w.updateState()
	if chunk.IsCompactionScoped {
		current.raiseSpanCompaction(chunk.Span, chunk.CompactRevision)
	} else {
		current.raiseCompaction(max(chunk.CompactRevision, findRevisionAboveWatermarks(chunk.Watermarks)))
	}
	if err := w.watermarks.importWatermarks(chunk.Span, chunk.Watermarks); err != nil {
		return err
	}
	if err := w.splitBlocks(); err != nil {
		return err
	}
	// In key order, each lookup and each insertion continues from the preceding one.
	sorted := make([]*domain.StoredVersion, len(chunk.Versions))
	for index := range sorted {
		sorted[index] = &chunk.Versions[index]
	}
	slices.SortStableFunc(sorted, func(a, b *domain.StoredVersion) int { return strings.Compare(a.Key, b.Key) })
	newKeysEnd, err := w.findNewKeysEnd(sorted)
	if err != nil {
		return err
	}
	for len(sorted) > 0 {
		count := 1
		for count < len(sorted) && sorted[count].Key == sorted[0].Key {
			count++
		}
		if err := w.importKey(sorted[:count], sorted[0].Key < newKeysEnd); err != nil {
			return err
		}
		sorted = sorted[count:]
	}
	return nil
}

// findNewKeysEnd returns a key below which no key of sorted has a stored version. The chunks of a move or a restore
// fill a gap, so this one seek replaces nearly all of their lookups.
func (w *Writer) findNewKeysEnd(sorted []*domain.StoredVersion) (string, error) {
	if len(sorted) < minGapSeekVersionCount {
		return "", nil
	}
	span := keyspace.Span{Start: sorted[0].Key, End: keyspace.NewKeySpan(sorted[len(sorted)-1].Key).End}
	versions, err := w.view.openVersions(newSpanRange(tableVersions, span))
	if err != nil {
		return "", err
	}
	if !versions.First() {
		return span.End, versions.Error()
	}
	first, err := versions.readMetadata(versions.getUserKey())
	return first.Key, err
}

// importKey adds the versions of one key, which are in ascending order. If isNew, the key has no stored version.
func (w *Writer) importKey(versions []*domain.StoredVersion, isNew bool) (err error) {
	var stored latestVersion
	isRecent := versions[0].ModRevision > w.recentAfter
	w.hasHistory = w.hasHistory || !isRecent
	// A recent creation replaces no live version, and a tombstone's revision is of no use to it.
	if !isNew && (!isRecent || versions[0].CreateRevision != versions[0].ModRevision) {
		if stored, _, err = w.findLatest(versions[0].Key, isRecent); err != nil {
			return err
		}
	}
	previous := stored
	for _, source := range versions {
		if version := *source; version.ModRevision > previous.ModRevision {
			w.addVersion(&version, &previous)
			w.changeLog.logImport(&version.KeyValue, &previous.KeyValue)
			previous = latestVersion{version.KeyValue, len(version.Value)}
		}
	}
	if previous.ModRevision != stored.ModRevision {
		w.deadlines.indexDeadline(&previous.KeyValue, &stored.KeyValue)
	}
	return nil
}

// ReplaceDeadlines gives the latest version of each key in updates the Deadline and Request of that update, if it
// has the same ModRevision, a deadline and a lower Request.Number. It stops once it has rewritten maxBytes of values.
// It must be the only change of its Writer.
func (w *Writer) ReplaceDeadlines(updates []domain.StoredVersion, maxBytes int) (isComplete bool, err error) {
	if err := w.beginExclusive("ReplaceDeadlines"); err != nil {
		return false, err
	}
	w.isImport, w.recentAfter = true, maxRevision
	for ; len(updates) > 0 && maxBytes > 0; updates = updates[1:] {
		byteCount, err := w.replaceDeadline(&updates[0])
		if err != nil {
			return false, w.finishCall(err)
		}
		maxBytes -= byteCount
	}
	return len(updates) == 0, nil
}

func (w *Writer) replaceDeadline(update *domain.StoredVersion) (byteCount int, err error) {
	if _, isPending := w.latest[update.Key]; isPending || update.Deadline == 0 {
		return 0, nil
	}
	versions, err := w.view.seekLatest(update.Key)
	if versions == nil {
		return 0, err
	}
	stored, err := versions.readVersion(update.Key)
	if err != nil || stored.ModRevision != update.ModRevision || stored.Deadline == 0 || stored.Request.Number >= update.Request.Number {
		return 0, err
	}
	replacement := stored
	replacement.Value, replacement.Deadline, replacement.Request = slices.Clone(stored.Value), update.Deadline, update.Request
	// The deadline is part of the record's key. No change log entry holds that key, because the version is the latest.
	w.batch.Delete(EncodeRecordKey(&stored.KeyValue))
	w.addVersion(&replacement, &latestVersion{stored.KeyValue, len(stored.Value)})
	w.deadlines.indexDeadline(&replacement.KeyValue, &stored.KeyValue)
	return len(stored.Value), nil
}
