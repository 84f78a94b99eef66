package controller

import (
	"cmp"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// minUsablePlanCount is the number of successive plans in which a node must be usable before it
// receives a replica. Nodes that start together thus share the replicas.
const minUsablePlanCount = 5

// moveReplicas improves the placement of healthy groups: it separates their replicas by zone, evens out
// the nodes' numbers of replicas, and gives the catalog the voters of placement.PlanVoters. A move is a repair whose old
// replica votes until the new one has caught up, so it never lowers a group's redundancy.
func (c *replicaController) moveReplicas(task *eventloop.Task) {
	usablePlanCounts, catalogPlanCount := map[domain.NodeID]int{}, 0
	for ; ; task.Sleep(c.Loop.Tuning.Placement.ReplicaMoveInterval) {
		for _, node := range c.View.GetState().Nodes {
			if usablePlanCounts[node.ID]++; !c.isUsableDestination(node) {
				delete(usablePlanCounts, node.ID)
			}
		}
		catalogPlanCount = c.changeCatalogVoters(task, catalogPlanCount)
		if state := c.View.GetState(); canMoveReplicas(state) {
			isRecent := func(host placement.Node) bool { return usablePlanCounts[host.ID] < minUsablePlanCount }
			for _, command := range c.planReplicaMoves(state, cluster.RoleStorage, slices.DeleteFunc(c.listDestinations(state, cluster.RoleStorage), isRecent)) {
				c.startReplicaMove(task, *state.FindShard(command.Shard), command)
			}
		}
	}
}

// changeCatalogVoters starts the next step once minUsablePlanCount plans have had one. Status allows no stop during those plans,
// so an operator has that long to act on an earlier answer. It takes and returns the number of such plans since the group was last settled.
func (c *replicaController) changeCatalogVoters(task *eventloop.Task, planCount int) int {
	state := c.View.GetState()
	group, commands := state.FindShard(domain.CatalogShard), c.planCatalogChange(state)
	switch {
	case len(commands) > 0 && planCount+1 >= minUsablePlanCount:
		c.startReplicaMove(task, *group, commands[0])
	case len(commands) > 0:
		planCount++
	case group != nil && c.canMoveReplica(state, *group):
		planCount = 0
	}
	return planCount
}

func (c *replicaController) planCatalogChange(state *cluster.State) []catalogstate.ReplaceReplica {
	if !canMoveReplicas(state) {
		return nil
	}
	return c.planReplicaMoves(state, cluster.RoleCoordinator, c.listDestinations(state, cluster.RoleCoordinator))
}

func (c *replicaController) isUsableDestination(node cluster.Node) bool {
	report, isFound := c.Nodes.FindRecentReport(node.ID)
	return isFound && !report.IsLowOnSpace && node.SlowResource == ""
}

// listDestinations returns the nodes with role that can receive a move now.
func (c *replicaController) listDestinations(state *cluster.State, role cluster.Role) []placement.Node {
	return slices.DeleteFunc(c.Nodes.ListHosts(state, role), func(host placement.Node) bool {
		return !c.isUsableDestination(*state.FindNode(host.ID)) || c.repairs.hasStalledRecently(host)
	})
}

// IsCatalogChangePending reports whether the catalog's group is about to gain or lose a voter. It passes through
// sizes that may depend on one zone, so its current voters do not show whether a stop is safe.
func (c *replicaController) IsCatalogChangePending(state *cluster.State) bool {
	group := state.FindShard(domain.CatalogShard)
	isDraining := func(voter domain.ReplicaID) bool {
		return state.FindNode(voter.GetNode()).IsDraining && c.describeDrainObstacle(state, *group, voter) == ""
	}
	return group != nil && slices.ContainsFunc(group.ListVoters(), isDraining) || len(c.planCatalogChange(state)) > 0
}

func canMoveReplicas(state *cluster.State) bool { return len(state.Routing) > 0 && !state.IsIngesting }

// planReplicaMoves covers the groups that nodes with role host. It leaves one of the concurrent repairs
// unused, and gives a node one replica at a time.
func (c *replicaController) planReplicaMoves(state *cluster.State, role cluster.Role, destinations []placement.Node) (commands []catalogstate.ReplaceReplica) {
	for index, host := range destinations {
		destinations[index].SpareBytes = cmp.Or(c.Catalog.GetContact(host.ID).Report.SpareBytes, math.MaxInt64)
	}
	var sets []placement.ReplicaSet
	limit, replicaCounts := getRepairLimit(state)-1, monitor.CountReplicas(state)
	for _, shard := range state.Shards {
		observation := c.Groups.ObserveShard(shard.ID)
		switch {
		case monitor.GetHostRole(shard.ID) != role || !observation.HasLeader():
		case shard.IsReconfiguring():
			if !c.repairs.isStalled(shard.ID) {
				limit--
			}
			receiver := slices.Max(shard.ListVoters()).GetNode()
			destinations = slices.DeleteFunc(destinations, func(host placement.Node) bool { return host.ID == receiver })
		case c.canMoveReplica(state, shard):
			sets = append(sets, placement.ReplicaSet{
				Shard: shard.ID, Members: c.Nodes.ListMembers(state, shard, replicaCounts), RequiredBytes: observation.Usage.DiskBytes * 3 / 2,
				IsBalanceable: state.Settings.IsBalancerEnabled && shard.ID != domain.CatalogShard && !shard.HasPinnedNodes,
			})
		}
	}
	for _, move := range placement.PlanReplicaMoves(sets, destinations, limit) {
		commands = append(commands, catalogstate.ReplaceReplica{Shard: move.Shard, Old: findVoter(state, move.Shard, move.Source), Node: move.Destination})
	}
	// The number of voters is planned only once they are spread over the zones.
	if role == cluster.RoleCoordinator && len(sets) > 0 && len(commands) == 0 {
		spares := slices.DeleteFunc(destinations, func(host placement.Node) bool { return findVoter(state, domain.CatalogShard, host.ID) != 0 })
		switch added, removed := placement.PlanVoters(sets[0].Members, spares); {
		case len(added) > 0:
			return []catalogstate.ReplaceReplica{{Shard: domain.CatalogShard, Node: added[0]}}
		case len(removed) > 0:
			return []catalogstate.ReplaceReplica{{Shard: domain.CatalogShard, Old: findVoter(state, domain.CatalogShard, removed[0])}}
		}
	}
	return commands
}

// findVoter returns the replica of shard on node that is not leaving, or zero.
func findVoter(state *cluster.State, shard domain.ShardID, node domain.NodeID) domain.ReplicaID {
	for _, voter := range state.FindShard(shard).ListVoters() {
		if voter.GetNode() == node {
			return voter
		}
	}
	return 0
}

// canMoveReplica reports whether all replicas of the group are caught up, and nothing else is changing it.
func (c *replicaController) canMoveReplica(state *cluster.State, shard cluster.Shard) bool {
	isMeasured := shard.ID == domain.CatalogShard || c.Groups.ObserveShard(shard.ID).HasUsage
	return isMeasured && !shard.IsDraining && state.FindActiveMove(shard.ID) == nil && !slices.ContainsFunc(shard.Replicas, func(replica cluster.Replica) bool {
		return replica.IsLeaving || state.FindNode(replica.ID.GetNode()).IsDraining || c.DescribeReplicaProblem(state, shard, replica) != ""
	})
}

// startReplicaMove probes the group again, since the plan used an observation that may be seconds old.
func (c *replicaController) startReplicaMove(task *eventloop.Task, planned cluster.Shard, command catalogstate.ReplaceReplica) {
	c.Groups.ProbeGroups(task, []cluster.Shard{planned})
	state := c.View.GetState()
	shard := state.FindShard(planned.ID)
	if shard != nil && slices.Equal(shard.Replicas, planned.Replicas) && c.canMoveReplica(state, *shard) &&
		c.tryReplacement(task, catalogstate.PlannedReplacement{ReplaceReplica: command, IsOptional: true}) {
		c.Loop.Logger.Info("moving a replica", "shard", command.Shard, "old_node", command.Old.GetNode(), "new_node", command.Node)
	}
}
