package shardclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const knownRevision = 100

// scriptedWrite is one write of a Client to two scripted shards. Node N leads shard N.
type scriptedWrite struct {
	*world.World
	t       *testing.T
	gateway *world.Node
	client  *Client
	view    *cluster.View
	term    uint64
	// statuses answer the next requests. A request that finds none gets no reply.
	statuses []wire.Status
	requests []*wire.WriteRequest
	results  []wire.Status
	// refuseLastRequest answers the last request with StatusNotLeader.
	refuseLastRequest func()
}

func startWrite(t *testing.T, statuses ...wire.Status) *scriptedWrite {
	return startWriteInVersion(t, codec.MaxVersion, statuses...)
}

func startWriteInVersion(t *testing.T, version codec.Version, statuses ...wire.Status) *scriptedWrite {
	w := &scriptedWrite{World: world.New(1), t: t, view: cluster.NewView(), term: 1, statuses: statuses}
	w.InitialVersion = version
	t.Cleanup(w.Close)
	for id := domain.NodeID(1); id <= 2; id++ {
		node := w.StartNode(id)
		loop := node.Loop
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
			loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusNotLeader, Leader: id, Term: w.term}})
		})
		eventloop.Handle(loop, func(caller eventloop.Caller, request *wire.WriteRequest) {
			w.refuseLastRequest = func() {
				node.Run(func() {
					loop.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusNotLeader, Leader: id, Term: w.term}})
				})
			}
			if w.requests = append(w.requests, request); len(w.statuses) > 0 {
				loop.Reply(caller, &wire.WriteReply{Header: wire.Header{Status: w.statuses[0], Leader: id, Term: w.term}})
				w.statuses = w.statuses[1:]
			}
		})
	}
	w.gateway = w.StartNode(3)
	w.routeAllKeys(1)
	w.gateway.Run(func() {
		w.client = New(w.gateway.Loop, w.view, func() domain.Revision { return knownRevision })
		w.client.Write(
			wire.Write{Key: "key", Mutation: wire.MutationPut},
			func(reply *wire.WriteReply) { w.results = append(w.results, reply.Status) })
	})
	return w
}

func (w *scriptedWrite) routeAllKeys(shard domain.ShardID, recoveries ...cluster.Recovery) {
	state := &cluster.State{Version: w.view.GetState().Version + 1, Routing: keyspace.Table{{Shard: shard}}, Shards: []cluster.Shard{
		{ID: 1, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(1, 1)}}},
		{ID: 2, Replicas: []cluster.Replica{{ID: domain.NewReplicaID(2, 2)}}},
	}}
	state.Recoveries = recoveries
	w.gateway.Run(func() { w.view.Publish(state) })
}

// waitForRequest returns request number index, counted from zero.
func (w *scriptedWrite) waitForRequest(index int) *wire.WriteRequest {
	require.True(w.t, w.RunUntil(RequestTimeout, func() bool { return len(w.requests) > index }))
	return w.requests[index]
}

func (w *scriptedWrite) checkResult(expected wire.Status) {
	w.RunFor(2 * RequestTimeout)
	require.Equal(w.t, []wire.Status{expected}, w.results)
}

func TestUnansweredAttemptIsCopiedUntilTheTimeout(t *testing.T) {
	w := startWrite(t)
	w.RunFor(RequestTimeout - time.Second)
	require.Empty(t, w.results)
	w.checkResult(wire.StatusUnavailable)
	require.Greater(t, len(w.requests), 1)
	for _, request := range w.requests {
		require.Equal(t, w.requests[0], request)
	}
}

func TestNotLeaderDoesNotEndTheAttempt(t *testing.T) {
	w := startWrite(t, wire.StatusNotLeader, wire.StatusOK)
	w.checkResult(wire.StatusOK)
	require.Equal(t, w.requests[0], w.requests[1])
}

func TestRefusalStartsAnAttemptThatSearchesNothing(t *testing.T) {
	w := startWrite(t, wire.StatusBusy, wire.StatusNotOwner, wire.StatusNoSpace)
	w.checkResult(wire.StatusNoSpace)
	require.Len(t, w.requests, 3)
	for index, request := range w.requests {
		require.EqualValues(t, index+1, request.Attempt)
		require.Equal(t, request.Attempt, request.OldestAttempt)
		require.False(t, request.IsRetry)
	}
}

func TestEveryAttemptAfterANewTermSearchesForTheFirst(t *testing.T) {
	w := startWrite(t)
	first := w.waitForRequest(0)
	w.term, w.statuses = 2, []wire.Status{wire.StatusBusy, wire.StatusOK}
	w.checkResult(wire.StatusOK)
	require.Len(t, w.requests, 3)
	for _, retry := range w.requests[1:] {
		require.EqualValues(t, 2, retry.Term)
		require.True(t, retry.IsRetry)
		require.Equal(t, first.Request, retry.Request)
		require.EqualValues(t, knownRevision, retry.Since)
	}
}

func TestLateReplyFromAnOldTermDoesNotExtendTheTimeout(t *testing.T) {
	w := startWrite(t)
	w.waitForRequest(2) // Its timeout is 2 s.
	refuseOldRequest := w.refuseLastRequest
	w.RunFor(time.Second)
	w.term = 2
	require.EqualValues(t, 2, w.waitForRequest(3).Term)
	refuseOldRequest()
	w.RunFor(2 * time.Second)
	require.Len(t, w.requests, 6, "expected copies after timeouts of 0.5 s and 1 s")
}

func TestAttemptAfterAMoveSearchesAtTheNewOwner(t *testing.T) {
	w := startWrite(t)
	first := w.waitForRequest(0)
	w.routeAllKeys(2)
	retry := w.waitForRequest(1)
	require.EqualValues(t, 2, retry.Shard)
	require.Greater(t, retry.RoutingVersion, first.RoutingVersion)
	require.True(t, retry.IsRetry)
	require.Equal(t, first.Request, retry.Request)
}

func TestWriteInFlightIsNeitherAcknowledgedNorResentDuringAFill(t *testing.T) {
	w := startWrite(t, wire.StatusOK, wire.StatusOK)
	w.waitForRequest(0) // The acknowledgement of shard 1 is now on its way.
	w.routeAllKeys(2, cluster.Recovery{Shard: 1, Successor: 2, Spans: []keyspace.Span{{}}, IsRestoring: true})
	w.checkResult(wire.StatusUnavailable)
	require.Len(t, w.requests, 1)
}

func TestLateReplyFinishesOnlyTheOpenAttempt(t *testing.T) {
	for name, isRefused := range map[string]bool{"the copy is lost": false, "the copy is refused": true} {
		t.Run(name, func(t *testing.T) {
			w, requestCount, isFinished := world.New(1), 0, false
			defer w.Close()
			leader, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
			answerProbes(leader, &header)
			eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.WriteRequest) {
				if requestCount++; requestCount == 1 {
					leader.RunAfter(900*time.Millisecond, func() { leader.Reply(caller, &wire.WriteReply{Header: header}) })
				} else if requestCount == 2 && isRefused {
					leader.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
				}
			})
			gateway := w.StartNode(2)
			gateway.Run(func() {
				client := New(gateway.Loop, newView([]domain.NodeID{1}), func() domain.Revision { return 1 })
				client.Write(wire.Write{Key: "a"}, func(*wire.WriteReply) { isFinished = true })
			})
			w.RunFor(time.Second)
			require.Greater(t, requestCount, 1)
			require.Equal(t, !isRefused, isFinished)
		})
	}
}
