package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	pageBytes = 1 << 16
	// pageTime is the time that one page occupies a sharedLink.
	pageTime = time.Millisecond
)

// sharedLink is a client with 1,000 reads a second, whose replies wait in one queue with its pages.
// Shard 2 never answers.
type sharedLink struct {
	*world.World
	gateway *world.Node
	client  *Client
	// readDelay is the shard's own part of a read's latency.
	readDelay time.Duration
	latencies []time.Duration
	pageCount int
}

func startSharedLink(t *testing.T) *sharedLink {
	s := &sharedLink{World: world.New(1), readDelay: 10 * time.Millisecond}
	t.Cleanup(s.Close)
	var idleTime time.Duration
	s.GetExtraDelay = func(_, to domain.NodeID, message wire.Message) time.Duration {
		if to != 3 {
			return 0
		}
		idleTime = max(idleTime, s.GetTime())
		if _, isPage := message.(*wire.ScanReply); isPage {
			idleTime += pageTime
		}
		return idleTime - s.GetTime()
	}
	leader, header := s.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	page := &wire.ScanReply{Header: header, KeyValues: []domain.KeyValue{{Value: make([]byte, pageBytes)}}}
	answerProbes(leader, &header)
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ScanRequest) { leader.Reply(caller, page) })
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		leader.RunAfter(s.readDelay, func() { leader.Reply(caller, &wire.ReadReply{Header: header}) })
	})
	s.StartNode(2).Pause(time.Hour)
	s.gateway = s.StartNode(3)
	s.gateway.Run(func() {
		view := newView([]domain.NodeID{1}, []domain.NodeID{2})
		health.StartProber(s.gateway.Loop, view)
		s.client = New(s.gateway.Loop, view, nil)
		s.gateway.Loop.RunEvery(time.Millisecond, func() {
			startTime := s.GetTime()
			s.client.Read("key", func(*wire.ReadReply) { s.latencies = append(s.latencies, s.GetTime()-startTime) })
		})
	})
	s.RunFor(time.Second)
	return s
}

// startScanners starts tasks that each read pages of span in a closed loop.
func (s *sharedLink) startScanners(span keyspace.Span, taskCount int) (tasks []*eventloop.Task) {
	s.gateway.Run(func() {
		for range taskCount {
			tasks = append(tasks, s.gateway.Loop.StartTask(func(task *eventloop.Task) {
				for {
					if reply, _ := s.client.Scan(task, wire.ScanRequest{Span: span, Limit: 500, MaxBytes: pageBytes}); reply.Status == wire.StatusOK {
						s.pageCount++
					}
				}
			}))
		}
	})
	return tasks
}

// measureSteadyState returns the p99 of the reads and the share of the link that pages use.
func (s *sharedLink) measureSteadyState() (latency time.Duration, utilization float64) {
	s.RunFor(2 * time.Second)
	s.latencies, s.pageCount = nil, 0
	s.RunFor(flowcontrol.BaselinePeriod)
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*99/100], float64(s.pageCount) * float64(pageTime) / float64(flowcontrol.BaselinePeriod)
}

func TestPagesYieldToReadsOnASaturatedLink(t *testing.T) {
	s := startSharedLink(t)
	// Without the window, each read would wait for 200 pages.
	s.startScanners(firstSpan, 200)
	latency, utilization := s.measureSteadyState()
	require.Less(t, latency, 70*time.Millisecond)
	require.Greater(t, utilization, 0.9)
}

func TestPagesArePacedWhileReadsAreDelayed(t *testing.T) {
	s := startSharedLink(t)
	s.GetExtraDelay, s.readDelay, s.MaxLatency = nil, 0, s.MinLatency
	s.RunFor(time.Second)
	const pacedPageRate = 400
	s.gateway.Loop.Tuning.Lists.PacedRequestRate = pacedPageRate * pageBytes
	s.startScanners(firstSpan, 8)
	countPages := func() int {
		s.RunFor(50 * time.Millisecond)
		s.pageCount = 0
		s.RunFor(250 * time.Millisecond)
		return s.pageCount * 4
	}
	require.Greater(t, countPages(), 10*pacedPageRate)

	// The window tolerates this delay, so the baseline stays.
	s.readDelay = 2 * time.Millisecond
	require.InEpsilon(t, pacedPageRate, countPages(), 0.1)

	preferredCount := 0
	for range 4 {
		s.gateway.Run(func() {
			s.gateway.Loop.StartTask(func(task *eventloop.Task) {
				for ; ; preferredCount++ {
					s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: 500, MaxBytes: pageBytes, HasPriority: true})
				}
			})
		})
	}
	require.InEpsilon(t, minOrdinaryShare*pacedPageRate, countPages(), 0.2)
	require.InEpsilon(t, 0.3*pacedPageRate, preferredCount, 0.2)

	s.RunFor(2 * time.Second)
	require.InEpsilon(t, minOrdinaryShare*pacedPageRate, countPages(), 0.2)
	require.LessOrEqual(t, float64(s.client.GetBulkStatistics().WindowBytes), bulkLimitOptions.Resting, "paced calls need no larger window")

	s.readDelay = 0
	require.Greater(t, countPages(), 10*pacedPageRate)
}

func TestScanWithPriorityDoesNotWaitForTheWindow(t *testing.T) {
	s := startSharedLink(t)
	s.startScanners(firstSpan, 200)
	s.RunFor(2 * time.Second)
	s.gateway.Run(func() {
		s.gateway.Loop.StartTask(func(task *eventloop.Task) {
			s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: 500, MaxBytes: pageBytes, HasPriority: true})
		})
	})
	require.Positive(t, s.client.bulk.usedBytes[classPreferred])
	require.True(t, s.client.HasBulkBacklog())
}

func TestBulkWindowIgnoresLatencyThatPagesDoNotCause(t *testing.T) {
	s := startSharedLink(t)
	s.readDelay = 70 * time.Millisecond
	s.startScanners(firstSpan, 20)
	s.measureSteadyState()
	var limitedTime time.Duration
	for range flowcontrol.BaselinePeriod / time.Millisecond {
		s.RunFor(time.Millisecond)
		if s.client.bulk.limit.GetLimit(s.gateway.Loop.GetTime()) < 20*pageBytes {
			limitedTime += time.Millisecond
		}
	}
	require.Zero(t, limitedTime)
}

func TestPagesFillADistantLinkDespiteJitter(t *testing.T) {
	s := startSharedLink(t)
	getQueueTime := s.GetExtraDelay
	s.readDelay, s.GetExtraDelay = 0, func(from, to domain.NodeID, message wire.Message) time.Duration {
		if _, isPage := message.(*wire.ScanRequest); isPage {
			return 40 * time.Millisecond
		}
		// The host withholds the CPU of the gateway for 25 ms in every 230.
		return getQueueTime(from, to, message) + max(25*time.Millisecond-s.GetTime()%(230*time.Millisecond), 0)
	}
	s.startScanners(firstSpan, 200)
	_, utilization := s.measureSteadyState()
	require.Greater(t, utilization, 0.7)
}

func TestFrozenShardDoesNotHoldTheBulkWindow(t *testing.T) {
	s := startSharedLink(t)
	s.startScanners(secondSpan, 200)
	s.startScanners(firstSpan, 200)
	_, utilization := s.measureSteadyState()
	require.Greater(t, utilization, 0.9)
}

func TestCancelledScansReleaseTheBulkWindow(t *testing.T) {
	s := startSharedLink(t)
	tasks := s.startScanners(firstSpan, 200)
	s.RunFor(2 * time.Second)
	require.Positive(t, s.client.bulk.queues[classOrdinary].GetLength())
	s.gateway.Run(func() {
		for _, task := range tasks {
			task.Cancel()
		}
	})
	s.RunFor(time.Second)
	require.Zero(t, s.client.bulk.queues[classOrdinary].GetLength())
	require.Zero(t, s.client.bulk.usedBytes)
}

// slowShardScenario describes shard 2, which answers probes at once. Shard 1 is healthy, and the link is idle.
type slowShardScenario struct {
	readDelay, pageDelay time.Duration
	// scannerCount tasks read pages of shard 2.
	scannerCount int
}

// measureHealthyShard returns the sorted latencies of the history reads of 4 tasks on shard 1, over 10 s.
// The client sends 750 point reads a second to shard 1 and 250 to shard 2.
func measureHealthyShard(t *testing.T, scenario slowShardScenario) (latencies []time.Duration) {
	w := world.New(1)
	t.Cleanup(w.Close)
	events := []domain.Event{{Current: domain.KeyValue{Value: make([]byte, wire.MaxPageBytes*7/10)}}}
	for index, delays := range []slowShardScenario{{readDelay: time.Millisecond, pageDelay: 80 * time.Millisecond}, scenario} {
		node := domain.NodeID(1 + index)
		loop, header := w.StartNode(node).Loop, wire.Header{Leader: node, Term: 1}
		answerProbes(loop, &header)
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ReadRequest) {
			loop.RunAfter(delays.readDelay, func() { loop.Reply(caller, &wire.ReadReply{Header: header}) })
		})
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ChangesRequest) {
			loop.RunAfter(delays.pageDelay, func() { loop.Reply(caller, &wire.ChangesReply{Header: header, Events: events}) })
		})
	}
	view, gateway := newView([]domain.NodeID{1}, []domain.NodeID{2}), w.StartNode(3)
	var client *Client
	gateway.Run(func() {
		client = New(gateway.Loop, view, nil)
		gateway.Loop.RunEvery(4*time.Millisecond, func() {
			for _, key := range []string{"a", "a", "a", "x"} {
				client.Read(key, func(*wire.ReadReply) {})
			}
		})
	})
	w.RunFor(2 * time.Second)
	gateway.Run(func() {
		for _, span := range append(slices.Repeat([]keyspace.Span{firstSpan}, 4), slices.Repeat([]keyspace.Span{secondSpan}, scenario.scannerCount)...) {
			gateway.Loop.StartTask(func(task *eventloop.Task) {
				for {
					startTime := w.GetTime()
					client.ReadChanges(task, wire.ChangesRequest{Span: span, MaxBytes: wire.MaxPageBytes})
					if span == firstSpan {
						latencies = append(latencies, w.GetTime()-startTime)
					}
				}
			})
		}
	})
	w.RunFor(10 * time.Second)
	slices.Sort(latencies)
	return latencies
}

func TestSlowShardDoesNotDelayThePagesOfAnother(t *testing.T) {
	const delay = 450 * time.Millisecond
	expectedCount := len(measureHealthyShard(t, slowShardScenario{readDelay: time.Millisecond}))
	for name, scenario := range map[string]slowShardScenario{
		"slow point reads": {readDelay: delay},
		"both":             {readDelay: delay, pageDelay: delay, scannerCount: 16},
	} {
		t.Run(name, func(t *testing.T) {
			latencies := measureHealthyShard(t, scenario)
			t.Logf("%d of %d pages, median %v, maximum %v", len(latencies), expectedCount, latencies[len(latencies)/2], latencies[len(latencies)-1])
			require.Greater(t, len(latencies), expectedCount*3/4)
			require.Less(t, latencies[len(latencies)-1], time.Second)
		})
	}
}

func TestScanThatWaitsForTheBulkWindowEndsAtTheRequestTimeout(t *testing.T) {
	s := startSharedLink(t)
	s.client.bulk.usedBytes[classOrdinary] = 1 << 40
	var reply *wire.ScanReply
	s.gateway.Run(func() {
		s.gateway.Loop.StartTask(func(task *eventloop.Task) {
			reply, _ = s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: 500, MaxBytes: pageBytes})
		})
	})
	require.True(t, s.RunUntil(RequestTimeout+time.Second, func() bool { return reply != nil }))
	require.Equal(t, wire.StatusUnavailable, reply.Status)
	require.Zero(t, s.client.bulk.queues[classOrdinary].GetLength())
}
