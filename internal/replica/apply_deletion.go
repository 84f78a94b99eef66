package replica

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// A range deletion gives each key its own revision, so the change log and the feeds treat it as ordinary deletes.
// It is atomic because no read of its span is served above the commit's revision and below the shard's finish.
// The commit's revision is the same on all shards, and follows all fences.

const (
	// maxHiddenBytes bounds a shard's exact hidden intervals, of which each costs intervalOverhead and its span's bounds.
	maxHiddenBytes, intervalOverhead = 256 << 10, 32
	// Older intervals keep maxBoundBytes of each bound. They are merged only above maxHiddenCount intervals.
	maxBoundBytes, maxHiddenCount = 128, 2048
)

// activeDeletion is the one range deletion for which the shard has a fence. Its ID is zero if there is none.
type activeDeletion struct {
	ID   uint64
	Span keyspace.Span
	// Revision is the last one at which Span is readable.
	Revision    domain.Revision
	IsCommitted bool
}

// Code implements codec.Coder.
func (m *activeDeletion) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.ID)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Revision)
	c.CodeBool(&m.IsCommitted)
}

// deletionState is the part of the replicated state that range deletions change. Hidden is never modified in place.
type deletionState struct {
	// LastID is the highest deletion seen. Every deletion up to it is finished, except Active.
	LastID uint64
	Active activeDeletion
	// Hidden holds the intervals of the finished deletions that are not compacted.
	Hidden []wire.HiddenInterval
}

// Code implements codec.Coder.
func (s *deletionState) Code(c *codec.Codec) {
	codec.CodeInt(c, &s.LastID)
	s.Active.Code(c)
	codeHiddenIntervals(c, &s.Hidden)
}

func (s *deletionState) isFinished(id uint64) bool { return id <= s.LastID && id != s.Active.ID }

func (s *deletionState) isFenced(span keyspace.Span) bool {
	return s.Active.ID != 0 && s.Active.Span.Overlaps(span)
}

func (s *deletionState) isHidden(revision domain.Revision, isSelected func(keyspace.Span) bool) bool {
	return s.findInterval(revision, isSelected) != nil
}

// findInterval returns an interval that contains revision and whose span isSelected, or nil.
func (s *deletionState) findInterval(revision domain.Revision, isSelected func(keyspace.Span) bool) *wire.HiddenInterval {
	for index := len(s.Hidden) - 1; index >= 0 && revision < s.Hidden[index].End; index-- {
		if interval := &s.Hidden[index]; revision > interval.After && isSelected(interval.Span) {
			return interval
		}
	}
	return nil
}

// listIntervals returns the intervals of span with a revision above after and at or below the closed revision through.
// isKnown is false while a deletion is undecided whose commit may be below through.
func (s *deletionState) listIntervals(span keyspace.Span, after, through domain.Revision) (intervals []wire.HiddenInterval, isKnown bool) {
	for index := len(s.Hidden) - 1; index >= 0 && after+1 < s.Hidden[index].End; index-- {
		if interval := &s.Hidden[index]; interval.After < through && interval.Span.Overlaps(span) && !failpoint.IsEnabled("changes-hide-no-range-deletion") {
			intervals = append(intervals, wire.HiddenInterval{After: interval.After, End: interval.End})
		}
	}
	if !s.isFenced(span) || through <= s.Active.Revision {
		return intervals, true
	}
	return append(intervals, wire.HiddenInterval{After: s.Active.Revision, End: through + 1}), s.Active.IsCommitted
}

// findEnd returns the revision that has finished deletion id, or zero if that has no interval.
func (s *deletionState) findEnd(id uint64) domain.Revision {
	for _, interval := range slices.Backward(s.Hidden) {
		if interval.DeletionID == id {
			return interval.End
		}
	}
	return 0
}

// addIntervals keeps Hidden sorted by End. Above maxHiddenBytes it widens or merges the oldest intervals, which hides more history.
func (s *deletionState) addIntervals(added ...wire.HiddenInterval) {
	added = slices.DeleteFunc(slices.Clone(added), func(interval wire.HiddenInterval) bool {
		return slices.ContainsFunc(s.Hidden, func(known wire.HiddenInterval) bool {
			return known.End == interval.End && known.After <= interval.After && known.Span.ContainsSpan(interval.Span)
		})
	})
	hidden, byteCount := slices.Concat(s.Hidden, added), 0
	slices.SortStableFunc(hidden, func(a, b wire.HiddenInterval) int { return cmp.Compare(a.End, b.End) })
	for index := len(hidden) - 1; index >= 0; index-- {
		interval := &hidden[index]
		if byteCount += intervalOverhead + len(interval.Span.Start) + len(interval.Span.End); byteCount <= maxHiddenBytes {
			continue
		}
		if len(hidden)-index >= maxHiddenCount {
			for _, older := range hidden[:index] {
				interval.Span, interval.After = interval.Span.Extend(older.Span), min(interval.After, older.After)
			}
			hidden, index = hidden[index:], 0
		}
		interval.Span = truncateBounds(interval.Span)
	}
	s.Hidden = hidden
}

// truncateBounds returns a span that contains span, and whose bounds have at most maxBoundBytes.
func truncateBounds(span keyspace.Span) keyspace.Span {
	if len(span.Start) > maxBoundBytes {
		span.Start = strings.Clone(span.Start[:maxBoundBytes])
	}
	if len(span.End) > maxBoundBytes {
		span.End = keyspace.NewPrefixSpan(span.End[:maxBoundBytes]).End
	}
	return span
}

// clipIntervals returns the parts of intervals that are in span.
func clipIntervals(span keyspace.Span, intervals ...wire.HiddenInterval) (clipped []wire.HiddenInterval) {
	for _, interval := range intervals {
		if interval.Span = interval.Span.Intersect(span); !interval.Span.IsEmpty() {
			clipped = append(clipped, interval)
		}
	}
	return clipped
}

// discardIntervals removes the intervals below compactRevision, and reports whether there were any.
func (s *deletionState) discardIntervals(compactRevision domain.Revision) (hasChanged bool) {
	for len(s.Hidden) > 0 && s.Hidden[0].End <= compactRevision {
		s.Hidden, hasChanged = s.Hidden[1:], true
	}
	return hasChanged
}

// deletionCommand is one step of a range deletion. For wire.DeletionFinish, Revision is that of the entry.
type deletionCommand struct {
	Step      wire.DeletionStep
	ID        uint64
	Span      keyspace.Span
	Revision  domain.Revision
	Inherited []wire.HiddenInterval
}

// Code implements codec.Coder.
func (m *deletionCommand) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Step)
	codec.CodeInt(c, &m.ID)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Revision)
	codeHiddenIntervals(c, &m.Inherited)
}

func (*deletionCommand) getKind() uint8 { return kindDeletion }

// isApplied reports whether the step would change nothing, in s and in any later state.
func (m *deletionCommand) isApplied(s *deletionState) bool {
	switch {
	case m.Step == wire.DeletionInherit:
		return false
	case m.ID != s.Active.ID:
		return s.isFinished(m.ID)
	}
	return m.Step == wire.DeletionFence || m.Step == wire.DeletionCommit && s.Active.IsCommitted
}

// isAllowed reports whether the step, which is not applied, is a valid next step. A commit needs no earlier
// fence, because a recovered shard may have lost that.
func (m *deletionCommand) isAllowed(s *state) bool {
	active := &s.deletions.Active
	switch m.Step {
	case wire.DeletionFence, wire.DeletionCommit:
		return active.ID == m.ID || active.ID == 0 && (s.Move.ID == 0 || !s.Move.Span.Overlaps(m.Span))
	case wire.DeletionAbort:
		return active.ID == 0 || active.ID == m.ID && !active.IsCommitted
	case wire.DeletionFinish:
		return active.ID == m.ID && active.IsCommitted && m.Revision > s.LastRevision
	default:
		return m.Step == wire.DeletionInherit
	}
}

func (m *deletionCommand) apply(a *applier, _ *mvcc.Writer, result *applyResult) error {
	s := &a.state.deletions
	if m.isApplied(s) {
		return nil
	} else if !m.isAllowed(&a.state) {
		result.status = wire.StatusBusy
		return nil
	}
	s.LastID, result.hasNewDeletions = max(s.LastID, m.ID), true
	switch m.Step {
	case wire.DeletionFence, wire.DeletionCommit:
		s.Active = activeDeletion{ID: m.ID, Span: m.Span, Revision: m.Revision, IsCommitted: m.Step == wire.DeletionCommit}
	case wire.DeletionAbort:
		s.Active = activeDeletion{}
	case wire.DeletionFinish:
		var parts []wire.HiddenInterval
		for _, owned := range a.state.Spans {
			parts = append(parts, clipIntervals(owned.Span, wire.HiddenInterval{DeletionID: m.ID, Span: s.Active.Span, After: s.Active.Revision, End: m.Revision})...)
		}
		s.addIntervals(parts...)
		s.Active, a.state.LastRevision = activeDeletion{}, m.Revision
	case wire.DeletionInherit:
		s.addIntervals(m.Inherited...)
	}
	return nil
}
