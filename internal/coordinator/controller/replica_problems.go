package controller

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// DescribeReplicaProblem returns "" for a replica that is in good order.
func (c *replicaController) DescribeReplicaProblem(state *cluster.State, shard cluster.Shard, replica cluster.Replica) string {
	node, status := replica.ID.GetNode(), c.Groups.ObserveShard(shard.ID).FindReplica(replica.ID)
	switch {
	case replica.IsLeaving && status.IsVoter:
		return fmt.Sprintf("still counts the vote of the replica that it is replacing on node %d; stop none of its other nodes yet", node)
	case replica.IsLeaving:
		// Followers that have not stored the removal still need the vote.
		return fmt.Sprintf("has not finished removing its replica on node %d; stop none of its other nodes yet", node)
	case c.Nodes.IsDead(node) && len(c.Nodes.ListSpareNodes(state, shard)) == 0:
		return fmt.Sprintf("has lost its replica on node %d, and no spare node can replace it; restart that node or start a new %s node", node, monitor.GetHostRole(shard.ID))
	case c.Nodes.IsDead(node) && len(c.ListSparesWithSpace(state, shard)) == 0:
		return fmt.Sprintf("has lost its replica on node %d, and %s; restart that node, free space or start a new storage node", node, c.DescribeSpaceShortage(shard.ID))
	case !c.Nodes.IsLive(node):
		return fmt.Sprintf("lacks its replica on node %d, which is replaced once it has been down for %v", node, c.DeadNodeTimeout)
	case replica.ID == c.repairs.findStalledReplica(shard):
		return fmt.Sprintf("is building a new replica on node %d without progress; check that node's disk and network, or start a spare node", node)
	case !status.IsVoter:
		return fmt.Sprintf("is building a new replica on node %d", node)
	case !status.IsActive:
		return fmt.Sprintf("does not hear from its replica on node %d", node)
	case !status.IsCaughtUp && c.Loop.GetPath(node).RoundTrip > monitor.MaxFollowerRoundTrip:
		return fmt.Sprintf("may have a lagging replica on node %d, whose round trip exceeds %v; repair that node's network, or drain it", node, monitor.MaxFollowerRoundTrip)
	case !status.IsCaughtUp:
		return fmt.Sprintf("has a lagging replica on node %d; stop none of its other nodes until that has caught up", node)
	}
	return ""
}

// describeDrainObstacle returns "" if a drain can remove the replica from its node.
func (c *replicaController) describeDrainObstacle(state *cluster.State, shard cluster.Shard, replica domain.ReplicaID) string {
	d := departure{shard, replica, placement.CauseDrain}
	switch spares := c.ListSparesWithSpace(state, shard); {
	case c.selectSpareNode(state, d) != 0 || c.isRemovalSafe(state, d):
		return ""
	case len(spares) > 0:
		return fmt.Sprintf("has only spare nodes that have failed recently; if node %d is repaired, run `kshard cancel --node %[1]d`", spares[0].ID)
	case len(c.Nodes.ListSpareNodes(state, shard)) > 0:
		return "waits, because " + c.DescribeSpaceShortage(shard.ID)
	case canShrink(shard):
		return "has no spare node, and shrinks only while its other replicas are healthy"
	}
	return "has no spare node"
}
