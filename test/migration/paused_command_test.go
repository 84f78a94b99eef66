package migration

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// startPausedSubcommand is startSubcommand, but returns once isReached is true, with the process stopped.
// The command transfers at most 32 KiB between two checks, so it cannot pass a step unobserved.
func startPausedSubcommand(t *testing.T, endpoints []string, isReached func() bool, arguments ...string) *harness.Process {
	t.Helper()
	permits := make(chan struct{})
	defer close(permits)
	var proxies []string
	for _, endpoint := range endpoints {
		proxies = append(proxies, startThrottledProxy(t, endpoint, permits))
	}
	process := startSubcommand(t, proxies, arguments...)
	for deadline := time.Now().Add(harness.Timeout); !isReached(); {
		require.True(t, !process.HasExited() && time.Now().Before(deadline), "the process did not reach the step")
		select {
		case permits <- struct{}{}:
		case <-time.After(harness.PollInterval):
		}
	}
	process.PauseThreads(t)
	return process
}

// throttledWriter receives from permits before each write.
type throttledWriter struct {
	destination io.Writer
	permits     <-chan struct{}
}

func (w throttledWriter) Write(data []byte) (int, error) {
	<-w.permits
	return w.destination.Write(data)
}

// startThrottledProxy forwards TCP connections to backend through a throttledWriter in each direction.
func startThrottledProxy(t *testing.T, backend string, permits <-chan struct{}) (endpoint string) {
	listener, err := net.Listen("tcp", harness.FormatLoopbackAddress(harness.ReservePorts(t, 1)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(throttledWriter{destination, permits}, source)
		_ = destination.Close()
	}
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			outgoing, err := net.Dial("tcp", backend)
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go copyStream(outgoing, incoming)
			go copyStream(incoming, outgoing)
		}
	}()
	return listener.Addr().String()
}
