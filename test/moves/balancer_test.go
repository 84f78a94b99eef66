package moves

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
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
	t.Parallel()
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

// A slow disk is a limit that the same load reaches on any number of cores.
func TestBalancerRelievesANodeNearItsLimit(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 2, 2, "--replicas=1")
	config := f.newLoadConfig()
	config.Types, config.WriteRate, config.ReadRate = []string{"pods"}, 600, 600
	f.runUnderLoad(config, func() {
		owners := f.listOwners("pods")
		require.Len(t, owners, 1)
		status := f.GetStatus(t)
		source := status.Nodes[status.GetShard(uint64(owners[0])).Replicas[0]-1]
		f.waitForStatus("the controller has measured the load on the fast disk", func(status admin.Status) bool {
			return status.Shards[owners[0]-1].WritesPerSecond >= config.WriteRate*3/4
		})
		removeDelay := harness.DelaySyncs(t, source.PID, 100*time.Millisecond)
		f.waitForStatus("each shard has at least a quarter of the writes", func(status admin.Status) bool {
			return min(status.Shards[0].WritesPerSecond, status.Shards[1].WritesPerSecond) >= config.WriteRate/4
		})
		removeDelay()
		require.Equal(t, 2, countDistinct(f.listOwners("pods")))
		harness.RequireCommand(t, "grep", "-rqE", "--include=node.log", fmt.Sprintf("balancer: relieve .* of (node %d|shard %d)", source.ID, owners[0]), filepath.Join(f.Directory, "nodes"))
	})
}
