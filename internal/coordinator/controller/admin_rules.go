package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
)

func (c *adminController) moveTarget(task *eventloop.Task, request admin.MoveRequest) (admin.Goal, error) {
	return c.setRule(task, admin.SetRuleRequest{Target: request.Target, Kind: admin.RulePin, Shards: []domain.ShardID{request.To}, AllowsUnsafeSplit: request.AllowsUnsafeSplit})
}

func (c *adminController) setRule(task *eventloop.Task, request admin.SetRuleRequest) (admin.Goal, error) {
	span, err := c.resolveTarget(request.Target)
	if err != nil {
		return admin.Goal{}, err
	}
	c.Catalog.EnterAdminScope(task, c.newRuleScope(span, request.Shards...))
	rule := cluster.PlacementRule{Prefix: span.Start, End: span.End}
	switch request.Kind {
	case admin.RulePin, admin.RuleReserve:
		if len(request.Shards) == 0 {
			return admin.Goal{}, fmt.Errorf("a %s rule needs at least one shard in --shards", request.Kind)
		}
		rule.Shards, rule.IsExclusive = request.Shards, request.Kind == admin.RuleReserve
	case admin.RuleSpread:
		state := c.View.GetState()
		if limit := len(state.ListGeneralShards(listOtherRules(state, span))); request.ShardCount < 1 || request.ShardCount > limit {
			return admin.Goal{}, fmt.Errorf("--over is %d, but must be from 1 to %d, the number of shards that are neither reserved nor being removed", request.ShardCount, limit)
		}
		rule.SpreadCount = request.ShardCount
	default:
		return admin.Goal{}, fmt.Errorf("unknown rule kind %q", request.Kind)
	}
	return c.replaceRules(task, request.Target, catalogstate.ReplaceRules{Span: span, Rules: []cluster.PlacementRule{rule}}, request.AllowsUnsafeSplit)
}

// listOtherRules returns the rules that stay when those inside span are replaced.
func listOtherRules(state *cluster.State, span keyspace.Span) []cluster.PlacementRule {
	return slices.DeleteFunc(slices.Clone(state.Rules), func(rule cluster.PlacementRule) bool { return span.ContainsSpan(rule.GetSpan()) })
}

// listEmptyTargetWarnings warns if span, that of target, has no key. A misspelled resource is a valid prefix, so emptiness is the only sign of the mistake.
func (c *adminController) listEmptyTargetWarnings(task *eventloop.Task, target admin.Target, span keyspace.Span) []string {
	if !target.IsResource() || !c.keys.IsKnownEmpty(task, span) {
		return nil
	}
	return []string{fmt.Sprintf("%q has no keys yet; if it should, check that %q is a plural, or PLURAL.GROUP for a custom resource", span.Start, target.Name)}
}

// previewRules returns the state after command. Unless allowsUnsafeSplit is set, it refuses a command that divides an
// indivisible type or places a part of one. Rules that divide a type already do not prevent commands on other keys.
func previewRules(previous *cluster.State, command catalogstate.ReplaceRules, allowsUnsafeSplit bool) (*cluster.State, error) {
	state, _, err := catalogstate.ApplyCommand(previous, command)
	if err != nil || allowsUnsafeSplit {
		return state, err
	}
	layout := state.GetLayout()
	wasDivided, isDivided := clusterstatus.ConvertRules(previous.Rules).FindDividedTypes(layout), clusterstatus.ConvertRules(state.Rules).FindDividedTypes(layout)
	for _, span := range layout.ListIndivisibleSpans() {
		if isDivided[span] && (!wasDivided[span] || (len(command.Rules) > 0 && command.Span.Overlaps(span))) {
			return nil, fmt.Errorf("this command would divide the type %s: %s; place the whole type, or pass --allow-unsafe-split",
				admin.GetResourceName(layout.GetTypeName(span.Start)), clusterstatus.UnsafeSplitRisk)
		}
	}
	return state, nil
}

// replaceRules executes command, whose span is that of target. The goal ends with warnings.
func (c *adminController) replaceRules(task *eventloop.Task, target admin.Target, command catalogstate.ReplaceRules, allowsUnsafeSplit bool, warnings ...string) (admin.Goal, error) {
	span := command.Span
	goal := admin.Goal{Warnings: c.listEmptyTargetWarnings(task, target, span)}
	c.planLock.Acquire(task)
	defer c.planLock.Release()
	previous := c.View.GetState()
	// The goal comes from this state, since the view lacks rules if a receipt answers command after a cancellation.
	state, err := previewRules(previous, command, allowsUnsafeSplit)
	if err != nil {
		return admin.Goal{}, err
	}
	wereGeneral := state.ListGeneralShards(previous.Rules)
	if released := slices.DeleteFunc(state.ListGeneralShards(state.Rules), func(id domain.ShardID) bool { return slices.Contains(wereGeneral, id) }); len(released) > 0 {
		goal.Warnings = append(goal.Warnings, fmt.Sprintf("shards %v are no longer reserved, so the balancer may move other keys to them", released))
	}
	goal.Rules = slices.DeleteFunc(clusterstatus.DescribeRules(state), func(rule admin.Rule) bool { return !rule.Overlaps(span) })
	goal.Warnings = append(goal.Warnings, warnings...)
	return goal, c.Catalog.ExecuteWithReply(task, goal, command)
}

func (c *adminController) listRules(*eventloop.Task, struct{}) ([]admin.Rule, error) {
	return clusterstatus.DescribeRules(c.View.GetState()), nil
}

func (c *adminController) clearRules(task *eventloop.Task, request admin.ClearRulesRequest) (cleared []admin.Rule, err error) {
	var span keyspace.Span
	if request.Target != nil {
		if span, err = c.resolveTarget(*request.Target); err != nil {
			return nil, err
		}
	}
	c.Catalog.EnterAdminScope(task, c.newRuleScope(span))
	c.planLock.Acquire(task)
	defer c.planLock.Release()
	state, command := c.View.GetState(), catalogstate.ReplaceRules{Span: span}
	if _, err = previewRules(state, command, request.AllowsUnsafeSplit); err != nil {
		return nil, err
	}
	for _, rule := range clusterstatus.DescribeRules(state) {
		if rule.Overlaps(span) {
			rule.Span = rule.Intersect(span)
			cleared = append(cleared, rule)
		}
	}
	return cleared, c.Catalog.ExecuteWithReply(task, cleared, command)
}

func (c *adminController) cancelWork(task *eventloop.Task, request admin.CancelRequest) (reply admin.CancelReply, err error) {
	scope, err := c.newCancelScope(request)
	if err != nil {
		return reply, err
	}
	c.Catalog.EnterAdminScope(task, scope)
	c.planLock.Acquire(task)
	defer c.planLock.Release()
	state := c.View.GetState()
	var commands []catalogstate.Command
	addCommand := func(command catalogstate.Command, format string, arguments ...any) {
		commands, reply.Cancelled = append(commands, command), append(reply.Cancelled, fmt.Sprintf(format, arguments...))
	}
	isAffected := func(cluster.Move) bool { return false }
	switch {
	case request.Target != nil:
		span := scope.Span
		var reservedShards []domain.ShardID
		for _, rule := range clusterstatus.DescribeRules(state) {
			if rule.Overlaps(span) && !rule.IsSatisfied {
				addCommand(catalogstate.ReplaceRules{Span: rule.Span}, "the %s rule for %v", rule.Kind, rule.Span)
				if rule.Kind == admin.RuleReserve {
					reservedShards = append(reservedShards, rule.Shards...)
				}
			}
		}
		isAffected = func(move cluster.Move) bool {
			return move.Span.Overlaps(span) || slices.Contains(reservedShards, move.Source)
		}
	case request.Shard != 0:
		shard, err := findDataShard(state, request.Shard)
		if err != nil || !shard.IsDraining {
			return reply, err
		}
		addCommand(catalogstate.SetShardDraining{Shard: shard.ID}, "the removal of shard %d", shard.ID)
		isAffected = func(move cluster.Move) bool { return move.Source == shard.ID }
	default:
		var node *cluster.Node
		if node, err = findNode(state, request.Node); err != nil {
			return reply, err
		}
		if node.IsDraining {
			addCommand(catalogstate.SetNodeDraining{Node: node.ID}, "the drain of node %d", node.ID)
		}
		if failures := c.Nodes.GetFailures(*node); failures.Penalty.FailureCount > 0 && !c.Nodes.IsDown(node.ID) {
			c.Nodes.ForgetFailures(node.ID)
			defer func() {
				if errors.Is(err, catalogstate.ErrSuperseded) {
					c.Nodes.Failures[node.ID] = failures
				}
			}()
			reply.Cancelled = append(reply.Cancelled, fmt.Sprintf("the penalty of node %d", node.ID))
			commands = append(commands, catalogstate.SetNodeFailures{Updates: []catalogstate.FailureUpdate{{Node: node.ID}}})
		}
	}
	// The aborts precede commands, because reply depends on their outcomes. planLock keeps the moves from restarting.
	for _, move := range state.Moves {
		if move.Phase != cluster.MoveCopying || !isAffected(move) {
			continue
		}
		// The abort loses to a commit that reaches the catalog first.
		if _, err := c.Catalog.Execute(task, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted}); errors.Is(err, catalogstate.ErrUnavailable) || errors.Is(err, catalogstate.ErrSuperseded) {
			return reply, err
		} else if err == nil {
			reply.Cancelled = append(reply.Cancelled, fmt.Sprintf("move %d of %v to shard %d", move.ID, move.Span, move.Destination))
		}
	}
	return reply, c.Catalog.ExecuteWithReply(task, reply, commands...)
}
