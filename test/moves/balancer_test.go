package moves

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// quietDuration exceeds the time for which a bottleneck must last before keys move.
const quietDuration = 50 * time.Second

func getRequestRates(status admin.Status) (rates []float64) {
	for _, shard := range status.Shards {
		rates = append(rates, shard.ReadsPerSecond+shard.WritesPerSecond)
	}
	return rates
}

func getPeakToMean(rates []float64) float64 {
	total := 0.0
	for _, rate := range rates {
		total += rate
	}
	return slices.Max(rates) * float64(len(rates)) / total
}

func TestBalancerSpreadsOnlyLeadersIfNothingIsNearItsLimit(t *testing.T) {
	f := startCluster(t, 8, 3)
	initialSpans := f.getStatus().Spans
	f.runUnderLoad(f.newLoadConfig(), func() {
		time.Sleep(quietDuration)
		status := f.getStatus()
		require.Greater(t, getPeakToMean(getRequestRates(status)), 2.0, "the load is uneven")
		require.Empty(t, status.Moves)
		require.Equal(t, initialSpans, status.Spans)
		f.waitForStatus("no node leads more than 3 of the 8 shards", func(status admin.Status) bool {
			leaderCounts := map[domain.NodeID]int{}
			for _, shard := range status.Shards {
				leaderCounts[shard.Leader]++
			}
			return slices.Max(slices.Collect(maps.Values(leaderCounts))) <= 3
		})
	})
}
