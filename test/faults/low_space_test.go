//go:build linux

package faults

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func TestLowSpaceIsRelievedBeforeWritesAreRefused(t *testing.T) {
	const diskBytes, keyCount, valueSize, prefix = 512 << 20, 200, 512 << 10, eventsPrefix + "default/"
	c := startCluster(t, clusterOptions{
		shardCount: 2, storageNodeCount: 6, diskBytes: diskBytes, settings: map[string]string{"balancer": "true", "min_retention": "30m"},
	})
	status := c.waitUntilHealthy()
	source, value := findOwner(status, prefix), newValue(valueSize)
	var revision int64
	for index := range keyCount {
		revision = c.putKey(fmt.Sprint(prefix, index), value)
	}
	c.compactHistory(revision)
	// The nodes return the space of their logs during the first seconds.
	replicas := c.listReplicas(status, source)
	fillDisks := func() {
		for _, n := range replicas {
			n.disk.fillSpace(diskBytes / 100 * 28)
		}
	}
	status = c.waitForStatus("the disks are low on space", func(status admin.Status) error {
		if fillDisks(); !hasProblem(status, "is low on space") {
			return fmt.Errorf("problems: %v", status.Problems)
		}
		return nil
	})
	require.Contains(t, status.Problems[0].AffectedTypes, "events")
	c.putKey(prefix+"0", "value")

	c.waitForStatus("history is compacted and the keys have moved", func(status admin.Status) error {
		if int64(findShard(status, source).CompactRevision) < revision || findOwner(status, prefix) == source {
			if len(status.Moves) == 0 {
				fillDisks()
			}
			return fmt.Errorf("compaction revision %d, spans %v, problems %v", findShard(status, source).CompactRevision, status.Spans, status.Problems)
		}
		return nil
	})
	status = c.waitUntilHealthy()
	require.Zero(t, findShard(status, findOwner(status, prefix)).CompactRevision, "the destination keeps its history")
	require.Len(t, c.getRange(prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()).Kvs, keyCount)
}
