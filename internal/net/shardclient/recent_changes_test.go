package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestOnlyRecentChangesAreReadFromTheLeader(t *testing.T) {
	const leader, historyStart, readCount = 2, 100, 10
	w, view, shard := world.New(1), cluster.NewView(), cluster.Shard{ID: 1}
	defer w.Close()
	leaderReadCounts := map[domain.Revision]int{}
	for node := domain.NodeID(1); node <= 3; node++ {
		loop, reply := w.StartNode(node).Loop, wire.ChangesReply{Header: wire.Header{Leader: leader, Term: 1}}
		answerProbes(loop, &reply.Header)
		eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.ChangesRequest) {
			if node == leader {
				leaderReadCounts[request.After]++
				reply.HistoryStart = historyStart
			}
			loop.Reply(caller, &reply)
		})
		shard.Replicas = append(shard.Replicas, cluster.Replica{ID: domain.NewReplicaID(1, node)})
	}
	view.Publish(&cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}, Shards: []cluster.Shard{shard}})
	gateway := w.StartNode(4)
	gateway.Run(func() {
		health.StartProber(gateway.Loop, view)
		client := New(gateway.Loop, view, nil)
		gateway.Loop.StartTask(func(task *eventloop.Task) {
			for _, after := range []domain.Revision{2 * historyStart, historyStart, historyStart - 1} {
				for range readCount {
					client.ReadChanges(task, wire.ChangesRequest{After: after})
				}
			}
		})
	})
	w.RunFor(time.Second)
	require.Equal(t, readCount, leaderReadCounts[historyStart])
	require.Zero(t, leaderReadCounts[historyStart-1])
}
