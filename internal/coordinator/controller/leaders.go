package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	leaderInterval = 250 * time.Millisecond
	// idleLeaderRequests is the cost of leading an idle shard, in requests per second.
	idleLeaderRequests = 500
)

// leaderController is the only place that decides where a leader belongs. A leadership moves to a follower
// with a lower cost; back to the slow node that it was taken from; or to even out the load.
type leaderController struct {
	observer
	candidates  map[domain.NodeID]*leaderCandidate
	leaderships map[domain.ShardID]*leadership
	// balancePlan is the plan of balanceTime.
	balancePlan []placement.Transfer
	balanceTime time.Duration
}

// leadership is what leaderController remembers about one group.
type leadership struct {
	// leader is the last known one. origin is zero, or the slow node that the leadership was taken from.
	leader, origin domain.NodeID
	// optimalTime is when no follower last had a lower cost than leader.
	optimalTime time.Duration
}

func (c *leaderController) placeLeaders(task *eventloop.Task) {
	for ; ; task.Sleep(leaderInterval) {
		state := c.View.GetState()
		maps.DeleteFunc(c.leaderships, func(id domain.ShardID, _ *leadership) bool { return state.FindShard(id) == nil })
		c.detectSlowNodes(state)
		if affected := slices.DeleteFunc(slices.Clone(state.Shards), func(shard cluster.Shard) bool { return c.isSettled(state, shard) }); len(affected) > 0 {
			c.groups.probeGroups(task, affected)
		}
		runInParallel(task, c.planTransfers(state), probeTimeout, func(task *eventloop.Task, transfer placement.Transfer) {
			c.loop.Logger.Info("transferring leadership", "shard", transfer.Shard, "new_leader", transfer.Node)
			c.getCandidate(c.leaderships[transfer.Shard].leader).plannedLossEnd = c.loop.GetTime() + liveNodeTimeout
			c.Shards.CallLeader(task, &wire.TransferRequest{Target: wire.Target{Shard: transfer.Shard}, Node: transfer.Node}, probeTimeout)
		})
	}
}

// isSettled reports whether the periodic observation of shard suffices.
func (c *leaderController) isSettled(state *cluster.State, shard cluster.Shard) bool {
	known := c.leaderships[shard.ID]
	return (known == nil || known.origin == 0) &&
		!slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool {
			return c.getCost(state, shard.ID, replica.ID.GetNode()) > costUnproven
		})
}

func (c *leaderController) planTransfers(state *cluster.State) []placement.Transfer {
	requestRates := map[domain.ShardID]float64{}
	for _, route := range state.Routing {
		requestRates[route.Shard] += c.groups.usage.profile.GetLoad(route.Span)[balancer.Requests]
	}
	var groups []placement.Group
	for _, shard := range state.Shards {
		if c.groups.observeShard(shard.ID).hasLeader() {
			group := c.describeGroup(state, shard)
			group.Weight = idleLeaderRequests + requestRates[shard.ID]
			groups = append(groups, group)
		}
	}
	transfers := placement.PlanEvacuation(groups)
	if len(transfers) > 0 || !state.Settings.IsBalancerEnabled || c.loop.GetTime()-c.balanceTime < 2*c.loop.Tuning.Balancer.MonitorInterval {
		return transfers
	}
	// Two successive plans must contain a transfer, so a node that is restarting or stopping receives no leadership.
	previous := c.balancePlan
	c.balancePlan = placement.PlanTransfers(slices.DeleteFunc(groups, func(group placement.Group) bool { return group.Shard == domain.CatalogShard }))
	c.balanceTime = c.loop.GetTime()
	return slices.DeleteFunc(previous, func(transfer placement.Transfer) bool { return !slices.Contains(c.balancePlan, transfer) })
}

// recordLeader penalizes the previous leader of shard if that has lost the leadership unexpectedly.
func (c *leaderController) recordLeader(shard domain.ShardID, leader domain.NodeID) *leadership {
	known, now := c.leaderships[shard], c.loop.GetTime()
	if known == nil {
		known = &leadership{leader: leader, optimalTime: now}
		c.leaderships[shard] = known
	} else if known.leader != leader {
		c.updatePenalty(known.leader, now >= c.getCandidate(known.leader).plannedLossEnd)
		known.leader, known.optimalTime = leader, now
	}
	return known
}

// describeGroup decides whether the leadership of shard must move, and where it may.
func (c *leaderController) describeGroup(state *cluster.State, shard cluster.Shard) placement.Group {
	known, now := c.recordLeader(shard.ID, c.groups.observeShard(shard.ID).group.Leader), c.loop.GetTime()
	successors, successorCost := c.listSuccessors(state, shard)
	leaderCost := c.getCost(state, shard.ID, known.leader) &^ costUnproven
	group := placement.Group{Shard: shard.ID, Leader: known.leader, Successors: successors}
	group.IsBusy = successorCost > 0 || isReconfiguring(shard) || state.FindActiveMove(shard.ID) != nil
	switch {
	case leaderCost <= successorCost:
		known.optimalTime = now
		if successorCost <= costUnproven && slices.Contains(successors, known.origin) {
			group.MustMove, group.Successors, known.origin = true, []domain.NodeID{known.origin}, 0
		} else if known.origin == known.leader && leaderCost == 0 || !shard.HasReplicaOn(known.origin) {
			known.origin = 0
		}
	case leaderCost == costSlow:
		if group.MustMove = true; known.origin == 0 && shard.ID != domain.CatalogShard {
			known.origin = known.leader
		}
	// Reports of an outage that affects all nodes arrive within maxReportAge of each other.
	case leaderCost == costNoReport || now-known.optimalTime > maxReportAge:
		c.loop.Logger.Warn("handing over a leadership that makes no progress", "shard", shard.ID, "leader", known.leader)
		group.MustMove = true
		c.updatePenalty(known.leader, true)
	}
	return group
}

// listSuccessors returns the current followers with the lowest cost.
func (c *leaderController) listSuccessors(state *cluster.State, shard cluster.Shard) (successors []domain.NodeID, minCost int) {
	group, minCost := c.groups.observeShard(shard.ID).group, costNoReport
	for _, replica := range group.Replicas {
		node := state.FindNode(replica.ID.GetNode())
		isCurrent := replica.IsVoter && replica.IsActive && replica.IsCaughtUp && slices.Contains(shard.ListVoters(), replica.ID)
		if !isCurrent || node == nil || node.ID == group.Leader || node.IsDraining || !c.Catalog.GetContact(node.ID).HasReport {
			continue
		}
		if cost := c.getCost(state, shard.ID, node.ID); cost < minCost {
			successors, minCost = []domain.NodeID{node.ID}, cost
		} else if cost == minCost {
			successors = append(successors, node.ID)
		}
	}
	return successors, minCost
}
