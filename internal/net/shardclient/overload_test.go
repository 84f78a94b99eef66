package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	shardCapacity = 2000
	lightKey      = "/registry/pods/light/a"
)

// loadedShard is a scripted shard that commits shardCapacity writes a second in order, and the clients of several gateways.
type loadedShard struct {
	*world.World
	gateways []*world.Node
	clients  []*Client
	// idleTime is when the shard has committed all received writes. Each reply takes extraLatency more.
	idleTime, extraLatency time.Duration
	receivedKeys           map[string]bool
	writeCount             int
	results                []writeResult
}

type writeResult struct {
	key              string
	status           wire.Status
	endTime, latency time.Duration
}

func startLoadedShard(t *testing.T, gatewayCount int) *loadedShard {
	s := &loadedShard{World: world.New(1), receivedKeys: map[string]bool{}}
	t.Cleanup(s.Close)
	leader, header := s.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(leader, &header)
	replyTimes := map[domain.RequestID]time.Duration{}
	eventloop.Handle(leader, func(caller eventloop.Caller, request *wire.WriteRequest) {
		if s.receivedKeys[request.Key] = true; replyTimes[request.Request] == 0 {
			s.idleTime = max(s.idleTime, s.GetTime()) + time.Second/shardCapacity
			replyTimes[request.Request] = s.idleTime + s.extraLatency
		}
		leader.RunAfter(max(replyTimes[request.Request]-s.GetTime(), 0), func() { leader.Reply(caller, &wire.WriteReply{Header: header}) })
	})
	for index := range gatewayCount {
		gateway, view := s.StartNode(domain.NodeID(2+index)), newView([]domain.NodeID{1})
		view.GetState().KeyPrefix = keyspace.DefaultPrefix
		s.gateways = append(s.gateways, gateway)
		gateway.Run(func() { s.clients = append(s.clients, New(gateway.Loop, view, func() domain.Revision { return 1 })) })
	}
	return s
}

func (s *loadedShard) sendWrite(key string) {
	index, startTime := s.writeCount%len(s.gateways), s.GetTime()
	s.writeCount++
	s.gateways[index].Run(func() {
		s.clients[index].Write(wire.Write{Key: key}, func(reply *wire.WriteReply) {
			s.results = append(s.results, writeResult{key, reply.Status, s.GetTime(), s.GetTime() - startTime})
		})
	})
}

// offerLoad returns the writes that end meanwhile. Half of the new ones are in one namespace, and two a second write lightKey.
func (s *loadedShard) offerLoad(factor float64, duration time.Duration) []writeResult {
	const stepDuration = 5 * time.Millisecond
	firstResult := len(s.results)
	for step := range int(duration / stepDuration) {
		for index := range int(factor * shardCapacity * stepDuration.Seconds()) {
			s.sendWrite(fmt.Sprintf("/registry/pods/n%d/%d", s.Random.IntN(2)*s.Random.IntN(20), s.writeCount+index<<32))
		}
		if step%100 == 0 {
			s.sendWrite(lightKey)
		}
		s.RunFor(stepDuration)
	}
	return s.results[firstResult:]
}

func requireSuccesses(t *testing.T, results []writeResult, maxLatency time.Duration) {
	require.NotEmpty(t, results)
	for _, result := range results {
		require.True(t, result.status == wire.StatusOK && result.latency <= maxLatency, "%+v", result)
	}
}

func TestOverloadKeepsTheRateOfSuccessesAndIsRefusedPromptly(t *testing.T) {
	for _, test := range []struct {
		factor       float64
		gatewayCount int
	}{{2, 1}, {4, 1}, {2, 4}, {4, 8}, {8, 20}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := startLoadedShard(t, test.gatewayCount)
			s.offerLoad(test.factor, 10*time.Second)
			for second := range 10 {
				successCount := 0
				for _, result := range s.offerLoad(test.factor, time.Second) {
					if result.status == wire.StatusOK {
						successCount++
					} else {
						require.True(t, result.latency < time.Second && result.key != lightKey, "%+v", result)
					}
				}
				require.GreaterOrEqual(t, successCount, shardCapacity*9/10, "second %d", second)
			}
			s.offerLoad(0.5, 5*time.Second)
			requireSuccesses(t, s.offerLoad(0.5, 2*time.Second), 25*time.Millisecond)
			for _, result := range s.results {
				require.True(t, result.status == wire.StatusOK || result.status == wire.StatusOverloaded && (result.key == lightKey || !s.receivedKeys[result.key]), "%+v", result)
			}
			// The next burst is waited out again.
			requireSuccesses(t, append(s.offerLoad(4, 400*time.Millisecond), s.offerLoad(0.5, 4*time.Second)...), 4*time.Second)
		})
	}
}

func TestBacklogThatEndsByItselfIsNotRefused(t *testing.T) {
	for name, createBacklog := range map[string]func(*loadedShard){
		"a burst of five seconds of work": func(s *loadedShard) { s.offerLoad(50, 100*time.Millisecond) },
		"twice the capacity for a second": func(s *loadedShard) { s.offerLoad(2, time.Second) },
		"a stall of three seconds":        func(s *loadedShard) { s.idleTime = s.GetTime() + 3*time.Second },
		"a latency of 500 ms":             func(s *loadedShard) { s.extraLatency = 500 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := startLoadedShard(t, 1)
			s.offerLoad(0.5, time.Second)
			createBacklog(s)
			s.offerLoad(0.5, 15*time.Second)
			requireSuccesses(t, s.results, RequestTimeout)
			requireSuccesses(t, s.offerLoad(0.5, time.Second), s.extraLatency+25*time.Millisecond)
		})
	}
}

// A slow disk delays each commit, whatever the number of open writes.
func TestSlowCommitsKeepTheInitialWindow(t *testing.T) {
	for _, test := range []struct {
		extraLatency          time.Duration
		earlierFactor, factor float64
	}{
		{600 * time.Millisecond, 0.2, 1.5}, {1200 * time.Millisecond, 0.2, 0.2}, {1200 * time.Millisecond, 0.2, 2}, {3 * time.Second, 0.2, 0.5},
		{600 * time.Millisecond, 2, 2}, {1200 * time.Millisecond, 2, 2},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			const duration = 20 * time.Second
			s := startLoadedShard(t, 1)
			s.offerLoad(test.earlierFactor, 3*time.Second)
			s.extraLatency = test.extraLatency
			s.offerLoad(test.factor, 20*test.extraLatency)
			successCount := 0
			for _, result := range s.offerLoad(test.factor, duration) {
				if result.status == wire.StatusOK {
					successCount++
				}
			}
			expectedRate := min(test.factor*shardCapacity, float64(s.gateways[0].Loop.Tuning.ShardClient.MinWindow)/test.extraLatency.Seconds())
			require.Greater(t, float64(successCount), 0.9*expectedRate*duration.Seconds())
		})
	}
}

func TestSlowCommitsAfterAStallKeepTheInitialWindow(t *testing.T) {
	for healthyDuration, maxRecoveryTime := range map[time.Duration]time.Duration{10 * time.Second: 0, 0: loadedLatencyLifetime + 30*time.Second} {
		s := startLoadedShard(t, 1)
		s.offerLoad(0.2, time.Second)
		s.idleTime = s.GetTime() + 15*time.Second
		s.offerLoad(0.1, 500*time.Millisecond)
		s.RunFor(14 * time.Second)
		s.offerLoad(0.2, healthyDuration)
		s.extraLatency = 1400 * time.Millisecond
		s.offerLoad(0.2, maxRecoveryTime)
		requireSuccesses(t, s.offerLoad(0.2, 20*time.Second), 2*s.extraLatency)
	}
}

// Each gateway has few of the shard's operations, so the queue of the others looks like a slow disk.
func TestOverloadThroughManyGatewaysCausesNoTimeout(t *testing.T) {
	const duration = 10 * time.Second
	s := startLoadedShard(t, 100)
	s.offerLoad(2, 40*time.Second)
	successCount := 0
	for _, result := range s.offerLoad(2, duration) {
		if result.status == wire.StatusOK {
			successCount++
		} else {
			require.Equal(t, wire.StatusOverloaded, result.status)
		}
	}
	require.Greater(t, float64(successCount), 0.9*shardCapacity*duration.Seconds())
}

func TestOverloadAfterAStallNarrowsTheWindow(t *testing.T) {
	s := startLoadedShard(t, 8)
	s.offerLoad(0.5, time.Second)
	s.idleTime = s.GetTime() + 8*time.Second
	s.offerLoad(2, 40*time.Second)
	for _, result := range s.offerLoad(2, 5*time.Second) {
		require.Less(t, result.latency, 2*time.Second)
	}
}

func TestDistantShardKeepsItsWindow(t *testing.T) {
	s := startLoadedShard(t, 1)
	s.GetExtraDelay = func(domain.NodeID, domain.NodeID, wire.Message) time.Duration { return 600 * time.Millisecond }
	s.extraLatency = 600 * time.Millisecond
	s.gateways[0].Run(func() { s.gateways[0].Loop.GetPath(1).RoundTrip = 1200 * time.Millisecond })
	s.offerLoad(0.1, 5*time.Second)
	requireSuccesses(t, s.offerLoad(0.2, 20*time.Second), 5*time.Second)
}

// The queue first takes the overload for a burst.
func TestKnownIssueFirstRefusalsOfAnOverloadAreLate(t *testing.T) {
	var violation error
	for _, result := range startLoadedShard(t, 1).offerLoad(4, 5*time.Second) {
		if result.status == wire.StatusOverloaded && result.latency > time.Second {
			violation = fmt.Errorf("a write was refused after %v", result.latency)
		}
	}
	knownissue.ExpectFailure(t, violation, "was refused after")
}

// reportLoading records the leader's report, which a gateway gets with its replica reads, until duration has passed.
func (s *loadedShard) reportLoading(duration time.Duration) {
	for _, gateway := range s.gateways {
		gateway.Run(func() {
			peer := gateway.Loop.GetPeer(1)
			peer.WasLoading, peer.ColdUntil = true, gateway.Loop.GetTime()+duration
		})
	}
}

// Replicas that load their caches lack capacity for a few seconds, and then clear the backlog well within RequestTimeout.
func TestShortOverloadOfAColdStartIsNotRefused(t *testing.T) {
	s := startLoadedShard(t, 1)
	s.reportLoading(6 * time.Second)
	s.offerLoad(2, 6*time.Second)
	s.offerLoad(0.2, 10*time.Second)
	requireSuccesses(t, s.results, RequestTimeout)
	require.Len(t, s.results, s.writeCount)
}

// The shard would have answered every write within RequestTimeout.
func TestKnownIssueBacklogOfALongCacheLoadIsRefused(t *testing.T) {
	var violation error
	s := startLoadedShard(t, 1)
	s.reportLoading(12 * time.Second)
	for _, result := range s.offerLoad(1.5, 12*time.Second) {
		if result.status == wire.StatusOverloaded {
			violation = fmt.Errorf("a write was refused at %v", result.endTime)
		}
	}
	knownissue.ExpectFailure(t, violation, "was refused at")
}

func TestOverloadDuringALongCacheLoadIsRefusedBeforeWritesExpire(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, 12 * time.Second} {
		s := startLoadedShard(t, 1)
		s.reportLoading(time.Hour)
		s.idleTime = s.GetTime() + stallDuration
		s.offerLoad(4, 18*time.Second)
		for _, result := range s.offerLoad(4, 5*time.Second) {
			require.True(t, result.status == wire.StatusOK || result.latency < time.Second, "%+v", result)
		}
		for _, result := range s.results {
			require.True(t, result.status == wire.StatusOK || result.status == wire.StatusOverloaded, "%+v", result)
		}
	}
}

// The shard answers 40 writes of 1 MiB a second.
func TestClosedLoopWritersAreServedInOrder(t *testing.T) {
	for _, writerCount := range []int{32, 64, 160} {
		w := world.New(1)
		t.Cleanup(w.Close)
		leader, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
		answerProbes(leader, &header)
		eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.WriteRequest) {
			leader.RunAfter(100*time.Millisecond, func() { leader.Reply(caller, &wire.WriteReply{Header: header}) })
		})
		gateway, value := w.StartNode(2), make([]byte, 1<<20)
		var results []writeResult
		gateway.Run(func() {
			client := New(gateway.Loop, newView([]domain.NodeID{1}), func() domain.Revision { return 1 })
			var sendWrite func()
			sendWrite = func() {
				startTime := w.GetTime()
				client.Write(wire.Write{Key: "key", Value: value}, func(reply *wire.WriteReply) {
					results = append(results, writeResult{status: reply.Status, latency: w.GetTime() - startTime})
					sendWrite()
				})
			}
			for range writerCount {
				sendWrite()
			}
		})
		w.RunFor(RequestTimeout + 2*time.Second)
		require.Greater(t, len(results), 800)
		requireSuccesses(t, results, time.Duration(writerCount)*time.Second/36)
	}
}
