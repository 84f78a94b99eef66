package harness

import (
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Ports are reserved in blocks below the kernel's ephemeral range, so that no outgoing
// connection takes a port while its server restarts.
const (
	firstPort      = 12800
	portBlockSize  = 64
	portBlockCount = 256
)

// ReservePorts returns the first of portCount consecutive free loopback ports. No other call, in
// any process, returns them before the test ends: a listener on the port that precedes them acts
// as the lock of the block.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	require.Less(t, portCount, portBlockSize, "portCount exceeds one block")
	for _, blockIndex := range rand.Perm(portBlockCount) {
		lockPort := firstPort + blockIndex*portBlockSize
		lock, err := net.Listen("tcp", FormatLoopbackAddress(lockPort))
		if err != nil {
			continue
		}
		if arePortsFree(lockPort+1, portCount) {
			t.Cleanup(func() { _ = lock.Close() })
			return lockPort + 1
		}
		require.NoError(t, lock.Close())
	}
	require.FailNow(t, "no free port block", "all %d blocks from port %d are in use", portBlockCount, firstPort)
	return 0
}

// FormatLoopbackAddress returns "127.0.0.1:<port>".
func FormatLoopbackAddress(port int) string {
	return "127.0.0.1:" + strconv.Itoa(port)
}

func arePortsFree(startPort, portCount int) bool {
	// The first use of a process forks without ForkLock, to detect pidfd support. This call completes that fork.
	if process, err := os.FindProcess(os.Getpid()); err == nil {
		_ = process.Release()
	}
	// A child that a parallel test forks meanwhile would keep a closed listener's port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := startPort; port < startPort+portCount; port++ {
		listener, err := net.Listen("tcp", FormatLoopbackAddress(port))
		if err != nil || listener.Close() != nil {
			return false
		}
	}
	return true
}
