package shardclient

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

type stallOptions struct {
	// isBacklogFull makes the stalled leader refuse large writes with StatusBusy.
	isBacklogFull bool
	// isHealthyShardReadOnly replaces the writes to the healthy shard with reads.
	isHealthyShardReadOnly bool
	// commitDelay, unless zero, is the time from which the stalled leader answers its first write.
	commitDelay time.Duration
	// isFormat6 selects a format version without wire.Header.CommitDelay.
	isFormat6 bool
	// maxReportedDelay, unless zero, bounds the stalled leader's wire.Header.CommitDelay.
	maxReportedDelay time.Duration
}

// checkWaiterLimit uses a healthy shard 2 for longer than OutageTimeout, while the scripted leader of shard 1
// answers probes and commits nothing. It returns an error if more than MaxOutageWaiters writes then wait for shard 1.
func checkWaiterLimit(t *testing.T, options stallOptions) error {
	const writeCount, interval, stallDuration = 100, 100 * time.Millisecond, 14 * time.Second
	w := world.New(1)
	defer w.Close()
	if w.InitialVersion = codec.Version7; options.isFormat6 {
		w.InitialVersion = codec.Version6
	}
	stalled, stalledHeader := w.StartNode(1).Loop, wire.Header{Leader: 1, Term: 1}
	answerProbes(stalled, &stalledHeader)
	eventloop.Handle(stalled, func(caller eventloop.Caller, request *wire.WriteRequest) {
		if options.isBacklogFull && len(request.Value) > stalled.Tuning.LargeValues.MinBytes {
			stalled.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy, Leader: 1, Term: 1, CommitDelay: stalledHeader.CommitDelay}})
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
	finishedCount := 0
	countReply := func(*wire.WriteReply) { finishedCount++ }
	gateway, healthyCounts := w.StartNode(3), map[wire.Status]int{}
	gateway.Run(func() {
		client = New(gateway.Loop, newView([]domain.NodeID{1}, []domain.NodeID{2}), func() domain.Revision { return 1 })
		client.Write(wire.Write{Key: firstSpan.Start, Value: make([]byte, stalled.Tuning.LargeValues.MinBytes+1)}, countReply)
		for range MaxOutageWaiters - 1 {
			client.Write(wire.Write{Key: firstSpan.Start}, countReply)
		}
	})
	for range stallDuration / interval {
		stalledHeader.CommitDelay = min(w.GetTime(), cmp.Or(options.maxReportedDelay, stallDuration))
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
	if w.RunFor(time.Second); waitingCount > finishedCount {
		return fmt.Errorf("%d of %d new writes wait for the stalled shard", waitingCount, writeCount)
	}
	return nil
}

func TestStalledShardIsInferredInFormat6(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{isFormat6: true}))
}

func TestBusyRepliesHideNoStalledShard(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{}))
	require.NoError(t, checkWaiterLimit(t, stallOptions{isBacklogFull: true}))
}

func TestStalledShardHoldsFewWritesBesideAReadOnlyShard(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{isHealthyShardReadOnly: true}))
}

func TestRareCommitsHideNoStalledShard(t *testing.T) {
	require.NoError(t, checkWaiterLimit(t, stallOptions{commitDelay: 7 * time.Second, maxReportedDelay: 7 * time.Second}))
}

func TestWritesWaitAgainOnceTheLeaderReportsNoStall(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	header, gateway := wire.Header{Leader: 1, Term: 1}, w.StartNode(3)
	answerProbes(w.StartNode(1).Loop, &header)
	var client *Client
	gateway.Run(func() {
		client = New(gateway.Loop, newView([]domain.NodeID{1}, []domain.NodeID{2}), func() domain.Revision { return 1 })
		client.Write(wire.Write{Key: firstSpan.Start}, func(*wire.WriteReply) {})
	})
	w.RunFor(OutageTimeout + time.Second)
	require.Less(t, client.GetOutageDuration(1), time.Second, "a leader without a proposal, as in an outage of the sequencer")
	header.CommitDelay = time.Minute
	w.RunFor(OutageTimeout - stalledCommitDelay - time.Second)
	require.Less(t, client.GetOutageDuration(1), OutageTimeout, "the delay may be a pause of all nodes")
	w.RunFor(2 * RequestTimeout)
	require.GreaterOrEqual(t, client.GetOutageDuration(1), OutageTimeout)
	header.CommitDelay = 0
	w.RunFor(time.Second)
	require.Less(t, client.GetOutageDuration(1), time.Second)
}

func TestShortCommitDelayLimitsNoWrites(t *testing.T) {
	require.ErrorContains(t, checkWaiterLimit(t, stallOptions{maxReportedDelay: stalledCommitDelay - 1}), "100 of 100 new writes wait")
}
