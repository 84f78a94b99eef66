package controller

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

// reconfigurationKey identifies the task that brings a group to one set of voters.
type reconfigurationKey struct {
	shard domain.ShardID
	// newestVoter changes with every replacement, since replica serial numbers only grow.
	newestVoter domain.ReplicaID
	// The counts change with a removal, and when a leaving replica is kept after all.
	voterCount, replicaCount int
}

func listReconfigurations(state *cluster.State) []reconfigurationKey {
	var keys []reconfigurationKey
	for _, shard := range state.Shards {
		// The catalog can grow, which no leaving replica shows.
		if isReconfiguring(shard) || shard.ID == domain.CatalogShard {
			voters := shard.ListVoters()
			keys = append(keys, reconfigurationKey{shard.ID, slices.Max(voters), len(voters), len(shard.Replicas)})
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
