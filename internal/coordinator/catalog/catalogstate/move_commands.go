package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxBoundaryBytes bounds a span boundary, which every node caches.
const maxBoundaryBytes = 4096

func (t *transaction) checkSpan(span keyspace.Span) error {
	switch {
	case len(t.Routing) == 0:
		return NewError(ErrConflict, "the cluster has no shard yet")
	case max(len(span.Start), len(span.End)) > maxBoundaryBytes:
		return NewError(ErrInvalid, "a span boundary exceeds %d bytes", maxBoundaryBytes)
	case span.IsEmpty():
		return NewError(ErrInvalid, "span %v is empty", span)
	}
	return nil
}

// MergeRoutes removes the boundaries strictly inside Span that separate routes of one shard.
type MergeRoutes struct {
	Span keyspace.Span
}

func (c MergeRoutes) apply(t *transaction) error {
	if err := t.checkSpan(c.Span); err != nil {
		return err
	}
	merged := keyspace.Table{t.Routing[0]}
	for _, route := range t.Routing[1:] {
		last := &merged[len(merged)-1]
		if last.Shard == route.Shard && route.Start != c.Span.Start && c.Span.ContainsKey(route.Start) {
			last.End = route.End
		} else {
			merged = append(merged, route)
		}
	}
	t.Routing = merged
	return nil
}

// StartMove records a move in phase MoveCopying. Source must own all of Span, and neither shard
// may have an unfinished move. Result.Value is the MoveID.
type StartMove struct {
	Span        keyspace.Span
	Source      domain.ShardID
	Destination domain.ShardID
	Reason      string
}

func (c StartMove) apply(t *transaction) error {
	if err := t.checkTarget(keyspace.Route{Span: c.Span, Shard: c.Destination}); err != nil {
		return err
	}
	owners := t.Routing.Partition(c.Span)
	switch {
	case c.Source == c.Destination:
		return NewError(ErrInvalid, "shard %d is both source and destination", c.Source)
	case len(owners) != 1 || owners[0].Shard != c.Source:
		return NewError(ErrConflict, "shard %d does not own all of %v", c.Source, c.Span)
	case t.IsIngesting:
		return NewError(ErrConflict, "a restore or an import is running")
	}
	for _, shard := range []domain.ShardID{c.Source, c.Destination} {
		if move := t.FindActiveMove(shard); move != nil {
			return NewError(ErrConflict, "shard %d has not finished move %d", shard, move.ID)
		}
		// A span that a move has changed refuses wire.FillRoutingVersion.
		if fill := t.FindShardFill(shard); fill != nil && t.GetFormatVersion() >= codec.Version4 {
			return NewError(ErrConflict, "shard %d waits for `kshard recover shard %d` to finish", shard, fill.Shard)
		}
	}
	t.LastMoveID++
	t.value = uint64(t.LastMoveID)
	t.Moves = append(slices.Clip(t.Moves), cluster.Move{
		ID: t.LastMoveID, Span: c.Span, Source: c.Source, Destination: c.Destination,
		Phase: cluster.MoveCopying, Reason: c.Reason,
	})
	return nil
}

// checkTarget checks that the shard of target can receive its span.
func (t *transaction) checkTarget(target keyspace.Route) error {
	if err := t.checkSpan(target.Span); err != nil {
		return err
	}
	shard, err := t.getDataShard(target.Shard)
	if err == nil && shard.IsDraining {
		return NewError(ErrConflict, "shard %d is draining; choose another destination", target.Shard)
	}
	return err
}

// DecideMove is the compare-and-swap from MoveCopying to Phase, which is MoveCommitted or
// MoveAborted. A commit assigns the span to the destination and sets Move.RoutingVersion.
// Repeating a decision succeeds; the opposite decision fails with ErrConflict.
type DecideMove struct {
	Move  domain.MoveID
	Phase cluster.MovePhase
}

func (c DecideMove) apply(t *transaction) error {
	t.Moves = slices.Clone(t.Moves)
	move := t.FindMove(c.Move)
	switch {
	case c.Phase != cluster.MoveCommitted && c.Phase != cluster.MoveAborted:
		return NewError(ErrInvalid, "phase %q is not a decision", c.Phase)
	case move == nil:
		return NewError(ErrConflict, "move %d is finished or does not exist", c.Move)
	case move.Phase == c.Phase:
		return nil
	case move.Phase != cluster.MoveCopying:
		return NewError(ErrConflict, "move %d is already %s", c.Move, move.Phase)
	case c.Phase == cluster.MoveCommitted && t.IsMoveBlockedByDeletion(move):
		return NewError(ErrConflict, "a range deletion in %v is unfinished", move.Span)
	}
	if move.Phase = c.Phase; c.Phase == cluster.MoveCommitted {
		move.RoutingVersion, t.Routing = t.Version, t.Routing.Assign(move.Span, move.Destination)
	}
	return nil
}

// FinishMove records that Shard, the source or the destination of a decided move, has applied its
// last step, which frees it for another move. It does nothing if the move has been removed.
type FinishMove struct {
	Move  domain.MoveID
	Shard domain.ShardID
}

func (c FinishMove) apply(t *transaction) error {
	t.Moves = slices.Clone(t.Moves)
	move := t.FindMove(c.Move)
	switch {
	case move == nil:
		return nil
	case move.Phase == cluster.MoveCopying:
		return NewError(ErrConflict, "move %d of shard %d is neither committed nor aborted", c.Move, c.Shard)
	case c.Shard == move.Source:
		move.IsSourceFinished = true
	case c.Shard == move.Destination:
		move.IsDestinationFinished = true
	default:
		return NewError(ErrInvalid, "shard %d takes no part in move %d", c.Shard, c.Move)
	}
	t.Moves = slices.DeleteFunc(t.Moves, func(m cluster.Move) bool { return m.IsSourceFinished && m.IsDestinationFinished })
	return nil
}
