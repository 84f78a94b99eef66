package lists

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	podsPrefix = "/registry/pods/"
	watchCount = 3000
)

func getNamespace(index int) string { return fmt.Sprintf("ns-%04d", index) }

func getNamespacePrefix(index int) string { return podsPrefix + getNamespace(index) + "/" }

// startSplitCluster starts two gateways, and spreads namespaceCount namespaces of pods over four
// shards. Compaction takes effect at once.
func startSplitCluster(t *testing.T, namespaceCount int, flags ...string) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: 6, GatewayCount: 2, Flags: append([]string{"--min-retention", "0"}, flags...),
	})
	cluster.SplitPrefix(t, podsPrefix, getNamespace(namespaceCount/4), getNamespace(namespaceCount/2), getNamespace(namespaceCount*3/4))
	require.Greater(t, len(cluster.GetStatus(t).GetShardIDsOfKeys(getNamespacePrefix(0), getNamespacePrefix(namespaceCount/2), getNamespacePrefix(namespaceCount-1))), 1)
	return cluster
}

// putKeys writes value to getKey(0) through getKey(count-1), concurrently.
func putKeys(t testing.TB, client *clientv3.Client, count int, getKey func(int) string, value string) {
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(256)
	for index := range count {
		group.Go(func() error {
			_, err := client.Put(ctx, getKey(index), value)
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// loadReferenceData starts a cluster with pods on eight shards, loads a small reference dataset and
// returns the configuration of a short run on it.
func loadReferenceData(t *testing.T) workload.Config {
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 10, GatewayCount: 2})
	config := workload.NewConfig(0.002)
	config.Endpoints, config.APIServerCount, config.WatchCount = cluster.Endpoints, 4, watchCount
	config.Warmup, config.Duration = time.Second, 5*time.Second
	_, err := workload.Load(harness.NewContext(t), config)
	require.NoError(t, err)
	cluster.RequireSubcommand(t, "split", podsPrefix, "--parts", "8")
	return config
}

// runCheckedLoad requires that no request fails, no watch expires and every answer is right.
func runCheckedLoad(t *testing.T, config workload.Config) *workload.Report {
	report, err := workload.Run(harness.NewContext(t), config)
	require.NoError(t, err)
	t.Log(report)
	require.NoError(t, report.Verify())
	require.Empty(t, report.Errors)
	require.Zero(t, report.Watches.ExpiredCount)
	require.Positive(t, report.Operations[workload.WriteToWatcher].Count)
	return report
}
