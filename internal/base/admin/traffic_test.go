package admin

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptTimeoutExcludesDataTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		selector := newTestClient(t, anyAddress).selector
		selector.current.Store(&connection{})
		local, remote := net.Pipe()
		defer func() { require.NoError(t, local.Close()) }()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		require.NoError(t, selector.attemptCall(t.Context(), func(ctx context.Context, _ *connection) error {
			for range 4 * attemptTimeout / pingInterval {
				_, err := countingSocket{local, &selector.byteCount}.Write(make([]byte, minTransferBytes))
				require.NoError(t, err)
				time.Sleep(pingInterval / 2)
			}
			// A full socket accepts data in bursts.
			for range 4 {
				time.Sleep(attemptTimeout / 2)
				selector.byteCount.Add(minTransferBytes)
			}
			require.NoError(t, ctx.Err())
			time.Sleep(attemptTimeout + 2*pingInterval)
			require.Error(t, ctx.Err())
			return nil
		}))
	})
}

func TestRetryTimeoutEndsNoTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, attemptCount := newTestClient(t, anyAddress), 0
		client.selector.current.Store(&connection{})
		err := client.retryCall(t.Context(), time.Minute, func(ctx context.Context, _ *connection) error {
			for range 2 * time.Minute / pingInterval {
				client.selector.byteCount.Add(minTransferBytes)
				time.Sleep(pingInterval)
			}
			attemptCount++
			require.NoError(t, ctx.Err())
			return ErrUnavailable
		})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, 1, attemptCount)
	})
}
