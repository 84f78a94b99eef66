package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

func TestWatchPlanHasFiveDeliveriesPerWrite(t *testing.T) {
	for _, scale := range []float64{0.002, 0.02, 0.083, 1} {
		config := NewConfig(scale)
		data, err := dataset.New(config.Dataset)
		require.NoError(t, err)
		var scopes []dataset.Span
		for _, resource := range data.Types {
			scopes = append(scopes, resource.Span)
		}
		r := &runner{
			session:    &session{config: config, data: data, scopes: scopes},
			readScopes: newDistribution(data, scopes, readShares), writeScopes: newDistribution(data, scopes, writeShares),
		}
		deliveries, objectWatchCount := 0.0, 0
		for _, planned := range r.planWatches() {
			deliveries += r.writeScopes.getShare(planned.Type.Index) * float64(planned.CountSlots()) / float64(planned.Type.CountSlots())
			if planned.end == nil {
				objectWatchCount++
			}
		}
		t.Logf("scale %v: %.2f deliveries per write, %d object watches", scale, deliveries, objectWatchCount)
		// Watches on single objects add a little in a small dataset.
		require.InDelta(t, 5, deliveries, 0.4, "scale %v", scale)
		require.Greater(t, objectWatchCount, config.WatchCount/10, "scale %v", scale)
	}
}
