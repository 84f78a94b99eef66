//go:build linux

package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

const storedKeyCount = 200

// putStoredValues overwrites the same keys on each call, with a value that is large enough for a blob file.
func (c *testCluster) putStoredValues() (value string) {
	value = newValue(4 << 10)
	require.NoError(c.t, runConcurrently(storedKeyCount, 4, func(ctx context.Context, index int) error {
		_, err := c.client.Put(ctx, fmt.Sprint(podsPrefix, "default/", index), value)
		return err
	}))
	return value
}

func (c *testCluster) requireStoredValues(expected string) {
	for range 10 { // Lists rotate over the replicas.
		keyValues := c.getRange(podsPrefix, clientv3.WithPrefix()).Kvs
		require.Equal(c.t, storedKeyCount, len(keyValues))
		for _, keyValue := range keyValues {
			require.Equal(c.t, expected, string(keyValue.Value))
		}
	}
}

func (n *node) listStoreFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.getDataDirectory(), "store", pattern))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, paths, "files of %s that match %q", n, pattern)
	return paths
}

// startWithFailingCalls starts the node such that the system calls in calls, separated by commas, return errno for paths.
func (n *node) startWithFailingCalls(calls, errno string, paths ...string) {
	command := n.command
	n.command = []string{"strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null", "--trace=" + calls, "--inject=" + calls + ":error=" + errno}
	for _, path := range paths {
		n.command = append(n.command, "--trace-path="+path)
	}
	n.command = append(n.command, command...)
	n.startProcess()
	n.command = command
}

func TestUnreadableFileCostsOneReplica(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3})
	value, storageNodes := c.putStoredValues(), c.listNodes(storageRole)
	for index, pattern := range []string{"*.sst", "*.blob", "MANIFEST-*"} {
		targetNode := storageNodes[index]
		targetNode.stopProcess()
		directory := filepath.Base(filepath.Dir(targetNode.listStoreFiles("replica-*/*.blob")[0]))
		targetNode.startWithFailingCalls("read,pread64", "EIO", slices.Max(targetNode.listStoreFiles(directory+"/"+pattern)))
		targetNode.waitForLog(rebuildMessage, 1)
		c.waitUntilHealthy()
		log := targetNode.process.ReadLog(t)
		require.Contains(t, log, syscall.EIO.Error())
		require.Equal(t, 1, strings.Count(log, damageMessage))
		require.NotContains(t, log, quarantineMessage)
	}
	c.requireStoredValues(value)
}

// The file can be neither opened nor deleted.
func TestDamagedInodeCostsOneReplica(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, diskBytes: 512 << 20})
	value, targetNode := c.putStoredValues(), c.listNodes(storageRole)[0]
	targetNode.stopProcess()
	path := strings.TrimPrefix(targetNode.listStoreFiles("replica-*/*.blob")[0], targetNode.getMountPoint())
	targetNode.disk.unmountImage()
	harness.RequireCommand(t, "debugfs", "-w", "-R", "set_inode_field "+path+" block[0] 0", targetNode.disk.imagePath)
	targetNode.disk.mountImage()
	targetNode.startProcess()
	targetNode.waitForLog(rebuildMessage, 1)
	c.waitUntilHealthy()
	targetNode.stopProcess()
	targetNode.startProcess()
	targetNode.waitForLog("cannot delete an unused file", 1)
	c.waitUntilHealthy()
	killNodes(c.listNodes(storageRole)[1])
	c.requireStoredValues(value)
}

// Each remaining size moves the failure to a later write: of a table, a blob file or the manifest.
func TestFullDiskInAFlushEndsTheNodeWithAMessage(t *testing.T) {
	const blockBytes = 4096
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3, diskBytes: 512 << 20})
	targetNode := c.listNodes(storageRole)[0]
	var value string
	for _, remainingBlocks := range []int64{0, 1, 2, 50, storedKeyCount - 1} {
		value = c.putStoredValues()
		c.waitUntilHealthy()
		targetNode.disk.fillSpace(remainingBlocks * blockBytes)
		targetNode.process.SendSignal(t, syscall.SIGUSR1) // The node flushes its databases when it stops.
		targetNode.requireHalt(syscall.ENOSPC.Error())
		targetNode.disk.releaseSpace()
		targetNode.startProcess()
		c.waitUntilHealthy()
		require.NotContains(t, targetNode.process.ReadLog(t), damageMessage)
	}
	targetNode.stopProcess()
	var manifestPaths []string // Each start creates a manifest with a higher number.
	for number := range 200 {
		manifestPaths = append(manifestPaths, fmt.Sprintf("%s/MANIFEST-%06d", targetNode.listStoreFiles("replica-*")[0], number))
	}
	for _, calls := range []string{"write", "fsync,fdatasync"} {
		targetNode.startWithFailingCalls(calls, "ENOSPC", manifestPaths...)
		targetNode.requireHalt(syscall.ENOSPC.Error())
	}
	targetNode.startProcess()
	c.waitUntilHealthy()
	killNodes(c.listNodes(storageRole)[1])
	c.requireStoredValues(value)
}

// findStoreFile requires exactly one match of pattern.
func (n *node) findStoreFile(pattern string) string {
	paths := n.listStoreFiles(pattern)
	require.Len(n.t, paths, 1)
	return paths[0]
}
