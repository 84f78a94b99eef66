package mvcc

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxPageDeltaCount is the number of deltas in a count page.
const maxPageDeltaCount = 32

// blockDirectory is the writer's copy of tableBlocks. Readers use the stored records and
// blockSummaries.
type blockDirectory struct {
	// list is in key order and covers the key space: list[0].start is empty.
	list  []*block
	dirty []*block
	// starts is derived from list by indexStarts.
	starts packedStrings
	// hasNewBoundaries is true from a change of list until its publication.
	hasNewBoundaries bool
	// hasOversized is false only if no block's storedCount exceeds the limit. A Writer cannot read
	// its own batch, so the next one splits.
	hasOversized  bool
	deadlineCount int64
}

func (d *blockDirectory) findIndex(key string) int {
	return sort.Search(len(d.list), func(index int) bool { return d.starts.getString(index) > key }) - 1
}

// indexStarts must follow each change of list.
func (d *blockDirectory) indexStarts() {
	d.starts.clearStrings()
	for index, b := range d.list {
		b.index = index
		d.starts.addString(b.start)
	}
	d.hasNewBoundaries = true
}

func (d *blockDirectory) getSpan(index int) keyspace.Span {
	span := keyspace.Span{Start: d.list[index].start}
	if index+1 < len(d.list) {
		span.End = d.list[index+1].start
	}
	return span
}

func (d *blockDirectory) markDirty(b *block) {
	if !b.isDirty {
		b.isDirty = true
		d.dirty = append(d.dirty, b)
	}
}

func (s *Store) loadBlocks(v *view) error {
	d := &s.blocks
	d.hasOversized = true
	err := v.visitRecords(newTableRange(tableBlocks), func(key, value []byte) (bool, error) {
		b := &block{start: string(key[1:])}
		d.list = append(d.list, b)
		err := b.decodeRecord(value, 0)
		d.deadlineCount += b.deadlineCount
		return true, err
	})
	if len(d.list) == 0 || d.list[0].start != "" {
		d.list = slices.Insert(d.list, 0, &block{})
	}
	d.indexStarts()
	return err
}

// countChange updates the block of a new version. previous is the key's latest version before it.
func (w *Writer) countChange(version *domain.KeyValue, previous *latestVersion) {
	size, previousSize := len(version.Key)+len(version.Value), len(version.Key)+previous.valueSize
	hasDeadline, hadDeadline := version.Deadline != 0, previous.Deadline != 0
	if version.IsLive() == previous.IsLive() && hasDeadline == hadDeadline && roundSize(size) == roundSize(previousSize) {
		return
	}
	d := &w.store.blocks
	b := d.list[d.findIndex(version.Key)]
	d.markDirty(b)
	liveCount, deadlineCount := b.liveCount, b.deadlineCount
	if previous.IsLive() {
		b.addKey(-1, previousSize, hadDeadline)
	}
	if version.IsLive() {
		b.addKey(1, size, hasDeadline)
	}
	d.deadlineCount += b.deadlineCount - deadlineCount
	amount := b.liveCount - liveCount
	if amount != 0 && version.ModRevision > w.store.state.compactRevision {
		b.addDelta(version.ModRevision, amount)
	}
	if amount > 0 {
		b.storedCount++
		d.hasOversized = d.hasOversized || b.storedCount > int64(w.store.blockKeyCount)
	}
}

// splitBlocks rebuilds the oversized blocks. It must precede the Writer's other changes.
func (w *Writer) splitBlocks() error {
	d := &w.store.blocks
	if !d.hasOversized {
		return nil
	}
	d.hasOversized = false
	for index := len(d.list) - 1; index >= 0; index-- {
		if d.list[index].storedCount <= int64(w.store.blockKeyCount) {
			continue
		}
		if w.CountsRecreations && d.getSpan(index).IsSingleKey() {
			d.hasOversized = true
			continue
		}
		parts, err := w.buildBlocks(d.getSpan(index))
		if err != nil {
			return err
		}
		if _, err := w.deletePages(d.list[index], maxRevision, nil); err != nil {
			return err
		}
		w.replaceBlocks(index, index+1, parts)
	}
	return nil
}

// replaceBlocks replaces list[low:high], which must not be dirty. The caller deletes their pages,
// and the records of those that no replacement overwrites.
func (w *Writer) replaceBlocks(low, high int, replacements []*block) {
	d := &w.store.blocks
	for _, b := range d.list[low:high] {
		d.deadlineCount -= b.deadlineCount
	}
	for _, b := range replacements {
		d.deadlineCount += b.deadlineCount
		d.markDirty(b)
	}
	d.list = slices.Replace(d.list, low, high, replacements...)
	d.indexStarts()
}

// deletePages deletes the stored pages of b that end at or below through, and appends their deltas
// to deltas.
func (w *Writer) deletePages(b *block, through domain.Revision, deltas []countDelta) ([]countDelta, error) {
	if b.oldestPage == 0 {
		return deltas, nil
	}
	keys := newNameRange(tableCountPages, b.start)
	keys.lower = appendPageKey(nil, b.start, b.oldestPage)
	b.oldestPage = 0
	err := w.view.visitRecords(keys, func(key, value []byte) (bool, error) {
		if last := decodeTrailingRevision(key); last > through {
			b.oldestPage = last
			return false, nil
		}
		fields := decoder{data: value}
		fields.readSigned()
		deltas = fields.readDeltas(deltas)
		w.batch.Delete(key)
		return true, fields.err
	})
	if b.oldestPage == 0 {
		b.newestPage, b.pagedSum = 0, 0
	}
	return deltas, err
}

// writePages moves the recent deltas of b to pages.
func (w *Writer) writePages(b *block, pageSize int) (err error) {
	compactRevision := w.store.state.compactRevision
	deltas := normalizeDeltas(slices.Clone(b.recent), compactRevision)
	if len(deltas) > 0 && deltas[0].revision <= b.newestPage {
		if deltas, err = w.deletePages(b, maxRevision, deltas); err != nil {
			return err
		}
		deltas = normalizeDeltas(deltas, compactRevision)
	}
	b.recent = nil
	for page := range slices.Chunk(deltas, pageSize) {
		b.newestPage = page[len(page)-1].revision
		if b.oldestPage == 0 {
			b.oldestPage = b.newestPage
		}
		w.key = appendPageKey(w.key[:0], b.start, b.newestPage)
		w.value = appendDeltas(binary.AppendVarint(w.value[:0], b.pagedSum), page)
		w.batch.Set(w.key, w.value)
		for _, delta := range page {
			b.pagedSum += delta.amount
		}
	}
	return nil
}

func appendBlockKey(buffer []byte, start string) []byte {
	return append(append(buffer, tableBlocks), start...)
}

// shouldDeferPages reports whether b is receiving imported history. That arrives in key order, so
// paging it would rewrite all pages of b for every chunk.
func (w *Writer) shouldDeferPages(b *block) bool {
	return w.hasHistory && len(b.recent) < 2*w.store.blockKeyCount &&
		slices.ContainsFunc(b.recent, func(delta countDelta) bool { return delta.revision <= b.newestPage })
}

// writeBlocks adds the dirty blocks to the batch.
func (w *Writer) writeBlocks() error {
	d := &w.store.blocks
	pageSize := min(maxPageDeltaCount, w.store.blockKeyCount)
	for _, b := range d.dirty {
		if len(b.recent) >= pageSize && !w.shouldDeferPages(b) {
			if err := w.writePages(b, pageSize); err != nil {
				return err
			}
		}
		w.key, w.value = appendBlockKey(w.key[:0], b.start), b.appendRecord(w.value[:0])
		w.batch.Set(w.key, w.value)
		b.isDirty = false
	}
	return nil
}

// publishBlocks passes the blocks that writeBlocks has written to readers.
func (s *Store) publishBlocks() {
	d := &s.blocks
	if len(d.dirty) > 0 {
		s.summaries.publishBlocks(d)
		clear(d.dirty)
		d.dirty = d.dirty[:0]
	}
}

// trimBlocks deletes compacted count pages and joins small neighbors without history. It requires
// that all changes below the compaction revision are discarded, and reports whether it finished
// within limit.
func (w *Writer) trimBlocks(limit int) (isComplete bool, err error) {
	d, compactRevision := &w.store.blocks, w.store.state.compactRevision
	defer d.indexStarts()
	kept := d.list[:0]
	for index, b := range d.list {
		if limit <= 0 {
			d.list = append(kept, d.list[index:]...)
			return false, nil
		}
		if b.oldestPage != 0 && b.oldestPage <= compactRevision {
			deltas, err := w.deletePages(b, compactRevision, nil)
			if err != nil {
				return false, err
			}
			limit -= 1 + len(deltas)/maxPageDeltaCount
			d.markDirty(b)
		}
		if b.lastChanged != 0 && b.lastChanged < compactRevision {
			b.lastChanged, b.recent, b.storedCount = 0, nil, b.liveCount
			limit--
			d.markDirty(b)
		}
		if last := len(kept) - 1; last >= 0 && b.lastChanged == 0 && !b.isDirty &&
			kept[last].storedCount+b.liveCount <= int64(w.store.blockKeyCount/2) {
			// The count of b is the same at every retained revision, so no delta changes.
			left := kept[last]
			left.liveCount += b.liveCount
			left.storedCount += b.liveCount
			left.byteCount += b.byteCount
			left.deadlineCount += b.deadlineCount
			d.markDirty(left)
			w.batch.Delete(appendBlockKey(nil, b.start))
			limit--
			continue
		}
		kept = append(kept, b)
	}
	d.list = kept
	return len(d.dirty) == 0, nil
}
