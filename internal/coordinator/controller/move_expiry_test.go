package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// checkExpiryAfterMoves returns an error if moveCount moves of a key delay its expiry.
func checkExpiryAfterMoves(t *testing.T, moveCount int) error {
	const ttl, maxDelay = 30 * time.Second, 500 * time.Millisecond
	c := startCluster(t, 2, 3)
	deadline := c.GetTime() + ttl
	require.Equal(t, wire.StatusOK, c.sendWrite(wire.Write{Key: podKey, Mutation: wire.MutationPut, Value: make([]byte, 10), Lease: 1, TTL: ttl}).Status)
	c.delayExports(100 * time.Millisecond)
	for range moveCount {
		c.startPodMove()
		c.waitUntil("the move has finished", func() bool { return len(c.getState().Moves) == 0 })
	}
	require.Less(t, c.GetTime(), deadline, "the moves must finish within the TTL")
	c.waitUntil("the key has expired", func() bool {
		var reply *wire.ReadReply
		c.runTask(func(task *eventloop.Task) {
			reply = eventloop.Await(task, func(resolve func(*wire.ReadReply)) { c.nodes[gatewayID].Shards.Read(podKey, resolve) })
		})
		require.Equal(t, wire.StatusOK, reply.Status)
		return !reply.KeyValue.IsLive()
	})
	require.GreaterOrEqual(t, c.GetTime(), deadline, "the key must not expire early")
	if delay := c.GetTime() - deadline; delay > maxDelay {
		return fmt.Errorf("the key expired %v after its TTL", delay)
	}
	return nil
}

func TestKnownIssueMovesDelayExpiry(t *testing.T) {
	require.NoError(t, checkExpiryAfterMoves(t, 0))
	knownissue.ExpectFailure(t, checkExpiryAfterMoves(t, 15), "after its TTL")
}
