package controller

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

// markFetchTimeout bounds waitForMarks. It affects only availability, since a witness without the marks counts toward no read quorum.
const markFetchTimeout = 10 * time.Second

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
		if isReconfiguring(shard) || shard.ID == domain.CatalogShard {
			voters, hasWitnesses := shard.ListVoters(), shard.ID == domain.CatalogShard && state.GetFormatVersion() >= codec.Version5
			keys = append(keys, reconfigurationKey{shard.ID, slices.Max(voters), len(voters), len(shard.Replicas), hasWitnesses})
		}
	}
	return keys
}

// synchronizeTasks runs one task for each group that state reconfigures.
func (c *replicaController) synchronizeTasks(state *cluster.State) {
	c.reconfigurations.synchronize(c.loop, listReconfigurations(state), c.reconfigureGroup)
}

// reconfigureGroup repeats the request until the group has exactly the catalog's voters, and then
// drops the leaving replicas.
func (c *replicaController) reconfigureGroup(task *eventloop.Task, key reconfigurationKey) {
	for ; ; task.Sleep(retryInterval) {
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
		if !isReconfiguring(*shard) {
			return
		}
		if key.hasWitnesses {
			c.waitForMarks(task, c.View.GetState())
		}
		for _, replica := range shard.Replicas {
			if replica.IsLeaving {
				c.tryCommand(task, catalog.DropReplica{Shard: shard.ID, Replica: replica.ID})
			}
		}
	}
}

// waitForMarks returns once the live witnesses of state have fetched their marks, for which they may need a leaving coordinator.
func (c *replicaController) waitForMarks(task *eventloop.Task, state *cluster.State) {
	isSource := func(replica cluster.Replica) bool { return replica.IsLeaving && c.nodes.isLive(replica.ID.GetNode()) }
	isFetching := func(node domain.NodeID) bool {
		contact := c.Catalog.GetContact(node)
		return c.nodes.isLive(node) && (contact.Report.LacksMarks || contact.CatalogVersion < state.Version)
	}
	for deadline := c.loop.GetTime() + markFetchTimeout; c.loop.GetTime() < deadline; task.Sleep(retryInterval) {
		if !slices.ContainsFunc(state.FindShard(domain.CatalogShard).Replicas, isSource) || !slices.ContainsFunc(state.ListWitnessCoordinators(), isFetching) {
			return
		}
	}
}

// updateWitnesses makes a new coordinator a witness once it votes, and keeps a leaving one until then. It reports
// whether the catalog has that result.
func (c *replicaController) updateWitnesses(task *eventloop.Task, state *cluster.State, members []wire.ReplicaStatus) bool {
	group, currentNodes := state.FindShard(domain.CatalogShard), state.ListWitnessCoordinators()
	isVoter := func(id domain.ReplicaID) bool {
		return slices.ContainsFunc(members, func(member wire.ReplicaStatus) bool { return member.ID == id && member.IsVoter })
	}
	next := slices.DeleteFunc(group.ListVoters(), func(id domain.ReplicaID) bool { return !isVoter(id) && !slices.Contains(currentNodes, id.GetNode()) })
	for _, replica := range group.Replicas {
		isNodeListed := slices.ContainsFunc(next, func(id domain.ReplicaID) bool { return id.GetNode() == replica.ID.GetNode() })
		if len(next) < len(group.ListVoters()) && isVoter(replica.ID) && !isNodeListed {
			next = append(next, replica.ID)
		}
	}
	isOutdated := func(replica cluster.Replica) bool { return replica.IsWitness != slices.Contains(next, replica.ID) }
	return !slices.ContainsFunc(group.Replicas, isOutdated) || c.tryCommand(task, catalog.SetWitnesses{Replicas: next, ExpectedReplicas: group.Replicas})
}
