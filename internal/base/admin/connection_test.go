package admin

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/credentials/insecure"
)

func TestHandshakeLimitsUnsentBytes(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })

	handshaker := singleUseCredentials{TransportCredentials: insecure.NewCredentials(), byteCount: new(atomic.Int64)}
	_, _, err = handshaker.ClientHandshake(t.Context(), "", socket)
	require.NoError(t, err)

	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		limit, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		require.NoError(t, err)
		require.Equal(t, maxUnsentBytes, limit)
	}))
}
