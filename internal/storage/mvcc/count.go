package mvcc

import (
	"bytes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// visitBlocks partitions span, in order, into whole blocks and at most two edges. visitBlock gets
// the bounds and the record of a block, which are valid only during the call.
func (v *view) visitBlocks(span keyspace.Span, visitBlock func(start, end, record []byte) error,
	visitEdge func(keyspace.Span) error) error {
	if span.IsEmpty() {
		return nil
	}
	keys := keyRange{appendBlockKey(nil, span.Start), []byte{tableBlocks + 1}}
	if span.End != "" {
		// A block that starts at span.End shows that its predecessor is whole.
		keys.upper = append(appendBlockKey(nil, span.End), 0)
	}
	var start, record []byte
	hasBlock := false
	err := v.visitRecords(keys, func(key, value []byte) (_ bool, err error) {
		if hasBlock {
			err = visitBlock(start, key[1:], record)
		} else if string(key[1:]) != span.Start {
			err = visitEdge(keyspace.Span{Start: span.Start, End: string(key[1:])})
		}
		start, record, hasBlock = append(start[:0], key[1:]...), append(record[:0], value...), true
		return true, err
	})
	switch {
	case err != nil:
		return err
	case !hasBlock:
		return visitEdge(span)
	case span.End == "":
		return visitBlock(start, nil, record)
	case string(start) == span.End:
		return nil
	default:
		return visitEdge(keyspace.Span{Start: string(start), End: span.End})
	}
}

// widenSpan extends span to the nearest stored key on each side. The result has the same keys, and
// no edge where a block holds keys of span only, as at the ends of a shard's part of a type.
func (v *view) widenSpan(span keyspace.Span) (widened keyspace.Span, err error) {
	versions, err := v.openVersions(newTableRange(tableVersions))
	if err != nil {
		return span, err
	}
	keys := newSpanRange(tableVersions, span)
	if versions.SeekLT(keys.lower) {
		widened.Start = versions.getUserKey() + "\x00"
	} else if err := versions.Error(); err != nil {
		return span, err
	}
	if versions.SeekGE(keys.upper) {
		widened.End = versions.getUserKey()
	}
	return widened, versions.Error()
}

// countKeys returns the number of keys of span that are live at a retained revision.
func (s *Store) countKeys(v *view, edges *edgeCounts, span keyspace.Span, revision domain.Revision) (count int64, err error) {
	if span.IsEmpty() {
		return 0, nil
	}
	// span must not be widened here: an import or a Clear next to it may separate v from summaries.
	count, covered, found := s.summaries.sumBlocks(span, revision)
	// A compaction after v was opened may have dropped deltas from the summaries.
	if !found || revision < s.GetCompactRevision() {
		return s.countEdge(v, edges, span, revision)
	}
	for _, edge := range span.Subtract(covered) {
		edgeCount, err := s.countEdge(v, edges, edge, revision)
		if err != nil {
			return 0, err
		}
		count += edgeCount
	}
	return count, nil
}

// countStoredKeys is countKeys from the stored records alone.
func (v *view) countStoredKeys(span keyspace.Span, revision domain.Revision) (count int64, err error) {
	if span, err = v.widenSpan(span); err != nil {
		return 0, err
	}
	counter := blockCounter{view: v, revision: revision}
	err = v.visitBlocks(span, func(start, _, record []byte) error {
		blockCount, err := counter.countKeys(start, record)
		count += blockCount
		return err
	}, func(edge keyspace.Span) error {
		versions, err := v.openVersions(newSpanRange(tableVersions, edge))
		if err != nil {
			return err
		}
		for versions.First(); versions.skipToLive(revision); versions.NextPrefix() {
			count++
		}
		return versions.Error()
	})
	return count, err
}

// blockCounter computes the key counts of blocks at a retained revision.
type blockCounter struct {
	view     *view
	revision domain.Revision
	pages    pageReader
	decoded  block
}

func (c *blockCounter) countKeys(start, record []byte) (int64, error) {
	b := &c.decoded
	if err := b.decodeRecord(record, c.revision); err != nil {
		return 0, err
	}
	count := b.liveCount - sumDeltasAbove(b.recent, c.revision)
	if b.newestPage <= c.revision {
		return count, nil
	}
	sum, err := c.pages.readSum(c.view, string(start), c.revision)
	return count - (b.pagedSum - sum), err
}

// pageReader reads count pages through one iterator.
type pageReader struct {
	iterator *engine.Iterator
	key      []byte
}

// readSum returns the running sum of the paged deltas through revision, for a block that has a
// page above revision.
func (r *pageReader) readSum(v *view, start string, revision domain.Revision) (sum int64, err error) {
	if r.iterator == nil {
		if r.iterator, err = v.openIterator(newTableRange(tableCountPages)); err != nil {
			return 0, err
		}
	}
	r.key = appendPageKey(r.key[:0], start, revision+1)
	if !r.iterator.SeekGE(r.key) || !bytes.HasPrefix(r.iterator.Key(), r.key[:len(r.key)-revisionSize]) {
		return 0, errCorrupt
	}
	record, err := r.iterator.ValueAndErr()
	if err != nil {
		return 0, err
	}
	fields := decoder{data: record}
	sum = fields.readSigned()
	for current := domain.Revision(0); fields.hasMore(); sum += fields.readSigned() {
		if current += domain.Revision(fields.readSigned()); current > revision {
			break
		}
	}
	return sum, fields.err
}

// ListBlocks returns the latest size distribution of span, in key order. The first block starts at
// span.Start. KeyCount is exact and ByteCount is within 13%.
func (s *Store) ListBlocks(span keyspace.Span) (blocks []wire.Block, err error) {
	v := view{db: s.db}
	defer v.close(&err)
	err = v.visitBlocks(span, func(start, _, record []byte) error {
		var b block
		err := b.decodeRecord(record, maxRevision)
		blocks = append(blocks, wire.Block{Start: string(start), KeyCount: b.liveCount, ByteCount: b.byteCount})
		return err
	}, func(edge keyspace.Span) error {
		versions, err := v.openVersions(newSpanRange(tableVersions, edge))
		if err != nil {
			return err
		}
		b := wire.Block{Start: edge.Start}
		for versions.First(); versions.skipToLive(maxRevision); versions.NextPrefix() {
			b.KeyCount++
			b.ByteCount += roundSize(len(versions.getUserKey()) + versions.getValueSize())
		}
		blocks = append(blocks, b)
		return versions.Error()
	})
	return blocks, err
}
