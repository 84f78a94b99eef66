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

func TestLostRequestsAreRetriedOnceASlowLinkHasRecovered(t *testing.T) {
	w, requestCount, replyCount, delay := world.New(1), 0, 0, 1500*time.Millisecond
	defer w.Close()
	w.GetExtraDelay = func(_, _ domain.NodeID, _ wire.Message) time.Duration { return delay }
	replica, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(replica, &header)
	replyIfRecovered := func(caller eventloop.Caller, reply wire.Message) {
		if requestCount++; delay == 0 {
			replica.Reply(caller, reply)
		}
	}
	eventloop.Handle(replica, func(caller eventloop.Caller, _ *wire.ScanRequest) { replyIfRecovered(caller, &wire.ScanReply{}) })
	eventloop.Handle(replica, func(caller eventloop.Caller, _ *wire.ReadRequest) { replyIfRecovered(caller, &wire.ReadReply{}) })
	gateway, view := w.StartNode(2), newView([]domain.NodeID{1})
	gateway.Run(func() {
		health.StartProber(gateway.Loop, view)
		gateway.Loop.GetPath(1).ExpectReply()
	})
	w.RunFor(10 * time.Second)
	countReply := func(status wire.Status) {
		require.Equal(t, wire.StatusOK, status)
		replyCount++
	}
	gateway.Run(func() {
		client := New(gateway.Loop, view, nil)
		client.Read("a", func(reply *wire.ReadReply) { countReply(reply.Status) })
		gateway.Loop.StartTask(func(task *eventloop.Task) {
			reply, _ := client.Scan(task, wire.ScanRequest{})
			countReply(reply.Status)
		})
	})
	w.RunFor(6 * time.Second)
	require.Equal(t, 2, requestCount)
	delay = 0
	require.True(t, w.RunUntil(time.Second, func() bool { return replyCount == 2 }))
}

func TestPagesGoToTheReplicasThatAnswerSooner(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	nodes, pageMilliseconds, pageCounts := []domain.NodeID{1, 2, 3}, []int{10, 10, 50}, make([]int, 3)
	for index, node := range nodes {
		loop, header := w.StartNode(node).Loop, wire.Header{Leader: 1, Term: 1}
		answerProbes(loop, &header)
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ScanRequest) {
			pageCounts[index]++
			loop.RunAfter(time.Duration(pageMilliseconds[index])*time.Millisecond, func() { loop.Reply(caller, &wire.ScanReply{Header: header}) })
		})
	}
	gateway := w.StartNode(4)
	gateway.Run(func() {
		client := New(gateway.Loop, newView(nodes, nodes), nil)
		for range 8 {
			gateway.Loop.StartTask(func(task *eventloop.Task) {
				for {
					client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: 500})
				}
			})
		}
	})
	w.RunFor(time.Second)
	// The leader has two open pages, and each follower three.
	require.InEpsilonSlice(t, []int{200, 300, 60}, pageCounts, 0.15)
}

func TestDistantReplicaServesIfTheNearOneCannot(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	w.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
		return map[domain.NodeID]time.Duration{2: 900 * time.Millisecond}[from]
	}
	for id, status := range []wire.Status{wire.StatusNotLeader, wire.StatusOK} {
		replica := w.StartNode(domain.NodeID(id + 1)).Loop
		answerProbes(replica, &wire.Header{Leader: 2, Term: 1})
		eventloop.Handle(replica, func(caller eventloop.Caller, _ *wire.ScanRequest) {
			replica.Reply(caller, &wire.ScanReply{Header: wire.Header{Status: status}})
		})
	}
	gateway, view := w.StartNode(3), newView([]domain.NodeID{1, 2})
	gateway.Run(func() {
		health.StartProber(gateway.Loop, view)
		gateway.Loop.GetPath(2).ExpectReply()
	})
	w.RunFor(10 * time.Second)
	status := wire.StatusUnavailable
	gateway.Run(func() {
		client := New(gateway.Loop, view, nil)
		require.EqualValues(t, 1, client.SelectReplica(1))
		require.EqualValues(t, 2, client.SelectReplica(1, 1))
		gateway.Loop.StartTask(func(task *eventloop.Task) {
			reply, _ := client.Scan(task, wire.ScanRequest{})
			status = reply.Status
		})
	})
	w.RunFor(3 * time.Second)
	require.Equal(t, wire.StatusOK, status)
}

func TestAllGatewaysSendThePagesOfAListToOneReplica(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	nodes, nodesByRevision, usedNodes := []domain.NodeID{1, 2, 3}, map[domain.Revision]map[domain.NodeID]bool{}, map[domain.NodeID]bool{}
	for _, node := range nodes {
		loop, header := w.StartNode(node).Loop, wire.Header{Leader: 1, Term: 1}
		answerProbes(loop, &header)
		eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.ScanRequest) {
			nodesByRevision[request.Revision][node], usedNodes[node] = true, true
			loop.Reply(caller, &wire.ScanReply{Header: header})
		})
	}
	for id := range domain.NodeID(3) {
		gateway := w.StartNode(4 + id)
		gateway.Run(func() {
			client := New(gateway.Loop, newView(nodes, nodes), nil)
			for revision := range domain.Revision(12) {
				nodesByRevision[revision] = map[domain.NodeID]bool{}
				gateway.Loop.StartTask(func(task *eventloop.Task) {
					for range 5 {
						client.Scan(task, wire.ScanRequest{Span: firstSpan, Revision: revision, Limit: 500, IsPinned: true, PageLimit: 500})
					}
				})
			}
		})
	}
	w.RunFor(time.Second)
	for revision, listNodes := range nodesByRevision {
		require.Len(t, listNodes, 1, "revision %d", revision)
	}
	require.Len(t, usedNodes, len(nodes))
}
