package mvcc

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// formatVersion is the version of the stored format and of Chunk.
const formatVersion = 1

// state is the record in tableState. The first write to a store creates it.
type state struct {
	isStored        bool
	compactRevision domain.Revision
	// spanCompactions are all above compactRevision. Readers share the slice, so a change copies it.
	spanCompactions []spanCompaction
	// rootWatermark is the discard watermark of the whole key space.
	rootWatermark DiscardWatermark
	// indexedThrough is the last revision of the last sealed segment.
	indexedThrough domain.Revision
	lastImported   domain.Revision
	// discardedThrough is, per log, a revision at or below which no change remains.
	discardedThrough [logCount]domain.Revision
	// generation counts the clears. Each log record carries the value at its creation.
	generation int64
	clears     []clearedSpan
	// foldCursor is the prefix of the next watermark to examine for folding.
	foldCursor string
}

// clearedSpan voids the log entries in span that have a lower generation. All of them are at or
// below lastRevision.
type clearedSpan struct {
	span         keyspace.Span
	generation   int64
	lastRevision domain.Revision
}

func codeFormatVersion(c *codec.Codec) {
	version := formatVersion
	if codec.CodeInt(c, &version); version != formatVersion {
		c.SetError(fmt.Errorf("MVCC format version is %d, but this binary supports %d; run a matching kshard release",
			version, formatVersion))
	}
}

// Code implements codec.Coder.
func (s *state) Code(c *codec.Codec) {
	codeFormatVersion(c)
	codec.CodeInt(c, &s.compactRevision)
	s.rootWatermark.Code(c)
	codec.CodeInt(c, &s.indexedThrough)
	codec.CodeInt(c, &s.lastImported)
	for index := range s.discardedThrough {
		codec.CodeInt(c, &s.discardedThrough[index])
	}
	codec.CodeInt(c, &s.generation)
	codec.CodeList(c, &s.clears, func(cleared *clearedSpan, c *codec.Codec) {
		c.CodeSpan(&cleared.span)
		codec.CodeInt(c, &cleared.generation)
		codec.CodeInt(c, &cleared.lastRevision)
	})
	c.CodeString(&s.foldCursor)
	if c.RequireVersion(codec.Version3, len(s.spanCompactions) > 0) {
		codec.CodeList(c, &s.spanCompactions, (*spanCompaction).Code)
	}
}

func (v *view) readState() (result state, err error) {
	err = v.visitRecords(newTableRange(tableState), func(_, value []byte) (bool, error) {
		result.isStored = true
		return false, codec.Decode(value, &result)
	})
	return result, err
}

// isInvalidated reports whether a Clear has removed the version of entry.
func (s *state) isInvalidated(entry *logEntry) bool {
	for index := range s.clears {
		if cleared := &s.clears[index]; entry.generation < cleared.generation && entry.isInSpan(cleared.span) {
			return true
		}
	}
	return false
}
