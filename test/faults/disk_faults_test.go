//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestNearFullShardRefusesOnlyGrowth(t *testing.T) {
	const diskBytes, keyCount, valueSize, prefix = 512 << 20, 200, 512 << 10, eventsPrefix + "default/"
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 6, diskBytes: diskBytes})
	status := c.waitUntilHealthy()
	replicas := c.listReplicas(status, findOwner(status, prefix))
	value := newValue(valueSize)
	for index := range keyCount {
		c.putKey(fmt.Sprint(prefix, index), value)
	}
	for _, n := range replicas {
		n.disk.fillSpace(diskBytes / 8)
	}
	status = c.waitForProblem("is nearly full and refuses growth")
	t.Log(status.Problems)

	_, err := c.client.Put(harness.NewContext(t), prefix+"new", "value")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Len(t, c.getRange(prefix+"0").Kvs, 1)
	require.Len(t, c.getRange(prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()).Kvs, keyCount)
	watch := c.openWatch(prefix, c.getRevision()+1)
	deleteRevision := c.deleteKey(prefix + "0")
	require.Equal(t, deleteRevision, watch.receiveEvents(1)[0].Kv.ModRevision)
	c.compactHistory(c.putKey(podsPrefix+"default/other-shard", "value"))
	require.Positive(t, c.openWatch(prefix, 1).receiveResponse().CompactRevision)

	// Deletes and a compaction alone end the condition.
	for index := 1; index < keyCount; index++ {
		c.deleteKey(fmt.Sprint(prefix, index))
	}
	c.compactHistory(c.putKey(podsPrefix+"default/other-shard", "value"))
	c.waitUntilHealthy()
	c.putKey(prefix+"new", "value")
}

func TestFullDiskStopsOnlyThatReplica(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, diskBytes: 512 << 20})
	report := c.runUnderLoad(c.newLoadConfig(), func() {
		targetNode := c.waitForLeader(1)
		harness.WaitUntil(t, "the node halts", func() error {
			if targetNode.disk.fillSpace(0); !targetNode.process.HasExited() {
				return errors.New("the node is running")
			}
			return nil
		})
		targetNode.requireHalt("no space left on device")
		c.waitForLeader(1, targetNode)

		targetNode.disk.releaseSpace()
		targetNode.startProcess()
		c.waitUntilHealthy()
		require.NotContains(t, targetNode.process.ReadLog(t), quarantineMessage)
		// The read-back needs the target node's vote.
		killNodes(excludeNodes(c.listNodes(storageRole), targetNode)[0])
	})
	require.Zero(t, report.UnknownWriteCount)
	for message := range report.Errors {
		require.Contains(t, message, rpctypes.ErrNoSpace.Error())
	}
}

func TestStalledDiskTransfersAndStopsThatReplica(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, diskBytes: 512 << 20})
	config := c.newLoadConfig()
	config.CompactInterval = 0
	requireNoClientError(t, c.runUnderLoad(config, func() {
		targetNode := c.waitForLeader(1)
		targetNode.disk.blockWrites()
		defer targetNode.disk.unblockWrites()
		c.waitForLeader(1, targetNode)
		c.waitForWrites(config)
		if harness.IsFullSize() { // The node halts after a minute.
			targetNode.waitForLog("node halted", 1)
			targetNode.disk.unblockWrites()
			targetNode.requireHalt("stalled")
			targetNode.startProcess()
		}
		targetNode.disk.unblockWrites()
		c.waitUntilHealthy()
	}))
}

// measureDatabaseBytes returns the size of a node's databases, without the log that they share.
func measureDatabaseBytes(n *node) (byteCount int64) {
	directories, _ := filepath.Glob(filepath.Join(n.getDataDirectory(), "store", "replica-*")) // The pattern is valid.
	for _, directory := range directories {
		_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // Files vanish during the walk.
				byteCount += info.Size()
			}
			return nil
		})
	}
	return byteCount
}

// The writes exceed the disks' capacity, so a leak in the history or the log ends in refused writes.
func TestHistoryStaysBoundedOnDisk(t *testing.T) {
	const diskBytes, keyCount, valueSize, roundBytes = 512 << 20, 64, 64 << 10, 16 << 20
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 6, diskBytes: diskBytes})
	status := c.waitUntilHealthy()
	shard := findOwner(status, eventsPrefix)
	replicas, value := c.listReplicas(status, shard), newValue(valueSize)
	var peakBytes int64
	writeRound := func() {
		require.NoError(t, runConcurrently(roundBytes/valueSize, 4, func(ctx context.Context, index int) error {
			_, err := c.client.Put(ctx, fmt.Sprint(eventsPrefix, "default/", index%keyCount), value)
			return err
		}))
		for _, n := range replicas {
			peakBytes = max(peakBytes, diskBytes-n.disk.getFreeBytes())
		}
	}
	writeAndCompact := func(byteCount int) {
		for range byteCount / roundBytes {
			writeRound()
			c.compactHistory(c.getRevision())
			time.Sleep(200 * time.Millisecond)
		}
	}
	writeAndCompact(selectSize(1, 8) * diskBytes)
	t.Logf("peak use of a disk under steady writes: %d MiB", peakBytes>>20)

	// The shard misses three compactions, and no later one repeats them.
	const missedBytes = 8 * roundBytes
	var revisions []int64
	for range missedBytes / roundBytes {
		writeRound()
		revisions = append(revisions, c.getRevision())
	}
	require.Greater(t, measureDatabaseBytes(replicas[0]), int64(missedBytes/2))
	killNodes(replicas...)
	for _, revision := range revisions[len(revisions)-3:] {
		c.compactHistory(revision)
	}
	startNodes(replicas...)
	c.waitUntilHealthy()
	for _, n := range replicas {
		harness.WaitUntil(t, n.String()+" has reclaimed the history", func() error {
			if byteCount := measureDatabaseBytes(n); byteCount > missedBytes/2 {
				return fmt.Errorf("its databases take %d MiB for %d MiB of live values", byteCount>>20, keyCount*valueSize>>20)
			}
			return nil
		})
	}
	writeAndCompact(diskBytes / 4)
	require.Len(t, c.getRange(eventsPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()).Kvs, keyCount)
}

// A snapshot reaches the disk in several flushes. A manifest that has lost its end describes only
// the first of them, and the Raft log cannot supply the rest.
func TestTruncatedManifestOfASnapshotIsDetected(t *testing.T) {
	const keyCount, valueSize = 512, 64 << 10
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, memoryLimit: "256MiB"})
	value := newValue(valueSize)
	require.NoError(t, runConcurrently(keyCount, 4, func(ctx context.Context, index int) error {
		_, err := c.client.Put(ctx, fmt.Sprint(podsPrefix, "default/", index), value)
		return err
	}))
	targetNode := c.listNodes(storageRole)[0]
	killNodes(targetNode)
	require.NoError(t, os.RemoveAll(targetNode.getDataDirectory()))
	targetNode.startProcess()
	targetNode.waitForLog("fetched snapshot", 1)
	c.waitUntilHealthy()
	targetNode.stopProcess()

	truncateManifest(t, targetNode, func(size int64) int64 { return size / 2 })
	targetNode.startProcess()
	c.waitUntilHealthy()
	for range 10 { // Lists rotate over the replicas.
		require.Equal(t, keyCount, len(c.getRange(podsPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()).Kvs))
	}
	targetNode.waitForLog(rebuildMessage, 1)
	require.NotContains(t, targetNode.process.ReadLog(t), quarantineMessage)
}

// The nemesis accepts a damaged manifest without a quarantine. This test forces that recovery: the
// database opens without its last flush, and the replica itself must then serve every write.
func TestTruncatedManifestIsRepairedFromTheLog(t *testing.T) {
	const keyCount, prefix = 200, podsPrefix + "default/"
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3})
	targetNode := c.waitForLeader(1)
	expectedRevisions := map[string]int64{}
	for index := range 2 * keyCount {
		key := fmt.Sprint(prefix, index%keyCount)
		if expectedRevisions[key] = c.putKey(key, fmt.Sprint(index)); index >= keyCount && index%4 == 0 {
			c.deleteKey(key)
			expectedRevisions[key] = 0
		}
	}
	targetNode.stopProcess() // The flush of these writes is the manifest's last record.
	truncateManifest(t, targetNode, func(size int64) int64 { return size - 1 })
	targetNode.startProcess()
	c.waitUntilHealthy()

	// Only the leader answers point reads.
	harness.WaitUntil(t, targetNode.String()+" leads the shard", func() error {
		if leader := c.waitForLeader(1); leader != targetNode {
			c.restartLeader(1)
			return fmt.Errorf("the leader was %s", leader)
		}
		return nil
	})
	for key, expectedRevision := range expectedRevisions {
		var revision int64
		for _, keyValue := range c.getRange(key).Kvs {
			revision = keyValue.ModRevision
		}
		require.Equal(t, expectedRevision, revision, "mod_revision of key %q", key)
	}
	for range 10 { // Lists rotate over the replicas.
		require.EqualValues(t, keyCount*3/4, c.getRange(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count)
	}
	require.NotContains(t, targetNode.process.ReadLog(t), damageMessage)
	require.NotContains(t, targetNode.process.ReadLog(t), quarantineMessage)
}

// truncateManifest shortens the manifest of the only replica of a stopped node.
func truncateManifest(t *testing.T, n *node, getNewSize func(size int64) int64) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.getDataDirectory(), "store", "replica-*", "MANIFEST-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], getNewSize(info.Size())))
}
