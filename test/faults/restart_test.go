//go:build linux

package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// listOwners returns the distinct shards that own keys under prefix.
func listOwners(status admin.Status, prefix string) (owners []domain.ShardID) {
	for _, route := range keyspace.Table(status.Spans).Partition(keyspace.NewPrefixSpan(prefix)) {
		owners = append(owners, route.Shard)
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

func TestFailoverAndRestartsWithPodsOnEightShards(t *testing.T) {
	const watchCount = 3000
	c := startCluster(t, clusterOptions{shardCount: 10, storageNodeCount: 5, settings: map[string]string{"min_retention": "30m"}})
	config := c.newLoadConfig()
	config.WatchCount, config.ProgressInterval = watchCount, 0
	c.loadObjects(config)
	c.runSubcommand("split", "pods", "--parts", "8")
	owners := listOwners(c.waitUntilHealthy(), podsPrefix)
	require.Len(t, owners, 8)

	t.Log("killing a leader, and then restarting each node gracefully")
	requireNoClientError(t, c.runUnderLoad(config, func() {
		c.restartLeader(owners[0])
		for _, n := range c.nodes {
			n.stopProcess()
			n.startProcess()
			c.waitUntilHealthy()
		}
	}))

	t.Log("restarting all nodes at once, after a crash and after a graceful stop")
	config.Seed++
	report := c.runUnderLoad(config, func() {
		killNodes(c.nodes...)
		startNodes(c.nodes...)
		c.waitUntilHealthy()
		c.waitForWrites(config)
		for _, n := range slices.Backward(c.nodes) {
			n.stopProcess()
		}
		startNodes(c.nodes...)
		require.Equal(t, owners, listOwners(c.waitUntilHealthy(), podsPrefix))
		c.waitForWrites(config)
	})
	require.Equal(t, watchCount, report.Watches.Count)
	require.Positive(t, report.Watches.StreamErrorCount)
	requireNoExpiredWatch(t, report)
}

// waitForWrites returns after as many changes as the load makes in two seconds.
func (c *testCluster) waitForWrites(config workload.Config) {
	watch := c.openWatch(config.Dataset.Prefix+"/", c.getRevision()+1)
	defer watch.cancel()
	watch.receiveEvents(int(2 * config.WriteRate))
}

func TestRevisionsRiseAfterPowerLossDuringCompaction(t *testing.T) {
	const keyCount = 50
	options := clusterOptions{shardCount: 2, storageNodeCount: 3}
	if isIsolated {
		options.diskBytes = 256 << 20
	} else {
		t.Log("unsynced writes survive, because discarding them needs root")
	}
	c := startCluster(t, options)
	var highestRevision int64
	for round := range selectSize(2, 10) {
		for index := range keyCount {
			key := fmt.Sprint([]string{podsPrefix, eventsPrefix}[index%2], "default/object-", index)
			require.Greater(t, c.putKey(key, "value"), highestRevision, "round %d", round)
			c.deleteKey(key)
		}
		highestRevision = c.getRevision()
		c.compactHistory(highestRevision)
		cutPower(c.nodes...)
		startNodes(c.nodes...)
		c.waitUntilHealthy()
		response := c.getRange("/registry/", clientv3.WithPrefix())
		require.Empty(t, response.Kvs, "deleted keys have returned")
		require.GreaterOrEqual(t, response.Header.Revision, highestRevision)
	}
	require.Greater(t, c.putKey(podsPrefix+"default/last", "value"), highestRevision)
}

func TestDeadReplicaIsReplacedInAnotherZone(t *testing.T) {
	c := startCluster(t, clusterOptions{
		shardCount: 1, storageNodeCount: 6, coordinatorZones: threeZones, storageZones: slices.Repeat(threeZones, 2),
		settings: map[string]string{"dead_node_timeout": "5s"},
	})
	listZones := func(nodes []*node) string {
		var zones []string
		for _, n := range nodes {
			zones = append(zones, n.Zone)
		}
		slices.Sort(zones)
		return strings.Join(zones, ",")
	}
	original := c.listReplicas(c.waitUntilHealthy(), 1)
	require.Equal(t, "a,b,c", listZones(original))
	report := c.runUnderLoad(c.newLoadConfig(), func() {
		// The last replica is in zone c, so the spares in the other zones have lower IDs.
		dead := slices.MaxFunc(original, func(a, b *node) int { return strings.Compare(a.Zone, b.Zone) })
		killNodes(dead)
		status := c.waitForStatus("the replica is replaced", func(status admin.Status) error {
			if replicas := c.listReplicas(status, 1); len(replicas) != 3 || slices.Contains(replicas, dead) {
				return fmt.Errorf("replicas: %v", replicas)
			}
			return nil
		})
		require.Equal(t, "a,b,c", listZones(c.listReplicas(status, 1)))

		// Every later write and the read-back need the new replica's vote.
		killNodes(excludeNodes(original, dead)[0])
		dead.startProcess()
		dead.waitForLog("deleted replica", 1)
	})
	requireNoClientError(t, report)
}
