package catalogstate

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// StartDeletion records a range deletion in phase DeletionFencing. A shard takes part in one deletion at a time.
// Result.Value is the deletion's ID.
type StartDeletion struct {
	_    struct{} `since:"5"`
	Span keyspace.BinarySpan
	// Revision must have been issued.
	Revision  domain.Revision
	RoundTrip time.Duration
}

func (c StartDeletion) apply(t *transaction) error {
	switch {
	case c.Span.IsEmpty() || len(t.Routing) == 0:
		return NewError(ErrInvalid, "span %v has no shard", c.Span)
	case t.IsIngesting || t.FindFill(c.Span.Span) != nil:
		return NewError(ErrConflict, "a restore, an import or a recovery of %v is unfinished", c.Span)
	case slices.ContainsFunc(t.Moves, func(move cluster.Move) bool {
		return c.Span.Overlaps(move.Span) && t.isMoveActiveInSpan(move, c.Span.Span)
	}):
		return NewError(ErrConflict, "keys of %v are moving", c.Span)
	}
	deletion := cluster.Deletion{ID: t.Version, Span: c.Span, Phase: cluster.DeletionFencing, Revision: c.Revision, RoundTrip: c.RoundTrip}
	for _, route := range t.Routing.Partition(c.Span.Span) {
		if t.HasPendingDeletion(route.Shard, keyspace.Span{}) {
			return NewError(ErrConflict, "shard %d has not finished another range deletion", route.Shard)
		}
		if !slices.Contains(deletion.PendingShards, route.Shard) {
			deletion.PendingShards = append(deletion.PendingShards, route.Shard)
		}
	}
	t.Deletions, t.value = append(slices.Clip(t.Deletions), deletion), deletion.ID
	return nil
}

// isMoveActiveInSpan reports whether an owner of keys in span has not finished move.
func (t *transaction) isMoveActiveInSpan(move cluster.Move, span keyspace.Span) bool {
	return slices.ContainsFunc(t.Routing.Partition(span), func(route keyspace.Route) bool { return move.IsActiveOn(route.Shard) })
}

// DecideDeletion is the compare-and-swap from DeletionFencing. Every later decision fails with ErrConflict.
type DecideDeletion struct {
	_  struct{} `since:"5"`
	ID uint64
	// Revision is zero for an abort. For a commit, it was allocated after every shard had applied its fence.
	Revision domain.Revision
}

func (c DecideDeletion) apply(t *transaction) error {
	t.Deletions = slices.Clone(t.Deletions)
	switch deletion := t.FindDeletion(c.ID); {
	case deletion == nil || deletion.Phase != cluster.DeletionFencing:
		return NewError(ErrConflict, "range deletion %d is already decided", c.ID)
	case c.Revision == 0:
		deletion.Phase = cluster.DeletionAborted
	default:
		deletion.Phase, deletion.Revision = cluster.DeletionCommitted, c.Revision
	}
	return nil
}

// FinishDeletion records that Shard has lifted the fence of a decided deletion. It is idempotent.
type FinishDeletion struct {
	_     struct{} `since:"5"`
	ID    uint64
	Shard domain.ShardID
}

func (c FinishDeletion) apply(t *transaction) error {
	t.Deletions = slices.Clone(t.Deletions)
	deletion := t.FindDeletion(c.ID)
	if deletion == nil {
		return nil
	} else if deletion.Phase == cluster.DeletionFencing {
		return NewError(ErrConflict, "range deletion %d is neither committed nor aborted", c.ID)
	}
	deletion.PendingShards = slices.DeleteFunc(slices.Clone(deletion.PendingShards), func(id domain.ShardID) bool { return id == c.Shard })
	t.Deletions = slices.DeleteFunc(t.Deletions, func(d cluster.Deletion) bool { return len(d.PendingShards) == 0 })
	if len(t.Deletions) == 0 {
		t.Deletions = nil // That is what the stored header decodes to.
	}
	return nil
}

// transferDeletions passes the unfinished deletions of a lost shard to its successor, and aborts the undecided ones.
func (t *transaction) transferDeletions(shard, successor domain.ShardID) {
	t.Deletions = slices.Clone(t.Deletions)
	for index := range t.Deletions {
		deletion := &t.Deletions[index]
		position := slices.Index(deletion.PendingShards, shard)
		if position < 0 {
			continue
		}
		deletion.PendingShards = slices.Replace(slices.Clone(deletion.PendingShards), position, position+1, successor)
		if deletion.Phase == cluster.DeletionFencing {
			deletion.Phase = cluster.DeletionAborted
		}
	}
}
