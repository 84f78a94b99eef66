package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// newShardExemption is the operator's time to place keys on a new shard before the balancer does.
const newShardExemption = 30 * time.Second

func findNode(state *cluster.State, id domain.NodeID) (*cluster.Node, error) {
	if node := state.FindNode(id); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("node %d does not exist; `kshard status` lists the nodes", id)
}

func (c *adminController) addShard(task *eventloop.Task, request admin.AddShardRequest) (admin.Goal, error) {
	unconfirmed := c.Nodes.ListUnconfirmedHosts(task)
	c.planLock.Acquire(task)
	defer c.planLock.Release()
	state := c.View.GetState()
	for _, shard := range state.ListDataShards() {
		if request.Token != 0 && shard.CreationToken == request.Token {
			return admin.Goal{AddedShard: shard.ID}, nil
		}
	}
	hosts, replicaCount := c.Nodes.ListFounderHosts(state, unconfirmed), cmp.Or(len(request.Nodes), request.ReplicaCount, state.Settings.ReplicaCount)
	if replicaCount != 3 && replicaCount != 5 && replicaCount != state.Settings.ReplicaCount {
		return admin.Goal{}, fmt.Errorf("a shard has 3 or 5 replicas, not %d", replicaCount)
	}
	for _, id := range request.Nodes {
		if !slices.ContainsFunc(hosts, func(host placement.Node) bool { return host.ID == id }) {
			return admin.Goal{}, fmt.Errorf("node %d is not a live storage node, or is draining or nearly full; see `kshard status`", id)
		}
	}
	hasPinnedNodes := len(request.Nodes) > 0
	if len(request.Nodes) == 0 {
		if request.Nodes = placement.SelectNodes(hosts, nil, replicaCount); len(request.Nodes) < replicaCount {
			return admin.Goal{}, fmt.Errorf("%d replicas need as many storage nodes, but only %d are live and neither draining nor nearly full; start more nodes", replicaCount, len(hosts))
		}
	}
	command := catalogstate.AddShards{FirstID: state.LastShardID + 1, Nodes: [][]domain.NodeID{request.Nodes}, CreationToken: request.Token, HasPinnedNodes: hasPinnedNodes}
	goal := admin.Goal{AddedShard: command.FirstID}
	err := c.Catalog.ExecuteWithReply(task, goal, command)
	c.Groups.ObserveShard(command.FirstID).ExemptionEnd = c.Loop.GetTime() + newShardExemption
	return goal, err
}

// removeShard takes the shard out of every rule and marks it as draining.
func (c *adminController) removeShard(task *eventloop.Task, request admin.ShardRequest) (admin.Goal, error) {
	c.Catalog.EnterAdminScope(task, newShardScope(request.Shard))
	state, goal := c.View.GetState(), admin.Goal{RemovedShard: request.Shard}
	if replaced := state.FindReplacement(request.Shard); replaced != nil {
		return goal, fmt.Errorf("shard %d does not exist, because shard %d has replaced it", request.Shard, replaced.Successor)
	}
	if state.FindShard(request.Shard) == nil && request.Shard <= state.LastShardID {
		return goal, nil
	}
	if _, err := findDataShard(state, request.Shard); err != nil {
		return goal, err
	}
	for _, rule := range state.Rules {
		if slices.Equal(rule.Shards, []domain.ShardID{request.Shard}) {
			goal.Warnings = append(goal.Warnings, fmt.Sprintf("cleared the rule for %v, which named only shard %d", rule.GetSpan(), request.Shard))
		}
	}
	command := catalogstate.DrainShard{Shard: request.Shard}
	return goal, c.executeCommands(task, command)
}

// visitHostedReplicas calls visit for every replica on node, leaving ones included.
func visitHostedReplicas(state *cluster.State, node domain.NodeID, visit func(cluster.Shard, cluster.Replica)) {
	for _, shard := range state.Shards {
		for _, replica := range shard.Replicas {
			if replica.ID.GetNode() == node {
				visit(shard, replica)
			}
		}
	}
}

func (c *adminController) drainNode(task *eventloop.Task, request admin.NodeRequest) (admin.Goal, error) {
	c.Catalog.EnterAdminScope(task, newNodeScope(request.Node))
	state := c.View.GetState()
	node, err := findNode(state, request.Node)
	if err != nil {
		return admin.Goal{}, err
	}
	visitHostedReplicas(state, request.Node, func(shard cluster.Shard, replica cluster.Replica) {
		if !node.IsDraining && !replica.IsLeaving && !shard.IsReconfiguring() && !canShrink(shard) && len(c.Nodes.ListSpareNodes(state, shard)) == 0 {
			err = fmt.Errorf("no other live %s node can take the replica of %s; start one first", monitor.GetHostRole(shard.ID), monitor.NameGroup(shard.ID))
		}
	})
	if err != nil {
		return admin.Goal{}, err
	}
	return admin.Goal{DrainedNode: request.Node}, c.executeCommands(task, catalogstate.SetNodeDraining{Node: request.Node, IsDraining: true})
}

func (c *adminController) removeNode(task *eventloop.Task, request admin.NodeRequest) (admin.Goal, error) {
	if state := c.View.GetState(); state.FindNode(request.Node) == nil && slices.Contains(state.RemovedNodes, request.Node) {
		return admin.Goal{RemovedNode: request.Node}, nil
	}
	command := catalogstate.RemoveNode{Node: request.Node}
	if _, _, err := catalogstate.ApplyCommand(c.View.GetState(), command); err != nil {
		return admin.Goal{}, err
	}
	// A running node would register again. One that has just stopped still counts as live.
	for deadline := c.Loop.GetTime() + monitor.LiveNodeTimeout; c.Nodes.IsLive(request.Node); task.Sleep(monitor.RetryInterval) {
		if c.Loop.GetTime() > deadline {
			return admin.Goal{}, fmt.Errorf("node %d is running; stop its process first", request.Node)
		}
	}
	return admin.Goal{RemovedNode: request.Node}, c.executeCommands(task, command)
}
