package lists

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/underload"
)

const (
	podShardCount = 8
	podPageCount  = 800
)

// TestExpiredWatchesRelist lets a compaction expire all watches under load. While they relist, a client
// lists all pods, and events and leases move. The full size has 12M objects and the default retention.
func TestExpiredWatchesRelist(t *testing.T) {
	config, memoryLimitMiB, flags := workload.NewConfig(0.002), 512, []string{"--min-retention", "0"}
	config.Duration = 2 * harness.Timeout
	if harness.IsFullSize() {
		config, memoryLimitMiB, flags = workload.NewConfig(1), 2048, nil
		config.ReadRate, config.WriteRate, config.Duration, config.Log = 10_000, 5_000, time.Hour, os.Stderr
	}
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: 10, GatewayCount: 2, Flags: append(flags, "--memory-limit", fmt.Sprintf("%dMiB", memoryLimitMiB)),
	})
	config.Endpoints, config.WatchCount, config.StrictRevisions = cluster.Endpoints, watchCount, true
	config.Dataset.ValueSize, config.LoadConcurrency, config.LoadTTL = 64, 1024, 24*time.Hour
	config.Warmup, config.StormAt, config.StormAwaitsExpiry = 0, time.Second, true
	config.UseReferenceClients()
	data, err := dataset.New(config.Dataset)
	require.NoError(t, err)
	pods := data.FindType(dataset.Pods)
	config.FullListType, config.FullListPageSize = pods.Name, pods.ObjectCount/podPageCount
	podKeys := splitPodsEvenly(t, cluster, pods)
	_, err = workload.Load(t.Context(), config)
	require.NoError(t, err)

	expired, listed, stormEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
	reportExpiry, reportList := sync.OnceFunc(func() { close(expired) }), sync.OnceFunc(func() { close(listed) })
	config.OnExpiry, config.OnStormEnd = func(int64) { reportExpiry() }, func() { close(stormEnded) }
	config.OnLatency = func(operation string, _, _ time.Duration) {
		if operation == workload.FullList {
			reportList()
		}
	}
	report := underload.RunAction(t, config, func() {
		timeout := time.After(config.Duration)
		waitFor := func(description string, event <-chan struct{}) {
			select {
			case <-event:
			case <-timeout:
				require.FailNow(t, "the load ended before "+description)
			}
		}
		waitFor("the first expiry", expired)
		stormStart := time.Now()
		for _, name := range []string{dataset.Leases, dataset.Events} {
			moveTypeToOtherShard(t, cluster, data.FindType(name))
			t.Logf("%s had moved %v after the first expiry", name, time.Since(stormStart))
		}
		waitFor("the end of the storm", stormEnded)
		waitFor("a list of all pods", listed)
	})

	status := cluster.GetStatus(t)
	for _, node := range status.Nodes {
		peakMiB := harness.GetPeakResidentMiB(t, node.PID)
		t.Logf("peak resident size of node %d %v: %d MiB", node.ID, node.Roles, peakMiB)
		assert.LessOrEqual(t, peakMiB, memoryLimitMiB, "node %d", node.ID)
	}
	assert.Len(t, status.GetShardIDsOfKeys(podKeys...), podShardCount)
	assert.Empty(t, report.Errors)
	assert.EqualValues(t, watchCount, report.Watches.ExpiredCount)
	assert.EqualValues(t, watchCount, report.Operations[workload.Relist].Count)
	assert.EqualValues(t, watchCount, report.Watches.StormRecovery.Count)
	for _, list := range report.FullLists {
		// The load creates and deletes pods.
		assert.InEpsilon(t, pods.ObjectCount, list.ObjectCount, 0.1)
		assert.InEpsilon(t, podPageCount, list.PageCount, 0.1)
	}
}

// splitPodsEvenly splits pods into podShardCount parts of similar size, and returns a key of each.
func splitPodsEvenly(t *testing.T, cluster *harness.Cluster, pods *dataset.Type) (keys []string) {
	var namespaces []string
	for index := range uint32(podShardCount) {
		group := pods.FindGroup(pods.Start + pods.CountSlots()/podShardCount*index)
		for slices.Contains(namespaces, group.Namespace) { // One namespace can exceed a part.
			group = pods.FindGroup(group.End)
		}
		namespaces, keys = append(namespaces, group.Namespace), append(keys, group.Prefix)
	}
	cluster.SplitPrefix(t, pods.Prefix, namespaces[1:]...)
	return keys
}

// moveTypeToOtherShard moves all of resource to a shard that does not own its first key.
func moveTypeToOtherShard(t *testing.T, cluster *harness.Cluster, resource *dataset.Type) {
	status := cluster.GetStatus(t)
	shardID := status.GetShardIDsOfKeys(resource.Prefix)[0]%uint64(len(status.Shards)) + 1
	_, err := cluster.RunSubcommand(t.Context(), "move", resource.Prefix, "--to", strconv.FormatUint(shardID, 10))
	require.NoError(t, err)
	assert.Equal(t, []uint64{shardID}, cluster.GetStatus(t).GetShardIDsOfKeys(resource.Prefix))
}
