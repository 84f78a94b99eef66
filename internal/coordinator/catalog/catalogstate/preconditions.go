package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// guardedCommand has preconditions that the state machine checks from codec.Version4 on. A replica that
// runs an earlier release does not know them, and would decide differently. ApplyCommand always checks them.
type guardedCommand interface {
	// checkTransition is deterministic. next is the result of the command's apply on previous.
	checkTransition(previous, next *cluster.State) error
}

func checkTransition(command Command, previous, next *cluster.State) error {
	if guarded, ok := command.(guardedCommand); ok {
		return guarded.checkTransition(previous, next)
	}
	return nil
}

func (c AddShards) checkTransition(previous, _ *cluster.State) error {
	if c.CreationToken != 0 && slices.ContainsFunc(previous.Shards, func(shard cluster.Shard) bool { return shard.CreationToken == c.CreationToken }) {
		return NewError(ErrConflict, "a shard with the creation token %x exists", c.CreationToken)
	}
	for _, id := range slices.Concat(c.Nodes...) {
		if previous.FindNode(id).IsDraining {
			return NewError(ErrConflict, "node %d is draining", id)
		}
	}
	return nil
}

func (c SetShardDraining) checkTransition(previous, next *cluster.State) error {
	return checkGeneralShardCount(previous, next)
}

func (c DrainShard) checkTransition(previous, next *cluster.State) error {
	return checkGeneralShardCount(previous, next)
}

func (c ReplaceRules) checkTransition(previous, next *cluster.State) error {
	return checkGeneralShardCount(previous, next)
}

// checkGeneralShardCount allows a shortage that does not grow, so that an operator can remove it in steps.
func checkGeneralShardCount(previous, next *cluster.State) error {
	countShards := func(state *cluster.State) (generalCount, requiredCount int) {
		requiredCount = 1
		for _, rule := range state.Rules {
			requiredCount = max(requiredCount, rule.SpreadCount)
		}
		return len(state.ListGeneralShards(state.Rules)), requiredCount
	}
	previousCount, previousRequiredCount := countShards(previous)
	if count, requiredCount := countShards(next); requiredCount-count > max(previousRequiredCount-previousCount, 0) {
		return NewError(ErrConflict, "the command would leave %d unreserved shards, but the keys and spread rules need %d; add a shard or clear a rule first", count, requiredCount)
	}
	return nil
}

func (c RemoveShard) checkTransition(previous, _ *cluster.State) error {
	if move := previous.FindActiveMove(c.Shard); move != nil && move.Phase == cluster.MoveCommitted && !move.IsDestinationFinished {
		return NewError(ErrConflict, "shard %d keeps its copy of %v until shard %d has activated it", c.Shard, move.Span, move.Destination)
	}
	return nil
}

func (c ReplaceReplica) checkTransition(previous, next *cluster.State) error {
	switch node, voterCount := previous.FindNode(c.Node), len(next.FindShard(c.Shard).ListVoters()); {
	case node == nil && voterCount < cluster.MinRedundantCount:
		return NewError(ErrConflict, "shard %d would keep only %d replicas", c.Shard, voterCount)
	case node != nil && node.IsDraining && c.Node != c.Old.GetNode():
		return NewError(ErrConflict, "node %d is draining", c.Node)
	}
	return nil
}

// PlannedReplacement is a ReplaceReplica that applies only while the inputs of its plan are unchanged.
type PlannedReplacement struct {
	_ struct{} `since:"4"`
	ReplaceReplica
	// ExpectedReplicas must equal Shard.Replicas.
	ExpectedReplicas []cluster.Replica
	// IsOptional also requires that Node is not penalized, and that nothing else is changing the shard.
	IsOptional bool
}

func (c PlannedReplacement) checkTransition(previous, next *cluster.State) error {
	switch shard, node := previous.FindShard(c.Shard), previous.FindNode(c.Node); {
	case !slices.Equal(shard.Replicas, c.ExpectedReplicas):
		return NewError(ErrConflict, "the replicas of shard %d have changed since the plan", c.Shard)
	case c.IsOptional && (shard.IsDraining || previous.IsIngesting || previous.FindActiveMove(c.Shard) != nil):
		return NewError(ErrConflict, "shard %d takes part in a removal, a move, a restore or an import", c.Shard)
	case c.IsOptional && node != nil && node.Failures.Penalty.IsActive && !failpoint.IsEnabled("crash-looping-node-receives-replicas"):
		return NewError(ErrConflict, "node %d has failed recently", c.Node)
	}
	return c.ReplaceReplica.checkTransition(previous, next)
}

func (c StartMove) checkTransition(previous, _ *cluster.State) error {
	unpinned := []keyspace.Span{c.Span}
	for _, rule := range previous.Rules {
		if len(rule.Shards) == 0 || !rule.GetSpan().Overlaps(c.Span) {
			continue
		}
		if !slices.Contains(rule.Shards, c.Destination) {
			return NewError(ErrConflict, "the rule for %v excludes shard %d", rule.GetSpan(), c.Destination)
		}
		// Rules ascend, so only the last part can overlap this one.
		last := len(unpinned) - 1
		unpinned = append(unpinned[:last], unpinned[last].Subtract(rule.GetSpan())...)
	}
	if len(unpinned) > 0 && !slices.Contains(previous.ListGeneralShards(previous.Rules), c.Destination) {
		return NewError(ErrConflict, "shard %d is reserved for other keys than %v", c.Destination, unpinned[0])
	}
	return nil
}

func (c MergeRoutes) checkTransition(previous, next *cluster.State) error {
	for _, rule := range previous.Rules {
		for _, bound := range []string{rule.GetSpan().Start, rule.GetSpan().End} {
			if previous.Routing.FindRoute(bound).Start == bound && next.Routing.FindRoute(bound).Start != bound {
				return NewError(ErrConflict, "the rule for %v needs the boundary %q", rule.GetSpan(), bound)
			}
		}
	}
	return nil
}
