package promises

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/storage/wal/waltest"
	"github.com/rovana-cloud/kshard/test/harness"
)

// diskInjector alters the data directories of a relayedCluster.
type diskInjector struct{ *injector }

func (i diskInjector) getStoreDirectory(nodeID uint64) string {
	return filepath.Join(i.relayed.nodes[nodeID-1].DataDirectory, "store")
}

func (i diskInjector) replaceDirectory(destination, source string) {
	i.logStep("copy %s to %s", source, destination)
	require.NoError(i.t, os.RemoveAll(destination))
	harness.RequireCommand(i.t, "cp", "-a", source, destination)
}

func (i diskInjector) listPaths(directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(i.t, err)
	require.NotEmpty(i.t, paths, "%s in %s", pattern, directory)
	return paths
}

// alterStore kills the node, calls alter with its store directory, and starts the node.
func (i diskInjector) alterStore(nodeID uint64, alter func(storeDirectory string)) {
	i.relayed.killNode(nodeID)
	alter(i.getStoreDirectory(nodeID))
	i.relayed.startNode(nodeID)
}

func (i diskInjector) removeDataDirectory(storeDirectory string) {
	i.logStep("remove %s", filepath.Dir(storeDirectory))
	require.NoError(i.t, os.RemoveAll(filepath.Dir(storeDirectory)))
}

func (i diskInjector) copyStore(nodeID uint64) (copyDirectory string) {
	copyDirectory = filepath.Join(i.cluster.Directory, "store-copy")
	i.alterStore(nodeID, func(storeDirectory string) { i.replaceDirectory(copyDirectory, storeDirectory) })
	return copyDirectory
}

// wipeRepeatedly wipes one node during its own repair, and a peer as soon as the status allows a stop.
func (i diskInjector) wipeRepeatedly() {
	nodeIDs := i.selectGroup()
	for range 1 + i.random.IntN(4) {
		i.sleepRandomly(100 * time.Millisecond << i.random.IntN(5))
		i.alterStore(nodeIDs[0], i.removeDataDirectory)
	}
	i.waitUntilStopIsSafe()
	i.alterStore(nodeIDs[1], i.removeDataDirectory)
	i.stopNodeWhenSafe(nodeIDs[2])
}

// interruptMembershipChanges kills the peers of a wiped node while their groups replace its replicas.
func (i diskInjector) interruptMembershipChanges() {
	nodeIDs := i.selectGroup()
	i.alterStore(nodeIDs[0], i.removeDataDirectory)
	for range 4 {
		i.sleepRandomly(200 * time.Millisecond << i.random.IntN(4))
		targetNodeIDs := selectElement(i.random, [][]uint64{nodeIDs[1:2], nodeIDs[2:3], nodeIDs[1:], nodeIDs})
		i.logStep("kill nodes %v", targetNodeIDs)
		for _, nodeID := range targetNodeIDs {
			i.relayed.killNode(nodeID)
		}
		for _, nodeID := range targetNodeIDs {
			i.relayed.startNode(nodeID)
		}
	}
	i.requireService("the crashes during the repair", func() {})
	i.stopNodeWhenSafe(nodeIDs[1])
}

// restoreTwice restores a copy again, during or after the replacement of its replicas.
func (i diskInjector) restoreTwice() {
	nodeIDs := i.selectGroup()
	copyDirectory := i.copyStore(nodeIDs[0])
	for range 2 {
		i.sleepRandomly(2500 * time.Millisecond)
		i.alterStore(nodeIDs[0], func(storeDirectory string) { i.replaceDirectory(storeDirectory, copyDirectory) })
	}
	i.stopNodeWhenSafe(nodeIDs[1])
}

// alterStoreBesideLaggingReplica leaves acknowledged writes on nodeIDs[0] and nodeIDs[2] only. It calls alter
// with the store directory of the former, and starts the latter last.
func (i diskInjector) alterStoreBesideLaggingReplica(nodeIDs []uint64, alter func(storeDirectory string)) {
	targetNodeID, laggingID, currentID := nodeIDs[0], nodeIDs[1], nodeIDs[2]
	i.waitUntilStopIsSafe()
	delays := linkFaults{{targetNodeID, laggingID}: cutLink, {currentID, laggingID}: cutLink}
	i.requireService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	isolation := linkFaults{} // Any other node could relay the entries.
	for _, node := range i.relayed.nodes {
		isolation[direction{node.ID, laggingID}] = cutLink
	}
	i.requireService(fmt.Sprint("link faults ", isolation), func() { i.relayed.linkFaults.Store(&isolation) })
	defer i.startOutage(i.cluster.GetStatus(i.t), nodeIDs[:3])()
	i.relayed.killNode(currentID)
	i.alterStore(targetNodeID, func(storeDirectory string) {
		i.relayed.killNode(laggingID) // It must not receive the data that the relay is holding back.
		alter(storeDirectory)
	})
	i.relayed.linkFaults.Store(nil)
	i.relayed.startNode(laggingID)
	time.Sleep(selectElement(i.random, []time.Duration{0, 2 * time.Second, 4 * time.Second, 13 * time.Second}))
	i.relayed.startNode(currentID)
}

// loseDiskBesideLaggingReplica starts a node without its log or its databases, or with its original store after it ran on a copy.
func (i diskInjector) loseDiskBesideLaggingReplica() {
	nodeIDs, originalDirectory := i.selectGroup(), filepath.Join(i.cluster.Directory, "store-original")
	i.alterStore(nodeIDs[0], func(storeDirectory string) {
		i.replaceDirectory(originalDirectory, storeDirectory)
		i.rotateDirectories(originalDirectory, storeDirectory)
	})
	i.alterStoreBesideLaggingReplica(nodeIDs, func(storeDirectory string) {
		pattern := selectElement(i.random, []string{"", "", "*", "wal", "replica-*"})
		if pattern == "" {
			i.rotateDirectories(originalDirectory, storeDirectory)
			return
		}
		i.logStep("remove %s in %s", pattern, storeDirectory)
		for _, path := range i.listPaths(storeDirectory, pattern) {
			require.NoError(i.t, os.RemoveAll(path))
		}
	})
}

func (i diskInjector) restoreCopyBesideLaggingReplica() {
	nodeIDs := i.selectGroup()
	copyDirectory := i.copyStore(nodeIDs[0])
	i.alterStoreBesideLaggingReplica(nodeIDs, func(storeDirectory string) { i.replaceDirectory(storeDirectory, copyDirectory) })
}

func (i diskInjector) damageLogTailBesideLaggingReplica() {
	i.alterStoreBesideLaggingReplica(i.selectGroup(), func(storeDirectory string) {
		damage := selectElement(i.random, waltest.TailDamages)
		i.logStep("log damage in %s: %s", storeDirectory, damage.Name)
		require.NoError(i.t, damage.DamageLog(vfs.Default, filepath.Join(storeDirectory, "wal")))
	})
}

func (i diskInjector) copyFilesOfPeer() {
	nodeIDs := i.selectGroup()
	copyDirectory := i.copyStore(nodeIDs[1])
	i.waitUntilStopIsSafe()
	i.copyFiles(nodeIDs[0], copyDirectory)
	i.stopNodeWhenSafe(selectElement(i.random, nodeIDs[1:]))
}

func (i diskInjector) copyFilesOfForeignCluster() {
	nodeIDs := i.selectGroup()
	i.copyFiles(nodeIDs[0], filepath.Join(i.relayed.foreignDirectory, "nodes", fmt.Sprint(nodeIDs[0]), "data", "store"))
	i.stopNodeWhenSafe(nodeIDs[1])
}

// copyFiles replaces the node's store, its log or one of its databases with that of sourceDirectory.
// If the node refuses them, it gets an empty disk.
func (i diskInjector) copyFiles(nodeID uint64, sourceDirectory string) {
	pattern := selectElement(i.random, []string{"", "wal", "replica-*"})
	i.alterStore(nodeID, func(storeDirectory string) {
		i.replaceDirectory(selectElement(i.random, i.listPaths(storeDirectory, pattern)), selectElement(i.random, i.listPaths(sourceDirectory, pattern)))
	})
	if hasExited := i.waitForRepairOrExit(nodeID); hasExited {
		i.removeDataDirectory(i.getStoreDirectory(nodeID))
		i.relayed.startNode(nodeID)
	}
}

// waitForRepairOrExit requires that the node recovers, or exits with an error and without a panic.
func (i diskInjector) waitForRepairOrExit(nodeID uint64) (hasExited bool) {
	process := i.relayed.processes[nodeID]
	harness.WaitUntil(i.t, fmt.Sprintf("node %d has recovered or exited", nodeID), func() error {
		if process.HasExited() {
			return nil
		}
		_, err := i.cluster.RunSubcommand(harness.NewContext(i.t), "status", "--wait-until-safe", "0s")
		return err
	})
	if !process.HasExited() {
		return false
	}
	log := strings.TrimSpace(process.ReadLog(i.t))
	i.logStep("node %d exited: %s", nodeID, log[strings.LastIndexByte(log, '\n')+1:])
	require.Equal(i.t, 1, process.WaitForExit(i.t), "exit code of node %d", nodeID)
	return true
}

// rotateDirectories moves each directory to the path that precedes it, and the first to the last.
func (i diskInjector) rotateDirectories(paths ...string) {
	i.logStep("rotate %s", paths)
	temporaryPath := filepath.Join(i.cluster.Directory, "rotated")
	freePath := temporaryPath
	for _, path := range append(paths, temporaryPath) {
		require.NoError(i.t, os.Rename(path, freePath))
		freePath = path
	}
}

// swapDatabases gives each replica of one node the intact database of another shard.
func (i diskInjector) swapDatabases() {
	nodeIDs := i.selectGroup()
	i.alterStore(nodeIDs[0], func(storeDirectory string) { i.rotateDirectories(i.listPaths(storeDirectory, "replica-*")...) })
	i.stopNodeWhenSafe(nodeIDs[1])
}

// rotateDisks starts every node on the disk of another, and then on its own, which must be intact.
func (i diskInjector) rotateDisks() {
	nodeIDs := i.relayed.listNodeIDs(harness.RoleCoordinator, harness.RoleStorage)
	var directories []string
	for _, nodeID := range nodeIDs {
		i.relayed.killNode(nodeID)
		directories = append(directories, i.relayed.nodes[nodeID-1].DataDirectory)
	}
	i.rotateDirectories(directories...)
	for _, nodeID := range nodeIDs {
		i.relayed.startNode(nodeID)
	}
	for _, nodeID := range nodeIDs {
		require.Equal(i.t, 1, i.relayed.processes[nodeID].WaitForExit(i.t), "exit code of node %d on the disk of another node", nodeID)
	}
	slices.Reverse(directories)
	i.rotateDirectories(directories...)
	for _, index := range i.random.Perm(len(nodeIDs)) {
		i.relayed.startNode(nodeIDs[index])
		i.sleepRandomly(400 * time.Millisecond)
	}
}

// flipBits inverts one bit in each of a random subset of a stopped node's files.
func (i diskInjector) flipBits() {
	nodeIDs, probability := i.selectGroup(), selectElement(i.random, []float64{0.1, 0.3, 1})
	i.alterStore(nodeIDs[0], func(storeDirectory string) {
		var flips []string
		require.NoError(i.t, filepath.WalkDir(storeDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || i.random.Float64() >= probability {
				return err
			}
			content, err := os.ReadFile(path)
			usedLength := len(bytes.TrimRight(content, "\x00")) // Log segments are preallocated.
			if err != nil || usedLength == 0 {
				return err
			}
			offset := i.random.IntN(usedLength)
			content[offset] ^= 1 << i.random.IntN(8)
			flips = append(flips, fmt.Sprint(strings.TrimPrefix(path, storeDirectory), "@", offset))
			return os.WriteFile(path, content, 0o600)
		}))
		i.logStep("flipped %d bits on node %d: %.1000s", len(flips), nodeIDs[0], strings.Join(flips, " "))
	})
	i.stopNodeWhenSafe(nodeIDs[1])
}

// restartAllOnCopies follows docs/recovery.md for the move of a whole cluster. No replica has a warm peer afterwards.
func (i diskInjector) restartAllOnCopies() {
	nodeIDs, copyDirectory := i.relayed.listNodeIDs(harness.RoleCoordinator, harness.RoleStorage), filepath.Join(i.cluster.Directory, "store-copy")
	for _, nodeID := range nodeIDs {
		i.relayed.killNode(nodeID)
	}
	for _, index := range i.random.Perm(len(nodeIDs)) {
		i.replaceDirectory(copyDirectory, i.getStoreDirectory(nodeIDs[index]))
		i.rotateDirectories(copyDirectory, i.getStoreDirectory(nodeIDs[index]))
		i.relayed.startNode(nodeIDs[index])
	}
	i.requireService("the start of all nodes on copies", func() {})
}
