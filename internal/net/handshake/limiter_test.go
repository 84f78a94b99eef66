package handshake

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func admitPipe(t *testing.T, limiter *Limiter) (server *Conn, client net.Conn) {
	socket, client := net.Pipe()
	server, err := limiter.Admit(t.Context(), socket)
	require.NoError(t, err)
	return server, client
}

func TestQueueOfStalledHandshakesDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 64
		limiter, startTime := NewLimiter(slotCount), time.Now()
		_, oldest := admitPipe(t, limiter)
		for range 4096 {
			admitPipe(t, limiter)
		}
		require.Less(t, time.Since(startTime), 6*time.Second)
		require.Equal(t, slotCount, limiter.connections.Len())
		_, err := oldest.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestBurstOfSlowHandshakesEvictsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(4)
		var connections []*Conn
		for range 100 {
			server, _ := admitPipe(t, limiter)
			time.AfterFunc(time.Second, server.FinishHandshake)
			connections = append(connections, server)
		}
		for _, server := range connections {
			require.NoError(t, server.SetDeadline(time.Time{}), "the pipe is closed")
		}
	})
}

func TestHandshakesThatAreSlowerThanTheEvictionTimeoutFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, duration = 500, maxEvictionTimeout * 3 / 2
		limiter := NewLimiter(64)
		var finishedCount atomic.Int64
		// An evicted peer dials again at once.
		for attemptCount := 0; finishedCount.Load() < peerCount; attemptCount++ {
			require.Less(t, attemptCount, 4*peerCount)
			server, _ := admitPipe(t, limiter)
			time.AfterFunc(duration, func() {
				if server.SetDeadline(time.Time{}) == nil {
					server.FinishHandshake()
					finishedCount.Add(1)
				}
			})
		}
	})
}

func TestInputIsLimitedUntilTheHandshakeFinishes(t *testing.T) {
	server, client := admitPipe(t, NewLimiter(1))
	go func() { _, _ = client.Write(make([]byte, MaxInputSize+1)) }()
	input, err := io.ReadAll(server)
	require.ErrorIs(t, err, errInputTooLarge)
	require.Len(t, input, MaxInputSize)
	server.FinishHandshake()
	_, err = server.Read(input)
	require.NoError(t, err)
}

func TestAdmitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(1)
		_, socket := admitPipe(t, limiter)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := limiter.Admit(ctx, socket)
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
