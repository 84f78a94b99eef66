package harness

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// GetPeakResidentMiB returns the highest resident size of a process so far. It needs Linux.
func GetPeakResidentMiB(t testing.TB, pid int) int {
	t.Helper()
	return readInteger(t, fmt.Sprintf("/proc/%d/status", pid), `VmHWM:\s*(\d+) kB`) >> 10
}

// GetResidentMiB returns the current resident size of a process. It needs Linux.
func GetResidentMiB(t testing.TB, pid int) int {
	t.Helper()
	return readInteger(t, fmt.Sprintf("/proc/%d/status", pid), `VmRSS:\s*(\d+) kB`) >> 10
}

// readInteger returns the first submatch of pattern in the file at path.
func readInteger(t testing.TB, path, pattern string) int {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindSubmatch(content)
	require.NotNil(t, match, "no match of %q in %s", pattern, path)
	number, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return number
}

// DialWithStaticWindows returns a connection with fixed flow-control windows, so that a response that is
// not received stays in the gateway. It is closed when the test ends.
func DialWithStaticWindows(t testing.TB, endpoint string) *grpc.ClientConn {
	t.Helper()
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(4<<20), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
