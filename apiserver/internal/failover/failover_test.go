package failover

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"k8s.io/apiserver/pkg/server/egressselector"
	"k8s.io/apiserver/pkg/storage/storagebackend"
)

// repeatingConnection returns a byte for each read until it is closed.
type repeatingConnection struct {
	net.Conn
	isClosed bool
}

func (c *repeatingConnection) Read([]byte) (int, error) {
	if c.isClosed {
		return 0, net.ErrClosed
	}
	return 1, nil
}

func (c *repeatingConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestOnlyAGatewayThatIsSilentBesideAnotherIsDisconnected(t *testing.T) {
	m := &monitor{
		gateways:    map[string]*gateway{"a": newGateway("a"), "b": newGateway("b")},
		dialNetwork: func(context.Context, string, string) (net.Conn, error) { return &repeatingConnection{}, nil },
	}
	dialAddress := func(address string) net.Conn {
		opened, err := m.dialGateway(t.Context(), "tcp", address, true)
		require.NoError(t, err)
		return opened
	}
	readByte := func(c net.Conn) error {
		_, err := c.Read(make([]byte, 1))
		return err
	}
	runRounds := func(roundCount int, responsive ...net.Conn) {
		for range roundCount {
			for _, c := range responsive {
				require.NoError(t, readByte(c))
			}
			m.finishRound()
		}
	}
	first, second, idle, unmonitored := dialAddress("a"), dialAddress("b"), dialAddress("b"), dialAddress("c")
	writing, err := m.dialGateway(t.Context(), "tcp", "b", false)
	require.NoError(t, err)
	runRounds(2 * maxSilentRounds)
	for range 2 {
		runRounds(maxSilentRounds-1, first)
		runRounds(1, first, second)
	}
	runRounds(1, idle)

	runRounds(maxSilentRounds, first)
	require.Error(t, readByte(second))
	require.Error(t, readByte(idle))
	require.NoError(t, readByte(unmonitored))

	// A handshake that waits for the gateway stays open, and a second silence is detected too.
	second = dialAddress("b")
	runRounds(2*maxSilentRounds, first)
	runRounds(1, second)
	runRounds(maxSilentRounds, first)
	require.Error(t, readByte(second))
	require.NoError(t, readByte(writing))
}

func TestDialOutlastsAnOutageOfItsGateway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	lookups, err := Start(t.Context(), storagebackend.TransportConfig{ServerList: []string{"http://" + listener.Addr().String()}})
	require.NoError(t, err)
	dial, err := lookups.General(egressselector.Etcd.AsNetworkContext())
	require.NoError(t, err)
	startDial := func(ctx context.Context) <-chan error {
		result := make(chan error, 1)
		go func() {
			opened, err := dial(ctx, "tcp", listener.Addr().String())
			if err == nil {
				err = opened.Close()
			}
			result <- err
		}()
		return result
	}
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, <-startDial(canceledContext))

	// The listener accepts connections, but answers no handshake.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	result := startDial(ctx)
	time.Sleep(200 * time.Millisecond)
	require.Empty(t, result)
	server := grpc.NewServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()
	require.ErrorIs(t, <-result, context.DeadlineExceeded)
	require.NoError(t, <-startDial(t.Context()))
}
