package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// A learner, a draining node or one with a slow disk ignores a TransferRequest.
func TestTakeoverIsRequestedFromEveryFollower(t *testing.T) {
	const tickInterval, followerCount = 100 * time.Millisecond, 2
	for seed := range uint64(10) {
		w, header := world.New(seed), wire.Header{Leader: 1, Term: 1}
		t.Cleanup(w.Close)
		shard, transferCounts := cluster.Shard{ID: 1}, map[wire.NodeID]int{}
		w.Filter = func(from, _ wire.NodeID, _ wire.Message) bool { return from != header.Leader }
		for node := wire.NodeID(1); node <= 1+followerCount; node++ {
			shard.Replicas = append(shard.Replicas, cluster.Replica{ID: wire.NewReplicaID(1, node)})
			loop, tickOffset := w.StartNode(node).Loop, w.DrawDuration(0, tickInterval)
			eventloop.Handle(loop, func(eventloop.Caller, *wire.TransferRequest) { transferCounts[node]++ })
			eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.LeaderRequest) {
				var delay time.Duration
				if request.MinTerm > header.Term { // A replica answers at its first tick after the timeout.
					delay = wire.LeaderWaitTimeout + tickInterval - (w.GetTime()+tickOffset)%tickInterval
				}
				loop.RunAfter(delay, func() { loop.Reply(caller, &wire.Refusal{Header: header}) })
			})
		}
		view, gateway := cluster.NewView(), w.StartNode(9)
		view.Publish(&cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}, Shards: []cluster.Shard{shard}})
		gateway.Run(func() { New(gateway.Loop, view, nil).Read("key", func(*wire.ReadReply) {}) })
		w.RunFor(RequestTimeout)
		require.Len(t, transferCounts, followerCount, "seed %d", seed)
	}
}
