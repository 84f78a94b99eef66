package mvcc

import (
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// Import stores chunk with its original revisions, and raises the compaction revision to the
// chunk's. It skips a version that is not newer than the key's stored one. It must be the only
// change of its Writer.
func (w *Writer) Import(chunk *Chunk) error {
	if err := w.beginExclusive("Import"); err != nil {
		return err
	}
	return w.finishCall(w.importChunk(chunk))
}

func (w *Writer) importChunk(chunk *Chunk) error {
	w.isImport = true
	current := w.updateState()
	current.compactRevision = max(current.compactRevision, chunk.CompactRevision)
	if err := w.importMarks(chunk.Span, chunk.Marks); err != nil {
		return err
	}
	if err := w.splitBlocks(); err != nil {
		return err
	}
	// In key order, each lookup and each insertion continues from the preceding one.
	sorted := make([]*wire.StoredVersion, len(chunk.Versions))
	for index := range sorted {
		sorted[index] = &chunk.Versions[index]
	}
	slices.SortStableFunc(sorted, func(a, b *wire.StoredVersion) int { return strings.Compare(a.Key, b.Key) })
	for _, source := range sorted {
		previous, err := w.findLatest(source.Key, false, false)
		if err != nil {
			return err
		}
		if version := *source; version.ModRevision > previous.ModRevision {
			w.addVersion(&version, &previous)
			w.logImport(&version.KeyValue, &previous.KeyValue)
		}
	}
	return nil
}
