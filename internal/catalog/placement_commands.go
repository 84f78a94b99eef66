package catalog

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/keyspace"
)

const (
	maxPendingPlacementCount = 1024
	// maxEndedPlacementCount is how many outcomes stay available to operators.
	maxEndedPlacementCount = 64
)

// SetRule adds Rule, or replaces the rule with the same Prefix.
type SetRule struct {
	Rule cluster.PlacementRule
}

func (c SetRule) apply(t *transaction) error {
	rule := c.Rule
	rule.Shards = slices.Compact(slices.Sorted(slices.Values(rule.Shards)))
	switch {
	case rule.Prefix == "" || len(rule.Prefix) > maxBoundaryBytes || !utf8.ValidString(rule.GetSpan().End):
		return newError(ErrInvalid, "the prefix of a rule must have 1 to %d bytes and should end in a slash", maxBoundaryBytes)
	case rule.SpreadCount < 0 || (len(rule.Shards) == 0 && rule.SpreadCount == 0):
		return newError(ErrInvalid, "the rule for %q needs shards or a positive spread count", rule.Prefix)
	case len(rule.Shards) == 0 && rule.IsExclusive:
		return newError(ErrInvalid, "the exclusive rule for %q needs the shards to reserve", rule.Prefix)
	case len(rule.Shards) > 0 && rule.SpreadCount > len(rule.Shards):
		return newError(ErrInvalid, "the rule for %q spreads over %d shards but allows only %d", rule.Prefix, rule.SpreadCount, len(rule.Shards))
	}
	for _, shard := range rule.Shards {
		if err := t.checkTarget(keyspace.Route{Span: rule.GetSpan(), Shard: shard}); err != nil {
			return err
		}
	}
	t.Rules = slices.DeleteFunc(slices.Clone(t.Rules), func(r cluster.PlacementRule) bool { return r.Prefix == rule.Prefix })
	for _, other := range t.Rules {
		if other.GetSpan().Overlaps(rule.GetSpan()) {
			return newError(ErrConflict, "prefix %q overlaps the rule for %q; remove that rule first", rule.Prefix, other.Prefix)
		}
	}
	t.Rules = append(t.Rules, rule)
	slices.SortFunc(t.Rules, func(a, b cluster.PlacementRule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	if rule.IsExclusive && !slices.ContainsFunc(t.Shards[1:], t.isGeneralShard) {
		return newError(ErrConflict, "the rule for %q would leave no shard for other keys; add a shard first", rule.Prefix)
	}
	return nil
}

// isGeneralShard reports whether shard may receive keys that no rule pins.
func (t *transaction) isGeneralShard(shard cluster.Shard) bool {
	return !shard.IsDraining && !slices.ContainsFunc(t.Rules, func(rule cluster.PlacementRule) bool {
		return rule.IsExclusive && slices.Contains(rule.Shards, shard.ID)
	})
}

// RemoveRule deletes the rule with exactly this Prefix.
type RemoveRule struct {
	Prefix string
}

func (c RemoveRule) apply(t *transaction) error {
	index := slices.IndexFunc(t.Rules, func(rule cluster.PlacementRule) bool { return rule.Prefix == c.Prefix })
	if index < 0 {
		return newError(ErrInvalid, "no rule has the prefix %q", c.Prefix)
	}
	t.Rules = slices.Concat(t.Rules[:index], t.Rules[index+1:])
	return nil
}

// EnqueuePlacement appends a pending placement. Result.Value is its PlacementID. If a pending
// placement has the same Targets, nothing changes and Result.Value is that placement's ID.
type EnqueuePlacement struct {
	Targets     []keyspace.Route
	Description string
}

func (c EnqueuePlacement) apply(t *transaction) error {
	if len(c.Targets) == 0 {
		return newError(ErrInvalid, "a placement needs at least one span")
	}
	targets := slices.SortedStableFunc(slices.Values(c.Targets), func(a, b keyspace.Route) int { return cmp.Compare(a.Start, b.Start) })
	for index, target := range targets {
		if err := t.checkTarget(target); err != nil {
			return err
		}
		if index > 0 && targets[index-1].Overlaps(target.Span) {
			return newError(ErrInvalid, "spans %v and %v overlap", targets[index-1].Span, target.Span)
		}
	}
	for _, placement := range t.Placements {
		if placement.Status == cluster.PlacementPending && slices.Equal(placement.Targets, targets) {
			t.value = uint64(placement.ID)
			return nil
		}
	}
	if t.countPendingPlacements() >= maxPendingPlacementCount {
		return newError(ErrConflict, "%d placements are pending; wait for them or cancel some", maxPendingPlacementCount)
	}
	t.LastPlacementID++
	t.value = uint64(t.LastPlacementID)
	t.Placements = append(slices.Clip(t.Placements), cluster.Placement{
		ID: t.LastPlacementID, Targets: targets, Status: cluster.PlacementPending, Description: c.Description,
	})
	return nil
}

func (t *transaction) countPendingPlacements() (count int) {
	for _, placement := range t.Placements {
		if placement.Status == cluster.PlacementPending {
			count++
		}
	}
	return count
}

// FinishPlacement ends a pending placement as done, or as failed if Failure is not empty. It
// aborts the placement's undecided moves.
type FinishPlacement struct {
	Placement cluster.PlacementID
	Failure   string
}

func (c FinishPlacement) apply(t *transaction) error {
	if c.Failure != "" {
		return t.endPlacement(c.Placement, cluster.PlacementFailed, c.Failure)
	}
	return t.endPlacement(c.Placement, cluster.PlacementDone, "")
}

// CancelPlacement ends a pending placement and aborts its undecided moves. Committed moves stay.
type CancelPlacement struct {
	Placement cluster.PlacementID
}

func (c CancelPlacement) apply(t *transaction) error {
	return t.endPlacement(c.Placement, cluster.PlacementCancelled, "")
}

func (t *transaction) endPlacement(id cluster.PlacementID, status cluster.PlacementStatus, failure string) error {
	t.Placements, t.Moves = slices.Clone(t.Placements), slices.Clone(t.Moves)
	placement := t.FindPlacement(id)
	switch {
	case placement == nil:
		return newError(ErrInvalid, "placement %d does not exist", id)
	case placement.Status == status:
		return nil
	case placement.Status != cluster.PlacementPending:
		return newError(ErrConflict, "placement %d is already %s", id, placement.Status)
	}
	placement.Status, placement.Failure = status, failure
	for index, move := range t.Moves {
		if move.Placement == id && move.Phase == cluster.MoveCopying {
			t.Moves[index].Phase = cluster.MoveAborted
		}
	}
	if len(t.Placements)-t.countPendingPlacements() > maxEndedPlacementCount {
		oldest := slices.IndexFunc(t.Placements, func(p cluster.Placement) bool { return p.Status != cluster.PlacementPending && p.ID != id })
		t.Placements = slices.Delete(t.Placements, oldest, oldest+1)
	}
	return nil
}
