//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/test/harness"
)

// The filler becomes a file of an incomplete snapshot, which the node deletes only after it has opened its log and its databases.
func TestNodeStartsOnADiskThatItsOwnFilesHaveFilled(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, diskBytes: 512 << 20})
	targetNode := c.listNodes(storageRole)[0]
	value := c.putStoredValues()
	c.waitUntilHealthy()
	killNodes(targetNode)
	snapshotDirectory := targetNode.findStoreFile("replica-*") + "1"
	require.NoError(t, os.Mkdir(snapshotDirectory, 0o700))
	targetNode.disk.fillSpace(0)
	require.NoError(t, os.Rename(targetNode.disk.getFillerPath(), filepath.Join(snapshotDirectory, "000005.blob")))

	targetNode.startProcess()
	c.waitUntilHealthy()
	require.NotContains(t, targetNode.process.ReadLog(t), damageMessage)
	killNodes(c.listNodes(storageRole)[1])
	c.requireStoredValues(value)
}

func TestKillsDrainsAndMovesFillNoDisk(t *testing.T) {
	const diskBytes, valueSize, actionCount, actionDuration = 512 << 20, 64 << 10, 6, 6 * time.Second
	random, prefixes := rand.New(rand.NewPCG(getSeed(t), 0)), []string{podsPrefix, eventsPrefix}
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 5, diskBytes: diskBytes, settings: map[string]string{"dead_node_timeout": "5s"}})
	nodes, padding := c.listNodes(storageRole), newValue(valueSize)
	var keyCount, refusalCount atomic.Int64
	var revisionsByKey sync.Map
	createKey := func(ctx context.Context, index int) error {
		key := fmt.Sprint(prefixes[index%2], "default/", keyCount.Add(1))
		response, err := c.client.Put(ctx, key, key+padding)
		if err == nil {
			revisionsByKey.Store(key, response.Header.Revision)
		} else if errors.Is(err, rpctypes.ErrNoSpace) {
			refusalCount.Add(1)
		}
		return err
	}
	for _, n := range nodes {
		n.disk.fillSpace(n.disk.getFreeBytes() - diskBytes/5)
	}
	require.NoError(t, runConcurrently((100<<20)/valueSize, 8, createKey))
	for _, n := range nodes {
		n.disk.fillSpace(diskBytes * (20 + random.Int64N(41)) / 100)
		t.Logf("%s has %d MiB free", n, n.disk.getFreeBytes()>>20)
	}

	stopWriters := startKeyWriters(t, 2, 40*time.Millisecond, createKey)
	for _, action := range random.Perm(actionCount) {
		switch targetNode := nodes[random.IntN(len(nodes))]; action % 3 {
		case 0:
			killNodes(targetNode)
			time.Sleep(actionDuration)
			startNodes(targetNode)
		case 1:
			// The command is refused while no spare node has space.
			err := c.adminClient.Call(harness.NewContext(t), admin.MethodDrainNode, admin.NodeRequest{Node: targetNode.ID}, &admin.Goal{})
			t.Logf("drain of %s: %v", targetNode, err)
			if time.Sleep(actionDuration); err == nil {
				c.runSubcommand("cancel", "--node", fmt.Sprint(targetNode.ID))
			}
		case 2:
			prefix := prefixes[random.IntN(2)]
			status := c.waitForStatus("the status is available", func(admin.Status) error { return nil })
			c.runSubcommand("move", prefix, "--to", fmt.Sprint(3-findOwner(status, prefix)), "--no-wait")
			time.Sleep(actionDuration)
		}
	}
	stopWriters()
	stopWriters = startKeyWriters(t, 8, time.Millisecond, createKey)
	earlierCount := refusalCount.Load()
	c.waitForStatus("writes are refused", func(status admin.Status) error {
		if refusalCount.Load() < earlierCount+100 {
			return fmt.Errorf("problems: %v", status.Problems)
		}
		return nil
	})
	stopWriters()

	for _, n := range nodes {
		n.disk.releaseSpace()
	}
	for index := range prefixes {
		retryRequest(t, func(ctx context.Context) (any, error) { return nil, createKey(ctx, index) })
	}
	revisionsByKey.Range(func(key, revision any) bool {
		stored := c.getRange(key.(string)).Kvs
		require.Len(t, stored, 1, "key %q", key)
		require.True(t, stored[0].ModRevision == revision && string(stored[0].Value) == key.(string)+padding, "key %q", key)
		return true
	})
	for _, n := range c.nodes {
		require.NotContains(t, n.process.ReadLog(t), syscall.ENOSPC.Error())
	}
}

// startKeyWriters passes each writer's index to createKey, and ignores its errors.
func startKeyWriters(t *testing.T, count int, interval time.Duration, createKey func(ctx context.Context, index int) error) (stopWriters func()) {
	var stops []func()
	for index := range count {
		stops = append(stops, startLoop(t, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			_ = createKey(ctx, index)
			time.Sleep(interval)
		}))
	}
	return func() {
		for _, stopLoop := range stops {
			stopLoop()
		}
	}
}
