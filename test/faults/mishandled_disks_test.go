//go:build linux

package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestMishandledDisks(t *testing.T) {
	runDiskFault(t, "wipes at random times", (*diskFault).wipeAtRandomTimes)
	runDiskFault(t, "wipes at each step of the repair", (*diskFault).wipeAtEachRepairStep)
	runDiskFault(t, "wipes of all nodes in turn", (*diskFault).wipeAllNodesInTurn)
	runDiskFault(t, "disk that returns during its repair", (*diskFault).returnDiskDuringRepair)
	runDiskFault(t, "old log or old databases", (*diskFault).rollBackPartOfDisk)
	runDiskFault(t, "old disk that starts before its witnesses", (*diskFault).startOldDiskFirst)
	runDiskFault(t, "old disk that is cut off from its witnesses", (*diskFault).startOldDiskInPartition)
	runDiskFault(t, "foreign disk in a running cluster", (*diskFault).startForeignDisk)
	runDiskFault(t, "foreign disk that starts first", (*diskFault).startForeignDiskFirst)
	runDiskFault(t, "foreign disks in a majority", (*diskFault).startForeignMajority)
	runDiskFault(t, "swapped disks", (*diskFault).swapDisks)
	runDiskFault(t, "slow start with an empty disk first", (*diskFault).startEmptyDiskFirst)
	runDiskFault(t, "slow start in random order with an old disk", (*diskFault).startInRandomOrder)
	runDiskFault(t, "latent damage and an empty disk", (*diskFault).wipeBesideLatentDamage)
}

func (a *diskFault) wipeAtRandomTimes() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		targetNode, _, _ := a.listMembers()
		for range selectSize(30, 200) {
			targetNode.restartWithEmptyDisk()
			time.Sleep(time.Duration(a.random.Int64N(int64(2*time.Second) >> a.random.IntN(4))))
		}
	}))
}

// wipeAtEachRepairStep lets each repair run longer than the previous one, from the creation of the
// learner to the removal of the replaced voter.
func (a *diskFault) wipeAtEachRepairStep() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		_, targetNode, _ := a.listMembers()
		targetNode.restartWithEmptyDisk()
		for delay := 2 * time.Millisecond; delay < 2*time.Second; delay += delay / 3 {
			targetNode.waitForLog("created replica", 1)
			time.Sleep(delay)
			targetNode.restartWithEmptyDisk()
		}
	}))
}

// wipeAllNodesInTurn trusts the status: it wipes the next node as soon as no problem is reported.
func (a *diskFault) wipeAllNodesInTurn() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		for _, targetNode := range slices.Repeat(a.listNodes(a.role), 2) {
			targetNode.restartWithEmptyDisk()
			a.waitUntilHealthy()
		}
	}))
}

// returnDiskDuringRepair starts a node without its volume mounted, and then with it.
func (a *diskFault) returnDiskDuringRepair() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		for delay := 50 * time.Millisecond; delay < 2*time.Second; delay *= 2 {
			targetNode, _, _ := a.listMembers()
			killNodes(targetNode)
			ownDisk := targetNode.copyDisk()
			targetNode.wipeDisk()
			targetNode.startProcess()
			time.Sleep(delay)
			killNodes(targetNode)
			targetNode.replaceDisk(ownDisk)
			targetNode.startProcess()
			a.requireMarkers()
		}
	}))
}

// rollBackPartOfDisk combines the log and the databases of two different times. The target node is then
// the only running replica that has acknowledged the writes between them.
func (a *diskFault) rollBackPartOfDisk() {
	a.runAndRecover(func() {
		for _, isLogOld := range []bool{true, false} {
			leader, targetNode, lagging := a.listMembers()
			databaseDisk := a.prepareRollback(targetNode, lagging)
			killNodes(leader)
			targetNode.stopProcess() // This flushes the databases.
			logDisk := targetNode.copyDisk()
			if isLogOld {
				databaseDisk, logDisk = logDisk, databaseDisk
			}
			require.NoError(a.t, os.RemoveAll(filepath.Join(databaseDisk, "store", "wal")))
			require.NoError(a.t, os.Rename(filepath.Join(logDisk, "store", "wal"), filepath.Join(databaseDisk, "store", "wal")))
			targetNode.replaceDisk(databaseDisk)
			startSlowly([]*node{lagging, targetNode})
			leader.startProcess()
			a.requireMarkers()
		}
	})
}

// copyRunningDisk copies the disk as a snapshot of a volume would.
func (n *node) copyRunningDisk() string {
	n.pauseProcess()
	defer n.resumeProcess()
	return n.copyDisk()
}

// prepareRollback returns a copy of targetNode's disk. The writes after that copy are only on targetNode and
// on the third replica, since lagging is left stopped.
func (a *diskFault) prepareRollback(targetNode, lagging *node) (oldDisk string) {
	killNodes(lagging)
	oldDisk = targetNode.copyRunningDisk()
	a.writeMarkers()
	time.Sleep(4 * time.Second) // A node reports its last write to its witnesses periodically.
	return oldDisk
}

// startOldDiskFirst starts a majority that lacks acknowledged writes, while no other node runs.
func (a *diskFault) startOldDiskFirst() {
	a.runAndRecover(func() {
		_, targetNode, lagging := a.listMembers()
		oldDisk := a.prepareRollback(targetNode, lagging)
		killNodes(excludeNodes(a.nodes, lagging)...)
		targetNode.replaceDisk(oldDisk)
		startNodes(targetNode, lagging)
		time.Sleep(longGap)
		startNodes(excludeNodes(a.nodes, targetNode, lagging)...)
	})
}

// startOldDiskInPartition starts such a majority while clients can reach it.
func (a *diskFault) startOldDiskInPartition() {
	skipUnlessIsolated(a.t)
	a.runAndRecover(func() {
		leader, targetNode, lagging := a.listMembers()
		oldDisk := a.prepareRollback(targetNode, lagging)
		killNodes(leader, targetNode)
		targetNode.replaceDisk(oldDisk)
		cut := a.network.cutLinks([]*node{targetNode}, excludeNodes(a.listDiskNodes(), targetNode, lagging))
		startNodes(targetNode, lagging)
		time.Sleep(longGap)
		require.True(a.t, cut.restoreLinks(), "the partition dropped a packet")
		time.Sleep(time.Second)
		leader.startProcess()
	})
}

// restoreIntoNewCluster replaces the cluster by a restored one with the same cluster file. It returns
// each target node's disk of the old cluster, whose terms and indexes are higher.
func (a *diskFault) restoreIntoNewCluster(targetNodes ...*node) (foreignDisks []string) {
	for range 3 {
		a.restartLeader(domain.CatalogShard)
		a.restartLeader(1)
		a.writeMarkers()
	}
	backupPath := filepath.Join(a.t.TempDir(), "backup")
	a.runSubcommand("backup", backupPath)
	killNodes(a.nodes...)
	for _, targetNode := range targetNodes {
		foreignDisks = append(foreignDisks, targetNode.copyDisk())
	}
	for _, n := range a.nodes {
		n.wipeDisk()
	}
	a.adminClient = a.newAdminClient() // A client stays with the cluster that has answered first.
	startNodes(a.nodes...)
	a.waitUntilHealthy()
	a.runSubcommand("restore", backupPath)
	a.placeMarkers()
	a.writeMarkers()
	return foreignDisks
}

// foreignDiskMessage is a part of the error of a node whose disk is from another cluster.
const foreignDiskMessage = "another cluster"

func (a *diskFault) startForeignDisk() {
	targetNode := a.listNodes(a.role)[0]
	foreignDisk := a.restoreIntoNewCluster(targetNode)[0]
	requireNoClientError(a.t, a.runAndRecover(func() {
		killNodes(targetNode)
		ownDisk := targetNode.copyDisk()
		targetNode.replaceDisk(foreignDisk)
		targetNode.startProcess()
		targetNode.requireHalt(foreignDiskMessage)
		targetNode.replaceDisk(ownDisk)
		targetNode.startProcess()
	}))
	require.NotContains(a.t, targetNode.process.ReadLog(a.t), quarantineMessage)
}

// startForeignDiskFirst makes the foreign node the only peer of one intact node and of the gateways,
// which have no disk that names their cluster. Only the foreign node may exit.
func (a *diskFault) startForeignDiskFirst() {
	targetNode := a.listNodes(a.role)[0]
	foreignDisk := a.restoreIntoNewCluster(targetNode)[0]
	a.runAndRecover(func() {
		killNodes(a.nodes...)
		targetNode.replaceDisk(foreignDisk)
		early := slices.Concat(a.listNodes(a.role)[:2], a.listNodes(gatewayRole))
		startNodes(early...)
		time.Sleep(longGap)
		startNodes(excludeNodes(a.nodes, early...)...)
		targetNode.requireHalt(foreignDiskMessage)
		targetNode.wipeDisk()
		targetNode.startProcess()
	})
}

// startForeignMajority gives foreign disks to two nodes, which can elect a leader among themselves.
// They may keep running, but no other node may exit or follow them.
func (a *diskFault) startForeignMajority() {
	targetNodes := a.listNodes(a.role)[:2]
	spareDisks := a.restoreIntoNewCluster(targetNodes...)
	exchangeDisks := func() {
		for index, targetNode := range targetNodes {
			targetNode.process.Kill()
			targetNode.process = nil
			removedDisk := targetNode.copyDisk()
			targetNode.replaceDisk(spareDisks[index])
			spareDisks[index] = removedDisk
		}
		startNodes(targetNodes...)
	}
	a.runAndRecover(func() {
		exchangeDisks()
		time.Sleep(longGap)
		exchangeDisks()
	})
}

// swapDisks exchanges a leader's disk with that of a follower, and then with that of another role.
// The disks must be intact afterwards, since the first pair is a majority.
func (a *diskFault) swapDisks() {
	swapAndStart := func(first, second *node) {
		firstDisk, secondDisk := first.copyDisk(), second.copyDisk()
		first.replaceDisk(secondDisk)
		second.replaceDisk(firstDisk)
		startNodes(first, second)
	}
	a.runAndRecover(func() {
		leader, follower, _ := a.listMembers()
		for _, other := range []*node{follower, excludeNodes(a.listDiskNodes(), a.listNodes(a.role)...)[0]} {
			killNodes(leader, other)
			swapAndStart(leader, other)
			leader.requireHalt("belongs to " + other.String())
			other.requireHalt("belongs to " + leader.String())
			swapAndStart(leader, other)
			a.requireMarkers()
			require.NotContains(a.t, leader.process.ReadLog(a.t)+other.process.ReadLog(a.t), quarantineMessage)
		}
	})
}

// startSlowly starts nodes in order. Two gaps exceed the cluster's dead_node_timeout.
func startSlowly(nodes []*node) {
	for _, n := range nodes {
		n.startProcess()
		time.Sleep(selectSize(3*time.Second, 15*time.Second))
	}
}

// startEmptyDiskFirst starts last the only replica that has the newest writes.
func (a *diskFault) startEmptyDiskFirst() {
	a.runAndRecover(func() {
		leader, targetNode, lagging := a.listMembers()
		killNodes(lagging)
		a.writeMarkers()
		killNodes(excludeNodes(a.listDiskNodes(), lagging)...)
		targetNode.wipeDisk()
		startSlowly([]*node{targetNode, lagging})
		startNodes(excludeNodes(a.listDiskNodes(), leader, targetNode, lagging)...)
		time.Sleep(longGap)
		leader.startProcess()
	})
}

func (a *diskFault) startInRandomOrder() {
	a.runAndRecover(func() {
		targetNode, _, lagging := a.listMembers()
		oldDisk, nodes := a.prepareRollback(targetNode, lagging), a.listDiskNodes()
		killNodes(excludeNodes(nodes, lagging)...)
		targetNode.replaceDisk(oldDisk)
		a.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		startSlowly(nodes)
	})
}

// wipeBesideLatentDamage damages the leader of one group where nothing reads until it sends a
// snapshot. Every other group has two intact replicas, and that group has one and two intact logs.
func (a *diskFault) wipeBesideLatentDamage() {
	for _, n := range a.listNodes(a.role) {
		n.stopProcess() // This flushes the databases.
		n.startProcess()
		a.waitUntilHealthy()
	}
	a.runAndRecover(func() {
		damaged, wiped, _ := a.listMembers()
		a.invertStoredByte(damaged)
		wiped.restartWithEmptyDisk()
		a.requireMarkers()
		killNodes(damaged) // Its block cache may have hidden the damage.
		damaged.startProcess()
		wiped.restartWithEmptyDisk()
		harness.WaitUntil(a.t, damaged.String()+" has found the damage", func() error {
			_, err := harness.RunCommand(a.t.Context(), "grep", "--quiet", "replica is damaged", damaged.getLogPath())
			return err
		})
	})
}

// invertStoredByte damages a marker's value in shard 1, or the first block of a table of the catalog.
func (a *diskFault) invertStoredByte(n *node) {
	const offset = 16
	pattern, target := "*.sst", ""
	if a.role == storageRole {
		pattern, target = "*.blob", a.markers[getMarkerPrefix(0)+"0"][:2*offset]
	}
	paths, err := filepath.Glob(filepath.Join(n.getDataDirectory(), "store", "replica-*", pattern))
	require.NoError(a.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(a.t, err)
		if index := bytes.Index(content, []byte(target)); index >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(a.t, err)
			_, err = file.WriteAt([]byte{^content[index+offset]}, int64(index+offset))
			require.NoError(a.t, err)
			require.NoError(a.t, file.Close())
			return
		}
	}
	require.FailNow(a.t, "no file to damage", "none of the files %q of %s holds the value", paths, n)
}
