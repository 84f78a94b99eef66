package mvcc

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// formatVersion is the version of the stored format and of Chunk.
const formatVersion = 1

// state is the record in tableState. The first write to a store creates it.
type state struct {
	isStored        bool
	compactRevision wire.Revision
	// spanCompactions are all above compactRevision. Readers share the slice, so a change copies it.
	spanCompactions []spanCompaction
	// rootMark is the discard mark of the whole key space.
	rootMark Mark
	// indexedThrough is the last revision of the last sealed segment.
	indexedThrough wire.Revision
	lastImported   wire.Revision
	// discardedThrough is, per log, a revision at or below which no change remains.
	discardedThrough [logCount]wire.Revision
	// generation counts the clears. Each log record carries the value at its creation.
	generation int64
	clears     []clearedSpan
	// foldCursor is the prefix of the next mark to examine for folding.
	foldCursor string
}

// clearedSpan voids the log entries in span that have a lower generation. All of them are at or
// below lastRevision.
type clearedSpan struct {
	span         keyspace.Span
	generation   int64
	lastRevision wire.Revision
}

func codeFormatVersion(c *wire.Codec) {
	version := formatVersion
	if wire.CodeInt(c, &version); version != formatVersion {
		c.SetError(fmt.Errorf("MVCC format version is %d, but this binary supports %d; run a matching kshard release",
			version, formatVersion))
	}
}

// Code implements wire.Coder.
func (s *state) Code(c *wire.Codec) {
	codeFormatVersion(c)
	wire.CodeInt(c, &s.compactRevision)
	s.rootMark.Code(c)
	wire.CodeInt(c, &s.indexedThrough)
	wire.CodeInt(c, &s.lastImported)
	for index := range s.discardedThrough {
		wire.CodeInt(c, &s.discardedThrough[index])
	}
	wire.CodeInt(c, &s.generation)
	wire.CodeList(c, &s.clears, func(cleared *clearedSpan, c *wire.Codec) {
		c.CodeSpan(&cleared.span)
		wire.CodeInt(c, &cleared.generation)
		wire.CodeInt(c, &cleared.lastRevision)
	})
	c.CodeString(&s.foldCursor)
	if c.RequireVersion(wire.Version3, len(s.spanCompactions) > 0) {
		wire.CodeList(c, &s.spanCompactions, (*spanCompaction).Code)
	}
}

func (v *view) readState() (result state, err error) {
	err = v.visitRecords(newTableRange(tableState), func(_, value []byte) (bool, error) {
		result.isStored = true
		return false, wire.Decode(value, &result)
	})
	return result, err
}

// isVoid reports whether a Clear has removed the version of entry.
func (s *state) isVoid(entry *logEntry) bool {
	for index := range s.clears {
		if cleared := &s.clears[index]; entry.generation < cleared.generation && entry.isInSpan(cleared.span) {
			return true
		}
	}
	return false
}
