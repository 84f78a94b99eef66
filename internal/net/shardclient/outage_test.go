package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestFewOperationsWaitForAShardThatIsDown(t *testing.T) {
	const writeCount = 1000
	w := startWrite(t)
	w.Filter = func(_, _ domain.NodeID, _ wire.Message) bool { return false }
	statusCounts := map[wire.Status]int{}
	startWrites := func() {
		w.gateway.Run(func() {
			for range writeCount {
				w.client.Write(wire.Write{Key: "key"}, func(reply *wire.WriteReply) { statusCounts[reply.Status]++ })
			}
		})
	}
	startWrites()
	w.RunFor(OutageTimeout + time.Second)
	require.Empty(t, statusCounts, "no other shard has keys")
	state := *w.view.GetState()
	state.Version, state.Routing = state.Version+1, state.Routing.Assign(keyspace.NewPrefixSpan("other"), 2)
	w.gateway.Run(func() { w.view.Publish(&state) })
	w.RunFor(OutageTimeout/2 - time.Second/2)
	require.Empty(t, statusCounts)
	w.RunFor(time.Second)
	startWrites()
	require.Equal(t, map[wire.Status]int{wire.StatusUnavailable: writeCount - MaxOutageWaiters, wire.StatusBusy: writeCount}, statusCounts)

	// The client notices the shard's return without any request.
	w.RunFor(2 * RequestTimeout)
	w.Filter = nil
	w.RunFor(3 * time.Second)
	clear(statusCounts)
	startWrites()
	require.Empty(t, statusCounts)
}

func TestQueuedOperationsForAShardThatIsDownGetADefiniteRefusal(t *testing.T) {
	const queuedCount = 10
	w := startWrite(t)
	w.Filter = func(_, _ domain.NodeID, _ wire.Message) bool { return false }
	state, statusCounts := *w.view.GetState(), map[wire.Status]int{}
	state.Version, state.Routing = state.Version+1, state.Routing.Assign(keyspace.NewPrefixSpan("other"), 2)
	w.gateway.Run(func() {
		w.view.Publish(&state)
		for range w.gateway.Loop.Tuning.ShardClient.MinWindow - 1 + queuedCount {
			w.client.Write(wire.Write{Key: "key"}, func(reply *wire.WriteReply) { statusCounts[reply.Status]++ })
		}
	})
	w.RunFor(OutageTimeout + 2*time.Second)
	require.Equal(t, queuedCount, statusCounts[wire.StatusBusy])
}

func TestFewOperationsWaitForALeaderThatCannotCommitInFormat6(t *testing.T) {
	const writeCount, interval = 100, 100 * time.Millisecond
	w := startWriteInVersion(t, codec.Version6)
	state, statusCounts, isStalled := *w.view.GetState(), map[wire.Status]int{}, true
	state.Version, state.Routing = state.Version+1, state.Routing.Assign(keyspace.NewPrefixSpan("other"), 2)
	w.gateway.Run(func() { w.view.Publish(&state) })
	w.statuses = slices.Repeat([]wire.Status{wire.StatusOK}, 10*writeCount)
	w.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		_, isWrite := message.(*wire.WriteRequest)
		return !isWrite || to != 1 || !isStalled
	}
	startWrites := func() {
		w.gateway.Run(func() {
			for range writeCount {
				w.client.Write(wire.Write{Key: "key"}, func(reply *wire.WriteReply) { statusCounts[reply.Status]++ })
			}
		})
	}
	writeToOtherShard := func(duration time.Duration) {
		for range duration / interval {
			w.gateway.Run(func() { w.client.Write(wire.Write{Key: "other"}, func(*wire.WriteReply) {}) })
			w.RunFor(interval)
		}
	}
	startWrites()
	w.RunFor(RequestTimeout - time.Second)
	require.Empty(t, statusCounts, "no shard commits, as in an outage of the sequencer")

	w.RunFor(RequestTimeout)
	clear(statusCounts)
	startWrites()
	writeToOtherShard(OutageTimeout - time.Second/2)
	require.Empty(t, statusCounts)
	writeToOtherShard(2 * time.Second)
	startWrites()
	require.Equal(t, map[wire.Status]int{wire.StatusUnavailable: writeCount - MaxOutageWaiters, wire.StatusBusy: writeCount}, statusCounts)

	clear(statusCounts)
	isStalled = false
	writeToOtherShard(maxReplyTimeout + time.Second)
	startWrites()
	writeToOtherShard(time.Second)
	require.Equal(t, map[wire.Status]int{wire.StatusOK: MaxOutageWaiters + writeCount}, statusCounts)
}

func TestScanRepliesOfAFormerLeaderHideNoOutage(t *testing.T) {
	const formerLeader domain.NodeID = 4
	w := startWrite(t, wire.StatusOK)
	w.RunFor(time.Second)
	loop, header := w.StartNode(formerLeader).Loop, wire.Header{Status: wire.StatusNotLeader, Leader: formerLeader, Term: 1}
	eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
		loop.Reply(caller, &wire.Refusal{Header: header})
	})
	eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ScanRequest) {
		loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
	})
	state, span := *w.view.GetState(), keyspace.NewPrefixSpan("other")
	state.Version, state.Routing = state.Version+1, state.Routing.Assign(span, 3)
	state.Shards = append(state.Shards, cluster.Shard{ID: 3, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(3, formerLeader)}}})
	w.gateway.Run(func() {
		w.view.Publish(&state)
		for range 100 {
			w.gateway.Loop.StartTask(func(task *eventloop.Task) { w.client.Scan(task, wire.ScanRequest{Span: span}) })
		}
	})
	w.RunFor(OutageTimeout + time.Second)
	require.Equal(t, formerLeader, w.client.GetKnownLeader(3))
	require.Less(t, w.client.GetOutageDuration(3), time.Second)
	header.Leader = 0
	w.RunFor(OutageTimeout + time.Second)
	require.GreaterOrEqual(t, w.client.GetOutageDuration(3), OutageTimeout)
}
