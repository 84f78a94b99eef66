package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

var minWindow = tuning.NewDefault().ShardClient.MinWindow

func TestBacklogDoesNotMultiplyRetries(t *testing.T) {
	readCount := 10 * minWindow
	for name, finalStatus := range map[string]wire.Status{"recovery": wire.StatusOK, "timeout": wire.StatusUnavailable} {
		t.Run(name, func(t *testing.T) {
			w := world.New(1)
			defer w.Close()
			leader, header, requestCount := w.StartNode(1).Loop, wire.Header{Status: wire.StatusBusy, Leader: 1, Term: 1}, 0
			answerProbes(leader, &header)
			eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
				requestCount++
				leader.Reply(caller, &wire.ReadReply{Header: header})
			})
			gateway, statusCounts := w.StartNode(2), map[wire.Status]int{}
			gateway.Run(func() {
				client := New(gateway.Loop, newView([]domain.NodeID{1}), nil)
				for range readCount {
					client.Read("key", func(reply *wire.ReadReply) { statusCounts[reply.Status]++ })
				}
			})
			w.RunFor(time.Second)
			requestCount = 0
			w.RunFor(time.Second)
			require.InDelta(t, minRetryRate, requestCount, 10)

			if finalStatus == wire.StatusOK {
				header.Status = wire.StatusOK
				w.RunFor(150 * time.Millisecond)
				require.Equal(t, readCount, statusCounts[wire.StatusOK], "reads that succeed within a backoff of the recovery")
			}
			w.RunFor(RequestTimeout - time.Second)
			require.Equal(t, map[wire.Status]int{finalStatus: readCount}, statusCounts)
		})
	}
}

func TestRetriesOfWritesFollowTheCapacityOfTheShard(t *testing.T) {
	const writeCount, acceptInterval = 4000, time.Millisecond
	w := world.New(1)
	defer w.Close()
	leader, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(leader, &header)
	var acceptTime time.Duration
	requestCount, successCount := 0, 0
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.WriteRequest) {
		reply := &wire.WriteReply{Header: header}
		// The leader's queue holds 50 writes.
		if requestCount++; acceptTime > w.GetTime()+50*acceptInterval {
			reply.Status = wire.StatusBusy
			leader.Reply(caller, reply)
			return
		}
		acceptTime = max(acceptTime, w.GetTime()) + acceptInterval
		leader.RunAfter(acceptTime-w.GetTime(), func() { leader.Reply(caller, reply) })
	})
	gateway := w.StartNode(2)
	gateway.Run(func() {
		client := New(gateway.Loop, newView([]domain.NodeID{1}), func() domain.Revision { return 1 })
		for range writeCount {
			client.Write(wire.Write{Key: "key"}, func(reply *wire.WriteReply) {
				require.Equal(t, wire.StatusOK, reply.Status)
				successCount++
			})
		}
	})
	require.True(t, w.RunUntil(writeCount*acceptInterval*11/10, func() bool { return successCount == writeCount }))
	require.Less(t, requestCount, writeCount*7/2)
}

// slowShard is a client of one scripted shard that answers one read per serviceTime, in order,
// from recoveryTime on.
type slowShard struct {
	*world.World
	gateway *world.Node
	client  *Client
}

const (
	serviceTime  = 200 * time.Microsecond
	recoveryTime = 12 * time.Second
)

func startSlowShard(t *testing.T) *slowShard {
	s := &slowShard{World: world.New(1)}
	t.Cleanup(s.Close)
	leader, header := s.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
		if s.GetTime() >= recoveryTime {
			leader.Reply(caller, &wire.Refusal{Header: header})
		}
	})
	var replyTime time.Duration
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		replyTime = max(replyTime, s.GetTime()) + serviceTime
		leader.RunAfter(replyTime-s.GetTime(), func() { leader.Reply(caller, &wire.ReadReply{Header: header}) })
	})
	s.gateway = s.StartNode(2)
	s.gateway.Run(func() { s.client = New(s.gateway.Loop, newView([]domain.NodeID{1}), nil) })
	return s
}

func TestNewOperationsOvertakeTheBacklogOfAnOutage(t *testing.T) {
	s := startSlowShard(t)
	// The load is 80% of the capacity, so the backlog takes 48 s to clear in order.
	const interval = serviceTime * 5 / 4
	var maxLatency, maxRecoveredLatency time.Duration
	openCount := 0
	for ; s.GetTime() < recoveryTime+RequestTimeout; s.RunFor(interval) {
		startTime := s.GetTime()
		openCount++
		s.gateway.Run(func() {
			s.client.Read("key", func(reply *wire.ReadReply) {
				openCount--
				if maxLatency = max(maxLatency, s.GetTime()-startTime); startTime > recoveryTime+time.Second {
					require.Equal(t, wire.StatusOK, reply.Status)
					maxRecoveredLatency = max(maxRecoveredLatency, s.GetTime()-startTime)
				}
			})
		})
	}
	s.RunFor(time.Second)
	require.Zero(t, openCount)
	require.Less(t, maxRecoveredLatency, 2*time.Duration(minWindow)*serviceTime)
	require.Less(t, maxLatency, RequestTimeout+time.Second)
}

func TestClosedLoopClientsDoNotStarveTheBacklog(t *testing.T) {
	s := startSlowShard(t)
	s.RunFor(recoveryTime - 2*flowcontrol.BacklogAge)
	statusCounts := map[wire.Status]int{}
	var read func()
	read = func() {
		s.client.Read("key", func(reply *wire.ReadReply) { statusCounts[reply.Status]++; read() })
	}
	s.gateway.Run(func() {
		for range 4 * minWindow {
			read()
		}
	})
	s.RunFor(RequestTimeout + time.Second)
	require.Positive(t, statusCounts[wire.StatusOK])
	require.Len(t, statusCounts, 1)
}

func TestFloodDelaysNoOtherTypeOrNamespaceBeyondTheWindow(t *testing.T) {
	for otherKey, floodedNamespaceCount := range map[string]int{"/registry/leases/n0/a": 5000, "/registry/pods/other/a": 1} {
		s := startSlowShard(t)
		s.RunFor(recoveryTime)
		answeredCount := 0
		s.gateway.Run(func() {
			s.client.view.GetState().KeyPrefix = keyspace.DefaultPrefix
			for index := range 20 * minWindow {
				s.client.Read(fmt.Sprintf("/registry/pods/n%d/a", index%floodedNamespaceCount), func(*wire.ReadReply) {})
			}
			for range 100 {
				s.client.Read(otherKey, func(*wire.ReadReply) { answeredCount++ })
			}
		})
		s.RunFor(2 * time.Duration(minWindow) * serviceTime)
		require.Equal(t, 100, answeredCount, otherKey)
	}
}

func TestLargeWritesHaveAWindowOfTheirOwn(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	leader, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(leader, &header)
	receivedCounts, answeredCount := map[string]int{}, 0
	eventloop.Handle(leader, func(caller eventloop.Caller, request *wire.WriteRequest) {
		receivedCounts[request.Key]++
		leader.RunAfter(50*time.Millisecond, func() { leader.Reply(caller, &wire.WriteReply{Header: header}) })
	})
	gateway := w.StartNode(2)
	gateway.Run(func() {
		client := New(gateway.Loop, newView([]domain.NodeID{1}), func() domain.Revision { return 1 })
		for range 20 {
			client.Write(wire.Write{Key: "large", Value: make([]byte, 1<<20)}, func(*wire.WriteReply) { answeredCount++ })
		}
		client.Write(wire.Write{Key: "small"}, func(*wire.WriteReply) { answeredCount++ })
	})
	w.RunFor(40 * time.Millisecond)
	require.Equal(t, map[string]int{"large": 4, "small": 1}, receivedCounts)
	w.RunFor(time.Second)
	require.Equal(t, 21, answeredCount)
}

func TestWindowWidensOnlyWhileTheShardIsHealthy(t *testing.T) {
	const latency, readsPerMillisecond = 50 * time.Millisecond, 50
	w := world.New(1)
	defer w.Close()
	leader, header, requestCount := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}, 0
	answerProbes(leader, &header)
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		requestCount++
		leader.RunAfter(latency, func() { leader.Reply(caller, &wire.ReadReply{Header: header}) })
	})
	gateway := w.StartNode(2)
	var lastLatency time.Duration
	gateway.Run(func() {
		client := New(gateway.Loop, newView([]domain.NodeID{1}), nil)
		gateway.Loop.RunEvery(time.Millisecond, func() {
			startTime := w.GetTime()
			for range readsPerMillisecond {
				client.Read("key", func(*wire.ReadReply) { lastLatency = w.GetTime() - startTime })
			}
		})
	})
	// The load needs 2,500 active operations.
	w.RunFor(500 * time.Millisecond)
	require.Less(t, lastLatency, latency+5*time.Millisecond)

	header.Status = wire.StatusBusy
	w.RunFor(time.Second)
	requestCount = 0
	w.RunFor(500 * time.Millisecond)
	require.Less(t, requestCount, 3*minWindow*int(500*time.Millisecond/latency), "operations that are admitted to a refusing shard")
}
