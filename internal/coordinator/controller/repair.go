package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

const (
	minRepairInterval = 100 * time.Millisecond
	// At most minConcurrentRepairs groups, or one for every nodesPerRepair nodes if that is more,
	// copy a replica to another node at the same time.
	minConcurrentRepairs = 3
	nodesPerRepair       = 6
	// crashLoopLevel is the penalty level from which a node loses its replicas even if it is never dead.
	crashLoopLevel = 3
)

// replicaController decides which nodes host each group, and reconfigures the groups accordingly.
type replicaController struct {
	monitor.Observer
	reconfigurations eventloop.TaskSet[reconfigurationKey]
	repairs          repairMonitor
}

// repairReplicas records in the catalog which replicas to replace. reconfigureGroup does the rest.
func (c *replicaController) repairReplicas(task *eventloop.Task) {
	c.ReconcileForever(task, minRepairInterval, func(task *eventloop.Task) {
		for {
			command, isNeeded := c.planReplacement(c.View.GetState())
			if isNeeded && command.Node == 0 {
				// A removal needs a current observation of the other replicas.
				c.Groups.ProbeGroups(task, []cluster.Shard{*c.View.GetState().FindShard(command.Shard)})
				command, isNeeded = c.planReplacement(c.View.GetState())
			}
			if !isNeeded {
				return
			}
			c.Loop.Logger.Info("replacing a replica", "shard", command.Shard, "old_node", command.Old.GetNode(), "new_node", command.Node)
			if !c.tryReplacement(task, catalogstate.PlannedReplacement{ReplaceReplica: command}) {
				return
			}
		}
	})
}

// tryReplacement executes a command that was planned from the current view.
func (c *replicaController) tryReplacement(task *eventloop.Task, command catalogstate.PlannedReplacement) bool {
	// A new replica could run v0.5.0, which must not apply the entry that sets the floor of a recovered catalog.
	if command.Shard == domain.CatalogShard && c.View.GetState().NeedsFloor() {
		return false
	}
	command.ExpectedReplicas = c.View.GetState().FindShard(command.Shard).Replicas
	return c.TryCommand(task, command)
}

// departure is a replica that must leave its node.
type departure struct {
	shard   cluster.Shard
	replica domain.ReplicaID
	cause   placement.Cause
}

// planReplacement returns the most urgent replacement that can start now.
func (c *replicaController) planReplacement(state *cluster.State) (catalogstate.ReplaceReplica, bool) {
	var departures []departure
	// A stalled repair does not count. The repair of a dead node waits only for others of its kind.
	repairCount, deadNodeRepairCount := 0, 0
	c.repairs.recordProgress(state)
	for _, shard := range state.Shards {
		// Without a quorum a group cannot change, and its replicas may yet return.
		hasLeader := c.Groups.ObserveShard(shard.ID).HasLeader()
		if hasLeader && shard.IsReconfiguring() {
			if !c.repairs.isStalled(shard.ID) {
				if repairCount++; slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool { return c.Nodes.IsDead(replica.ID.GetNode()) }) {
					deadNodeRepairCount++
				}
			}
			if command, isNeeded := c.planReversal(state, shard); isNeeded {
				return command, true
			}
			if command := c.planRedirection(state, shard); command.Node != 0 {
				return command, true
			}
		}
		for _, replica := range shard.Replicas {
			switch node := state.FindNode(replica.ID.GetNode()); {
			case replica.IsLeaving:
			case !c.Nodes.IsDead(node.ID) && node.Disk != 0 && node.Disk != replica.Disk && node.HasRole(monitor.GetHostRole(shard.ID)):
				return catalogstate.ReplaceReplica{Shard: shard.ID, Old: replica.ID, Node: node.ID}, true
			case !hasLeader:
			case c.Nodes.IsDead(node.ID):
				departures = append(departures, departure{shard, replica.ID, placement.CauseDeadNode})
			case shard.IsReconfiguring():
			case node.IsDraining || !node.HasRole(monitor.GetHostRole(shard.ID)):
				departures = append(departures, departure{shard, replica.ID, placement.CauseDrain})
			case isBetweenVoterCounts(shard):
				// Its zones are uneven only until the next step, so they must not justify a worse placement.
			case state.Settings.IsBalancerEnabled && c.Nodes.GetFailures(*node).Penalty.GetLevel() >= crashLoopLevel:
				departures = append(departures, departure{shard, replica.ID, placement.CauseCrashLoop})
			}
		}
	}
	slices.SortStableFunc(departures, func(a, b departure) int { return cmp.Compare(a.cause, b.cause) })
	for _, d := range departures {
		// A group whose new replica has died already counts as a repair.
		if repairCount < getRepairLimit(state) || d.shard.IsReconfiguring() || (d.cause == placement.CauseDeadNode && deadNodeRepairCount < getRepairLimit(state)) {
			if node := c.selectSpareNode(state, d); node != 0 || c.isRemovalSafe(state, d) {
				return catalogstate.ReplaceReplica{Shard: d.shard.ID, Old: d.replica, Node: node}, true
			}
		}
	}
	return catalogstate.ReplaceReplica{}, false
}

// planReversal keeps a healthy leaving replica that still votes, if its successor is down or stalled and has no vote yet.
func (c *replicaController) planReversal(state *cluster.State, shard cluster.Shard) (catalogstate.ReplaceReplica, bool) {
	command := catalogstate.ReplaceReplica{Shard: shard.ID}
	for _, replica := range shard.Replicas {
		node, isVoter := state.FindNode(replica.ID.GetNode()), c.Groups.ObserveShard(shard.ID).FindReplica(replica.ID).IsVoter
		if !replica.IsLeaving && !isVoter && (c.Nodes.IsDown(node.ID) || replica.ID == c.repairs.findStalledReplica(shard)) {
			command.Old = replica.ID
		}
		if replica.IsLeaving && isVoter && node.Disk == replica.Disk && c.Nodes.CanHost(*node, monitor.GetHostRole(shard.ID)) && !c.Nodes.GetFailures(*node).Penalty.IsActive {
			command.Node = node.ID
		}
	}
	isHosted := slices.ContainsFunc(shard.ListVoters(), func(voter domain.ReplicaID) bool { return voter.GetNode() == command.Node })
	return command, command.Old != 0 && command.Node != 0 && !isHosted
}

// planRedirection gives a stalled copy another destination. The result has no Node if there is none.
func (c *replicaController) planRedirection(state *cluster.State, shard cluster.Shard) catalogstate.ReplaceReplica {
	command := catalogstate.ReplaceReplica{Shard: shard.ID, Old: c.repairs.findStalledReplica(shard)}
	if command.Old != 0 {
		spares := slices.DeleteFunc(c.ListSparesWithSpace(state, shard), c.repairs.hasStalledRecently)
		command.Node = c.selectSuccessorNode(state, departure{shard, command.Old, placement.CauseDrain}, spares)
	}
	return command
}

// isRemovalSafe reports whether the replica may leave without a successor. A dead one does so only from
// a number of voters at which the catalog would not stay.
func (c *replicaController) isRemovalSafe(state *cluster.State, d departure) bool {
	node, voters := state.FindNode(d.replica.GetNode()), d.shard.ListVoters()
	if !canShrink(d.shard) || d.shard.IsReconfiguring() {
		return false
	}
	if !node.IsDraining {
		return d.cause == placement.CauseDeadNode && isBetweenVoterCounts(d.shard)
	}
	return c.Nodes.IsDown(node.ID) || !slices.ContainsFunc(voters, func(voter domain.ReplicaID) bool {
		status := c.Groups.ObserveShard(d.shard.ID).FindReplica(voter)
		return voter != d.replica && (!status.IsVoter || !status.IsCaughtUp ||
			c.Nodes.GetFailures(*state.FindNode(voter.GetNode())).Penalty.GetLevel() > max(c.Nodes.GetFailures(*node).Penalty.GetLevel(), 1))
	})
}

func getRepairLimit(state *cluster.State) int {
	return max(minConcurrentRepairs, len(state.Nodes)/nodesPerRepair)
}

// canShrink reports whether a drain may remove a replica of the group if no spare node can take it.
func canShrink(shard cluster.Shard) bool {
	return shard.ID == domain.CatalogShard && len(shard.ListVoters()) > cluster.MinRedundantCount
}

// isBetweenVoterCounts reports whether shard is the catalog's group, at a size from which placement.PlanVoters grows or shrinks it.
func isBetweenVoterCounts(shard cluster.Shard) bool {
	return canShrink(shard) && !placement.IsVoterCount(len(shard.ListVoters()))
}

// selectSpareNode returns the node for the replica's successor, or zero if there is none.
func (c *replicaController) selectSpareNode(state *cluster.State, d departure) domain.NodeID {
	spares := c.ListSparesWithSpace(state, d.shard)
	preferred := slices.DeleteFunc(slices.Clone(spares), c.repairs.hasStalledRecently)
	return cmp.Or(c.selectSuccessorNode(state, d, preferred), c.selectSuccessorNode(state, d, spares))
}

func (c *replicaController) selectSuccessorNode(state *cluster.State, d departure, spares []placement.Node) domain.NodeID {
	source := c.Nodes.DescribeHost(*state.FindNode(d.replica.GetNode()), nil)
	members := slices.DeleteFunc(c.Nodes.ListMembers(state, d.shard, nil), func(member placement.Node) bool { return member.ID == source.ID })
	return placement.SelectReplacement(spares, members, source, d.cause).ID
}
