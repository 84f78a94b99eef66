package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

var errGoalAbandoned = errors.New("the command was cancelled, or replaced by a later one")

func (c *adminController) getProgress(task *eventloop.Task, goal admin.Goal) (admin.Progress, error) {
	state := c.View.GetState()
	switch {
	case goal.NeedsStartVersion:
		return c.createStartVersion(task)
	case goal.AddedShard != 0:
		shard, err := findDataShard(state, goal.AddedShard)
		if replaced := state.FindReplacement(goal.AddedShard); replaced != nil {
			return admin.Progress{}, fmt.Errorf("shard %d has replaced shard %d; continue with `kshard recover shard %[2]d`", replaced.Successor, goal.AddedShard)
		} else if err != nil && state.FindOrigin(goal.AddedShard) != nil {
			return admin.Progress{IsDone: true}, nil // The successor has passed its keys on, since it inherits a removal.
		} else if err != nil {
			return admin.Progress{}, errGoalAbandoned
		}
		c.Groups.ProbeGroups(task, []cluster.Shard{*shard})
		return admin.Progress{IsDone: c.Groups.ObserveShard(shard.ID).HasLeader(), Remaining: fmt.Sprintf("shard %d is electing a leader", shard.ID)}, nil
	case goal.GatewayCatalogVersion != 0:
		return c.getGatewayProgress(state, goal.GatewayCatalogVersion), nil
	case goal.Index != nil:
		return c.getIndexProgress(task, *goal.Index)
	case goal.RemovedShard != 0:
		return c.getRemovalProgress(state, goal.RemovedShard)
	case goal.DrainedNode != 0:
		return c.getDrainProgress(state, goal.DrainedNode)
	case len(goal.Rules) == 0: // The goal is a removed node, or a client's ping.
		return admin.Progress{IsDone: true, CatalogVersion: state.Version}, nil
	default:
		return c.getRuleProgress(state, goal.Rules)
	}
}

func (c *adminController) getRuleProgress(state *cluster.State, expectedRules []admin.Rule) (admin.Progress, error) {
	rules := clusterstatus.DescribeRules(state)
	var involved []domain.ShardID
	unmetCount := 0
	for _, expected := range expectedRules {
		index := slices.IndexFunc(rules, func(rule admin.Rule) bool {
			return rule.Span == expected.Span && rule.Kind == expected.Kind && rule.ShardCount == expected.ShardCount && slices.Equal(rule.Shards, expected.Shards)
		})
		if index < 0 {
			return admin.Progress{}, errGoalAbandoned
		}
		if !rules[index].IsSatisfied {
			unmetCount++
			involved = slices.Concat(involved, expected.Shards, balancer.ListOwners(state.Routing, expected.Span))
		}
	}
	progress := admin.Progress{Remaining: fmt.Sprintf("%d of %d parts placed", len(expectedRules)-unmetCount, len(expectedRules))}
	for _, move := range state.Moves {
		// Cleanup on a shard that is down does not delay the command.
		isPending := move.Phase != cluster.MoveAborted && (!move.IsDestinationFinished || c.Groups.ObserveShard(move.Source).HasLeader())
		if isPending && slices.ContainsFunc(expectedRules, func(rule admin.Rule) bool {
			return rule.Overlaps(move.Span) || (rule.Kind == admin.RuleReserve && slices.Contains(rule.Shards, move.Source))
		}) {
			progress.Moves, involved = append(progress.Moves, c.moves.DescribeMove(move)), append(involved, move.Source, move.Destination)
		}
	}
	progress.IsDone, progress.Obstacles = unmetCount == 0 && len(progress.Moves) == 0, c.listMoveObstacles(state, involved)
	return progress, nil
}

func (c *adminController) getRemovalProgress(state *cluster.State, id domain.ShardID) (admin.Progress, error) {
	if replaced := state.FindReplacement(id); replaced != nil {
		return c.getRemovalProgress(state, replaced.Successor) // It has the keys, and continues the removal unless the catalog was recovered.
	}
	shard := state.FindShard(id)
	if shard == nil {
		return admin.Progress{IsDone: true}, nil
	}
	if !shard.IsDraining {
		return admin.Progress{}, errGoalAbandoned
	}
	progress := admin.Progress{Remaining: fmt.Sprintf("%d spans left", countRoutes(state, id)), Obstacles: c.listMoveObstacles(state, []domain.ShardID{id})}
	if move := state.FindActiveMove(id); move != nil {
		progress.Moves = append(progress.Moves, c.moves.DescribeMove(*move))
	}
	return progress, nil
}

func (c *adminController) getDrainProgress(state *cluster.State, id domain.NodeID) (admin.Progress, error) {
	if node := state.FindNode(id); node != nil && !node.IsDraining {
		return admin.Progress{}, errGoalAbandoned
	}
	var progress admin.Progress
	replicaCount := 0
	visitHostedReplicas(state, id, func(shard cluster.Shard, replica cluster.Replica) {
		replicaCount++
		if c.Groups.ObserveShard(shard.ID).IsUnreachable {
			progress.Obstacles = append(progress.Obstacles, monitor.NameGroup(shard.ID)+" has no leader")
		} else if obstacle := c.replicas.describeDrainObstacle(state, shard, replica.ID); !replica.IsLeaving && obstacle != "" {
			progress.Obstacles = append(progress.Obstacles, monitor.NameGroup(shard.ID)+" "+obstacle)
		}
	})
	isSequencerMember := slices.ContainsFunc(state.Sequencer.Members, func(member cluster.SequencerMember) bool { return member.Node == id })
	progress.IsDone, progress.Remaining = replicaCount == 0 && !isSequencerMember, fmt.Sprintf("%d replicas left", replicaCount)
	return progress, nil
}

// listMoveObstacles explains why shards cannot take part in a move now.
func (c *adminController) listMoveObstacles(state *cluster.State, shards []domain.ShardID) (obstacles []string) {
	if state.IsIngesting {
		obstacles = append(obstacles, "a restore or an import is running")
	}
	slices.Sort(shards)
	for _, id := range slices.Compact(shards) {
		switch observation := c.Groups.ObserveShard(id); {
		case observation.IsUnreachable:
			obstacles = append(obstacles, fmt.Sprintf("shard %d has no leader", id))
		case observation.Usage.IsNearFull:
			obstacles = append(obstacles, fmt.Sprintf("shard %d is nearly full and receives no keys", id))
		case observation.LacksMoveSpace:
			obstacles = append(obstacles, clusterstatus.DescribeMoveShortage(id))
		case observation.IsBackingOff(c.Loop.GetTime()):
			obstacles = append(obstacles, observation.MoveFailure.Error()+"; retrying")
		}
	}
	return obstacles
}
