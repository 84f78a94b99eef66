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
	healthySpan, slowSpan := keyspace.Span{Start: "a", End: "b"}, keyspace.Span{Start: "x", End: "y"}
	events := []wire.Event{{Current: wire.KeyValue{Value: make([]byte, wire.MaxPageBytes*7/10)}}}
	state := &cluster.State{Version: 1, Routing: keyspace.Table{{Shard: 1}}.Assign(slowSpan, 2)}
	for index, delays := range []slowShardScenario{{readDelay: time.Millisecond, pageDelay: 80 * time.Millisecond}, scenario} {
		node := wire.NodeID(1 + index)
		loop, header := w.StartNode(node).Loop, wire.Header{Leader: node, Term: 1}
		state.Shards = append(state.Shards, cluster.Shard{ID: wire.ShardID(node), Replicas: []cluster.Replica{{ID: wire.NewReplicaID(1, node)}}})
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.LeaderRequest) {
			loop.Reply(caller, &wire.Refusal{Header: header})
		})
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ReadRequest) {
			loop.RunAfter(delays.readDelay, func() { loop.Reply(caller, &wire.ReadReply{Header: header}) })
		})
		eventloop.Handle(loop, func(caller eventloop.Caller, _ *wire.ChangesRequest) {
			loop.RunAfter(delays.pageDelay, func() { loop.Reply(caller, &wire.ChangesReply{Header: header, Events: events}) })
		})
	}
	view, gateway := cluster.NewView(), w.StartNode(3)
	view.Publish(state)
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
		for _, span := range append(slices.Repeat([]keyspace.Span{healthySpan}, 4), slices.Repeat([]keyspace.Span{slowSpan}, scenario.scannerCount)...) {
			gateway.Loop.StartTask(func(task *eventloop.Task) {
				for {
					startTime := w.GetTime()
					client.ReadChanges(task, wire.ChangesRequest{Span: span, MaxBytes: wire.MaxPageBytes})
					if span == healthySpan {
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
