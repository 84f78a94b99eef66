package transport

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// acceptPeer answers the next dial of listener as node 2, and returns the connection after the handshake.
func acceptPeer(t *testing.T, listener net.Listener) net.Conn {
	peer, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, peer.Close()) })
	require.NoError(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	_, err = readHello(peer)
	require.NoError(t, err)
	_, err = peer.Write((&hello{minVersion: codec.MinVersion, clusterName: "test", from: 2, to: 1}).encode())
	require.NoError(t, err)
	return peer
}

func TestSlowPeerKeepsItsConnectionAndGetsFewAcknowledgements(t *testing.T) {
	t.Parallel()
	listener := listenOnLoopback(t)
	defer func() { require.NoError(t, listener.Close()) }()
	node := startNode(t, 1, listener.Addr().String())
	node.runOnLoop(func() { node.Loop.Notify(2, &echoMessage{}) })
	peer := acceptPeer(t, listener)
	_, err := (&frameReader{source: peer}).readFrames(make([]byte, bulkBufferSize))
	require.NoError(t, err)
	var silent *connection
	node.runOnLoop(func() { silent = node.getLink(linkID{peer: 2}).connections[0] })
	require.Eventually(t, func() bool { return silent.silentCheckCount.Load() >= int32(maxStalledCheckCount) }, testTimeout, time.Millisecond)

	message := codec.Append(nil, &wire.Envelope{Message: &echoMessage{}})
	startTime := time.Now()
	for range 15 {
		_, err = peer.Write(append([]byte{byte(len(message)), 0, 0, 0}, message...))
		require.NoError(t, err)
		time.Sleep(checkInterval)
	}
	require.Zero(t, node.Statistics.DisconnectCount.Load())
	node.Stop()
	received, _ := io.ReadAll(peer) // The connection may end with a reset.
	require.NotEmpty(t, received)
	require.LessOrEqual(t, bytes.Count(received, acknowledgementFrame), 1+int(time.Since(startTime)/time.Second))
}

func TestFewOfManyStalledConnectionsCloseBeforeTheForcedClose(t *testing.T) {
	const connectionCount = 200
	node, closes := startNode(t, 1, ""), flowcontrol.TokenBucket{Capacity: maxCloseBurst}
	var connections []*connection
	for range connectionCount {
		connections = append(connections, node.newConnection())
	}
	closedCounts := map[int]int{}
	for check := 1; check <= maxSilentCheckCount; check++ {
		closes.Refill(time.Duration(check)*checkInterval, closeRate)
		connections = slices.DeleteFunc(connections, func(c *connection) bool {
			c.recordKernelState(poller.SocketState{IsRetransmitting: true})
			c.checkLiveness(&closes)
			return c.ctx.Err() != nil
		})
		closedCounts[check] = connectionCount - len(connections)
	}
	require.Zero(t, closedCounts[maxStalledCheckCount-1])
	require.InDelta(t, maxCloseBurst, closedCounts[maxStalledCheckCount], 1)
	require.InDelta(t, maxCloseBurst+2*closeRate, closedCounts[maxStalledCheckCount+int(2*time.Second/checkInterval)], 1)
	require.Equal(t, connectionCount, closedCounts[maxSilentCheckCount])
}

func TestRedialRateIsBoundedOverAllPeers(t *testing.T) {
	t.Parallel()
	const peerCount = 200
	var dialCount atomic.Int64
	node := startNode(t, 1, "", func(o *Options) {
		o.ResolveAddress = func(domain.NodeID) string {
			dialCount.Add(1)
			return ""
		}
	})
	node.runOnLoop(func() {
		var callPeer func(domain.NodeID)
		callPeer = func(peer domain.NodeID) {
			node.Loop.Call(peer, &echoMessage{}, testTimeout, func(wire.Message, error) { callPeer(peer) })
		}
		for peer := range domain.NodeID(peerCount) {
			callPeer(2 + peer)
		}
	})
	startTime := time.Now()
	time.Sleep(3 * time.Second)
	require.Eventually(t, func() bool { return dialCount.Load() > peerCount }, testTimeout, time.Millisecond)
	// A link's backoff reaches the limit after 9 dials, and the jitter at most halves it.
	require.Less(t, dialCount.Load(), int64(9*peerCount+2*time.Since(startTime)/redialSpacing))
}

func TestInboundConnectionEndsTheBackoff(t *testing.T) {
	t.Parallel()
	node := startNode(t, 1, "")
	node.redialCount.Store(int32(maxDialBackoff / redialSpacing))
	waiting := node.newConnection()
	node.runOnLoop(func() { node.getLink(linkID{peer: 2}).connections = []*connection{waiting} })
	peer := startNode(t, 2, node.address)
	peer.Post(func() { peer.Loop.Notify(1, &echoMessage{}) })
	require.Eventually(t, waiting.isPeerReachable.Load, testTimeout, time.Millisecond)
	closeTime := node.GetTime()
	waiting.waitForBackoff(closeTime, maxDialBackoff)
	require.Less(t, node.GetTime()-closeTime, maxDialBackoff/2)
}

func TestNodesThatDialEachOtherSendOnOneConnection(t *testing.T) {
	// Neither dial proceeds before both have started.
	var addresses [2]string
	var dials sync.WaitGroup
	dials.Add(len(addresses))
	resolve := func(o *Options) {
		o.ResolveAddress = func(id domain.NodeID) string {
			dials.Done()
			dials.Wait()
			return addresses[id-1]
		}
	}
	nodes := []*testNode{startNode(t, 1, "", resolve), startNode(t, 2, "", resolve)}
	addresses = [2]string{nodes[0].address, nodes[1].address}
	for _, node := range nodes {
		node.Post(func() { node.Loop.Notify(3-node.Loop.ID, &echoMessage{}) })
	}
	for _, node := range nodes {
		require.Eventually(t, func() (isSelected bool) {
			node.runOnLoop(func() {
				connections := node.getLink(linkID{peer: 3 - node.Loop.ID}).connections
				isSelected = len(connections) == 2 && connections[0].isInbound == (node.Loop.ID == 2)
			})
			return isSelected
		}, testTimeout, time.Millisecond)
		node.requireEcho(t, 3-node.Loop.ID)
	}
}

func TestStalledPeersShareOneQueueLimit(t *testing.T) {
	const stalledCount, queueSize, healthyID = 31, 4 << 20, 100
	listener, healthy := listenOnLoopback(t), startNode(t, healthyID, "")
	defer func() { require.NoError(t, listener.Close()) }()
	node := startNode(t, 1, "", func(o *Options) {
		o.QueueSize = queueSize
		o.ResolveAddress = func(id domain.NodeID) string {
			if id == healthyID {
				return healthy.address
			}
			return listener.Addr().String() // It never answers a handshake.
		}
	})
	message := &echoMessage{Data: make([]byte, 16<<10)}
	for range queueSize / len(message.Data) {
		node.runOnLoop(func() {
			unsentSize := 0
			for peer := range domain.NodeID(stalledCount) {
				node.Loop.Notify(2+peer, message)
				unsentSize += node.GetUnsentBytes(2 + peer)
			}
			assert.LessOrEqual(t, unsentSize, 4*queueSize+stalledCount*2*maxSmallMessageSize)
		})
	}
	_, err := node.callPeer(healthyID, &echoMessage{Data: make([]byte, 2<<20)})
	require.NoError(t, err)

	node.runOnLoop(node.closeLinks)
	require.Eventually(t, func() bool { return node.backlogSize.Load() == 0 }, testTimeout, time.Millisecond)
}
