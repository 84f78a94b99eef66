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

func TestScanLeavesAFrozenReplicaButWaitsForABusyOne(t *testing.T) {
	const queueTime = 600 * time.Millisecond
	w, view, scanCount := world.New(1), cluster.NewView(), 0
	defer w.Close()
	w.StartNode(1).Pause(time.Hour)
	busy := w.StartNode(2).Loop
	eventloop.Handle(busy, func(caller eventloop.Caller, _ *wire.LeaderRequest) { busy.Reply(caller, &wire.Refusal{}) })
	eventloop.Handle(busy, func(caller eventloop.Caller, _ *wire.ScanRequest) {
		scanCount++
		busy.RunAfter(queueTime, func() { busy.Reply(caller, &wire.ScanReply{Count: 7}) })
	})
	view.Publish(&cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}, Shards: []cluster.Shard{
		{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}, {ID: domain.NewReplicaID(2, 2)}}},
	}})
	gateway := w.StartNode(3)
	var counts []int64
	gateway.Run(func() {
		health.StartProber(gateway.Loop, view)
		client := New(gateway.Loop, view, nil)
		for range 2 { // one starts on each replica
			gateway.Loop.StartTask(func(task *eventloop.Task) {
				reply, _ := client.Scan(task, wire.ScanRequest{})
				counts = append(counts, reply.Count)
			})
		}
	})
	w.RunFor(queueTime + 500*time.Millisecond)
	require.Equal(t, []int64{7, 7}, counts)
	require.Equal(t, 2, scanCount)
}

func TestLostScanIsRetriedOnceASlowLinkHasRecovered(t *testing.T) {
	w, scanCount := world.New(1), 0
	defer w.Close()
	replica := w.StartNode(1).Loop
	eventloop.Handle(replica, func(caller eventloop.Caller, _ *wire.ScanRequest) {
		if scanCount++; scanCount > 1 {
			replica.Reply(caller, &wire.ScanReply{Count: 7})
		}
	})
	gateway := w.StartNode(2)
	var reply *wire.ScanReply
	gateway.Run(func() {
		client, path := New(gateway.Loop, newView([]domain.NodeID{1}), nil), gateway.Loop.GetPath(1)
		path.RoundTrip = 3 * time.Second
		gateway.Loop.RunAfter(6*time.Second, func() { path.RecordReply(time.Millisecond) })
		gateway.Loop.StartTask(func(task *eventloop.Task) { reply, _ = client.Scan(task, wire.ScanRequest{}) })
	})
	w.RunFor(5 * time.Second)
	require.Equal(t, 1, scanCount)
	require.True(t, w.RunUntil(2*time.Second, func() bool { return reply != nil }))
	require.EqualValues(t, 7, reply.Count)
}
