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

// A write is on the leader and the victim, and both die before a witness has stored a mark that covers it.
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
			accidentSlots <- struct{}{}
			t.Cleanup(func() { <-accidentSlots })
			options := clusterOptions{shardCount: accidentShardCount, storageNodeCount: 3}
			if test.lacksBirthTime {
				options.diskBytes = 1 << 30
			}
			a := &accident{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
			a.placeMarkers()
			if test.lacksBirthTime {
				a.moveToSmallInodes(a.listNodes(storageRole))
			}
			a.writeMarkers()
			leader, victim, lagging := a.listMembers()
			killNodes(lagging)
			time.Sleep(3 * time.Second) // The elections end, and idle replicas store their commit indexes.
			oldDisk, coordinators := victim.copyRunningDisk(), a.listNodes(coordinatorRole)
			uninformed := coordinators
			if test.wipesWitness {
				uninformed = coordinators[1:]
			}
			key := a.writeAndKillHolders(leader, victim, uninformed)
			readKey := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
				defer cancel()
				_, err := a.client.Get(ctx, key)
				return err
			}

			markerInode := victim.getMarkerInode()
			harness.RequireCommand(t, "sh", "-c", test.script, "sh", oldDisk, victim.getDataDirectory())
			if test.lacksBirthTime {
				victim.reuseMarkerInode(markerInode)
			}
			if test.wipesWitness {
				coordinators[0].restartWithEmptyDisk()
			}
			startNodes(append(uninformed, victim, lagging)...)
			require.Error(t, readKey(), "the shard serves without the only holder of its last write")
			killNodes(victim)
			startNodes(victim)
			require.Error(t, readKey(), "the copy votes after a restart")
			require.Error(t, victim.checkReadiness(), "the node is ready while its replicas wait")
			leader.startProcess()
			a.requireMarkers()
			victim.waitUntilReady()
		})
	}
}

// writeAndKillHolders writes a marker to shard 1, whose third replica is down. The write gets its revision before
// coordinators are cut off, and commits afterwards. It kills them too, so that they store no mark that covers it.
func (a *accident) writeAndKillHolders(leader, follower *node, coordinators []*node) (key string) {
	const value = "on no witness"
	key, result := getMarkerPrefix(0)+"unwitnessed", make(chan error)
	follower.pauseProcess()
	go func() {
		_, err := a.client.Put(a.t.Context(), key, value)
		result <- err
	}()
	time.Sleep(200 * time.Millisecond) // The leader steps down after a second without the follower.
	cut := a.network.cutLinks([]*node{leader, follower}, coordinators)
	follower.resumeProcess()
	require.NoError(a.t, <-result)
	killNodes(append([]*node{leader, follower}, coordinators...)...)
	cut.restoreLinks()
	a.markers[key] = value
	return key
}

// moveToSmallInodes moves the data of nodes to file systems with 128-byte inodes, which have no birth time.
func (a *accident) moveToSmallInodes(nodes []*node) {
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
