package transport

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

const testTimeout = 30 * time.Second

type echoMessage struct {
	Number uint64
	Data   []byte
}

func (*echoMessage) GetKind() wire.Kind { return 240 }

func (m *echoMessage) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Number)
	c.CodeBytes(&m.Data)
}

type bulkMessage struct{ echoMessage }

func (*bulkMessage) GetKind() wire.Kind { return 241 }
func (*bulkMessage) MarkBulk()          {}

func init() {
	wire.Register[echoMessage]()
	wire.Register[bulkMessage]()
}

// testNode is a running driver that echoes every call.
type testNode struct {
	*Driver
	address string
	// waitForExit returns the result of Run.
	waitForExit func() error
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// startNode starts a node that resolves every peer to peerAddress.
func startNode(t testing.TB, id domain.NodeID, peerAddress string, modifiers ...func(*Options)) *testNode {
	options := Options{
		ID: id, ClusterName: "test", Listener: listenOnLoopback(t), Logger: slog.New(slog.DiscardHandler),
		ResolveAddress: func(domain.NodeID) string { return peerAddress },
	}
	for _, modify := range modifiers {
		modify(&options)
	}
	node := &testNode{Driver: New(options), address: options.Listener.Addr().String()}
	eventloop.Handle(node.Loop, func(caller eventloop.Caller, m *echoMessage) { node.Loop.Reply(caller, m) })
	eventloop.Handle(node.Loop, func(caller eventloop.Caller, m *bulkMessage) { node.Loop.Reply(caller, m) })
	result := make(chan error, 1)
	go func() { result <- node.Run() }()
	node.waitForExit = sync.OnceValue(func() error { return <-result })
	t.Cleanup(func() {
		node.Stop()
		_ = node.waitForExit() // Tests of Halt check the result themselves.
	})
	return node
}

func (n *testNode) runOnLoop(callback func()) {
	done := make(chan struct{})
	n.Post(func() {
		callback()
		close(done)
	})
	<-done
}

func (n *testNode) callPeer(to domain.NodeID, request wire.Message) (reply wire.Message, err error) {
	done := make(chan struct{})
	n.Post(func() {
		n.Loop.Call(to, request, testTimeout, func(message wire.Message, callErr error) {
			reply, err = message, callErr
			close(done)
		})
	})
	<-done
	return reply, err
}

func (n *testNode) requireEcho(t testing.TB, to domain.NodeID) {
	t.Helper()
	request := &echoMessage{Number: 7, Data: []byte("data")}
	reply, err := n.callPeer(to, request)
	require.NoError(t, err)
	require.Equal(t, request, reply)
}

func (n *testNode) requireDisconnect(t testing.TB, to domain.NodeID) {
	t.Helper()
	_, err := n.callPeer(to, &echoMessage{})
	require.ErrorIs(t, err, eventloop.ErrDisconnected)
}

// createTLSModifier gives a node a certificate with unit from the CA in directory.
func createTLSModifier(t testing.TB, directory, unit string) func(*Options) {
	authority, err := pki.OpenAuthority(directory, "test")
	require.NoError(t, err)
	require.NoError(t, authority.IssueCertificate(pki.Subject{Name: unit, Unit: unit, Hosts: []string{"127.0.0.1"}}, time.Hour))
	credentials, err := pki.LoadCredentials(pki.GetFiles(directory, unit), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return func(options *Options) {
		options.ServerTLS, options.GetClientTLS = credentials.NewServerConfig(pki.AuthorizePeer), credentials.NewPeerDialConfig
	}
}

// getSecurityModes returns an Options modifier for plain TCP and one for TLS.
func getSecurityModes(t testing.TB) map[string]func(*Options) {
	return map[string]func(*Options){"tcp": func(*Options) {}, "tls": createTLSModifier(t, t.TempDir(), pki.NodeUnit)}
}

// startProxy forwards connections to target. While the returned flag is set, a connection that
// carries data silently stops forwarding for good, as in a partition.
func startProxy(t testing.TB, target string) (string, *atomic.Bool) {
	listener, isPartitioned := listenOnLoopback(t), &atomic.Bool{}
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	forward := func(from, to net.Conn) {
		defer func() { _, _ = from.Close(), to.Close() }()
		for buffer := make([]byte, 64<<10); ; {
			count, err := from.Read(buffer)
			if err == nil && isPartitioned.Load() {
				<-t.Context().Done()
				return
			}
			if _, writeErr := to.Write(buffer[:count]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if server, err := net.Dial("tcp", target); err == nil {
				go forward(client, server)
				go forward(server, client)
			}
		}
	}()
	return listener.Addr().String(), isPartitioned
}
