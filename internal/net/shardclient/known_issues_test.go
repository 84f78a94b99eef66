package shardclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// The scripted shard stands for one whose replicas all load their caches, and serve half of the load meanwhile.
// `scripts/measure_load.py cold-start` shows the issue on real processes.
func TestKnownIssueLoadAboveTheColdCapacityFails(t *testing.T) {
	const cacheLoadDuration = 30 * time.Second
	s := startSlowShard(t)
	var violation error
	for s.RunFor(recoveryTime); s.GetTime() < recoveryTime+cacheLoadDuration && violation == nil; s.RunFor(serviceTime / 2) {
		s.gateway.Run(func() {
			s.client.Read("key", func(reply *wire.ReadReply) {
				if reply.Status != wire.StatusOK {
					violation = fmt.Errorf("a read failed with status %v", reply.Status)
				}
			})
		})
	}
	knownissue.ExpectFailure(t, violation, "a read failed")
}

// The shard answers 40 writes of 1 MiB a second, so no write of 64 closed-loop writers would take 2 s in arrival order.
func TestKnownIssueOldestWritesOfClosedLoopClientsExpire(t *testing.T) {
	checkWriters := func(writerCount int) (violation error) {
		w := world.New(1)
		defer w.Close()
		leader, header := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
		answerProbes(leader, &header)
		eventloop.Handle(leader, func(caller eventloop.Caller, _ *wire.WriteRequest) {
			leader.RunAfter(100*time.Millisecond, func() { leader.Reply(caller, &wire.WriteReply{Header: header}) })
		})
		gateway, value, successCount := w.StartNode(2), make([]byte, 1<<20), 0
		gateway.Run(func() {
			client := New(gateway.Loop, newView([]domain.NodeID{1}), func() domain.Revision { return 1 })
			var sendWrite func()
			sendWrite = func() {
				client.Write(wire.Write{Key: "key", Value: value}, func(reply *wire.WriteReply) {
					if reply.Status != wire.StatusOK {
						violation = fmt.Errorf("a write failed with status %v", reply.Status)
						return
					}
					successCount++
					sendWrite()
				})
			}
			for range writerCount {
				sendWrite()
			}
		})
		w.RunFor(RequestTimeout + 2*time.Second)
		require.Greater(t, successCount, 800)
		return violation
	}
	require.NoError(t, checkWriters(32))
	knownissue.ExpectFailure(t, checkWriters(64), "a write failed with status unavailable")
}
