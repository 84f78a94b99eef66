package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestConcurrentScansFinishOnASaturatedLink(t *testing.T) {
	t.Run("full pages", func(t *testing.T) { checkScansOnSaturatedLink(t, 500) })
	t.Run("few large objects", func(t *testing.T) { checkScansOnSaturatedLink(t, wire.MaxSmallLimit) })
}

func checkScansOnSaturatedLink(t *testing.T, limit int64) {
	const scanCount, transferTime = 60, 250 * time.Millisecond
	s, successCount := startSharedLink(t), 0
	var idleTime time.Duration
	s.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isPage := message.(*wire.ScanReply); !isPage {
			return 0
		}
		idleTime = max(idleTime, s.GetTime()) + transferTime
		return idleTime - s.GetTime()
	}
	s.gateway.Run(func() {
		for range scanCount {
			s.gateway.Loop.StartTask(func(task *eventloop.Task) {
				if reply, _ := s.client.Scan(task, wire.ScanRequest{Span: firstSpan, Limit: limit, MaxBytes: pageBytes}); reply.Status == wire.StatusOK {
					successCount++
				}
			})
		}
	})
	s.RunUntil(2*scanCount*transferTime, func() bool { return successCount == scanCount })
	require.Equal(t, scanCount, successCount)
	require.Less(t, idleTime, 3*scanCount*transferTime/2, "retries have occupied the link")
}

func TestLargeWritesAreNotCopiedOntoASaturatedLink(t *testing.T) {
	const writeCount, transferTime = 30, 400 * time.Millisecond
	w, successCount := startWrite(t, slices.Repeat([]wire.Status{wire.StatusOK}, 1000)...), 0
	w.RunFor(time.Second)
	var idleTime time.Duration
	w.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isWrite := message.(*wire.WriteRequest); !isWrite {
			return 0
		}
		idleTime = max(idleTime, w.GetTime()) + transferTime
		return idleTime - w.GetTime()
	}
	w.gateway.Run(func() {
		for range writeCount {
			w.client.Write(wire.Write{Key: "key", Mutation: wire.MutationPut, Value: make([]byte, 100<<10)}, func(reply *wire.WriteReply) {
				if reply.Status == wire.StatusOK {
					successCount++
				}
			})
		}
	})
	w.RunFor(time.Minute)
	require.Equal(t, writeCount, successCount)
	require.Less(t, len(w.requests), 3*writeCount/2)
}

func TestCopyOfALargeWriteWaitsForTheSendQueueButNotUntilItsDeadline(t *testing.T) {
	w := startWrite(t, wire.StatusOK)
	w.RunFor(time.Second)
	w.gateway.UnsentBytes, w.requests = 1<<20, nil
	w.gateway.Run(func() {
		w.client.Write(wire.Write{Key: "key", Mutation: wire.MutationPut, Value: make([]byte, 100<<10)}, func(reply *wire.WriteReply) {
			w.results = append(w.results, reply.Status)
		})
	})
	w.RunFor(RequestTimeout / 2)
	require.Len(t, w.requests, 1)
	w.statuses = []wire.Status{wire.StatusOK}
	w.RunFor(RequestTimeout / 2)
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, w.results)
}

func TestLargeWriteOfALostConnectionIsRepeatedAtOnce(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 5 * time.Second} {
		w := startWrite(t, wire.StatusOK)
		w.RunFor(time.Second)
		w.gateway.UnsentBytes = 1 << 20
		w.gateway.Run(func() {
			w.client.Write(wire.Write{Key: "key", Mutation: wire.MutationPut, Value: make([]byte, 100<<10)}, func(reply *wire.WriteReply) {
				w.results = append(w.results, reply.Status)
			})
		})
		w.RunFor(delay)
		w.statuses = []wire.Status{wire.StatusOK}
		w.gateway.Run(func() { w.gateway.Loop.DeliverDisconnect(1) })
		w.RunFor(time.Second)
		require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, w.results, "disconnect after %v", delay)
	}
}

func TestLostLargeWriteIsRepeatedOnceALaterOneIsAnswered(t *testing.T) {
	w := startWrite(t, wire.StatusOK)
	w.RunFor(time.Second)
	w.gateway.UnsentBytes = 1 << 20
	for _, statuses := range [][]wire.Status{nil, {wire.StatusOK, wire.StatusOK}} {
		w.statuses = statuses
		w.gateway.Run(func() {
			w.client.Write(wire.Write{Key: "key", Mutation: wire.MutationPut, Value: make([]byte, 100<<10)}, func(reply *wire.WriteReply) {
				w.results = append(w.results, reply.Status)
			})
		})
		if statuses == nil {
			// A saturated link also causes this, so it is no evidence of a loss.
			w.gateway.Run(func() {
				w.gateway.Loop.AbandonCalls(1)
				w.gateway.Loop.AbandonCalls(1)
			})
		}
		w.RunFor(2 * time.Second)
	}
	require.Len(t, w.requests, 4)
	require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK, wire.StatusOK}, w.results)
}
