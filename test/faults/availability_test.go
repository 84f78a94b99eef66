//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// The nemesis ends each fault after a fixed time. Here a fault lasts until the cluster has worked
// around it, so a leader that is useless but keeps its followers fails the test.
func TestClusterServesWhileALeaderIsCutOff(t *testing.T) {
	skipUnlessIsolated(t)
	const prefix = "/availability/"
	// The default retention keeps the history that resolves retried writes.
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, settings: map[string]string{"min_retention": "30m"}})
	config := c.newLoadConfig()
	config.CompactInterval = 0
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
	requireNoClientError(t, c.runUnderLoad(config, func() {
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
	}))
}
