package transport

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// dropPackets makes the kernel discard all packets for socket, as in a partition.
func dropPackets(t *testing.T, socket any) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

// connectToFakePeer returns a node, its connection to node 2, and the other end of that, which nothing reads.
func connectToFakePeer(t *testing.T) (node *testNode, c *connection, peer net.Conn, listener net.Listener) {
	listener = listenOnLoopback(t)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	node = startNode(t, 1, listener.Addr().String())
	node.runOnLoop(func() { node.Loop.Notify(2, &echoMessage{}) })
	peer = acceptPeer(t, listener)
	node.runOnLoop(func() { c = node.getLink(linkID{peer: 2}).connections[0] })
	return node, c, peer, listener
}

func TestPeerThatDoesNotRunKeepsItsConnection(t *testing.T) {
	t.Parallel()
	node, c, _, _ := connectToFakePeer(t)
	node.runOnLoop(func() { node.Loop.Notify(2, &echoMessage{Data: make([]byte, 32<<20)}) }) // It closes the peer's window.
	require.Eventually(t, func() bool { return c.silentCheckCount.Load() > 2*int32(stallTimeout/checkInterval) }, testTimeout, time.Millisecond)
	require.NotErrorIs(t, context.Cause(c.ctx), errStalled)
}

func TestConnectionThatLosesItsPacketsIsClosed(t *testing.T) {
	t.Parallel()
	node, c, peer, _ := connectToFakePeer(t)
	dropPackets(t, peer)
	node.requireDisconnect(t, 2)
	require.ErrorIs(t, context.Cause(c.ctx), errStalled)
}

func TestDialAndHandshakeThatLoseTheirPacketsFail(t *testing.T) {
	t.Parallel()
	listener := listenOnLoopback(t)
	defer func() { require.NoError(t, listener.Close()) }()
	node := startNode(t, 1, listener.Addr().String())
	var c *connection
	node.runOnLoop(func() { node.Loop.Notify(2, &echoMessage{}) })
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = peer.Close() }()
	node.runOnLoop(func() { c = node.getLink(linkID{peer: 2}).connections[0] })
	dropPackets(t, peer)
	dropPackets(t, listener)
	node.requireDisconnect(t, 2)
	require.ErrorIs(t, context.Cause(c.ctx), syscall.ETIMEDOUT, "the kernel ends the handshake before its deadline")
	node.requireDisconnect(t, 2)
}

func TestStalledBulkLinkCausesALargePacketOnTheOtherLink(t *testing.T) {
	t.Parallel()
	node, _, peer, listener := connectToFakePeer(t)
	node.runOnLoop(func() { node.Loop.Notify(2, &bulkMessage{}) })
	dropPackets(t, acceptPeer(t, listener))
	node.runOnLoop(func() { node.Loop.Notify(2, &bulkMessage{}) })
	_, err := io.ReadFull(peer, make([]byte, eventloop.MaxPacketSize))
	require.NoError(t, err)
}

func TestRestartOfAPeerRequiresNoLargePing(t *testing.T) {
	t.Parallel()
	node, _, peer, listener := connectToFakePeer(t)
	needsLargePingAfter := func(disconnect func()) bool {
		result := make(chan bool)
		node.runOnLoop(func() {
			node.Loop.GetPeer(2).IsProbed = true
			node.Loop.Call(2, &echoMessage{}, testTimeout, func(wire.Message, error) { result <- node.Loop.GetPeer(2).Direct.NeedsLargePing })
		})
		disconnect()
		return <-result
	}
	require.False(t, needsLargePingAfter(func() { require.NoError(t, peer.(*net.TCPConn).CloseWrite()) }), "an orderly end")
	require.True(t, needsLargePingAfter(func() {
		dropPackets(t, acceptPeer(t, listener))
		node.Post(func() { node.Loop.Notify(2, &echoMessage{}) })
	}), "a stall")
	raw, err := listener.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { require.NoError(t, unix.Shutdown(int(descriptor), unix.SHUT_RD)) }))
	require.False(t, needsLargePingAfter(func() {}), "a refusal")
}
