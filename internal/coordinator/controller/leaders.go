package controller

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// idleLeaderRequests is the cost of leading an idle shard, in requests per second.
const idleLeaderRequests = 500

// leaderController decides which replica leads each group.
type leaderController struct {
	observer
	transfers transferHistory
}

// spreadLeaders evens out the leaders' load over the nodes. It makes a transfer only if two
// successive plans contain it, so a node that is restarting or stopping receives no leadership.
func (c *leaderController) spreadLeaders(task *eventloop.Task) {
	var previous []placement.Transfer
	for {
		task.Sleep(2 * c.loop.Tuning.Balancer.MonitorInterval)
		var planned []placement.Transfer
		if state := c.View.GetState(); state.Settings.IsBalancerEnabled {
			planned = placement.PlanTransfers(c.listLeaderGroups(state, listDataShards(state)))
		}
		confirmed := slices.DeleteFunc(previous, func(transfer placement.Transfer) bool { return !slices.Contains(planned, transfer) })
		c.transferLeaderships(task, confirmed)
		previous = planned
	}
}

func (c *leaderController) transferLeaderships(task *eventloop.Task, transfers []placement.Transfer) {
	runInParallel(task, transfers, probeTimeout, func(task *eventloop.Task, transfer placement.Transfer) {
		if observation := c.groups.observeShard(transfer.Shard); observation.hasLeader() {
			c.transfers.recordRequest(transfer, observation.group.Term, c.loop.GetTime())
		}
		c.loop.Logger.Info("transferring leadership", "shard", transfer.Shard, "new_leader", transfer.Node)
		c.Shards.CallLeader(task, &wire.TransferRequest{Target: wire.Target{Shard: transfer.Shard}, Node: transfer.Node}, probeTimeout)
	})
}

// listLeaderGroups describes the elements of shards that have a leader.
func (c *leaderController) listLeaderGroups(state *cluster.State, shards []cluster.Shard) []placement.Group {
	requestRates := map[domain.ShardID]float64{}
	for _, route := range state.Routing {
		requestRates[route.Shard] += c.groups.usage.profile.GetLoad(route.Span)[balancer.Requests]
	}
	var groups []placement.Group
	for _, shard := range shards {
		observation := c.groups.observeShard(shard.ID)
		if !observation.hasLeader() {
			continue
		}
		group := placement.Group{Shard: shard.ID, Leader: observation.group.Leader, Weight: idleLeaderRequests + requestRates[shard.ID]}
		group.IsBusy = isReconfiguring(shard) || state.FindActiveMove(shard.ID) != nil
		for _, replica := range observation.group.Replicas {
			node := state.FindNode(replica.ID.GetNode())
			isCurrent := replica.IsVoter && replica.IsActive && replica.IsCaughtUp && slices.Contains(shard.ListVoters(), replica.ID)
			if isCurrent && node != nil && !node.IsDraining && node.SlowResource == "" && c.nodes.isLive(node.ID) && !c.Catalog.GetContact(node.ID).Report.LacksSequencer {
				group.Successors = append(group.Successors, node.ID)
			}
		}
		group.Successors = slices.DeleteFunc(group.Successors, func(node domain.NodeID) bool {
			return node != group.Leader && c.transfers.isReverted(placement.Transfer{Shard: shard.ID, Node: node}, observation.group.Term, c.loop.GetTime())
		})
		groups = append(groups, group)
	}
	return groups
}
