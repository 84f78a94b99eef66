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
		// Leaders are balanced by their load, so the node with the busiest shard may lead nothing else.
		f.waitForStatus("each node leads at most 3 of the 8 shards, or 4 with less than a third of the requests", func(status admin.Status) bool {
			leaderCounts, leaderRates, totalRate := map[domain.NodeID]int{}, map[domain.NodeID]float64{}, 0.0
			for index, rate := range getRequestRates(status) {
				leaderCounts[status.Shards[index].Leader]++
				leaderRates[status.Shards[index].Leader] += rate
				totalRate += rate
			}
			t.Logf("leaderships by node: %v; their requests/s: %.0f", leaderCounts, slices.Sorted(maps.Values(leaderRates)))
			for node, count := range leaderCounts {
				if count > 4 || count == 4 && leaderRates[node] >= totalRate/3 {
					return false
				}
			}
			return len(leaderCounts) == 3 && leaderCounts[0] == 0
		})
	})
}
