package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/monitor"
)

// mergeGracePeriod is how long waitForMerges waits for all live witnesses. It affects only availability.
const mergeGracePeriod = 10 * time.Second

// reconfigurationKey identifies the task that brings a group to one set of voters.
type reconfigurationKey struct {
	shard domain.ShardID
	// newestVoter changes with every replacement, since replica serial numbers only grow.
	newestVoter domain.ReplicaID
	// The counts change with a removal, and when a leaving replica is kept after all.
	voterCount, replicaCount int
	// hasWitnesses changes with the activation of format 5.
	hasWitnesses bool
}

func listReconfigurations(state *cluster.State) []reconfigurationKey {
	var keys []reconfigurationKey
	for _, shard := range state.Shards {
		// The catalog can grow, which no leaving replica shows.
		if shard.IsReconfiguring() || shard.ID == domain.CatalogShard {
			voters, hasWitnesses := shard.ListVoters(), shard.ID == domain.CatalogShard && state.GetFormatVersion() >= codec.Version5
			keys = append(keys, reconfigurationKey{shard.ID, slices.Max(voters), len(voters), len(shard.Replicas), hasWitnesses})
		}
	}
	return keys
}

// synchronizeTasks runs one task for each group that state reconfigures.
func (c *replicaController) synchronizeTasks(state *cluster.State) {
	c.reconfigurations.Synchronize(c.Loop, listReconfigurations(state), c.reconfigureGroup)
}

// reconfigureGroup repeats the request until the group has exactly the catalog's voters, and then
// drops the leaving replicas.
func (c *replicaController) reconfigureGroup(task *eventloop.Task, key reconfigurationKey) {
	for ; ; task.Sleep(monitor.RetryInterval) {
		state := c.View.GetState()
		shard := state.FindShard(key.shard)
		request := &wire.ReconfigureRequest{Target: wire.Target{Shard: shard.ID}, Version: state.Version, Voters: shard.ListVoters()}
		reply, ok := c.Shards.CallLeader(task, request, unreachableTimeout).(*wire.GroupReply)
		if !ok || reply.Status != wire.StatusOK {
			continue
		}
		if key.hasWitnesses && !c.updateWitnesses(task, state, reply.Replicas) || !reply.IsComplete {
			continue
		}
		if !shard.IsReconfiguring() {
			// The replicas store their commit index with the next entry. Without one, a power loss could
			// leave all with a view in which a dropped witness is still leaving, and so counts as absent.
			if key.hasWitnesses {
				c.TryCommand(task, catalogstate.ReserveRevisions{})
			}
			return
		}
		if key.hasWitnesses && !c.waitForMerges(task, c.View.GetState()) {
			continue
		}
		for _, replica := range shard.Replicas {
			if replica.IsLeaving {
				c.TryCommand(task, catalogstate.DropReplica{Shard: shard.ID, Replica: replica.ID})
			}
		}
	}
}

// waitForMerges reports whether a majority of the witnesses of state has merged their LSNs under that list. Until then,
// they may need a leaving coordinator, and a further change could leave an LSN with too few holders; see package witness.
func (c *replicaController) waitForMerges(task *eventloop.Task, state *cluster.State) bool {
	witnesses := state.ListWitnessCoordinators()
	needsMerge := func(node domain.NodeID) bool {
		contact := c.Catalog.GetContact(node)
		return contact.Report.LacksLSNs || contact.CatalogVersion < state.Version
	}
	for deadline := c.Loop.GetTime() + mergeGracePeriod; ; task.Sleep(monitor.RetryInterval) {
		isAnyMerging := slices.ContainsFunc(witnesses, func(node domain.NodeID) bool { return c.Nodes.IsLive(node) && needsMerge(node) })
		if !isAnyMerging || c.Loop.GetTime() >= deadline {
			return len(slices.DeleteFunc(slices.Clone(witnesses), needsMerge)) > len(witnesses)/2
		}
	}
}

// updateWitnesses makes a new coordinator a witness once it votes, and keeps a leaving one until then. Each call adds,
// removes or replaces at most one node. It reports whether the catalog has the final result.
func (c *replicaController) updateWitnesses(task *eventloop.Task, state *cluster.State, members []wire.ReplicaStatus) bool {
	group, currentNodes := state.FindShard(domain.CatalogShard), state.ListWitnessCoordinators()
	isVoter := func(id domain.ReplicaID) bool {
		return slices.ContainsFunc(members, func(member wire.ReplicaStatus) bool { return member.ID == id && member.IsVoter })
	}
	target := slices.DeleteFunc(group.ListVoters(), func(id domain.ReplicaID) bool { return !isVoter(id) && !slices.Contains(currentNodes, id.GetNode()) })
	for _, replica := range group.Replicas {
		if len(target) < len(group.ListVoters()) && isVoter(replica.ID) && !containsNode(target, replica.ID.GetNode()) {
			target = append(target, replica.ID)
		}
	}
	var next, added, removed []domain.ReplicaID
	for _, replica := range group.Replicas {
		switch node, isTarget := replica.ID.GetNode(), slices.Contains(target, replica.ID); {
		case isTarget && slices.Contains(currentNodes, node):
			next = append(next, replica.ID)
		case isTarget:
			added = append(added, replica.ID)
		case !slices.Contains(currentNodes, node) || containsNode(target, node) || containsNode(removed, node):
		case c.Nodes.IsLive(node):
			removed = append(removed, replica.ID)
		default:
			removed = slices.Insert(removed, 0, replica.ID)
		}
	}
	if len(added)+len(removed) > 0 && !c.waitForMerges(task, state) {
		return false
	}
	next = slices.Concat(next, added[:min(len(added), 1)], removed[min(len(removed), 1):])
	isOutdated := func(replica cluster.Replica) bool { return replica.IsWitness != slices.Contains(next, replica.ID) }
	isStored := !slices.ContainsFunc(group.Replicas, isOutdated) || c.TryCommand(task, catalogstate.SetWitnesses{Replicas: next, ExpectedReplicas: group.Replicas})
	return isStored && len(added) <= 1 && len(removed) <= 1
}

func containsNode(replicas []domain.ReplicaID, node domain.NodeID) bool {
	return slices.ContainsFunc(replicas, func(id domain.ReplicaID) bool { return id.GetNode() == node })
}
