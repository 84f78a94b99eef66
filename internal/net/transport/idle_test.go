package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func startPairWithIdleTimeout(t *testing.T, version codec.Version, timeout time.Duration) (first, second *testNode) {
	listener := listenOnLoopback(t)
	first = startNode(t, 1, listener.Addr().String(), func(options *Options) { options.IdleTimeout = timeout })
	second = startNode(t, 2, first.address, func(options *Options) { options.IdleTimeout, options.Listener = timeout, listener })
	for _, node := range []*testNode{first, second} {
		node.runOnLoop(func() { node.Loop.RaiseActiveVersion(version) })
	}
	return first, second
}

func (n *testNode) getConnectionCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.connections)
}

func TestIdleConnectionsCloseWithoutADisconnect(t *testing.T) {
	t.Parallel()
	first, second := startPairWithIdleTimeout(t, codec.Version6, checkInterval)
	for range 2 {
		first.requireEcho(t, 2)
		_, err := second.callPeer(1, &bulkMessage{})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return first.getConnectionCount()+second.getConnectionCount() == 0 }, testTimeout, 10*time.Millisecond)
	}
	require.Zero(t, first.Statistics.DisconnectCount.Load()+second.Statistics.DisconnectCount.Load())
}

func TestIdleConnectionStaysOpenBeforeFormatVersion6(t *testing.T) {
	t.Parallel()
	first, second := startPairWithIdleTimeout(t, codec.Version5, checkInterval)
	first.requireEcho(t, 2)
	require.Never(t, func() bool { return first.getConnectionCount() == 0 || second.getConnectionCount() == 0 }, 5*checkInterval, 10*time.Millisecond)
}

func TestCloseNoticeLosesNoConcurrentMessage(t *testing.T) {
	t.Parallel()
	first, second := startPairWithIdleTimeout(t, codec.Version6, time.Hour)
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		first.requireEcho(t, 2)
		caller, closer, request := first, []*testNode{first, second}[random.IntN(2)], wire.Message(&echoMessage{Data: make([]byte, random.IntN(1<<20))})
		closer.Post(func() {
			for _, l := range closer.links {
				if len(l.connections) > 0 && l.connections[0].establishTime != 0 {
					closer.sendCloseNotice(l.connections[0])
				}
			}
		})
		reply, err := caller.callPeer(2, request)
		require.NoError(t, err)
		require.Equal(t, request, reply)
	}
	require.Zero(t, first.Statistics.DisconnectCount.Load()+second.Statistics.DisconnectCount.Load())
}
