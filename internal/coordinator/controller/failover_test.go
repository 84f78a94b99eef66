package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// measureSilentFailover drops all messages of the only shard's leader while a client repeats
// request, and returns the longest request.
func (c *testCluster) measureSilentFailover(request func(*eventloop.Task) wire.Status) (longest time.Duration) {
	targetNode := c.GetStatus().Shards[0].Leader
	faultTime := c.GetTime() + c.DrawDuration(100*time.Millisecond, 200*time.Millisecond)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return c.GetTime() < faultTime || (from != targetNode && to != targetNode)
	}
	c.runTask(func(task *eventloop.Task) {
		for c.GetTime() < faultTime+time.Second {
			startTime := c.GetTime()
			if status := request(task); status != wire.StatusOK {
				c.t.Errorf("a request has status %v", status)
			}
			longest = max(longest, c.GetTime()-startTime)
		}
	})
	c.Filter = nil
	c.RunFor(2 * time.Second)
	c.waitUntilHealthy()
	return longest
}

func TestSilentLeaderIsReplacedSoonAfterItsTimeout(t *testing.T) {
	const failoverCount = 20
	for _, test := range []struct {
		name   string
		isScan bool
		// steadyDuration precedes each fault.
		steadyDuration, maxDuration time.Duration
	}{
		{"write", false, 0, 550 * time.Millisecond},
		{"scan", true, 0, 550 * time.Millisecond},
		{"write to a steady leader", false, 11 * time.Second, 300 * time.Millisecond},
		{"scan of a steady leader", true, 11 * time.Second, 300 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, 1, 3)
			c.MinLatency, c.MaxLatency = time.Millisecond, 2*time.Millisecond
			writers, gateway := c.startPodWriters(1, 10, 0), c.nodes[gatewayID]
			request := func(task *eventloop.Task) wire.Status {
				write := wire.Write{Key: podKey, Mutation: wire.MutationPut}
				return eventloop.Await(task, func(resolve func(*wire.WriteReply)) { gateway.Shards.Write(write, resolve) }).Status
			}
			if test.isScan {
				request = func(task *eventloop.Task) wire.Status {
					current := eventloop.Await(task, func(resolve func(sequencer.Range)) { gateway.Sequencer.Allocate(0, resolve) })
					reply, _ := gateway.Shards.Scan(task, wire.ScanRequest{Span: keyspace.NewKeySpan(podKey), Revision: current.Last})
					return reply.Status
				}
			}
			var durations []time.Duration
			for range failoverCount {
				c.RunFor(test.steadyDuration)
				durations = append(durations, c.measureSilentFailover(request))
			}
			writers.isStopped = true
			slices.Sort(durations)
			t.Logf("longest request: median %v, p90 %v, maximum %v", durations[failoverCount/2], durations[failoverCount*9/10], slices.Max(durations))
			require.Less(t, slices.Max(durations), test.maxDuration)
		})
	}
}
