package mvcc

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

// OpenIterator implements objectindex.View.
func (v *view) OpenIterator(lower, upper []byte) (*engine.Iterator, error) {
	return v.openIterator(keyRange{lower, upper})
}

// GetIndexState returns the object indexes as of the last Commit. It does no I/O.
func (s *Store) GetIndexState() *objectindex.State { return s.indexes.GetState() }

// SetIndexes calls objectindex.Writer.SetDefinitions. It must be the only change of its Writer.
func (w *Writer) SetIndexes(definitions *objectindex.Definitions) error {
	if err := w.beginExclusive("SetIndexes"); err != nil {
		return err
	}
	w.store.indexes.SetDefinitions(definitions)
	return nil
}

// BackfillIndex applies step. It must be the only change of its Writer.
func (w *Writer) BackfillIndex(step *objectindex.BackfillStep) error {
	if err := w.beginExclusive("BackfillIndex"); err != nil {
		return err
	}
	getLatest := func(key string) (domain.KeyValue, error) { return w.GetLatest(key, false) }
	return w.finishCall(w.store.indexes.ApplyBackfillStep(step, getLatest, w.store.getLastRevision()))
}

// PurgeIndexes calls objectindex.Writer.PurgeEntries. It must be the only change of its Writer.
func (w *Writer) PurgeIndexes(limit int) error {
	if err := w.beginExclusive("PurgeIndexes"); err != nil {
		return err
	}
	return w.finishCall(w.store.indexes.PurgeEntries(limit))
}

// GetHintedScanCounts returns the numbers since Open of the scans and reads of changes that have used an index, and of the
// scans with a hint that have not.
func (s *Store) GetHintedScanCounts() (indexedCount, unindexedCount uint64) {
	return s.indexedScanCount.Load(), s.unindexedScanCount.Load()
}
