package catalogstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

func TestUpgradedClusterRefusesUnreservedLeasesAfterTheGracePeriod(t *testing.T) {
	const seconds, unreservedSerial = 60, 7
	state := applyAll(t, &cluster.State{}, listSetupCommands()...)
	state.FormatVersion, state.Leases = codec.Version5, cluster.Leases{}
	advanceTime := func(elapsed time.Duration) { state = applyAll(t, state, RecordSample{Sample{Elapsed: elapsed}}) }
	advanceTime(time.Hour)
	require.Zero(t, state.Leases, "replicas of the previous release would diverge")

	state.FormatVersion = codec.Version6
	state = applyAll(t, state, ReserveLeases{Seconds: seconds, Count: 1})
	advanceTime(2 * time.Hour)
	advanceTime(2*time.Hour + leaseGracePeriod - 1)
	require.True(t, state.Leases.MayBeGranted(seconds, unreservedSerial))
	advanceTime(2*time.Hour + leaseGracePeriod)
	require.False(t, state.Leases.MayBeGranted(seconds, unreservedSerial))
	require.True(t, state.Leases.MayBeGranted(seconds, 0))
}
