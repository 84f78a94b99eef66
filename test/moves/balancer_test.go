package moves

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	convergenceTimeout = 2 * time.Minute
	// quietDuration exceeds the period over which the balancer averages load.
	quietDuration = 25 * time.Second
)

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

func TestBalancerSpreadsZipfLoadAndStops(t *testing.T) {
	for _, isSequential := range []bool{false, true} {
		t.Run(fmt.Sprintf("sequential_namespaces=%t", isSequential), func(t *testing.T) {
			f := startCluster(t, 8, 24) // No two shards share a node.
			f.runCommand("move", "secrets", "--to", 5)
			config := f.newLoadConfig()
			config.Dataset.SequentialNamespaces = isSequential
			f.runUnderLoad(config, func() {
				startTime, changeTime, status := time.Now(), time.Now(), f.getStatus()
				// rateSums accumulates the requests of each shard since the last move.
				rateSums, isBalanced := make([]float64, len(status.Shards)), false
				for ; !isBalanced || time.Since(changeTime) < quietDuration; time.Sleep(time.Second) {
					previous := status
					if status = f.getStatus(); len(status.Moves) > 0 || !slices.Equal(previous.Spans, status.Spans) {
						changeTime = time.Now()
						clear(rateSums)
					}
					for index, rate := range getRequestRates(status) {
						rateSums[index] += rate
					}
					isBalanced = getPeakToMean(rateSums) <= 1.5
					t.Logf("%3.0f s: peak to mean %.2f, %d spans", time.Since(startTime).Seconds(), getPeakToMean(getRequestRates(status)), len(status.Spans))
					require.Less(t, time.Since(startTime), convergenceTimeout+quietDuration, "request rates %v", getRequestRates(status))
				}
				t.Logf("last move after %v; peak to mean since then %.2f", changeTime.Sub(startTime).Round(time.Second), getPeakToMean(rateSums))
				require.Equal(t, []domain.ShardID{5}, f.listOwners("secrets"), "the operator's move")
			})
			f.logMoves()
		})
	}
}

func TestBalancerSpreadsOnlyLeadersIfAllShardsShareTheirNodes(t *testing.T) {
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
