package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// startWitnessedCluster starts a group of three, and three witnesses outside it.
func startWitnessedCluster(t *testing.T) (c *testCluster, witnesses []*testNode) {
	return startClusterWithWitnesses(t, 4, 5, 6)
}

func startClusterWithWitnesses(t *testing.T, ids ...domain.NodeID) (c *testCluster, witnesses []*testNode) {
	c = startCluster(t, 3, rafthost.Options{GetWitnesses: func() witness.Members { return witness.Members{Coordinators: ids} }})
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
				_, isReport := message.(*witness.Report)
				return !isReport || (from == copied.id && copied.host.GetDisk() == 0)
			}
			leader.getGroup().DisableAttestation()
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
			removed := witnesses[1]
			removed.getStore().SetCatalogVersion(test.deletionVersion)
			removed.getWitnesses = func() witness.Members { return witness.Members{Coordinators: test.coordinators} }
			require.NoError(t, c.restartNode(rolledBack, oldDisk))
			c.RunFor(time.Minute)
			require.Zero(t, rolledBack.host.GetDisk())
			require.NoError(t, c.restartNode(witnesses[2], witnesses[2].copyDisk()))
			c.waitUntil("the disk is replaced", rolledBack.hasQuarantine)
		})
	}
}

// A witness also answers while it replays its catalog replica, from a view in which a finished removal is still open.
func TestCheckAsksAVerifiedWitnessAgainUntilItsListIsFinal(t *testing.T) {
	c, witnesses := startClusterWithWitnesses(t, 4, 5, 6, 7, 8, 9)
	c.RunFor(time.Second)
	dead, rebooted, replaying := witnesses[0], witnesses[1:3], witnesses[3]
	final := replaying.getWitnesses()
	replaying.getWitnesses = func() witness.Members {
		return witness.Members{Coordinators: final.Coordinators, LeavingCoordinators: []domain.NodeID{10}}
	}
	dead.Crash()
	for _, node := range rebooted {
		node.bootRecord = &world.BootRecord{}
		require.NoError(t, c.restartNode(node, node.copyDisk()))
	}
	c.RunFor(time.Minute)
	require.Zero(t, rebooted[0].host.GetDisk())
	replaying.getWitnesses = func() witness.Members { return final }
	c.waitUntil("the disks have passed", func() bool { return rebooted[0].host.GetDisk() != 0 && rebooted[1].host.GetDisk() != 0 })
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

func TestEmptiedWitnessesLearnTheLSNOfAStoppedNode(t *testing.T) {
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
		c.RunFor(time.Second)
	}
	require.NoError(t, c.restartNode(followers[0], oldDisk))
	c.waitUntil("the disk is replaced", followers[0].hasQuarantine)
}

func TestColdStartWithoutOutsideWitnessesAwaitsTheLastCoordinator(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{GetWitnesses: func() witness.Members { return witness.Members{Coordinators: []domain.NodeID{1, 2, 3}} }})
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
