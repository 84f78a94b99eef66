//go:build linux && !portablepoll

package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadWaiterReturnsForASocketAWakeOrItsTimeout(t *testing.T) {
	sockets, err := New()
	require.NoError(t, err)
	defer sockets.Close()
	waiter, err := NewThreadWaiter(sockets)
	require.NoError(t, err)
	defer waiter.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) }()
	require.NoError(t, sockets.Add(pair[0]))

	waiter.Wake()
	waiter.Wake()
	require.Empty(t, waiter.Wait(time.Hour))
	require.NotZero(t, waiter.entries[1].Revents, "a Wake before the Wait ends it")
	require.Empty(t, waiter.Wait(-time.Second))
	require.Zero(t, waiter.entries[1].Revents, "one Wait consumes all calls of Wake")

	_, err = WriteSocket(pair[1], []byte{1})
	require.NoError(t, err)
	require.Equal(t, []int{pair[0]}, waiter.Wait(time.Hour))
}
