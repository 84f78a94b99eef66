package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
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

func TestFewOperationsWaitForALeaderThatCannotCommit(t *testing.T) {
	const writeCount, interval = 100, 100 * time.Millisecond
	w := startWrite(t)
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
