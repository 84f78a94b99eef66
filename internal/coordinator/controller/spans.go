package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

const (
	minPlanInterval = 10 * time.Millisecond
	// lastStepTimeout is how long a drained shard may take to finish its last move. After a removal without that step, its nodes keep their data.
	lastStepTimeout = 2 * unreachableTimeout
)

// spanController decides which spans move, and records that in the catalog.
type spanController struct {
	monitor.Observer
	moves interface {
		listRecentMoves() (moves, settlingMoves []balancer.Move)
	}
	// planLock is held from reading the rules until the resulting commands have executed, so that
	// no move starts from rules that an operator has just replaced.
	planLock *eventloop.TaskLock
	// drainTimes holds since when each draining shard could have been removed.
	drainTimes map[domain.ShardID]time.Duration
}

// placeSpans starts the moves that the rules, shard removals and the balancer call for.
func (c *spanController) placeSpans(task *eventloop.Task) {
	c.ReconcileForever(task, minPlanInterval, func(task *eventloop.Task) {
		c.planLock.Acquire(task)
		defer c.planLock.Release()
		if state := c.View.GetState(); len(state.Routing) == 0 || state.IsIngesting {
			return
		}
		c.abortObsoleteMoves(task)
		c.removeDrainedShards(task)
		c.startPlannedMoves(task)
		c.mergeRoutes(task)
	})
}

func (c *spanController) startPlannedMoves(task *eventloop.Task) {
	state, now := c.View.GetState(), c.Loop.GetTime()
	input := balancer.Input{
		Layout: state.GetLayout(), Routing: state.Routing, Rules: clusterstatus.ConvertRules(state.Rules), Profile: c.Groups.Usage.Profile,
		PreviousProfile: c.Groups.Usage.EarlierProfiles[0], EarlierProfile: c.Groups.Usage.EarlierProfiles[balancer.SustainedRoundCount-1],
		NodeUsages: c.Groups.Usage.NodeUsages, SpareBytes: c.listSpareBytes(state), UsableBytes: c.ListUsableBytes(state),
		IsBalancing: state.Settings.IsBalancerEnabled && len(c.Groups.Usage.Rounds) > 1,
	}
	input.RecentMoves, input.SettlingMoves = c.moves.listRecentMoves()
	isAwaited := c.findAwaitedShards(state)
	for _, shard := range state.ListDataShards() {
		observation := c.Groups.ObserveShard(shard.ID)
		var nodes []domain.NodeID
		for _, voter := range shard.ListVoters() {
			nodes = append(nodes, voter.GetNode())
		}
		isLowOnSpace := c.Nodes.IsLowOnSpace(state, shard)
		if observation.LowSpaceTime = cmp.Or(observation.LowSpaceTime, now); !isLowOnSpace {
			observation.LowSpaceTime = 0
		}
		if now >= observation.OversizedCopyEnd {
			observation.OversizedCopy = balancer.CopySize{}
		}
		input.Shards = append(input.Shards, balancer.Shard{
			ID: shard.ID, Nodes: nodes, IsAvailable: observation.HasLeader(), IsDraining: shard.IsDraining, IsNearFull: observation.Usage.IsNearFull,
			IsLowOnSpace: isLowOnSpace, IsReclaimingSpace: now-observation.LowSpaceTime < reclaimDuration,
			DiskBytes: float64(observation.Usage.DiskBytes), OversizedCopy: observation.OversizedCopy, Log: observation.LogUsage,
			IsBusy:   state.FindActiveMove(shard.ID) != nil || state.FindShardFill(shard.ID) != nil || observation.IsBackingOff(now),
			IsExempt: isAwaited[shard.ID] || now < observation.ExemptionEnd,
		})
		// The keys of a shard that was never measured would look empty.
		input.IsBalancing = input.IsBalancing && (observation.HasUsage || !observation.HasLeader())
	}
	for _, move := range listCopyingMoves(state) {
		input.ActiveMoves = append(input.ActiveMoves, convertMove(move))
		if input.HasLoadEnded(convertMove(move)) {
			c.TryCommand(task, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted})
		}
	}
	var moves []balancer.Move
	var lacksSpace map[domain.ShardID]bool
	task.RunInBackground(func() { moves, lacksSpace = balancer.PlanWithShortages(input) })
	for _, shard := range input.Shards {
		c.Groups.ObserveShard(shard.ID).LacksMoveSpace = lacksSpace[shard.ID]
	}
	for _, move := range moves {
		c.TryCommand(task, catalogstate.StartMove{Span: move.Span, Source: move.Source, Destination: move.Destination, Reason: move.Reason})
	}
}

// listSpareBytes returns balancer.Input.SpareBytes.
func (c *spanController) listSpareBytes(state *cluster.State) map[domain.NodeID]float64 {
	spareBytes := map[domain.NodeID]float64{}
	for _, node := range state.Nodes {
		if report := c.Catalog.GetContact(node.ID).Report; report.SpareBytes > 0 || report.IsLowOnSpace {
			spareBytes[node.ID] = float64(report.SpareBytes)
		}
	}
	return spareBytes
}

// findAwaitedShards returns the shards that an unmet pin needs and could use if they were free.
func (c *spanController) findAwaitedShards(state *cluster.State) map[domain.ShardID]bool {
	rules, isAwaited := clusterstatus.ConvertRules(state.Rules), map[domain.ShardID]bool{}
	for _, route := range rules.ListViolations(state.Routing) {
		pin := rules.FindPin(route.Start)
		if pin == nil || !c.Groups.ObserveShard(route.Shard).HasLeader() {
			continue
		}
		for _, destination := range pin.Shards {
			if observation := c.Groups.ObserveShard(destination); observation.HasLeader() && !observation.Usage.IsNearFull && !observation.LacksMoveSpace {
				isAwaited[route.Shard], isAwaited[destination] = true, true
			}
		}
	}
	return isAwaited
}

// abortObsoleteMoves aborts the moves whose destination a later command has excluded, and the
// balancer's moves that delay such a command.
func (c *spanController) abortObsoleteMoves(task *eventloop.Task) {
	state := c.View.GetState()
	moves, routing := listCopyingMoves(state), state.Routing
	if len(moves) == 0 {
		return
	}
	for _, move := range moves {
		routing = routing.Assign(move.Span, move.Destination)
	}
	violations, isAwaited := clusterstatus.ConvertRules(state.Rules).ListViolations(routing), c.findAwaitedShards(state)
	for _, move := range moves {
		isForbidden := state.FindShard(move.Destination).IsDraining ||
			slices.ContainsFunc(violations, func(route keyspace.Route) bool { return route.Overlaps(move.Span) })
		if isForbidden || (convertMove(move).IsOptional() && (isAwaited[move.Source] || isAwaited[move.Destination])) {
			c.TryCommand(task, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted})
		}
	}
}

func listCopyingMoves(state *cluster.State) []cluster.Move {
	return slices.DeleteFunc(slices.Clone(state.Moves), func(move cluster.Move) bool { return move.Phase != cluster.MoveCopying })
}

func (c *spanController) removeDrainedShards(task *eventloop.Task) {
	state, previousTimes := c.View.GetState(), c.drainTimes
	c.drainTimes = map[domain.ShardID]time.Duration{}
	for _, shard := range state.ListDataShards() {
		command := catalogstate.RemoveShard{Shard: shard.ID}
		if !shard.IsDraining || !monitor.IsApplicable(state, command) {
			continue
		}
		c.drainTimes[shard.ID] = cmp.Or(previousTimes[shard.ID], c.Loop.GetTime())
		if state.FindActiveMove(shard.ID) == nil || c.Loop.GetTime()-c.drainTimes[shard.ID] >= lastStepTimeout {
			c.TryCommand(task, command)
		}
	}
}

func countRoutes(state *cluster.State, shard domain.ShardID) (count int) {
	for _, route := range state.Routing {
		if route.Shard == shard {
			count++
		}
	}
	return count
}

// mergeRoutes removes the boundaries between routes of one shard that no rule needs.
func (c *spanController) mergeRoutes(task *eventloop.Task) {
	state := c.View.GetState()
	isRuleBound := map[string]bool{}
	for _, rule := range state.Rules {
		isRuleBound[rule.GetSpan().Start], isRuleBound[rule.GetSpan().End] = true, true
	}
	for index, route := range state.Routing[1:] {
		if previous := state.Routing[index]; previous.Shard == route.Shard && !isRuleBound[route.Start] {
			c.TryCommand(task, catalogstate.MergeRoutes{Span: keyspace.Span{Start: previous.Start, End: route.End}})
		}
	}
}
