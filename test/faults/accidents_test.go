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

func TestAccidents(t *testing.T) {
	runAccident(t, "wipes at random times", (*accident).wipeAtRandomTimes)
	runAccident(t, "wipes at each step of the repair", (*accident).wipeAtEachRepairStep)
	runAccident(t, "wipes of all nodes in turn", (*accident).wipeAllNodesInTurn)
	runAccident(t, "disk that returns during its repair", (*accident).returnDiskDuringRepair)
	runAccident(t, "old log or old databases", (*accident).rollBackPartOfDisk)
	runAccident(t, "old disk that starts before its witnesses", (*accident).startOldDiskFirst)
	runAccident(t, "old disk that is cut off from its witnesses", (*accident).startOldDiskInPartition)
	runAccident(t, "foreign disk in a running cluster", (*accident).startForeignDisk)
	runAccident(t, "foreign disk that starts first", (*accident).startForeignDiskFirst)
	runAccident(t, "foreign disks in a majority", (*accident).startForeignMajority)
	runAccident(t, "swapped disks", (*accident).swapDisks)
	runAccident(t, "slow start with an empty disk first", (*accident).startEmptyDiskFirst)
	runAccident(t, "slow start in random order with an old disk", (*accident).startInRandomOrder)
	runAccident(t, "latent damage and an empty disk", (*accident).wipeBesideLatentDamage)
}

func (a *accident) wipeAtRandomTimes() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		victim, _, _ := a.listMembers()
		for range selectSize(30, 200) {
			victim.restartWithEmptyDisk()
			time.Sleep(time.Duration(a.random.Int64N(int64(2*time.Second) >> a.random.IntN(4))))
		}
	}))
}

// wipeAtEachRepairStep lets each repair run longer than the previous one, from the creation of the
// learner to the removal of the replaced voter.
func (a *accident) wipeAtEachRepairStep() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		_, victim, _ := a.listMembers()
		victim.restartWithEmptyDisk()
		for delay := 2 * time.Millisecond; delay < 2*time.Second; delay += delay / 3 {
			victim.waitForLog("created replica", 1)
			time.Sleep(delay)
			victim.restartWithEmptyDisk()
		}
	}))
}

// wipeAllNodesInTurn trusts the status: it wipes the next node as soon as no problem is reported.
func (a *accident) wipeAllNodesInTurn() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		for _, victim := range slices.Repeat(a.listNodes(a.role), 2) {
			victim.restartWithEmptyDisk()
			a.waitUntilHealthy()
		}
	}))
}

// returnDiskDuringRepair starts a node without its volume mounted, and then with it.
func (a *accident) returnDiskDuringRepair() {
	requireNoClientError(a.t, a.runAndRecover(func() {
		for delay := 50 * time.Millisecond; delay < 2*time.Second; delay *= 2 {
			victim, _, _ := a.listMembers()
			killNodes(victim)
			ownDisk := victim.copyDisk()
			victim.wipeDisk()
			victim.startProcess()
			time.Sleep(delay)
			killNodes(victim)
			victim.replaceDisk(ownDisk)
			victim.startProcess()
			a.requireMarkers()
		}
	}))
}

// rollBackPartOfDisk combines the log and the databases of two different times. The victim is then
// the only running replica that has acknowledged the writes between them.
func (a *accident) rollBackPartOfDisk() {
	a.runAndRecover(func() {
		for _, isLogOld := range []bool{true, false} {
			leader, victim, lagging := a.listMembers()
			databaseDisk := a.prepareRollback(victim, lagging)
			killNodes(leader)
			victim.stopProcess() // This flushes the databases.
			logDisk := victim.copyDisk()
			if isLogOld {
				databaseDisk, logDisk = logDisk, databaseDisk
			}
			require.NoError(a.t, os.RemoveAll(filepath.Join(databaseDisk, "store", "wal")))
			require.NoError(a.t, os.Rename(filepath.Join(logDisk, "store", "wal"), filepath.Join(databaseDisk, "store", "wal")))
			victim.replaceDisk(databaseDisk)
			startSlowly([]*node{lagging, victim})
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

// prepareRollback returns a copy of victim's disk. The writes after that copy are only on victim and
// on the third replica, since lagging is left stopped.
func (a *accident) prepareRollback(victim, lagging *node) (oldDisk string) {
	killNodes(lagging)
	oldDisk = victim.copyRunningDisk()
	a.writeMarkers()
	time.Sleep(4 * time.Second) // A node reports its last write to its witnesses periodically.
	return oldDisk
}

// startOldDiskFirst starts a majority that lacks acknowledged writes, while no other node runs.
func (a *accident) startOldDiskFirst() {
	a.runAndRecover(func() {
		_, victim, lagging := a.listMembers()
		oldDisk := a.prepareRollback(victim, lagging)
		killNodes(excludeNodes(a.nodes, lagging)...)
		victim.replaceDisk(oldDisk)
		startNodes(victim, lagging)
		time.Sleep(longGap)
		startNodes(excludeNodes(a.nodes, victim, lagging)...)
	})
}

// startOldDiskInPartition starts such a majority while clients can reach it.
func (a *accident) startOldDiskInPartition() {
	skipUnlessIsolated(a.t)
	a.runAndRecover(func() {
		leader, victim, lagging := a.listMembers()
		oldDisk := a.prepareRollback(victim, lagging)
		killNodes(leader, victim)
		victim.replaceDisk(oldDisk)
		cut := a.network.cutLinks([]*node{victim}, excludeNodes(a.listDiskNodes(), victim, lagging))
		startNodes(victim, lagging)
		time.Sleep(longGap)
		require.True(a.t, cut.restoreLinks(), "the partition dropped a packet")
		time.Sleep(time.Second)
		leader.startProcess()
	})
}

// restoreIntoNewCluster replaces the cluster by a restored one with the same cluster file. It returns
// each victim's disk of the old cluster, whose terms and indexes are higher.
func (a *accident) restoreIntoNewCluster(victims ...*node) (foreignDisks []string) {
	for range 3 {
		a.restartLeader(domain.CatalogShard)
		a.restartLeader(1)
		a.writeMarkers()
	}
	backupPath := filepath.Join(a.t.TempDir(), "backup")
	a.runSubcommand("backup", backupPath)
	killNodes(a.nodes...)
	for _, victim := range victims {
		foreignDisks = append(foreignDisks, victim.copyDisk())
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

func (a *accident) startForeignDisk() {
	victim := a.listNodes(a.role)[0]
	foreignDisk := a.restoreIntoNewCluster(victim)[0]
	requireNoClientError(a.t, a.runAndRecover(func() {
		killNodes(victim)
		ownDisk := victim.copyDisk()
		victim.replaceDisk(foreignDisk)
		victim.startProcess()
		victim.requireHalt(foreignDiskMessage)
		victim.replaceDisk(ownDisk)
		victim.startProcess()
	}))
	require.NotContains(a.t, victim.process.ReadLog(a.t), quarantineMessage)
}

// startForeignDiskFirst makes the foreign node the only peer of one intact node and of the gateways,
// which have no disk that names their cluster. Only the foreign node may exit.
func (a *accident) startForeignDiskFirst() {
	victim := a.listNodes(a.role)[0]
	foreignDisk := a.restoreIntoNewCluster(victim)[0]
	a.runAndRecover(func() {
		killNodes(a.nodes...)
		victim.replaceDisk(foreignDisk)
		early := slices.Concat(a.listNodes(a.role)[:2], a.listNodes(gatewayRole))
		startNodes(early...)
		time.Sleep(longGap)
		startNodes(excludeNodes(a.nodes, early...)...)
		victim.requireHalt(foreignDiskMessage)
		victim.wipeDisk()
		victim.startProcess()
	})
}

// startForeignMajority gives foreign disks to two nodes, which can elect a leader among themselves.
// They may keep running, but no other node may exit or follow them.
func (a *accident) startForeignMajority() {
	victims := a.listNodes(a.role)[:2]
	spareDisks := a.restoreIntoNewCluster(victims...)
	exchangeDisks := func() {
		for index, victim := range victims {
			victim.process.Kill()
			victim.process = nil
			removedDisk := victim.copyDisk()
			victim.replaceDisk(spareDisks[index])
			spareDisks[index] = removedDisk
		}
		startNodes(victims...)
	}
	a.runAndRecover(func() {
		exchangeDisks()
		time.Sleep(longGap)
		exchangeDisks()
	})
}

// swapDisks exchanges a leader's disk with that of a follower, and then with that of another role.
// The disks must be intact afterwards, since the first pair is a majority.
func (a *accident) swapDisks() {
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
func (a *accident) startEmptyDiskFirst() {
	a.runAndRecover(func() {
		leader, victim, lagging := a.listMembers()
		killNodes(lagging)
		a.writeMarkers()
		killNodes(excludeNodes(a.listDiskNodes(), lagging)...)
		victim.wipeDisk()
		startSlowly([]*node{victim, lagging})
		startNodes(excludeNodes(a.listDiskNodes(), leader, victim, lagging)...)
		time.Sleep(longGap)
		leader.startProcess()
	})
}

func (a *accident) startInRandomOrder() {
	a.runAndRecover(func() {
		victim, _, lagging := a.listMembers()
		oldDisk, nodes := a.prepareRollback(victim, lagging), a.listDiskNodes()
		killNodes(excludeNodes(nodes, lagging)...)
		victim.replaceDisk(oldDisk)
		a.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		startSlowly(nodes)
	})
}

// wipeBesideLatentDamage damages the leader of one group where nothing reads until it sends a
// snapshot. Every other group has two intact replicas, and that group has one and two intact logs.
func (a *accident) wipeBesideLatentDamage() {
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
func (a *accident) invertStoredByte(n *node) {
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
