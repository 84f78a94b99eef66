package mvcc

import (
	"cmp"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Chunk is a part of the contents of a span. A restore needs to set only Versions.
type Chunk struct {
	// Versions are in any order across keys, and ascending per key.
	Versions []domain.StoredVersion
	// Span is the exported span, which Watermarks describe.
	Span            keyspace.Span
	Watermarks      []DiscardWatermark
	CompactRevision domain.Revision
	// IsCompactionScoped limits the effect of CompactRevision to Span, so that the other keys of the
	// importing store keep their history.
	IsCompactionScoped bool
}

// Code implements codec.Coder.
func (m *Chunk) Code(c *codec.Codec) {
	codeFormatVersion(c)
	codec.CodeList(c, &m.Versions, (*domain.StoredVersion).Code)
	c.CodeSpan(&m.Span)
	codec.CodeList(c, &m.Watermarks, (*DiscardWatermark).Code)
	codec.CodeInt(c, &m.CompactRevision)
	if c.RequireVersion(codec.Version3, m.IsCompactionScoped) {
		c.CodeBool(&m.IsCompactionScoped)
	}
}

// Export returns the next chunk of the retained versions of span at or below through, and of its
// watermarks. A nil cursor starts, and a nil next ends. The cursor is valid on any replica while
// discarding is suspended. A chunk may be empty, and may exceed maxBytes by one item.
//
// through may rise between calls if the caller exports the changes of GetExportedSpan up to the new
// value first.
func (s *Store) Export(span keyspace.Span, cursor []byte, through domain.Revision, maxBytes int) (chunk *Chunk, next []byte, err error) {
	v := view{db: s.db}
	defer v.close(&err)
	stored, err := v.readState()
	if err != nil {
		return nil, nil, err
	}
	chunk = &Chunk{Span: span, CompactRevision: stored.getCompaction().findRevision(span.Overlaps)}
	switch {
	case span.IsEmpty():
	case len(cursor) == 0:
		chunk.Watermarks = []DiscardWatermark{stored.rootWatermark}
		next, err = exportWatermarks(&v, chunk, cmp.Or(s.layout.ParseScope(span.Start).Type, span.Start), maxBytes)
	case cursor[0] == tableWatermarks:
		next, err = exportWatermarks(&v, chunk, string(cursor[1:]), maxBytes)
	case IsVersionCursor(cursor):
		next, err = exportVersions(&v, chunk, cursor, through, maxBytes)
	default:
		err = fmt.Errorf("export cursor %q did not come from Export", cursor)
	}
	return chunk, next, err
}

// IsVersionCursor reports whether Export continues from cursor with versions, in descending order of EncodeRecordKey.
func IsVersionCursor(cursor []byte) bool { return len(cursor) > 0 && cursor[0] >= tableVersions }

// GetExportedSpan returns the part of span that Export does not visit from cursor on. isFound is
// false if that part is empty.
func GetExportedSpan(span keyspace.Span, cursor []byte) (exported keyspace.Span, isFound bool) {
	if len(cursor) == 0 || cursor[0] != tableVersions {
		return exported, false
	}
	prefix := cursor[:splitKey(cursor)]
	exported = keyspace.Span{Start: decodePrefix(prefix), End: span.End}
	if len(prefix) < len(cursor) {
		// The newer versions of the cursor's key are still to be visited.
		exported.Start = keyspace.NewKeySpan(exported.Start).End
	}
	return exported, !exported.IsEmpty()
}

func exportWatermarks(v *view, chunk *Chunk, start string, maxBytes int) (next []byte, err error) {
	next = []byte{tableVersions + 1}
	byteCount := 0
	err = v.visitWatermarks(keyspace.Span{Start: start, End: chunk.Span.End}, func(watermark *DiscardWatermark) (bool, error) {
		if byteCount >= max(maxBytes, 1) {
			next = append([]byte{tableWatermarks}, watermark.Prefix...)
			return false, nil
		}
		byteCount += itemOverhead + len(watermark.Prefix)
		if keyspace.NewPrefixSpan(watermark.Prefix).Overlaps(chunk.Span) {
			chunk.Watermarks = append(chunk.Watermarks, DiscardWatermark{Prefix: watermark.Prefix, Highest: watermark.Highest, Floor: watermark.Floor})
		}
		return true, nil
	})
	return next, err
}

// exportVersions iterates backward from cursor, which yields each key's versions in ascending order.
func exportVersions(v *view, chunk *Chunk, cursor []byte, through domain.Revision, maxBytes int) (next []byte, err error) {
	versions, err := v.openVersions(newSpanRange(tableVersions, chunk.Span))
	if err != nil {
		return nil, err
	}
	var loader valueLoader
	byteCount := 0
	for versions.SeekLT(cursor); versions.Valid(); versions.Prev() {
		position := versions.Key()
		if versions.getRevision() > through {
			// The rest of the key is above through too, so the cursor passes the whole key.
			position = versions.getPrefix()
			byteCount += itemOverhead
		} else {
			var version domain.StoredVersion
			version.KeyValue, err = versions.readMetadata(versions.getUserKey())
			if err == nil {
				version.Value, version.Request, err = loader.addValue(versions, len(chunk.Versions))
			}
			if err != nil {
				return nil, err
			}
			chunk.Versions = append(chunk.Versions, version)
			byteCount += itemOverhead + len(version.Key) + versions.getValueSize()
		}
		if byteCount >= maxBytes {
			next = append(next, position...)
			break
		}
	}
	if err := versions.Error(); err != nil {
		return nil, err
	}
	return next, loader.loadValues(func(index int, value []byte, request domain.RequestID) {
		chunk.Versions[index].Value, chunk.Versions[index].Request = value, request
	})
}

// ExportChanges returns the versions of span in (after, reached], in revision order. reached is
// below through only if a limit ended the chunk. It returns ErrCompacted if any change above after
// has been discarded.
func (s *Store) ExportChanges(span keyspace.Span, after, through domain.Revision, maxBytes int) (chunk *Chunk, reached domain.Revision, err error) {
	v := view{db: s.db}
	defer v.close(&err)
	stored, err := v.readState()
	if err != nil {
		return nil, 0, err
	}
	if after < max(stored.discardedThrough[logAppended], stored.discardedThrough[logImported]) {
		return nil, 0, ErrCompacted
	}
	chunk = &Chunk{Span: span, CompactRevision: stored.getCompaction().findRevision(span.Overlaps)}
	if through <= after {
		return chunk, after, nil
	}
	versions, err := v.openVersions(keyRange{})
	if err != nil {
		return nil, 0, err
	}
	var values arena
	query := changeQuery{span: span, after: after, through: through, maxBytes: max(maxBytes, 1)}
	query.visit = func(c change) (int, error) {
		version, err := versions.copyChange(c, &values)
		chunk.Versions = append(chunk.Versions, version)
		return GetItemSize(&version.KeyValue), err
	}
	reached, err = s.visitLog(&v, &stored, query)
	return chunk, reached, err
}
