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

func TestBacklogDoesNotMultiplyRetries(t *testing.T) {
	const readCount = 10 * maxActiveOperations
	for name, finalStatus := range map[string]wire.Status{"recovery": wire.StatusOK, "timeout": wire.StatusUnavailable} {
		t.Run(name, func(t *testing.T) {
			w, view := world.New(1), cluster.NewView()
			defer w.Close()
			leader, header, requestCount := w.StartNode(1).Loop, wire.Header{Status: wire.StatusBusy, Leader: 1, Term: 1}, 0
			eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
				leader.Reply(caller, &wire.Refusal{Header: header})
			})
			eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
				requestCount++
				leader.Reply(caller, &wire.ReadReply{Header: header})
			})
			view.Publish(&cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}, Shards: []cluster.Shard{
				{ID: 1, Replicas: []cluster.Replica{{ID: wire.NewReplicaID(1, 1)}}},
			}})
			gateway, statusCounts := w.StartNode(2), map[wire.Status]int{}
			gateway.Run(func() {
				client := New(gateway.Loop, view, nil)
				for range readCount {
					client.Read("key", func(reply *wire.ReadReply) { statusCounts[reply.Status]++ })
				}
			})
			w.RunFor(time.Second)
			requestCount = 0
			w.RunFor(time.Second)
			require.InDelta(t, maxActiveOperations*int(time.Second/maxBackoff), requestCount, maxActiveOperations)

			if finalStatus == wire.StatusOK {
				header.Status = wire.StatusOK
			}
			w.RunFor(RequestTimeout - time.Second)
			require.Equal(t, map[wire.Status]int{finalStatus: readCount}, statusCounts)
		})
	}
}
