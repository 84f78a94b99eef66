package controller

import (
	"cmp"
	"fmt"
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
	// crashLoopLevel is the penalty level from which a node loses its replicas even if it is never dead.
	crashLoopLevel = 3
)

// repairReplicas records in the catalog which replicas to replace. reconfigureGroup does the rest.
func (c *controller) repairReplicas(task *eventloop.Task) {
	c.reconcileForever(task, minRepairInterval, func(task *eventloop.Task) {
		for {
			command, isNeeded := c.planReplacement(c.View.GetState())
			if isNeeded && command.Node == 0 {
				// A removal needs a current observation of the other replicas.
				c.probeGroups(task, []cluster.Shard{*c.View.GetState().FindShard(command.Shard)})
				command, isNeeded = c.planReplacement(c.View.GetState())
			}
			if !isNeeded {
				return
			}
			c.loop.Logger.Info("replacing a replica", "shard", command.Shard, "old_node", command.Old.GetNode(), "new_node", command.Node)
			if !c.tryReplacement(task, catalog.PlannedReplacement{ReplaceReplica: command}) {
				return
			}
		}
	})
}

// tryReplacement executes a command that was planned from the current view.
func (c *controller) tryReplacement(task *eventloop.Task, command catalog.PlannedReplacement) bool {
	if !c.loop.IsVersionActive(wire.Version4) {
		return c.tryCommand(task, command.ReplaceReplica)
	}
	command.ExpectedReplicas = c.View.GetState().FindShard(command.Shard).Replicas
	return c.tryCommand(task, command)
}

// isDead reports whether the node has been silent for so long that its replicas are replaced.
func (c *controller) isDead(node wire.NodeID) bool {
	return c.Catalog.GetContact(node).Silence >= c.DeadNodeTimeout
}

func (c *controller) isDown(node wire.NodeID) bool { return !c.isLive(node) || c.isDead(node) }

func isReconfiguring(shard cluster.Shard) bool {
	return slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool { return replica.IsLeaving })
}

// departure is a replica that must leave its node.
type departure struct {
	shard   cluster.Shard
	replica wire.ReplicaID
	cause   placement.Cause
}

// planReplacement returns the most urgent replacement that can start now.
func (c *controller) planReplacement(state *cluster.State) (catalog.ReplaceReplica, bool) {
	var departures []departure
	repairCount := 0
	for _, shard := range state.Shards {
		// Without a quorum a group cannot change, and its replicas may yet return.
		hasLeader := c.observeShard(shard.ID).hasLeader()
		if hasLeader && isReconfiguring(shard) {
			repairCount++
			if command, isNeeded := c.planReversal(state, shard); isNeeded {
				return command, true
			}
		}
		for _, replica := range shard.Replicas {
			switch node := state.FindNode(replica.ID.GetNode()); {
			case replica.IsLeaving:
			case !c.isDead(node.ID) && node.Disk != 0 && node.Disk != replica.Disk && node.HasRole(getHostRole(shard.ID)):
				return catalog.ReplaceReplica{Shard: shard.ID, Old: replica.ID, Node: node.ID}, true
			case !hasLeader:
			case c.isDead(node.ID):
				departures = append(departures, departure{shard, replica.ID, placement.CauseDeadNode})
			case isReconfiguring(shard):
			case node.IsDraining || !node.HasRole(getHostRole(shard.ID)):
				departures = append(departures, departure{shard, replica.ID, placement.CauseDrain})
			case state.Settings.IsBalancerEnabled && c.getFailures(*node).Penalty.GetLevel() >= crashLoopLevel:
				departures = append(departures, departure{shard, replica.ID, placement.CauseCrashLoop})
			}
		}
	}
	slices.SortStableFunc(departures, func(a, b departure) int { return cmp.Compare(a.cause, b.cause) })
	for _, d := range departures {
		// A group whose new replica has died already counts as a repair.
		if repairCount < getRepairLimit(state) || isReconfiguring(d.shard) {
			if node := c.selectSpareNode(state, d); node != 0 || c.isRemovalSafe(state, d) {
				return catalog.ReplaceReplica{Shard: d.shard.ID, Old: d.replica, Node: node}, true
			}
		}
	}
	return catalog.ReplaceReplica{}, false
}

// planReversal keeps a healthy leaving replica that still votes, if its successor is down and has no vote yet.
func (c *controller) planReversal(state *cluster.State, shard cluster.Shard) (catalog.ReplaceReplica, bool) {
	command := catalog.ReplaceReplica{Shard: shard.ID}
	for _, replica := range shard.Replicas {
		node, isVoter := state.FindNode(replica.ID.GetNode()), c.observeShard(shard.ID).findReplica(replica.ID).IsVoter
		if !replica.IsLeaving && !isVoter && c.isDown(node.ID) {
			command.Old = replica.ID
		}
		if replica.IsLeaving && isVoter && node.Disk == replica.Disk && c.canHost(*node, getHostRole(shard.ID)) && !c.getFailures(*node).Penalty.IsActive {
			command.Node = node.ID
		}
	}
	isHosted := slices.ContainsFunc(shard.ListVoters(), func(voter wire.ReplicaID) bool { return voter.GetNode() == command.Node })
	return command, command.Old != 0 && command.Node != 0 && !isHosted
}

// isRemovalSafe reports whether the replica may leave without a successor. A dead one does so only from
// an even number of voters, which tolerates no more failures than the odd number below it.
func (c *controller) isRemovalSafe(state *cluster.State, d departure) bool {
	node, voters := state.FindNode(d.replica.GetNode()), d.shard.ListVoters()
	if !canShrink(d.shard) || isReconfiguring(d.shard) {
		return false
	}
	if !node.IsDraining {
		return d.cause == placement.CauseDeadNode && len(voters)%2 == 0
	}
	return c.isDown(node.ID) || !slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool {
		status := c.observeShard(d.shard.ID).findReplica(voter)
		return voter != d.replica && (!status.IsVoter || !status.IsCaughtUp ||
			c.getFailures(*state.FindNode(voter.GetNode())).Penalty.GetLevel() > max(c.getFailures(*node).Penalty.GetLevel(), 1))
	})
}

func getRepairLimit(state *cluster.State) int {
	return max(minConcurrentRepairs, len(state.Nodes)/nodesPerRepair)
}

// canShrink reports whether a drain may remove a replica of the group if no spare node can take it.
func canShrink(shard cluster.Shard) bool {
	return shard.ID == wire.CatalogShard && len(shard.ListVoters()) > cluster.MinRedundantCount
}

func getHostRole(shard wire.ShardID) cluster.Role {
	if shard == wire.CatalogShard {
		return cluster.RoleCoordinator
	}
	return cluster.RoleStorage
}

// listSpareNodes returns the hosts without a replica of shard.
func (c *controller) listSpareNodes(state *cluster.State, shard cluster.Shard) []placement.Node {
	return slices.DeleteFunc(c.listHosts(state, getHostRole(shard.ID)), func(host placement.Node) bool { return shard.HasReplicaOn(host.ID) })
}

// selectSpareNode returns the node for the replica's successor, or zero if there is none.
func (c *controller) selectSpareNode(state *cluster.State, d departure) wire.NodeID {
	source := c.describeHost(*state.FindNode(d.replica.GetNode()), nil)
	members := slices.DeleteFunc(c.listMembers(state, d.shard, nil), func(member placement.Node) bool { return member.ID == source.ID })
	return placement.SelectReplacement(c.listSpareNodes(state, d.shard), members, source, d.cause).ID
}

// describeDrainObstacle returns "" if a drain can remove the replica from its node.
func (c *controller) describeDrainObstacle(state *cluster.State, shard cluster.Shard, replica wire.ReplicaID) string {
	d := departure{shard, replica, placement.CauseDrain}
	switch spares := c.listSpareNodes(state, shard); {
	case c.selectSpareNode(state, d) != 0 || c.isRemovalSafe(state, d):
		return ""
	case len(spares) > 0:
		return fmt.Sprintf("has only spare nodes that have failed recently; if node %d is repaired, run `kshard cancel --node %[1]d`", spares[0].ID)
	case canShrink(shard):
		return "has no spare node, and shrinks only while its other replicas are healthy"
	}
	return "has no spare node"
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
