//go:build !race

package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

// measureLoad runs 12 gateways and 4 shards on a network with jitter.
func measureLoad(t *testing.T, packetCost time.Duration) Measurement {
	options := NewOptions(4, 12)
	options.RoundTrip, options.Jitter, options.PacketCost = time.Millisecond, 2*time.Millisecond, packetCost
	c, err := Start(options)
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.WaitUntilReady())
	require.NoError(t, c.SplitKeys())
	c.SetLoad(20_000, 1000)
	require.NoError(t, c.RunFor(2*time.Second))
	c.StartMeasurement()
	require.NoError(t, c.RunFor(time.Second))
	return c.GetMeasurement()
}

func TestSaturatedCoordinatorsLengthenTheTick(t *testing.T) {
	// At a tick of 4 ms, each coordinator would need more than twice the packets that it can handle.
	measured := measureLoad(t, 250*time.Microsecond)
	require.Zero(t, measured.Roles[cluster.RoleGateway].TickCounts[4*time.Millisecond])
	require.Less(t, measured.Latencies[OperationRead].P99, 60*time.Millisecond)
}

func TestJitterDoesNotLengthenTheTick(t *testing.T) {
	require.GreaterOrEqual(t, measureLoad(t, 0).Roles[cluster.RoleGateway].TickCounts[4*time.Millisecond], 11)
}
