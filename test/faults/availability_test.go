//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// The nemesis ends each fault after a fixed time. Here a fault lasts until the cluster has worked
// around it, so a leader that is useless but keeps its followers fails the test.
func TestClusterServesWhileALeaderIsCutOff(t *testing.T) {
	t.Run("DefaultRetention", func(t *testing.T) {
		requireNoClientError(t, runLeaderPartitions(t, "30m"))
	})
	// Each compaction takes effect at once, and can discard the history that resolves a retried
	// write. Such a write may end with Unavailable, and lists and watches may expire.
	t.Run("ZeroRetention", func(t *testing.T) {
		report := runLeaderPartitions(t, "0s")
		require.Zero(t, report.Operations[workload.Read].ErrorCount, "failed reads: %v", report.Errors)
		require.Zero(t, report.Watches.CanceledCount, "canceled watches")
		// The report groups all messages after the 50th distinct one as "other errors".
		for message := range report.Errors {
			require.Regexp(t, "^write: .*no definite answer from the shard|required revision has been compacted|^(write|list|count): other errors$", message)
		}
	})
}

// runLeaderPartitions cuts off the leaders of the catalog and of shard 1 in several ways, under
// load. During each partition it requires a write, its event, a list and a Compact at the head.
func runLeaderPartitions(t *testing.T, minRetention string) *workload.Report {
	skipUnlessIsolated(t)
	const prefix = "/availability/"
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, settings: map[string]string{"min_retention": minRetention}})
	config := c.newLoadConfig()
	config.CompactInterval, config.ExternalCompaction = 0, minRetention == "0s"
	partitions := []struct {
		name     string
		cutLinks func(leader []*node) partition
	}{
		{"outbound", func(leader []*node) partition { return c.network.cutOneWay(leader, excludeNodes(c.nodes, leader...)) }},
		{"inbound", func(leader []*node) partition { return c.network.cutOneWay(excludeNodes(c.nodes, leader...), leader) }},
		{"from the coordinators", func(leader []*node) partition {
			return c.network.cutLinks(leader, excludeNodes(c.listNodes(coordinatorRole), leader...))
		}},
		{"from the gateways", func(leader []*node) partition { return c.network.cutLinks(leader, c.listNodes(gatewayRole)) }},
	}
	return c.runUnderLoad(config, func() {
		watch := c.openWatch(prefix, c.getRevision()+1)
		for _, shard := range []wire.ShardID{wire.CatalogShard, 1} {
			for _, kind := range partitions {
				if shard == wire.CatalogShard && kind.name == "from the gateways" {
					continue // Compact and operator commands wait for the end of this partition.
				}
				cut, startTime := kind.cutLinks([]*node{c.waitForLeader(shard)}), time.Now()
				revision := c.putKey(prefix+"key", kind.name)
				require.Equal(t, revision, watch.receiveEvents(1)[0].Kv.ModRevision)
				require.Equal(t, revision, c.getRange(prefix, clientv3.WithPrefix()).Kvs[0].ModRevision)
				c.compactHistory(c.putKey("/compaction-marker", "")) // It commits in the catalog.
				t.Logf("shard %d, partition %s: served after %v", shard, kind.name, time.Since(startTime))
				require.True(t, cut.restoreLinks(), "the partition dropped no packet")
				c.waitUntilHealthy()
			}
		}
	})
}
