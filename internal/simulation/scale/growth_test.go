//go:build !race

package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
)

const (
	// smallShardCount is large enough for relays. The large cluster has twice of everything, the load included, but as many coordinators.
	smallShardCount = 64
	// A linear cost doubles, and a quadratic one quadruples.
	maxGrowthFactor = 2.7
	// minComparedRate is the rate of a message, for each node of the large cluster, below which its growth is noise,
	// such as the checks of one gateway that has seen a stall.
	minComparedRate   = 1.0
	smallMessageBytes = 32
	// All nodes start at once, so their periodic messages coincide. Both clusters are therefore measured at the same times, for whole seconds.
	idleStartTime = 12 * time.Second
)

const (
	phaseFormation    = "formation"
	phaseIdle         = "idle"
	phaseLoad         = "load"
	phaseZoneDown     = "load with a zone down"
	phaseIdleZoneDown = "idle with a zone down"
)

func measurePhases(t *testing.T, shardCount int) map[string]Measurement {
	c, err := Start(NewOptions(shardCount, shardCount/32))
	require.NoError(t, err)
	defer c.Close()
	phases := map[string]Measurement{}
	measurePhase := func(name string, delay, duration time.Duration) {
		require.NoError(t, c.RunFor(delay))
		c.StartMeasurement()
		require.NoError(t, c.RunFor(duration))
		phases[name] = c.GetMeasurement()
	}
	measurePhase(phaseFormation, 0, 3*time.Second)
	require.NoError(t, c.WaitUntilReady())
	require.NoError(t, c.SplitKeys())
	require.Less(t, c.world.GetTime(), idleStartTime)
	measurePhase(phaseIdle, idleStartTime-c.world.GetTime(), 3*time.Second)
	c.SetLoad(30*float64(shardCount), 60*float64(shardCount))
	measurePhase(phaseLoad, time.Second, time.Second) // Each gateway first has to find each leader.
	c.StopNodes(false, IsInFirstZone)
	measurePhase(phaseZoneDown, 2*time.Second, time.Second)
	c.SetLoad(0, 0)
	// At either size, the catalog records the lost nodes in up to three versions, 4 to 5.5 s after the loss.
	measurePhase(phaseIdleZoneDown, 3*time.Second, 2*time.Second)
	return phases
}

func TestNoCostGrowsFasterThanTheCluster(t *testing.T) {
	var small, large map[string]Measurement
	require.True(t, t.Run("measure", func(t *testing.T) {
		t.Run("small", func(t *testing.T) { t.Parallel(); small = measurePhases(t, smallShardCount) })
		t.Run("large", func(t *testing.T) { t.Parallel(); large = measurePhases(t, 2*smallShardCount) })
	}))
	minRate := minComparedRate * float64(large[phaseIdle].Roles[cluster.RoleStorage].NodeCount)
	for phase, measured := range large {
		assert.Empty(t, measured.ErrorCounts, phase)
		for role, costs := range measured.Roles {
			before := small[phase].Roles[role]
			assert.Less(t, costs.PacketRate, max(maxGrowthFactor*before.PacketRate, minRate), "%s: packets of role %v", phase, role)
			if phase == phaseFormation {
				continue // Each node receives the whole catalog once, and the order of the starts decides which messages are repeated.
			}
			assert.Less(t, costs.ByteRate, max(maxGrowthFactor*before.ByteRate, smallMessageBytes*minRate), "%s: bytes of role %v", phase, role)
			for kind, rate := range costs.MessageRates {
				assert.Less(t, rate, max(maxGrowthFactor*before.MessageRates[kind], minRate), "%s: %s of role %v", phase, kind, role)
			}
		}
	}
	for _, phase := range []string{phaseIdle, phaseIdleZoneDown} {
		assert.LessOrEqual(t, large[phase].Roles[cluster.RoleStorage].MaxPeerCount, 30, "%s: peers of a storage node", phase)
	}
	healthy, degraded := large[phaseLoad].Roles[cluster.RoleStorage], large[phaseZoneDown].Roles[cluster.RoleStorage]
	assert.Zero(t, healthy.TickCounts[0], "storage nodes without a tick under load")
	roundRate := degraded.MessageRates["sequencer.relayRequest"]
	assert.Less(t, countAttestationRequests(healthy), roundRate/100, "a healthy cluster needs no witnesses")
	assert.Less(t, countAttestationRequests(degraded), 1.1*roundRate, "a round needs one request for its attestation")
	assert.Less(t, large[phaseZoneDown].Roles[cluster.RoleCoordinator].MessageRates["wire.GroupRequest"], 3.0*2*smallShardCount, "probes of shards whose leader is healthy")
	assert.Greater(t, countAttestationRequests(degraded), roundRate/2)
}

func countAttestationRequests(costs RoleCosts) float64 {
	return costs.MessageRates["witness.query"] + costs.MessageRates["witness.batchQuery"] + costs.MessageRates["witness.relayRequest"]
}
