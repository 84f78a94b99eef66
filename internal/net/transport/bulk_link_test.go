package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

func TestBulkMessagesUseTheOtherLinkWhileDialsFail(t *testing.T) {
	t.Parallel()
	peer := startNode(t, 2, "")
	var canDial atomic.Bool
	canDial.Store(true)
	node := startNode(t, 1, "", func(options *Options) {
		options.ResolveAddress = func(domain.NodeID) string {
			if canDial.Load() {
				return peer.address
			}
			return ""
		}
	})
	node.requireEcho(t, 2)
	canDial.Store(false)
	request := &bulkMessage{echoMessage{Data: make([]byte, 1<<20)}}
	_, err := node.callPeer(2, request)
	require.ErrorIs(t, err, eventloop.ErrDisconnected)
	_, err = peer.callPeer(1, request)
	require.ErrorIs(t, err, eventloop.ErrDisconnected)

	callPeer := func() (isBypassed bool) {
		reply, err := node.callPeer(2, request)
		require.NoError(t, err)
		require.Equal(t, request.Data, reply.(*bulkMessage).Data)
		node.runOnLoop(func() { isBypassed = node.getLink(linkID{2, true}).isBypassed })
		return isBypassed
	}
	for range 20 {
		require.True(t, callPeer())
		time.Sleep(minDialBackoff)
	}
	require.EqualValues(t, 1, node.Statistics.DisconnectCount.Load())

	canDial.Store(true)
	for startTime := time.Now(); callPeer(); {
		require.Less(t, time.Since(startTime), testTimeout)
	}
}

func TestLargePacketAwaitsNoAcknowledgement(t *testing.T) {
	d := &Driver{ctx: t.Context()}
	c := d.newConnection()
	c.establishTime, d.links = time.Second, map[linkID]*link{{peer: 2}: {connections: []*connection{c}}}
	d.sendLargePacket(2)
	require.EqualValues(t, eventloop.MaxPacketSize, c.queueSize.Load())
	require.Zero(t, c.silentCheckCount.Load())
}

// The test closes the connection itself, instead of dropping its packets.
func TestBulkMessagesUseTheOtherLinkAfterAStalledConnection(t *testing.T) {
	t.Parallel()
	var peerAddress atomic.Value
	node := startNode(t, 1, "", func(options *Options) {
		options.ResolveAddress = func(domain.NodeID) string { return peerAddress.Load().(string) }
	})
	peer := startNode(t, 2, "")
	peerAddress.Store(peer.address)
	node.requireEcho(t, 2)
	_, err := node.callPeer(2, &bulkMessage{})
	require.NoError(t, err)

	peerAddress.Store("")
	node.runOnLoop(func() { node.getLink(linkID{2, true}).connections[0].cancel(errStalled) })
	require.Eventually(t, func() bool {
		return node.Statistics.DisconnectCount.Load() > 0 && peer.Statistics.DisconnectCount.Load() > 0
	}, testTimeout, time.Millisecond)
	node.requireEcho(t, 2)
	_, err = node.callPeer(2, &bulkMessage{})
	require.NoError(t, err)
}
