package mvcc

import "github.com/rovana-cloud/kshard/internal/base/keyspace"

// Clear removes the versions, changes, deadlines and watermarks of span, so that the span can be
// imported again. Its cost does not depend on the number of keys: the log entries of the span
// become void at once, and Discard deletes them later. It must be the only change of its Writer.
func (w *Writer) Clear(span keyspace.Span) error {
	if err := w.beginExclusive("Clear"); err != nil || span.IsEmpty() {
		return err
	}
	return w.finishCall(w.clearSpan(span))
}

// Reset is Clear for all keys, and also sets the compaction revision to zero, so that the history of a later import is complete
// at any revision. The caller must raise it again before it serves clients. It must be the only change of its Writer.
func (w *Writer) Reset() error {
	if err := w.Clear(keyspace.Span{}); err != nil {
		return err
	}
	current := w.updateState()
	current.compactRevision, current.spanCompactions = 0, nil
	if w.clearedSpan != nil {
		return nil
	}
	// The blocks may still count keys whose versions are discarded.
	w.clearedSpan = &keyspace.Span{}
	return w.finishCall(w.clearBlocks(keyspace.Span{}))
}

func (w *Writer) clearSpan(span keyspace.Span) error {
	if err := w.watermarks.clearWatermarks(span); err != nil {
		return err
	}
	keys := newSpanRange(tableVersions, span)
	versions, err := w.view.openVersions(keys)
	if err != nil || !versions.First() {
		// Every log entry that is not void has its version, so nothing else refers to the span.
		return err
	}
	w.clearedSpan = &span
	w.deleteRange(keys)
	w.store.indexes.ClearSpan(span)
	current := w.updateState()
	current.generation++
	current.clears = append(current.clears, clearedSpan{span, current.generation, w.store.getLastRevision()})

	deadlineCount := w.store.blocks.deadlineCount
	if err := w.clearBlocks(span); err != nil || w.store.blocks.deadlineCount == deadlineCount {
		return err
	}
	return w.deadlines.clearDeadlines(span)
}

// clearBlocks replaces the blocks that overlap span with an empty one and their remainders.
func (w *Writer) clearBlocks(span keyspace.Span) error {
	d := &w.store.blocks
	low, high := d.findIndex(span.Start), len(d.list)
	if span.End != "" {
		high = d.findIndex(span.End) + 1
	}
	covered := keyspace.Span{Start: d.list[low].start, End: d.getSpan(high - 1).End}
	replacements := []*block{{start: span.Start}}
	for _, remainder := range covered.Subtract(span) {
		blocks, err := w.buildBlocks(remainder)
		if err != nil {
			return err
		}
		if remainder.Start < span.Start {
			replacements = append(blocks, replacements...)
		} else {
			replacements = append(replacements, blocks...)
		}
	}
	for _, b := range d.list[low:high] {
		w.batch.Delete(appendBlockKey(nil, b.start))
	}
	w.deleteRange(newSpanRange(tableCountPages, covered))
	w.replaceBlocks(low, high, replacements)
	return nil
}

func (w *storeChange) deleteRange(keys keyRange) { w.batch.DeleteRange(keys.lower, keys.upper) }
