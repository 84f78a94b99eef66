//go:build linux

package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/test/harness"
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

func TestCompactionReturnsTheSpaceOfRewrittenSecrets(t *testing.T) {
	const diskBytes, secretCount, secretBytes, recoveryTimeout = 512 << 20, 4, 500_000, 45 * time.Second
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, diskBytes: diskBytes})
	secret, configMap, createdCount := newValue(secretBytes), newValue(8000), 0
	createConfigMap := func() error {
		_, err := c.client.Put(harness.NewContext(t), fmt.Sprint("/registry/configmaps/default/", createdCount), configMap)
		if err == nil {
			createdCount++
		}
		return err
	}
	// The ConfigMaps leave a live value in each blob file, which therefore must be rewritten.
	var err error
	for err == nil {
		if _, err = c.client.Put(harness.NewContext(t), fmt.Sprint("/registry/secrets/default/", createdCount%secretCount), secret); err == nil {
			err = createConfigMap()
		}
	}
	require.Greater(t, createdCount*secretBytes, diskBytes/4, "written bytes before the error %v", err)

	c.compactHistory(c.getRevision())
	startTime := time.Now()
	for disk := c.listNodes(storageRole)[0].disk; err != nil || disk.getFreeBytes() < diskBytes/2; err = createConfigMap() {
		if err != nil {
			require.ErrorIs(t, err, rpctypes.ErrNoSpace)
		}
		require.Less(t, time.Since(startTime), recoveryTimeout, "%d bytes are free; the last create returned %v", disk.getFreeBytes(), err)
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("the space returned after %v", time.Since(startTime))
	stored := c.getRange("/registry/configmaps/", clientv3.WithPrefix()).Kvs
	require.Len(t, stored, createdCount)
	for _, kv := range stored {
		require.Equal(t, configMap, string(kv.Value))
	}
}
