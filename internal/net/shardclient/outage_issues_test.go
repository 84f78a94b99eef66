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

const waitingWritesSymptom = "100 of 100 new writes wait"

type stallOptions struct {
	// isBacklogFull makes the stalled leader refuse large writes with StatusBusy.
	isBacklogFull bool
	// isHealthyShardReadOnly replaces the writes to the healthy shard with reads.
	isHealthyShardReadOnly bool
	// commitDelay, unless zero, is the time from which the stalled leader answers its first write.
	commitDelay time.Duration
}

// checkWaiterLimit uses a healthy shard 2 for longer than OutageTimeout, while the scripted leader of shard 1
// answers probes and commits nothing. It returns an error unless new writes to shard 1 are then refused.
func checkWaiterLimit(t *testing.T, options stallOptions) error {
	const writeCount, interval, stallDuration = 100, 100 * time.Millisecond, 14 * time.Second
	w := world.New(1)
	defer w.Close()
	stalled, stalledHeader := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(stalled, &stalledHeader)
	eventloop.Handle(stalled, func(caller eventloop.Caller, request *wire.WriteRequest) {
		if options.isBacklogFull && len(request.Value) > stalled.Tuning.LargeValues.MinBytes {
			stalled.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy, Leader: 1, Term: 1}})
		} else if options.commitDelay > 0 && w.GetTime() >= options.commitDelay && request.Attempt == 1 {
			stalled.Reply(caller, &wire.WriteReply{Header: stalledHeader})
		}
	})
	healthy, healthyHeader := w.StartNode(2).Loop, wire.Header{Leader: 2, Term: 1}
	answerProbes(healthy, &healthyHeader)
	eventloop.Handle(healthy, func(caller eventloop.Caller, _ *wire.WriteRequest) {
		healthy.Reply(caller, &wire.WriteReply{Header: healthyHeader})
	})
	eventloop.Handle(healthy, func(caller eventloop.Caller, _ *wire.ReadRequest) {
		healthy.Reply(caller, &wire.ReadReply{Header: healthyHeader})
	})

	var client *Client
	gateway, healthyCounts := w.StartNode(3), map[wire.Status]int{}
	gateway.Run(func() {
		client = New(gateway.Loop, newView([]domain.NodeID{1}, []domain.NodeID{2}), func() domain.Revision { return 1 })
		client.Write(wire.Write{Key: firstSpan.Start, Value: make([]byte, stalled.Tuning.LargeValues.MinBytes+1)}, func(*wire.WriteReply) {})
		for range MaxOutageWaiters - 1 {
			client.Write(wire.Write{Key: firstSpan.Start}, func(*wire.WriteReply) {})
		}
	})
	for range stallDuration / interval {
		gateway.Run(func() {
			if options.isHealthyShardReadOnly {
				client.Read(secondSpan.Start, func(reply *wire.ReadReply) { healthyCounts[reply.Status]++ })
			} else {
				client.Write(wire.Write{Key: secondSpan.Start}, func(reply *wire.WriteReply) { healthyCounts[reply.Status]++ })
			}
		})
		w.RunFor(interval)
	}
	require.Equal(t, map[wire.Status]int{wire.StatusOK: int(stallDuration / interval)}, healthyCounts)

	waitingCount := writeCount
	gateway.Run(func() {
		for range writeCount {
			client.Write(wire.Write{Key: firstSpan.Start}, func(reply *wire.WriteReply) {
				require.Equal(t, wire.StatusBusy, reply.Status)
				waitingCount--
			})
		}
	})
	if w.RunFor(time.Second); waitingCount > 0 {
		return fmt.Errorf("%d of %d new writes wait for the stalled shard", waitingCount, writeCount)
	}
	return nil
}

func TestKnownIssueBusyRepliesHideAStalledShard(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{}))
	knownissue.ExpectFailure(t, checkWaiterLimit(t, stallOptions{isBacklogFull: true}), waitingWritesSymptom)
}

func TestKnownIssueStalledShardHoldsAllWritesBesideAReadOnlyShard(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{}))
	knownissue.ExpectFailure(t, checkWaiterLimit(t, stallOptions{isHealthyShardReadOnly: true}), waitingWritesSymptom)
}

func TestKnownIssueRareCommitsHideAStalledShard(t *testing.T) {
	knownissue.ExpectFailure(t, checkWaiterLimit(t, stallOptions{commitDelay: 7 * time.Second}), waitingWritesSymptom)
}
