//go:build linux

package faults

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// The nemesis ends each fault after a fixed time. Here a fault lasts until the cluster has worked
// around it, so a leader that is useless but keeps its followers fails the test.
func TestClusterServesWhileALeaderIsCutOff(t *testing.T) {
	t.Run("DefaultRetention", func(t *testing.T) {
		requireNoClientError(t, runLeaderPartitions(t, "30m", nil))
	})
	// Each compaction takes effect at once, and can discard the history that resolves a retried
	// write. Such a write may end with Unavailable, and lists and watches may expire.
	t.Run("ZeroRetention", func(t *testing.T) {
		report := runLeaderPartitions(t, "0s", func(message string) {
			assert.Regexp(t, "^write: .*no definite answer from the shard|required revision has been compacted", message)
		})
		require.Zero(t, report.Operations[workload.Read].ErrorCount, "failed reads: %v", report.Errors)
		require.Zero(t, report.Watches.CanceledCount, "canceled watches")
	})
}

// runLeaderPartitions cuts off the leaders of the catalog and of shard 1 in several ways, under
// load. During each partition it requires a write, its event, a list and a Compact at the head.
// checkError, unless it is nil, receives every error of the load.
func runLeaderPartitions(t *testing.T, minRetention string, checkError func(message string)) *workload.Report {
	skipUnlessIsolated(t)
	const prefix = "/availability/"
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, settings: map[string]string{"min_retention": minRetention}})
	config := c.newLoadConfig()
	config.CompactInterval, config.ExternalCompaction = 0, minRetention == "0s"
	// ExternalCompaction disables the checker's rule against a false expiry, which this replaces.
	var requestedCompaction atomic.Int64
	config.OnError, config.OnExpiry = checkError, func(revision int64) {
		assert.Less(t, revision, requestedCompaction.Load(), "an expired revision must be below a requested compaction")
	}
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
		for _, shard := range []domain.ShardID{domain.CatalogShard, 1} {
			for _, kind := range partitions {
				if shard == domain.CatalogShard && kind.name == "from the gateways" {
					continue // Compact and operator commands wait for the end of this partition.
				}
				cut, startTime := kind.cutLinks([]*node{c.waitForLeader(shard)}), time.Now()
				revision := c.putKey(prefix+"key", kind.name)
				require.Equal(t, revision, watch.receiveEvents(1)[0].Kv.ModRevision)
				require.Equal(t, revision, c.getRange(prefix, clientv3.WithPrefix()).Kvs[0].ModRevision)
				requestedCompaction.Store(c.putKey("/compaction-marker", ""))
				c.compactHistory(requestedCompaction.Load()) // It commits in the catalog.
				t.Logf("shard %d, partition %s: served after %v", shard, kind.name, time.Since(startTime))
				require.True(t, cut.restoreLinks(), "the partition dropped no packet")
				c.waitUntilHealthy()
			}
		}
	})
}
