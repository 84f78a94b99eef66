package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

func (c *simulatedCluster) repeatPuts(key string, duration time.Duration) {
	for endTime := c.GetTime() + duration; c.GetTime() < endTime; c.RunFor(100 * time.Millisecond) {
		c.write(key, wire.MutationPut)
	}
}

// checkListLimit stalls the disks of the followers of shard 2, and sends that shard one put from the node writerID.
// It returns an error if the gateway, which writes to shard 3, holds too many lists of shard 2 after OutageTimeout.
func checkListLimit(t *testing.T, writerID domain.NodeID) error {
	const listCount = 100
	c, span, healthyKey := startCluster(t, 1, 9, gateway.Options{}), getNamespaceSpan(2), getNamespaceSpan(3).Start+"a"
	key := span.Start + "a"
	c.repeatPuts(key, 3*time.Second)
	state, writer := c.components.View.GetState(), c.components.Shards
	for _, replica := range state.FindShard(2).Replicas {
		if id := replica.ID.GetNode(); id != c.components.Shards.GetKnownLeader(2) {
			require.False(t, state.FindShard(3).HasReplicaOn(id))
			c.nodes[id].WorkStallRate = 1
			t.Cleanup(c.nodes[id].ResumeWork)
		}
	}
	if writerID != gatewayID {
		c.nodes[writerID].Run(func() {
			view := cluster.NewView()
			view.Publish(state)
			writer = shardclient.New(c.nodes[writerID].Loop, view, c.getLastRevision)
		})
	}
	c.nodes[writerID].Run(func() {
		write := wire.Write{Key: key, Mutation: wire.MutationPut, Value: payload.AddChecksum(key, payload.Encode([]byte("value")))}
		writer.Write(write, func(reply *wire.WriteReply) {
			t.Errorf("the put to the stalled shard ended with status %v", reply.Status)
		})
	})
	c.repeatPuts(healthyKey, time.Second)
	c.gatewayNode.Run(func() { c.startList(gateway.ListRequest{Span: span}, 0, func(*gateway.Chunk, error) {}) })
	c.repeatPuts(healthyKey, 15*time.Second)

	waitingCount := listCount
	c.gatewayNode.Run(func() {
		for range listCount {
			c.startList(gateway.ListRequest{Span: span}, 0, func(_ *gateway.Chunk, err error) {
				require.ErrorIs(t, err, gateway.ErrShardDown)
				waitingCount--
			})
		}
	})
	if c.repeatPuts(healthyKey, time.Second); waitingCount > shardclient.MaxOutageWaiters {
		return fmt.Errorf("%d of %d new lists wait for the stalled shard", waitingCount, listCount)
	}
	return nil
}

// A shard client on the coordinator stands for a second gateway.
func TestGatewayWithoutAWriteHoldsFewListsOfAStalledShard(t *testing.T) {
	require.NoError(t, checkListLimit(t, gatewayID))
	require.NoError(t, checkListLimit(t, coordinatorID))
}

func TestPointReadsTakeTheRelayedPath(t *testing.T) {
	checkReadLatency := func(areFollowersReachable bool) error {
		c, key := startCluster(t, 1, 3, gateway.Options{}), getNamespaceSpan(2).Start+"a"
		c.write(key, wire.MutationPut)
		leader := c.components.Shards.GetKnownLeader(2)
		isCut := func(from, to domain.NodeID) bool {
			return from == gatewayID && (to == leader || to >= firstStorageID && !areFollowersReachable)
		}
		c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return !isCut(from, to) && !isCut(to, from) }
		c.repeatPuts(key, 10*time.Second)
		// The hedge delay reaches its maximum only after the first unanswered reads.
		c.measureReads(key, c.getLastRevision(), 2*time.Second)
		startTime := c.GetTime()
		revision := c.write(key, wire.MutationPut)
		require.Less(t, c.GetTime()-startTime, 50*time.Millisecond, "the latency of a relayed put")
		if latencies := c.measureReads(key, revision, 3*time.Second); slices.Max(latencies) >= 50*time.Millisecond {
			return fmt.Errorf("reads took at least %.1f s, and up to %v", slices.Min(latencies).Seconds(), slices.Max(latencies))
		}
		return nil
	}
	require.NoError(t, checkReadLatency(true))
	require.NoError(t, checkReadLatency(false))
}
