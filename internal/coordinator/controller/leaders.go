package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	leaderInterval = 250 * time.Millisecond
	// shardsPerInterval bounds the mean number of shards with a healthy leader that are probed in one leaderInterval.
	shardsPerInterval = 32
	// idleLeaderRequests is the cost of leading an idle shard, in requests per second.
	idleLeaderRequests = 500
)

// leaderController is the only place that decides where a leader belongs. A leadership moves to a follower
// with a lower cost; back to the slow node that it was taken from; or to even out the load.
type leaderController struct {
	monitor.Observer
	candidates  map[domain.NodeID]*leaderCandidate
	leaderships map[domain.ShardID]*leadership
	// balancePlan is the plan of balanceTime.
	balancePlan []placement.Transfer
	balanceTime time.Duration
}

// leadership is what leaderController remembers about one group.
type leadership struct {
	// Group is the last observation with a leader.
	group     wire.GroupReply
	isProbing bool
	// probeTime is the start of the last probe by refreshLeadership.
	probeTime time.Duration
	// origin is zero, or the slow node that the leadership was taken from.
	origin domain.NodeID
	// successor is that of the last transfer in this term. failedTransfers counts the elections that it then did not win.
	successor       domain.NodeID
	failedTransfers backoff.Penalty
	// optimalTime is when no follower last had a lower cost than the leader.
	optimalTime time.Duration
}

func (c *leaderController) placeLeaders(task *eventloop.Task) {
	for ; ; task.Sleep(leaderInterval) {
		state := c.View.GetState()
		maps.DeleteFunc(c.leaderships, func(id domain.ShardID, _ *leadership) bool { return state.FindShard(id) == nil })
		c.updateCandidates(state)
		for _, shard := range state.Shards {
			c.refreshLeadership(state, shard)
		}
		// Nothing here waits for a reply, because the link to a leader that must be replaced may take seconds.
		for _, transfer := range c.planTransfers(state) {
			leader := c.leaderships[transfer.Shard].group.Leader
			c.Loop.Logger.Info("transferring leadership", "shard", transfer.Shard, "new_leader", transfer.Node)
			c.expectLoss(leader)
			c.leaderships[transfer.Shard].successor = transfer.Node
			c.Loop.Call(leader, &wire.TransferRequest{Target: wire.Target{Shard: transfer.Shard}, Node: transfer.Node}, monitor.ProbeTimeout, func(wire.Message, error) {})
		}
	}
}

// refreshLeadership adopts the last observation of shard, and starts another unless the periodic ones suffice.
func (c *leaderController) refreshLeadership(state *cluster.State, shard cluster.Shard) {
	known := cmp.Or(c.leaderships[shard.ID], &leadership{})
	c.leaderships[shard.ID] = known
	if observation := c.Groups.ObserveShard(shard.ID); observation.HasLeader() {
		if observation.Group.Leader != known.group.Leader {
			c.recordLoss(known.group.Leader)
			known.optimalTime = c.Loop.GetTime()
		}
		if observation.Group.Term != known.group.Term {
			c.updateFailedTransfers(known, known.successor != 0 && known.successor != observation.Group.Leader)
			known.successor = 0
		}
		known.group = observation.Group
	}
	c.updateFailedTransfers(known, false)
	hasCost := func(replica cluster.Replica) bool {
		return c.getCost(state, shard, replica.ID.GetNode()) > costUnproven
	}
	// The loss of a zone gives every shard a follower with a cost, and no leadership needs to move for that.
	isUrgent := !c.Groups.ObserveShard(shard.ID).HasLeader() || c.getCost(state, shard, known.group.Leader) > costUnproven
	isDue := isUrgent || c.Loop.GetTime()-known.probeTime >= leaderInterval*time.Duration(len(state.Shards)/shardsPerInterval)
	if !known.isProbing && (known.origin != 0 || isDue && slices.ContainsFunc(shard.Replicas, hasCost)) {
		known.isProbing, known.probeTime = true, c.Loop.GetTime()
		c.Loop.StartTask(func(task *eventloop.Task) {
			c.Groups.ProbeGroups(task, []cluster.Shard{shard})
			known.isProbing = false
		})
	}
}

func (c *leaderController) updateFailedTransfers(known *leadership, hasFailed bool) {
	known.failedTransfers = known.failedTransfers.Update(c.Loop.GetTime(), hasFailed, backoff.PenaltyLimits{MinDelay: time.Second, MaxDelay: time.Minute, ResetAge: 3 * time.Second})
}

func (c *leaderController) planTransfers(state *cluster.State) []placement.Transfer {
	requestRates := map[domain.ShardID]float64{}
	for _, route := range state.Routing {
		requestRates[route.Shard] += c.Groups.Usage.Profile.GetLoad(route.Span)[balancer.Requests]
	}
	var groups []placement.Group
	for _, shard := range state.Shards {
		if known := c.leaderships[shard.ID]; known.group.Leader != 0 && !known.failedTransfers.IsActive {
			group := c.describeGroup(state, shard)
			group.Weight, group.WeightError = idleLeaderRequests+requestRates[shard.ID], requestRates[shard.ID]/4
			groups = append(groups, group)
		}
	}
	transfers := placement.PlanEvacuation(groups)
	if len(transfers) > 0 || !state.Settings.IsBalancerEnabled || c.Loop.GetTime()-c.balanceTime < 2*c.Loop.Tuning.Balancer.MonitorInterval {
		return transfers
	}
	// Two successive plans must contain a transfer, so a node that is restarting or stopping receives no leadership.
	previous := c.balancePlan
	c.balancePlan = placement.PlanTransfers(slices.DeleteFunc(groups, func(group placement.Group) bool { return group.Shard == domain.CatalogShard }))
	c.balanceTime = c.Loop.GetTime()
	transfers = slices.DeleteFunc(previous, func(transfer placement.Transfer) bool { return !slices.Contains(c.balancePlan, transfer) })
	for _, transfer := range transfers {
		c.Loop.Logger.Info("balancing the leaders", "shard", transfer.Shard, "leader", c.leaderships[transfer.Shard].group.Leader)
	}
	return transfers
}

// describeGroup decides whether the leadership of shard must move, and where it may.
func (c *leaderController) describeGroup(state *cluster.State, shard cluster.Shard) placement.Group {
	known, now := c.leaderships[shard.ID], c.Loop.GetTime()
	successors, successorCost := c.listSuccessors(state, shard)
	leaderCost := c.getCost(state, shard, known.group.Leader) &^ costUnproven
	group := placement.Group{Shard: shard.ID, Leader: known.group.Leader, Successors: successors}
	group.IsBusy = successorCost > 0 || shard.IsReconfiguring() || state.FindActiveMove(shard.ID) != nil
	switch {
	case leaderCost <= successorCost:
		known.optimalTime = now
		if successorCost <= costUnproven && slices.Contains(successors, known.origin) {
			group.MustMove, group.Successors, known.origin = true, []domain.NodeID{known.origin}, 0
		} else if known.origin == known.group.Leader && leaderCost == 0 || !shard.HasReplicaOn(known.origin) {
			known.origin = 0
		}
	case leaderCost == costSlow && c.sharesSlowDisk(shard, known.group.Leader):
	case leaderCost == costSlow:
		if group.MustMove = true; known.origin == 0 && shard.ID != domain.CatalogShard {
			known.origin = known.group.Leader
		}
	// Reports of an outage that affects all nodes arrive within MaxReportAge of each other. A penalty shows a fault of this node.
	case leaderCost&(costNoReport|costSlow) != 0 || c.getCandidate(known.group.Leader).penalty.IsActive || now-known.optimalTime > monitor.MaxReportAge:
		c.Loop.Logger.Warn("transferring a leadership that makes no progress", "shard", shard.ID, "leader", known.group.Leader)
		group.MustMove = true
		c.recordLoss(known.group.Leader)
	}
	return group
}

// listSuccessors returns the current followers with the lowest cost.
func (c *leaderController) listSuccessors(state *cluster.State, shard cluster.Shard) (successors []domain.NodeID, minCost int) {
	group, minCost := c.leaderships[shard.ID].group, costNoReport
	for _, replica := range group.Replicas {
		node := state.FindNode(replica.ID.GetNode())
		isCurrent := replica.IsVoter && replica.IsActive && replica.IsCaughtUp && slices.Contains(shard.ListVoters(), replica.ID)
		contact := c.Catalog.GetContact(replica.ID.GetNode())
		if !isCurrent || node == nil || node.ID == group.Leader || node.IsDraining || !contact.HasReport || lacksMajority(shard, contact.Report.UnreachablePeers) {
			continue
		}
		// A distant follower may be the only successor of a catalog leader that lacks the shards. Data shards replace a
		// distant leader by themselves, and a transfer over links that are all slow would only stall them.
		if shard.ID != domain.CatalogShard && c.Loop.GetPath(node.ID).RoundTrip >= monitor.ProbeTimeout {
			continue
		}
		if cost := c.getCost(state, shard, node.ID); cost < minCost {
			successors, minCost = []domain.NodeID{node.ID}, cost
		} else if cost == minCost {
			successors = append(successors, node.ID)
		}
	}
	return successors, minCost
}
