package harness

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbedPortIsFreeBesideForks(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	port := ReservePorts(t, 1)
	for range 4 {
		group.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
	}
	for range 1000 {
		require.True(t, arePortsFree(port, 1))
	}
	listener, err := net.Listen("tcp", FormatLoopbackAddress(port))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
