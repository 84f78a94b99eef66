package failover

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
		gateways:    map[string]*gateway{"a": {address: "a"}, "b": {address: "b"}},
		dialNetwork: func(context.Context, string, string) (net.Conn, error) { return &repeatingConnection{}, nil },
	}
	dialAddress := func(address string) net.Conn {
		opened, err := m.dialGateway(t.Context(), "tcp", address)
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
	runRounds(2 * maxSilentRounds)
	for range 2 {
		runRounds(maxSilentRounds-1, first)
		runRounds(1, first, second)
	}
	runRounds(1, idle)

	runRounds(maxSilentRounds, first)
	require.ErrorContains(t, readByte(second), "gateway b did not respond")
	require.ErrorContains(t, readByte(idle), "the outcome of a write is unknown")
	require.NoError(t, readByte(unmonitored))

	// A handshake that waits for the gateway stays open, and a second silence is detected too.
	second = dialAddress("b")
	runRounds(2*maxSilentRounds, first)
	runRounds(1, second)
	runRounds(maxSilentRounds, first)
	require.Error(t, readByte(second))
}
