package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestDeferrableMessagesTakeOneWritePerTick(t *testing.T) {
	const messageCount = 200
	for name, mode := range getSecurityModes(t) {
		t.Run(name, func(t *testing.T) {
			server := startNode(t, 2, "", mode)
			client := startNode(t, 1, server.address, mode)
			var receivedCount atomic.Uint64
			server.runOnLoop(func() {
				server.Loop.SetTickInterval(4 * time.Millisecond)
				eventloop.Handle(server.Loop, func(_ eventloop.Caller, request *wire.Subscribe) {
					assert.Equal(t, receivedCount.Add(1), request.Feed)
				})
			})
			client.requireEcho(t, 2)
			client.runOnLoop(func() { client.Loop.SetTickInterval(8 * time.Millisecond) })
			for number := range uint64(messageCount) {
				client.runOnLoop(func() { client.Loop.Notify(2, &wire.Subscribe{Feed: number + 1}) })
			}
			require.Eventually(t, func() bool { return receivedCount.Load() == messageCount }, testTimeout, time.Millisecond)
			client.runOnLoop(func() { assert.LessOrEqual(t, client.Statistics.WriteCount.Load(), client.Loop.GetTickCount()+1) })

			// The end of the ticks releases a deferred message, and timers work without polling.
			client.runOnLoop(func() { client.Loop.Notify(2, &wire.Subscribe{Feed: messageCount + 1}) })
			client.runOnLoop(func() { client.Loop.SetTickInterval(0) })
			require.Eventually(t, func() bool { return receivedCount.Load() == messageCount+1 }, testTimeout, time.Millisecond)
			client.runOnLoop(func() {
				client.Loop.RunAfter(time.Millisecond, func() { client.Loop.Notify(2, &wire.Subscribe{Feed: messageCount + 2}) })
			})
			require.Eventually(t, func() bool { return receivedCount.Load() == messageCount+2 }, testTimeout, time.Millisecond)
		})
	}
}

func TestUrgentMessageTakesDeferredOnesAlong(t *testing.T) {
	client := startNode(t, 1, startNode(t, 2, "").address)
	client.requireEcho(t, 2)
	client.runOnLoop(func() {
		client.Loop.SetTickInterval(time.Hour)
		defer client.Loop.SetTickInterval(0)
		client.Loop.Notify(2, &wire.Subscribe{})
		client.flushLinks()
		assert.Equal(t, uint64(1), client.Statistics.SentMessageCount.Load())
		client.Loop.Notify(2, &echoMessage{})
		client.flushLinks()
		assert.Equal(t, uint64(3), client.Statistics.SentMessageCount.Load())
		assert.Equal(t, uint64(2), client.Statistics.WriteCount.Load())
	})
}

func TestWorkAfterBatchFollowsItsMessages(t *testing.T) {
	client := startNode(t, 1, startNode(t, 2, "").address)
	client.requireEcho(t, 2)
	sentCounts := make(chan uint64)
	client.Post(func() {
		client.RunAfterBatch(func() { sentCounts <- client.Statistics.SentMessageCount.Load() })
		client.Loop.Notify(2, &echoMessage{})
	})
	require.Equal(t, uint64(2), <-sentCounts)
}
