package mvcc

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// spanCompaction is the compaction revision of a span that was imported from a store with a shorter
// history. It expires the reads of that span alone.
type spanCompaction struct {
	span     keyspace.Span
	revision domain.Revision
}

// Code implements codec.Coder.
func (m *spanCompaction) Code(c *codec.Codec) {
	c.CodeSpan(&m.span)
	codec.CodeInt(c, &m.revision)
}

// compaction gives the lowest readable revision of each key. It is immutable, because readers share it.
type compaction struct {
	// revision applies to all keys.
	revision domain.Revision
	spans    []spanCompaction
}

func (s *state) getCompaction() *compaction { return &compaction{s.compactRevision, s.spanCompactions} }

func (c *compaction) findRevision(isSelected func(keyspace.Span) bool) domain.Revision {
	revision := c.revision
	for _, compacted := range c.spans {
		if isSelected(compacted.span) {
			revision = max(revision, compacted.revision)
		}
	}
	return revision
}

// raiseCompaction raises the compaction revision of all keys.
func (s *state) raiseCompaction(revision domain.Revision) {
	s.compactRevision = max(s.compactRevision, revision)
	s.spanCompactions = slices.DeleteFunc(slices.Clone(s.spanCompactions), func(c spanCompaction) bool { return c.revision <= revision })
}

// raiseSpanCompaction raises the compaction revision of the keys in span.
func (s *state) raiseSpanCompaction(span keyspace.Span, revision domain.Revision) {
	isCovering := func(c spanCompaction) bool { return c.revision >= revision && c.span.ContainsSpan(span) }
	if revision > s.compactRevision && !slices.ContainsFunc(s.spanCompactions, isCovering) {
		s.spanCompactions = append(slices.Clip(s.spanCompactions), spanCompaction{span, revision})
	}
}

// GetKeyCompactRevision returns the lowest revision at which key is readable. It does no I/O.
func (s *Store) GetKeyCompactRevision(key string) domain.Revision {
	return s.compaction.Load().findRevision(func(span keyspace.Span) bool { return span.ContainsKey(key) })
}
