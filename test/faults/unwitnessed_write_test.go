//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// Each script puts the copy $1 back into the data directory $2.
const (
	copyToNewDirectory = `rm -r "$2"/* && cp -r "$1/." "$2"`
	copyOverDirectory  = `cp --archive "$1/." "$2"`
)

// The target node and the leader die before a witness has stored an LSN of the target node that covers the last write.
func TestCopyWithoutAnUnwitnessedWriteDoesNotVote(t *testing.T) {
	skipUnlessIsolated(t)
	for name, test := range map[string]struct {
		script                       string
		lacksBirthTime, wipesWitness bool
	}{
		"new directory":  {script: copyToNewDirectory},
		"in place":       {script: copyOverDirectory},
		"wiped witness":  {script: copyToNewDirectory, wipesWitness: true},
		"no birth times": {script: copyToNewDirectory, lacksBirthTime: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			diskFaultSlots <- struct{}{}
			t.Cleanup(func() { <-diskFaultSlots })
			options := clusterOptions{shardCount: diskFaultShardCount, storageNodeCount: 3}
			if test.lacksBirthTime {
				options.diskBytes = 1 << 30
			}
			a := &diskFault{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
			a.placeMarkers()
			if test.lacksBirthTime {
				a.moveToSmallInodes(a.listNodes(storageRole))
			}
			a.writeMarkers()
			leader, targetNode, lagging := a.listMembers()
			time.Sleep(3 * time.Second) // Idle replicas store their commit indexes.
			oldDisk, coordinators := targetNode.copyRunningDisk(), a.listNodes(coordinatorRole)
			uninformed := coordinators
			if test.wipesWitness {
				uninformed = coordinators[1:]
			}
			key := a.writeWithoutLSN(targetNode, uninformed)
			readKey := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
				defer cancel()
				_, err := a.client.Get(ctx, key)
				return err
			}

			markerInode := targetNode.getMarkerInode()
			harness.RequireCommand(t, "sh", "-c", test.script, "sh", oldDisk, targetNode.getDataDirectory())
			if test.lacksBirthTime {
				targetNode.reuseMarkerInode(markerInode)
			}
			if test.wipesWitness {
				coordinators[0].restartWithEmptyDisk()
			}
			startNodes(append(uninformed, targetNode, lagging)...)
			require.Error(t, readKey(), "the copy votes without an answer from the leader")
			killNodes(targetNode)
			startNodes(targetNode)
			require.Error(t, readKey(), "the copy votes after a restart")
			require.Error(t, targetNode.checkReadiness(), "the node is ready while its replicas wait")
			leader.startProcess()
			a.requireMarkers()
			targetNode.waitUntilReady()
		})
	}
}

// writeWithoutLSN writes a marker to shard 1, which follower stores only once it is cut off from all nodes.
// It then kills coordinators and all storage nodes.
func (a *diskFault) writeWithoutLSN(follower *node, coordinators []*node) (key string) {
	const value = "on no witness"
	key = getMarkerPrefix(0) + "unwitnessed"
	follower.pauseProcess()
	_, err := a.client.Put(a.t.Context(), key, value)
	require.NoError(a.t, err)
	cut, markerPath := a.network.cutLinks([]*node{follower}, excludeNodes(a.nodes, follower)), follower.getMarkerPath()
	follower.resumeProcess() // The entry is in its socket.
	require.Eventually(a.t, func() bool {
		_, err := os.Stat(markerPath)
		return err != nil
	}, attemptTimeout, time.Millisecond, "the follower has not written its log")
	killNodes(append(a.listNodes(storageRole), coordinators...)...)
	cut.restoreLinks()
	a.markers[key] = value
	return key
}

// moveToSmallInodes moves the data of nodes to file systems with 128-byte inodes, which have no birth time.
func (a *diskFault) moveToSmallInodes(nodes []*node) {
	killNodes(nodes...)
	for _, n := range nodes {
		archive := filepath.Join(n.directory, "data.tar")
		harness.RequireCommand(a.t, "tar", "-C", n.getMountPoint(), "-cf", archive, "data")
		n.disk.unmountImage()
		harness.RequireCommand(a.t, "mkfs.ext4", "-q", "-F", "-I", "128", "-b", "4096", n.disk.imagePath)
		n.disk.mountImage()
		harness.RequireCommand(a.t, "tar", "-C", n.getMountPoint(), "-xf", archive)
	}
	startNodes(nodes...)
}

func (n *node) getMarkerPath() string { return n.findStoreFile("marker/*") }

func (n *node) getMarkerInode() string {
	return strings.TrimSpace(harness.RequireCommand(n.t, "stat", "--format=%i", n.getMarkerPath()))
}

// reuseMarkerInode gives the marker of a copy the inode number of its original, as cp does by chance.
func (n *node) reuseMarkerInode(inode string) {
	for index := range 256 {
		require.NoError(n.t, os.WriteFile(filepath.Join(n.getDataDirectory(), fmt.Sprint("filler-", index)), nil, 0o600))
	}
	const script = `holder=$(find "$1" -inum "$2") && test -n "$holder" && cp -a "$holder" "$holder.new" && rm -r "$holder" && mv "$holder.new" "$holder" &&
		for index in $(seq 256); do touch "$1/spare-$index"; done && mv "$(find "$1" -inum "$2")" "$3"`
	harness.RequireCommand(n.t, "sh", "-c", script, "sh", n.getDataDirectory(), inode, n.getMarkerPath())
}
