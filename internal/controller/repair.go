package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/catalog"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/controller/placement"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	minRepairInterval = 100 * time.Millisecond
	// At most minConcurrentRepairs groups, or one for every nodesPerRepair nodes if that is more,
	// copy a replica to another node at the same time.
	minConcurrentRepairs = 3
	nodesPerRepair       = 50
)

// repairReplicas records in the catalog which replicas to replace. reconfigureGroup does the rest.
func (c *controller) repairReplicas(task *eventloop.Task) {
	c.reconcileForever(task, minRepairInterval, func(task *eventloop.Task) {
		for {
			command, isNeeded := c.planReplacement(c.View.GetState())
			if !isNeeded || !c.tryCommand(task, command) {
				return
			}
			c.loop.Logger.Info("replacing a replica", "shard", command.Shard, "old_node", command.Old.GetNode(), "new_node", command.Node)
		}
	})
}

// isDead reports whether the node has been silent for so long that its replicas are replaced.
func (c *controller) isDead(node wire.NodeID) bool {
	return c.Catalog.GetContact(node).Silence >= c.DeadNodeTimeout
}

func isReconfiguring(shard cluster.Shard) bool {
	return slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool { return replica.IsLeaving })
}

// planReplacement returns the most urgent replacement that can start now.
func (c *controller) planReplacement(state *cluster.State) (catalog.ReplaceReplica, bool) {
	var dead, draining []catalog.ReplaceReplica
	repairCount := 0
	for _, shard := range state.Shards {
		// Without a quorum a group cannot change, and its replicas may yet return.
		hasLeader := c.observeShard(shard.ID).hasLeader()
		if hasLeader && isReconfiguring(shard) {
			repairCount++
		}
		for _, replica := range shard.Replicas {
			node := state.FindNode(replica.ID.GetNode())
			command := catalog.ReplaceReplica{Shard: shard.ID, Old: replica.ID}
			switch {
			case replica.IsLeaving:
			case c.isDead(node.ID):
				if hasLeader {
					dead = append(dead, command)
				}
			case node.Disk != 0 && node.Disk != replica.Disk && node.HasRole(getHostRole(shard.ID)):
				command.Node = node.ID
				return command, true
			case (node.IsDraining || !node.HasRole(getHostRole(shard.ID))) && hasLeader && !isReconfiguring(shard):
				draining = append(draining, command)
			}
		}
	}
	for _, command := range append(dead, draining...) {
		shard := *state.FindShard(command.Shard)
		// A group whose new replica has died already counts as a repair.
		if repairCount < getRepairLimit(state) || isReconfiguring(shard) {
			command.Node = c.selectSpareNode(state, shard, command.Old)
			if command.Node != 0 || (canShrink(shard) && !isReconfiguring(shard) && state.FindNode(command.Old.GetNode()).IsDraining) {
				return command, true
			}
		}
	}
	return catalog.ReplaceReplica{}, false
}

func getRepairLimit(state *cluster.State) int {
	return max(minConcurrentRepairs, len(state.Nodes)/nodesPerRepair)
}

// canShrink reports whether a drain may remove a replica of the group if no spare node can take it.
func canShrink(shard cluster.Shard) bool {
	return shard.ID == wire.CatalogShard && len(shard.ListVoters()) > minRedundantCount
}

func getHostRole(shard wire.ShardID) cluster.Role {
	if shard == wire.CatalogShard {
		return cluster.RoleCoordinator
	}
	return cluster.RoleStorage
}

// selectSpareNode returns the node for the successor of the replica old, or zero if there is none.
func (c *controller) selectSpareNode(state *cluster.State, shard cluster.Shard, old wire.ReplicaID) wire.NodeID {
	hosts := c.listHosts(state, getHostRole(shard.ID))
	var members []placement.Node
	for _, replica := range shard.Replicas {
		node := state.FindNode(replica.ID.GetNode())
		hosts = slices.DeleteFunc(hosts, func(host placement.Node) bool { return host.ID == node.ID })
		if replica.ID != old && !replica.IsLeaving {
			members = append(members, placement.Node{ID: node.ID, Zone: node.Zone})
		}
	}
	if selected := placement.SelectNodes(hosts, members, 1); len(selected) > 0 {
		return selected[0]
	}
	return 0
}

// reconfigurationKey identifies the task that brings a group to one set of voters.
type reconfigurationKey struct {
	shard wire.ShardID
	// newestVoter changes with every replacement, since replica serial numbers only grow.
	newestVoter wire.ReplicaID
	// The counts change with a removal, and when a leaving replica is kept after all.
	voterCount, replicaCount int
}

func listReconfigurations(state *cluster.State) []reconfigurationKey {
	var keys []reconfigurationKey
	for _, shard := range state.Shards {
		// The catalog can grow, which no leaving replica shows.
		if isReconfiguring(shard) || shard.ID == wire.CatalogShard {
			voters := shard.ListVoters()
			keys = append(keys, reconfigurationKey{shard.ID, slices.Max(voters), len(voters), len(shard.Replicas)})
		}
	}
	return keys
}

// reconfigureGroup repeats the request until the group has exactly the catalog's voters, and then
// drops the leaving replicas.
func (c *controller) reconfigureGroup(task *eventloop.Task, key reconfigurationKey) {
	for ; ; task.Sleep(retryInterval) {
		state := c.View.GetState()
		shard := state.FindShard(key.shard)
		request := &wire.ReconfigureRequest{Target: wire.Target{Shard: shard.ID}, Version: state.Version, Voters: shard.ListVoters()}
		reply, ok := c.Shards.CallLeader(task, request, unreachableTimeout).(*wire.GroupReply)
		if !ok || reply.Status != wire.StatusOK || !reply.IsComplete {
			continue
		}
		if !isReconfiguring(*shard) {
			return
		}
		for _, replica := range shard.Replicas {
			if replica.IsLeaving {
				c.tryCommand(task, catalog.DropReplica{Shard: shard.ID, Replica: replica.ID})
			}
		}
	}
}
