package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// formatVersion covers the log entries and the records below.
const formatVersion = 1

// The keys of the shard's own records in a replica's database.
var (
	clockKey     = []byte("\x01clock")
	ownershipKey = []byte("\x01ownership")
	deletionsKey = []byte("\x01deletions")
)

// clock is the part of the replicated state that almost every entry changes.
type clock struct {
	// LastRevision is the highest revision that an applied entry took.
	LastRevision domain.Revision
	// Elapsed advances no faster than real time. Each leader continues from the last applied value.
	Elapsed time.Duration
	// DiscardedRevision is the compaction revision through which discarding is complete.
	DiscardedRevision domain.Revision
	// IngestedRevision is the highest revision that a restore or an import has stored.
	IngestedRevision domain.Revision
}

// Code implements codec.Coder.
func (m *clock) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.LastRevision)
	codec.CodeInt(c, &m.Elapsed)
	codec.CodeInt(c, &m.DiscardedRevision)
	codec.CodeInt(c, &m.IngestedRevision)
}

type ownedSpan struct {
	keyspace.Span
	// RoutingVersion is at or above the catalog version that gave the shard these keys.
	RoutingVersion uint64
}

// Code implements codec.Coder.
func (m *ownedSpan) Code(c *codec.Codec) {
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.RoutingVersion)
}

// copyProgress is the position of an incoming move. During the scan, the keys that Cursor has
// passed are complete through Base. After it, the whole span is complete through Through.
type copyProgress struct {
	// ChunkCount makes each import entry valid only directly after its predecessor.
	ChunkCount uint64
	Base       domain.Revision
	Cursor     []byte
	// Through is zero until the scan is complete.
	Through   domain.Revision
	ByteCount int64
}

// Code implements codec.Coder.
func (m *copyProgress) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ChunkCount)
	codec.CodeInt(c, &m.Base)
	c.CodeBytes(&m.Cursor)
	codec.CodeInt(c, &m.Through)
	codec.CodeInt(c, &m.ByteCount)
}

// getRevision returns a revision at or above every copied version.
func (m *copyProgress) getRevision() domain.Revision { return max(m.Base, m.Through) }

// activeMove is the one move that the shard takes part in. Its ID is zero if there is none.
type activeMove struct {
	ID       domain.MoveID
	Span     keyspace.Span
	IsSource bool
	// Fence belongs to a source. It is zero until the span is fenced.
	Fence domain.Revision
	// The remaining fields belong to a destination.
	Source         domain.ShardID
	BytesPerSecond int64
	Progress       copyProgress
}

// Code implements codec.Coder.
func (m *activeMove) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ID)
	c.CodeSpan(&m.Span)
	c.CodeBool(&m.IsSource)
	codec.CodeInt(c, &m.Fence)
	codec.CodeInt(c, &m.Source)
	codec.CodeInt(c, &m.BytesPerSecond)
	m.Progress.Code(c)
}

// ownership is the part of the replicated state that moves change. Its slices are never modified
// in place, so copies are independent.
type ownership struct {
	Format uint64
	// Spans are sorted, and neither overlap nor touch.
	Spans []ownedSpan
	// LastMove is the highest move seen. Every move up to it is finished, except Move.
	LastMove domain.MoveID
	Move     activeMove
	// ReleaseCount counts the deletions of spans that were readable.
	ReleaseCount uint64
	// IngestID is the last restore or import that reset the shard, and ResetRevision was
	// LastRevision then. While the two revisions are equal, the shard holds only ingested data.
	IngestID      uint64
	ResetRevision domain.Revision
	// CompleteRevision is the revision through which that ingest has stored all its versions, or zero.
	CompleteRevision domain.Revision
	// FencedRevision is the revision through which that ingest may store no further version, or zero.
	FencedRevision domain.Revision
	// UndoFloor is the lowest read revision on which a write with wire.CompareLastChange may be based.
	UndoFloor domain.Revision
}

// Code implements codec.Coder.
func (o *ownership) Code(c *codec.Codec) {
	codec.CodeInt(c, &o.Format)
	codec.CodeList(c, &o.Spans, (*ownedSpan).Code)
	codec.CodeInt(c, &o.LastMove)
	o.Move.Code(c)
	codec.CodeInt(c, &o.ReleaseCount)
	codec.CodeInt(c, &o.IngestID)
	codec.CodeInt(c, &o.ResetRevision)
	if c.RequireVersion(codec.Version5, o.CompleteRevision != 0 || o.UndoFloor != 0) {
		codec.CodeInt(c, &o.CompleteRevision)
		codec.CodeInt(c, &o.UndoFloor)
	}
	if c.RequireVersion(codec.Version7, o.FencedRevision != 0) {
		codec.CodeInt(c, &o.FencedRevision)
	}
}

// state is the replicated state of a shard, apart from its versions.
type state struct {
	clock
	ownership
	deletions deletionState
}

// findSpan returns the owned span that contains key, or nil.
func (o *ownership) findSpan(key string) *ownedSpan {
	index := sort.Search(len(o.Spans), func(index int) bool { return o.Spans[index].Start > key }) - 1
	if index < 0 || !o.Spans[index].ContainsKey(key) {
		return nil
	}
	return &o.Spans[index]
}

func (o *ownership) ownsSpan(span keyspace.Span) bool {
	owned := o.findSpan(span.Start)
	return owned != nil && owned.ContainsSpan(span)
}

func (o *ownership) addSpan(added ownedSpan) {
	sorted := append(slices.Clone(o.Spans), added)
	slices.SortFunc(sorted, func(a, b ownedSpan) int { return cmp.Compare(a.Start, b.Start) })
	o.Spans = nil
	for _, span := range sorted {
		if last := len(o.Spans) - 1; last >= 0 && o.Spans[last].End == span.Start {
			o.Spans[last].End, o.Spans[last].RoutingVersion = span.End, max(span.RoutingVersion, o.Spans[last].RoutingVersion)
		} else {
			o.Spans = append(o.Spans, span)
		}
	}
}

func (o *ownership) removeSpan(removed keyspace.Span) {
	var remaining []ownedSpan
	for _, span := range o.Spans {
		for _, part := range span.Subtract(removed) {
			remaining = append(remaining, ownedSpan{Span: part, RoutingVersion: span.RoutingVersion})
		}
	}
	o.Spans = remaining
}
