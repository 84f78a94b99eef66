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
)

const (
	minPlanInterval = 10 * time.Millisecond
	// lastStepTimeout is how long a drained shard may take to finish its last move. After a removal without that step, its nodes keep their data.
	lastStepTimeout = 2 * unreachableTimeout
)

// spanController decides which spans move, and records that in the catalog.
type spanController struct {
	observer
	moves interface {
		listRecentMoves() (moves, settlingMoves []balancer.Move)
	}
	// planLock is held from reading the rules until the resulting commands have executed, so that
	// no move starts from rules that an operator has just replaced.
	planLock *taskLock
	// drainTimes holds since when each draining shard could have been removed.
	drainTimes map[domain.ShardID]time.Duration
}

// placeSpans starts the moves that the rules, shard removals and the balancer call for.
func (c *spanController) placeSpans(task *eventloop.Task) {
	c.reconcileForever(task, minPlanInterval, func(task *eventloop.Task) {
		c.planLock.acquire(task)
		defer c.planLock.release()
		if state := c.View.GetState(); len(state.Routing) == 0 || state.IsIngesting {
			return
		}
		c.abortObsoleteMoves(task)
		c.removeDrainedShards(task)
		c.startPlannedMoves(task)
		c.mergeRoutes(task)
	})
}

func convertRules(rules []cluster.PlacementRule) (converted balancer.Rules) {
	for _, rule := range rules {
		if rule.SpreadCount > 0 {
			converted.Spreads = append(converted.Spreads, balancer.Spread{Span: rule.GetSpan(), ShardCount: rule.SpreadCount})
		} else {
			converted.Pins = append(converted.Pins, balancer.Pin{Span: rule.GetSpan(), Shards: rule.Shards, IsReserved: rule.IsExclusive})
		}
	}
	return converted
}

func (c *spanController) startPlannedMoves(task *eventloop.Task) {
	state, now := c.View.GetState(), c.loop.GetTime()
	input := balancer.Input{
		Layout: state.GetLayout(), Routing: state.Routing, Rules: convertRules(state.Rules), Profile: c.groups.usage.profile,
		PreviousProfile: c.groups.usage.earlierProfiles[0], EarlierProfile: c.groups.usage.earlierProfiles[balancer.SustainedRoundCount-1],
		NodeUsages: c.groups.usage.nodeUsages, SpareBytes: c.listSpareBytes(state), UsableBytes: c.listUsableBytes(state),
		IsBalancing: state.Settings.IsBalancerEnabled && len(c.groups.usage.rounds) > 1,
	}
	input.RecentMoves, input.SettlingMoves = c.moves.listRecentMoves()
	isAwaited := c.findAwaitedShards(state)
	for _, shard := range listDataShards(state) {
		observation := c.groups.observeShard(shard.ID)
		var nodes []domain.NodeID
		for _, voter := range shard.ListVoters() {
			nodes = append(nodes, voter.GetNode())
		}
		isLowOnSpace := c.nodes.isLowOnSpace(state, shard)
		if observation.lowSpaceTime = cmp.Or(observation.lowSpaceTime, now); !isLowOnSpace {
			observation.lowSpaceTime = 0
		}
		if now >= observation.oversizedCopyEnd {
			observation.oversizedCopy = balancer.CopySize{}
		}
		input.Shards = append(input.Shards, balancer.Shard{
			ID: shard.ID, Nodes: nodes, IsAvailable: observation.hasLeader(), IsDraining: shard.IsDraining, IsNearFull: observation.usage.IsNearFull,
			IsLowOnSpace: isLowOnSpace, IsReclaimingSpace: now-observation.lowSpaceTime < reclaimDuration,
			DiskBytes: float64(observation.usage.DiskBytes), OversizedCopy: observation.oversizedCopy, Log: observation.logUsage,
			IsBusy:   state.FindActiveMove(shard.ID) != nil || state.FindShardFill(shard.ID) != nil || observation.isBackingOff(now),
			IsExempt: isAwaited[shard.ID] || now < observation.exemptionEnd,
		})
		// The keys of a shard that was never measured would look empty.
		input.IsBalancing = input.IsBalancing && (observation.hasUsage || !observation.hasLeader())
	}
	for _, move := range listCopyingMoves(state) {
		input.ActiveMoves = append(input.ActiveMoves, convertMove(move))
		if input.HasLoadEnded(convertMove(move)) {
			c.tryCommand(task, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted})
		}
	}
	var moves []balancer.Move
	var lacksSpace map[domain.ShardID]bool
	task.RunInBackground(func() { moves, lacksSpace = balancer.PlanWithShortages(input) })
	for _, shard := range input.Shards {
		c.groups.observeShard(shard.ID).lacksMoveSpace = lacksSpace[shard.ID]
	}
	for _, move := range moves {
		c.tryCommand(task, catalogstate.StartMove{Span: move.Span, Source: move.Source, Destination: move.Destination, Reason: move.Reason})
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
	rules, isAwaited := convertRules(state.Rules), map[domain.ShardID]bool{}
	for _, route := range rules.ListViolations(state.Routing) {
		pin := rules.FindPin(route.Start)
		if pin == nil || !c.groups.observeShard(route.Shard).hasLeader() {
			continue
		}
		for _, destination := range pin.Shards {
			if observation := c.groups.observeShard(destination); observation.hasLeader() && !observation.usage.IsNearFull && !observation.lacksMoveSpace {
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
	violations, isAwaited := convertRules(state.Rules).ListViolations(routing), c.findAwaitedShards(state)
	for _, move := range moves {
		isForbidden := state.FindShard(move.Destination).IsDraining ||
			slices.ContainsFunc(violations, func(route keyspace.Route) bool { return route.Overlaps(move.Span) })
		if isForbidden || (convertMove(move).IsOptional() && (isAwaited[move.Source] || isAwaited[move.Destination])) {
			c.tryCommand(task, catalogstate.DecideMove{Move: move.ID, Phase: cluster.MoveAborted})
		}
	}
}

func listCopyingMoves(state *cluster.State) []cluster.Move {
	return slices.DeleteFunc(slices.Clone(state.Moves), func(move cluster.Move) bool { return move.Phase != cluster.MoveCopying })
}

func (c *spanController) removeDrainedShards(task *eventloop.Task) {
	state, previousTimes := c.View.GetState(), c.drainTimes
	c.drainTimes = map[domain.ShardID]time.Duration{}
	for _, shard := range listDataShards(state) {
		command := catalogstate.RemoveShard{Shard: shard.ID}
		if !shard.IsDraining || !isApplicable(state, command) {
			continue
		}
		c.drainTimes[shard.ID] = cmp.Or(previousTimes[shard.ID], c.loop.GetTime())
		if state.FindActiveMove(shard.ID) == nil || c.loop.GetTime()-c.drainTimes[shard.ID] >= lastStepTimeout {
			c.tryCommand(task, command)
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
			c.tryCommand(task, catalogstate.MergeRoutes{Span: keyspace.Span{Start: previous.Start, End: route.End}})
		}
	}
}
