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
// the nodes' numbers of replicas, and adds spare coordinators to the catalog. A move is a repair whose old
// replica votes until the new one has caught up, so it never lowers a group's redundancy.
func (c *replicaController) moveReplicas(task *eventloop.Task) {
	usablePlanCounts := map[domain.NodeID]int{}
	for ; ; task.Sleep(c.Loop.Tuning.Placement.ReplicaMoveInterval) {
		for _, node := range c.View.GetState().Nodes {
			usablePlanCounts[node.ID]++
			if report, isFound := c.Nodes.FindRecentReport(node.ID); !isFound || report.IsLowOnSpace || node.SlowResource != "" {
				delete(usablePlanCounts, node.ID)
			}
		}
		for _, role := range []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage} {
			state := c.View.GetState()
			if len(state.Routing) == 0 || state.IsIngesting {
				break
			}
			destinations := slices.DeleteFunc(c.Nodes.ListHosts(state, role), func(host placement.Node) bool {
				return usablePlanCounts[host.ID] < minUsablePlanCount || c.repairs.hasStalledRecently(host)
			})
			for _, command := range c.planReplicaMoves(state, role, destinations) {
				c.startReplicaMove(task, *state.FindShard(command.Shard), command)
			}
		}
	}
}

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
	if role == cluster.RoleCoordinator && len(sets) > 0 {
		if added := placement.PlanGrowth(sets[0].Members, destinations); len(added) > 0 {
			return []catalogstate.ReplaceReplica{{Shard: domain.CatalogShard, Node: added[0]}}
		}
	}
	for _, move := range placement.PlanReplicaMoves(sets, destinations, limit) {
		voters := state.FindShard(move.Shard).ListVoters()
		old := voters[slices.IndexFunc(voters, func(voter domain.ReplicaID) bool { return voter.GetNode() == move.Source })]
		commands = append(commands, catalogstate.ReplaceReplica{Shard: move.Shard, Old: old, Node: move.Destination})
	}
	return commands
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
