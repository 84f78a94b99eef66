package raftgroup

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// The owner of the disk is node 0, and bit N of a set stands for node N.
func TestWitnessQuorumsMeetEveryMajorityAndNeedNoMore(t *testing.T) {
	for _, counts := range [][2]int{{1, 3}, {3, 0}, {3, 1}, {3, 2}, {3, 3}, {3, 4}, {4, 3}, {5, 3}} {
		for firstCoordinator := range 2 {
			var witnesses Witnesses
			var coordinatorSet, storageSet uint
			nodeCount := firstCoordinator + counts[0] + counts[1]
			for node := domain.NodeID(firstCoordinator); int(node) < nodeCount; node++ {
				if len(witnesses.Coordinators) < counts[0] {
					witnesses.Coordinators, coordinatorSet = append(witnesses.Coordinators, node), coordinatorSet|1<<node
				} else {
					witnesses.StorageNodes, storageSet = append(witnesses.StorageNodes, node), storageSet|1<<node
				}
			}
			var readQuorums, writeQuorums, majorities []uint
			for set := range uint(1 << nodeCount) {
				isInSet := func(node domain.NodeID) bool { return node != 0 && set&(1<<node) != 0 }
				if witnesses.hasReadQuorum(0, isInSet) {
					readQuorums = append(readQuorums, set)
				}
				if witnesses.hasWriteQuorum(0, isInSet) {
					writeQuorums = append(writeQuorums, set)
				}
				if bits.OnesCount(set&coordinatorSet) > counts[0]/2 && bits.OnesCount(set&storageSet) >= min(getMajority(counts[1]), counts[1]) {
					majorities = append(majorities, set)
				}
			}
			require.Subset(t, writeQuorums, majorities, "%+v", witnesses)
			require.Subset(t, writeQuorums, readQuorums, "%+v", witnesses)
			if firstCoordinator > 0 || counts[1] > 1 {
				require.Subset(t, readQuorums, majorities, "%+v", witnesses)
			}
			for _, quorum := range readQuorums {
				isDisjoint := func(other uint) bool { return quorum&other&^1 == 0 }
				require.False(t, slices.ContainsFunc(writeQuorums, isDisjoint), "quorum %b of %+v", quorum, witnesses)
			}
		}
	}
}

// startWitnessedCluster starts a group of three, and three witnesses outside it.
func startWitnessedCluster(t *testing.T) (c *testCluster, witnesses []*testNode) {
	ids := []domain.NodeID{4, 5, 6}
	c = startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return Witnesses{Coordinators: ids} }})
	for _, id := range ids {
		witnesses = append(witnesses, &testNode{id: id, bootRecord: &world.BootRecord{}})
		require.NoError(t, c.restartNode(witnesses[len(witnesses)-1], vfs.NewCrashableMem()))
	}
	return c, witnesses
}

func TestOldDiskWaitsForAQuorumOfWitnesses(t *testing.T) {
	for name, writeAfterCopy := range map[string]func(c *testCluster, leader, copied *testNode){
		"copy of a stopped node": func(c *testCluster, leader, copied *testNode) {
			c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
				_, isReport := message.(*witnessReport)
				return !isReport || (from == copied.id && copied.host.GetDisk() == 0)
			}
			leader.disableAttestation()
			require.NoError(c.t, c.restartNode(copied, copied.copyDisk()))
			c.commitEntry(leader, []byte("acknowledged"))
		},
		"copy of a running node that reaches no witness": func(c *testCluster, leader, copied *testNode) {
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != copied.id || to == leader.id }
			c.commitEntry(leader, []byte("acknowledged"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			leader, followers := c.waitForLeader(c.nodes)
			rolledBack, stale := followers[0], followers[1]
			c.RunFor(time.Second)
			stale.Crash()
			witnesses[0].Crash()
			oldDisk := rolledBack.copyDisk()
			writeAfterCopy(c, leader, rolledBack)
			for _, node := range slices.Concat(c.nodes, witnesses) {
				node.Crash()
			}

			c.Filter = nil
			require.NoError(t, c.restartNode(rolledBack, oldDisk))
			require.NoError(t, c.restartNode(stale, stale.copyDisk()))
			require.NoError(t, c.restartNode(witnesses[0], witnesses[0].copyDisk()))
			for range 3 {
				c.RunFor(time.Minute)
				require.Zero(t, rolledBack.host.GetDisk())
				require.NoError(t, c.restartNode(rolledBack, rolledBack.copyDisk()))
			}
			require.NoError(t, c.restartNode(witnesses[1], witnesses[1].copyDisk()))
			c.waitUntil("the disk is replaced", rolledBack.hasQuarantine)
		})
	}
}

// The old disk lists the coordinators 4, 5 and 6. Node 4 missed its later writes, and node 5 was removed before them.
func TestRemovedCoordinatorCountsTowardNoQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		coordinators    []domain.NodeID
		deletionVersion uint64
	}{
		"current catalog state":   {[]domain.NodeID{4, 6, 7}, 0},
		"deleted catalog replica": {[]domain.NodeID{4, 5, 6}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, witnesses := startWitnessedCluster(t)
			leader, followers := c.waitForLeader(c.nodes)
			rolledBack := followers[0]
			c.RunFor(time.Second)
			witnesses[0].Crash()
			witnesses[1].Crash()
			oldDisk := rolledBack.copyDisk()
			c.commitEntry(leader, []byte("acknowledged"))
			c.RunFor(2 * maintenanceInterval)
			for _, node := range slices.Concat(c.nodes, witnesses) {
				node.Crash()
			}

			for _, node := range witnesses[:2] {
				require.NoError(t, c.restartNode(node, node.copyDisk()))
			}
			c.RunFor(time.Second)
			removed := witnesses[1].host
			removed.manifest.CatalogVersion = test.deletionVersion
			removed.witness.getWitnesses = func() Witnesses { return Witnesses{Coordinators: test.coordinators} }
			require.NoError(t, c.restartNode(rolledBack, oldDisk))
			c.RunFor(time.Minute)
			require.Zero(t, rolledBack.host.GetDisk())
			require.NoError(t, c.restartNode(witnesses[2], witnesses[2].copyDisk()))
			c.waitUntil("the disk is replaced", rolledBack.hasQuarantine)
		})
	}
}

func TestIntactMajorityStartsWithoutTheOthers(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	index := c.commitEntry(leader, []byte("acknowledged"))
	leader.Crash()
	witnesses[0].Crash()
	for _, node := range slices.Concat(followers, witnesses[1:]) {
		require.NoError(t, c.restartNode(node, node.copyDisk()))
	}
	c.waitUntilApplied(followers[0], index)
}

func TestEmptiedWitnessesLearnTheMarkOfAStoppedNode(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	oldDisk := followers[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	c.RunFor(2 * maintenanceInterval)
	for _, node := range c.nodes {
		node.Crash()
	}
	for _, node := range witnesses {
		require.NoError(t, c.restartNode(node, vfs.NewCrashableMem()))
		c.RunFor(repeatInterval + maintenanceInterval)
	}
	require.NoError(t, c.restartNode(followers[0], oldDisk))
	c.waitUntil("the disk is replaced", followers[0].hasQuarantine)
}

func TestColdStartWithoutOutsideWitnessesAwaitsTheLastCoordinator(t *testing.T) {
	c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return Witnesses{Coordinators: []domain.NodeID{1, 2, 3}} }})
	leader, followers := c.waitForLeader(c.nodes)
	rolledBack, stale := followers[0], followers[1]
	stale.Crash()
	oldDisk := rolledBack.copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	leader.Crash()
	require.NoError(t, c.restartNode(rolledBack, oldDisk))
	c.RunFor(time.Minute)
	require.NoError(t, c.restartNode(stale, stale.copyDisk()))
	c.RunFor(time.Minute)
	require.Zero(t, rolledBack.host.GetDisk())
	require.NoError(t, c.restartNode(leader, leader.copyDisk()))
	c.waitUntil("the disk is replaced", rolledBack.hasQuarantine)
}
