package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

func TestOnlyTheKernelsEvidenceClosesAConnectionEarly(t *testing.T) {
	// runChecks returns the number of checks after which a connection with an unanswered message closes, or zero.
	runChecks := func(getState func(check int) poller.SocketState) (int, *connection) {
		c, closes := (&Driver{ctx: t.Context()}).newConnection(), flowcontrol.TokenBucket{Capacity: maxCloseBurst}
		c.recordSend()
		for check := 1; check <= 2*maxSilentCheckCount; check++ {
			closes.Refill(time.Duration(check)*checkInterval, closeRate)
			c.recordKernelState(getState(check))
			if c.checkLiveness(&closes); c.ctx.Err() != nil {
				return check, c
			}
		}
		return 0, c
	}
	count, c := runChecks(func(int) poller.SocketState { return poller.SocketState{IsRetransmitting: true} })
	require.Equal(t, maxStalledCheckCount, count, "a cut link")
	require.ErrorIs(t, context.Cause(c.ctx), errStalled)

	count, c = runChecks(func(int) poller.SocketState { return poller.SocketState{} })
	require.Equal(t, maxSilentCheckCount, count, "a peer that does not run")
	require.ErrorIs(t, context.Cause(c.ctx), errSilent)

	count, _ = runChecks(func(check int) poller.SocketState {
		return poller.SocketState{IsRetransmitting: true, AcknowledgedBytes: uint64(check / 10)}
	})
	require.Equal(t, maxSilentCheckCount, count, "a lossy link")

	count, c = runChecks(func(int) poller.SocketState { return poller.SocketState{HasInput: true} })
	require.Zero(t, count, "a reader that does not run")
	require.InDelta(t, 2*maxSilentCheckCount/acknowledgementCheckCount, len(c.backlog), 1, "acknowledgements of its unread input")
}

func TestHandshakeHoldsACPUOnlyWhileItComputes(t *testing.T) {
	t.Parallel()
	secure := getSecurityModes(t)["tls"]
	server := startNode(t, 2, "", secure)
	for range cap(server.handshakeCPUs) {
		silent, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer func() { _ = silent.Close() }()
	}
	startNode(t, 1, server.address, secure).requireEcho(t, 2)

	for range cap(server.handshakeCPUs) {
		server.handshakeCPUs <- struct{}{}
	}
	client := startNode(t, 3, server.address, secure)
	client.runOnLoop(func() { client.Loop.Notify(2, &echoMessage{}) })
	require.Never(t, func() (isConnected bool) {
		client.runOnLoop(func() { isConnected = client.isConnected(2) })
		return isConnected
	}, time.Second, 10*time.Millisecond)
	for range cap(server.handshakeCPUs) {
		<-server.handshakeCPUs
	}
	client.requireEcho(t, 2)
	require.Zero(t, client.Statistics.DisconnectCount.Load())
}

// countingListener counts the calls of Accept.
type countingListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	l.acceptCount.Add(1)
	return l.Listener.Accept()
}

func TestNodeAcceptsNoConnectionWhileHandshakesWaitForACPU(t *testing.T) {
	t.Parallel()
	listener := &countingListener{}
	server := startNode(t, 2, "", func(options *Options) { listener.Listener, options.Listener = options.Listener, listener })
	require.Eventually(t, func() bool { return listener.acceptCount.Load() == 1 }, time.Minute, time.Millisecond)
	for range cap(server.handshakeCPUs) {
		server.handshakeCPUs <- struct{}{}
	}
	waiting, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	defer func() { _ = waiting.Close() }()
	assert.Never(t, func() bool { return listener.acceptCount.Load() > 1 }, time.Second, 10*time.Millisecond)
	for range cap(server.handshakeCPUs) {
		<-server.handshakeCPUs
	}
	startNode(t, 1, server.address).requireEcho(t, 2)
}
