package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

func TestStorageNodesSkipTicksOnlyIfTheyAreManyOrBusy(t *testing.T) {
	thresholds := tuning.NewDefault().Tick
	for _, test := range []struct {
		operationRate, clientCount int64
		leadingNodeCount           int
		gateway, storage           time.Duration
	}{
		{operationRate: 1000, clientCount: 34, leadingNodeCount: 32},
		{64_000, 11, 6, 4 * time.Millisecond, 4 * time.Millisecond},
		{175_000, 11, 6, 4 * time.Millisecond, 8 * time.Millisecond},
		{64_000, 18, 16, 4 * time.Millisecond, 8 * time.Millisecond},
		{64_000, 34, 32, 7 * time.Millisecond, 14 * time.Millisecond},
		{64_000, 8, 300, 7 * time.Millisecond, 14 * time.Millisecond},
		{64_000, 86, 300, 9 * time.Millisecond, 9 * time.Millisecond},
	} {
		interval, factor := computeTickInterval(&thresholds, load{test.operationRate, test.clientCount}, 0, test.leadingNodeCount)
		interval = interval.Round(tickResolution)
		require.Equal(t, []time.Duration{test.gateway, test.storage}, []time.Duration{interval, time.Duration(factor) * interval}, "%+v", test)
	}
	thresholds.MaxInterval = 0 // as on a coordinator
	interval, _ := computeTickInterval(&thresholds, load{64_000, 34}, 0, 32)
	require.Zero(t, interval)
}

func TestLateAllocationsLengthenTheTickInProportionToTheClients(t *testing.T) {
	for clientCount, expected := range map[int64]time.Duration{10: 8 * time.Millisecond, 30: 24 * time.Millisecond} {
		c, node := startClusterWithBounds(t)
		tick, interval := &node.client.tick, time.Duration(0)
		for index := range 200 {
			node.Run(func() {
				tick.reportedLoad = load{OperationRate: 50_000, ClientCount: clientCount}
				tick.recordAllocation(1, time.Duration(1+index)*time.Millisecond)
				interval = tick.loop.GetTickInterval()
			})
			c.RunFor(5 * time.Millisecond)
		}
		require.Equal(t, expected, interval, "%d clients", clientCount)
	}
}
