package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	pageBytes = 1 << 16
	// pageTime is the time that one page occupies a sharedLink.
	pageTime = time.Millisecond
)

var (
	liveSpan   = keyspace.Span{Start: "a", End: "b"}
	frozenSpan = keyspace.Span{Start: "x", End: "y"}
)

// sharedLink is a client with 1,000 reads a second, whose replies wait in one queue with its pages.
// Shard 1 has liveSpan. Shard 2 has frozenSpan, and never answers.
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
	s.GetExtraDelay = func(_, to wire.NodeID, message wire.Message) time.Duration {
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
	page := &wire.ScanReply{Header: header, KeyValues: []wire.KeyValue{{Value: make([]byte, pageBytes)}}}
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
		leader.Reply(caller, &wire.Refusal{Header: header})
	})
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ScanRequest) { leader.Reply(caller, page) })
	eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		leader.RunAfter(s.readDelay, func() { leader.Reply(caller, &wire.ReadReply{Header: header}) })
	})
	s.StartNode(2).Pause(time.Hour)
	view := cluster.NewView()
	view.Publish(&cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}.Assign(frozenSpan, 2), Shards: []cluster.Shard{
		{ID: 1, Replicas: []cluster.Replica{{ID: wire.NewReplicaID(1, 1)}}},
		{ID: 2, Replicas: []cluster.Replica{{ID: wire.NewReplicaID(2, 2)}}},
	}})
	s.gateway = s.StartNode(3)
	s.gateway.Run(func() {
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
	s.RunFor(baselinePeriod)
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*99/100], float64(s.pageCount) * float64(pageTime) / float64(baselinePeriod)
}

func TestPagesYieldToReadsOnASaturatedLink(t *testing.T) {
	s := startSharedLink(t)
	// Without the window, each read would wait for 200 pages.
	s.startScanners(liveSpan, 200)
	latency, utilization := s.measureSteadyState()
	require.Less(t, latency, 70*time.Millisecond)
	require.Greater(t, utilization, 0.9)
}

func TestBulkWindowIgnoresLatencyThatPagesDoNotCause(t *testing.T) {
	s := startSharedLink(t)
	s.readDelay = 70 * time.Millisecond
	s.startScanners(liveSpan, 20)
	s.measureSteadyState()
	require.GreaterOrEqual(t, s.client.bulk.size, int64(20*pageBytes))
}

func TestFrozenShardDoesNotHoldTheBulkWindow(t *testing.T) {
	s := startSharedLink(t)
	s.startScanners(frozenSpan, 200)
	s.startScanners(liveSpan, 200)
	_, utilization := s.measureSteadyState()
	require.Greater(t, utilization, 0.9)
}

func TestCancelledScansReleaseTheBulkWindow(t *testing.T) {
	s := startSharedLink(t)
	tasks := s.startScanners(liveSpan, 200)
	s.RunFor(2 * time.Second)
	require.Positive(t, s.client.bulk.waiting.Len())
	s.gateway.Run(func() {
		for _, task := range tasks {
			task.Cancel()
		}
	})
	s.RunFor(time.Second)
	require.Zero(t, s.client.bulk.waiting.Len())
	require.Zero(t, s.client.bulk.usedBytes)
}
