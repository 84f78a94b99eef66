//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/storage/wal/waltest"
	"github.com/rovana-cloud/kshard/test/harness"
)

func (n *node) getLogDirectory() string { return filepath.Join(n.getDataDirectory(), "store", "wal") }

// failWriteback makes the device fail each write to a block of zeros, until undo is called. Those blocks
// become holes of the image, on a full tmpfs. The journal is not written meanwhile, so ext4 stays writable.
func (d *disk) failWriteback() (undo func()) {
	harness.RequireCommand(d.t, "mount", "-o", "remount,commit=600", d.mountPoint)
	d.blockWrites()
	harness.RequireCommand(d.t, "fallocate", "--dig-holes", d.imagePath)
	d.unblockWrites()
	var usage unix.Statfs_t
	require.NoError(d.t, unix.Statfs(d.imagePath, &usage))
	setBlockCount := func(count uint64) {
		require.NoError(d.t, unix.Mount("", filepath.Dir(d.imagePath), "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", count)))
	}
	setBlockCount(usage.Blocks - usage.Bfree)
	return func() { setBlockCount(usage.Blocks) }
}

func startDiskFault(t *testing.T, options clusterOptions) *diskFault {
	t.Parallel()
	diskFaultSlots <- struct{}{}
	t.Cleanup(func() { <-diskFaultSlots })
	options.shardCount = diskFaultShardCount
	a := &diskFault{testCluster: startCluster(t, options), role: storageRole, markers: map[string]string{}}
	a.placeMarkers()
	a.writeMarkers()
	return a
}

func TestWritesAfterFailedSyncsSurviveARemount(t *testing.T) {
	a := startDiskFault(t, clusterOptions{storageNodeCount: 3, diskBytes: 512 << 20})
	nodes := a.listNodes(storageRole)
	// Background work on a database can fail before the log does, so the fault repeats until it reaches a log.
	const maxRoundCount = 10
	for roundCount, logFailureCount := 0, 0; logFailureCount == 0; roundCount++ {
		require.Less(t, roundCount, maxRoundCount, "no node failed in a log write")
		a.waitUntilHealthy()
		time.Sleep(5 * time.Second) // The source of a move compacts its database after 3 idle seconds.
		logFailureCount = a.failSyncsAndRestart(nodes)
		t.Logf("round %d: %d nodes failed in a log write", roundCount, logFailureCount)
		a.writeMarkers()
	}
	cutPower(nodes...)
	startNodes(nodes...)
	a.requireMarkers()
}

// failSyncsAndRestart fails the disks' writeback until a majority of nodes has halted, and restarts all of
// them. It returns how many halted in a log write and kept their page cache.
func (a *diskFault) failSyncsAndRestart(nodes []*node) (logFailureCount int) {
	var undoes []func()
	pauseNodes(nodes...)
	for _, n := range nodes {
		undoes = append(undoes, n.disk.failWriteback())
	}
	resumeNodes(nodes...)
	isRunning := func(n *node) bool { return !n.process.HasExited() }
	harness.WaitUntil(a.t, "a majority has exited", func() error {
		ctx, cancel := context.WithTimeout(a.t.Context(), time.Second)
		defer cancel()
		_, _ = a.client.Put(ctx, podsPrefix+"default/unacknowledged", newValue(24<<10)) // Later writes dirty only its last block.
		if len(slices.DeleteFunc(slices.Clone(nodes), isRunning)) < 2 {
			return errors.New("a majority is running")
		}
		return nil
	})
	for index, n := range nodes {
		log := ""
		if undoes[index](); isRunning(n) {
			n.process.Kill() // It may be about to halt.
			n.process = nil
		} else {
			log = n.process.ReadLog(a.t)
			require.Regexp(a.t, "input/output error|no space left on device|read-only file system", log)
			n.requireHalt("node halted")
		}
		if os.WriteFile(n.disk.getFillerPath(), nil, 0o600) != nil {
			// A failed sync of a directory has aborted the journal, so ext4 needs a new mount.
			n.disk.unmountImage()
			n.disk.mountImage()
		} else if strings.Contains(log, "write the log") {
			logFailureCount++
		}
		n.startProcess()
	}
	return logFailureCount
}

func TestTornWritesOnAllNodesNeedNoOperator(t *testing.T) {
	a := startDiskFault(t, clusterOptions{hasCombinedRoles: true, diskBytes: 512 << 20})
	cutPower(a.nodes...)
	for _, n := range a.nodes {
		require.NoError(t, waltest.AppendTornRecord(vfs.Default, n.getLogDirectory()))
	}
	startNodes(a.nodes[:2]...)
	a.writeMarkers()
	startNodes(a.nodes[2])
	a.requireMarkers()
}

// Only the leader and the target node have the last write, and no other node runs that could witness it.
func TestDamagedLogTailLosesNoWrite(t *testing.T) {
	for _, damage := range waltest.TailDamages {
		t.Run(damage.Name, func(t *testing.T) {
			a := startDiskFault(t, clusterOptions{hasCombinedRoles: true})
			leader, targetNode, lagging := a.listMembers()
			killNodes(lagging)
			a.writeMarkers()
			killNodes(leader, targetNode)
			require.NoError(t, waltest.DropUnfinishedWrite(vfs.Default, targetNode.getLogDirectory()))
			require.NoError(t, damage.DamageLog(vfs.Default, targetNode.getLogDirectory()))
			startNodes(targetNode, lagging)
			targetNode.waitForLog("is damaged", 1)
			// The timeout exceeds the grace period of the disk check, plus an election.
			ctx, cancel := context.WithTimeout(t.Context(), 3*longGap)
			defer cancel()
			for ctx.Err() == nil {
				_, err := a.client.Delete(ctx, getMarkerPrefix(diskFaultShardCount-1)+"absent")
				require.Error(t, err, "the target node has voted")
				time.Sleep(100 * time.Millisecond)
			}
			leader.startProcess()
			a.requireMarkers()
		})
	}
}
