package raftgroup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func (c *testCluster) startWitnesses(ids ...domain.NodeID) (nodes []*testNode) {
	for _, id := range ids {
		node := &testNode{id: id}
		require.NoError(c.t, c.restartNode(node, vfs.NewCrashableMem()))
		c.waitUntil("the witness has the marks", func() bool { return !node.host.IsSuspect() })
		nodes = append(nodes, node)
	}
	return nodes
}

// Node 7 has replaced node 4 and has fetched the marks. The leader still lists the coordinators 4, 5 and 6.
func TestLeaderWithAnOldViewUsesTheNewCoordinators(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	leader, followers := c.waitForLeader(c.nodes)
	followers[1].Crash()
	c.RunFor(3 * maintenanceInterval)
	c.options.GetWitnesses = func() Witnesses { return Witnesses{CatalogVersion: 1, Coordinators: []domain.NodeID{5, 6, 7}} }
	witnesses = append(witnesses, c.startWitnesses(7)...)
	witnesses[2].Crash()
	disk := followers[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(slices.Concat(c.nodes, witnesses)...)
	c.RunFor(time.Second)
	c.restartNodes(witnesses[2:]...)
	require.NoError(t, c.restartNode(followers[0], disk))
	c.waitUntil("the disk is replaced", followers[0].hasQuarantine)
}

// The marks are on the storage nodes 4 and 5, and three more join before the next periodic report.
func TestNewStorageNodesRefuseARolledBackCoordinator(t *testing.T) {
	witnesses := Witnesses{Coordinators: []domain.NodeID{1, 2, 3}, StorageNodes: []domain.NodeID{4, 5}}
	c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return witnesses }})
	leader, followers := c.waitForLeader(c.nodes)
	storageNodes := c.startWitnesses(4, 5, 6, 7, 8)
	followers[1].Crash()
	disk := followers[0].copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(slices.Concat(c.nodes, storageNodes[:2])...)
	c.RunFor(time.Second)
	witnesses.StorageNodes = []domain.NodeID{4, 5, 6, 7, 8}
	c.restartNodes(followers[1])
	require.NoError(t, c.restartNode(followers[0], disk))
	var violation error
	if c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(followers, (*testNode).isLeader) }) {
		violation = errors.New("a replica without the acknowledged entry leads")
	}
	knownissue.ExpectFailure(t, violation, "without the acknowledged entry")
}

func TestCurrentDiskStartsWithWipedWitnesses(t *testing.T) {
	witnesses := Witnesses{Coordinators: []domain.NodeID{1, 2, 3}, StorageNodes: []domain.NodeID{4, 5}}
	c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return witnesses }})
	c.waitForLeader(c.nodes)
	storageNodes := c.startWitnesses(4, 5)
	c.nodes[1].bootRecord = &world.BootRecord{}
	c.restartNodes(c.nodes[1])
	c.RunFor(3 * time.Second)
	crashNodes(c.nodes[:2]...)
	for _, node := range storageNodes {
		require.NoError(t, c.restartNode(node, vfs.NewCrashableMem()))
	}
	c.restartNodes(c.nodes[1])
	c.waitUntil("the disk has passed its check", func() bool { return c.nodes[1].host.GetDisk() != 0 })
	c.waitForLeader(c.nodes[1:])
}

// Two of the three voters run in each case. P8 requires that they elect a leader.
func TestMajorityElectsALeaderWithoutOtherNodes(t *testing.T) {
	voters := []domain.NodeID{1, 2, 3}
	for name, test := range map[string]struct {
		witnesses    Witnesses
		runningNodes []domain.NodeID
		isRebooted   bool
	}{
		"most storage nodes are down":       {Witnesses{Coordinators: voters, StorageNodes: []domain.NodeID{4, 5, 6}}, []domain.NodeID{4}, false},
		"half are down and a voter reboots": {Witnesses{Coordinators: voters, StorageNodes: []domain.NodeID{4, 5}}, []domain.NodeID{4}, true},
		"the successor of a voter is down":  {Witnesses{Coordinators: []domain.NodeID{1, 3, 4}, LeavingCoordinators: voters[1:2]}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			witnesses := Witnesses{Coordinators: voters, StorageNodes: test.witnesses.StorageNodes}
			c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return witnesses }})
			c.waitForLeader(c.nodes)
			c.startWitnesses(test.runningNodes...)
			record := &world.BootRecord{}
			c.nodes[1].bootRecord, c.nodes[2].bootRecord = record, &world.BootRecord{}
			c.restartNodes(c.nodes[1:]...)
			c.RunFor(3 * time.Second)
			c.waitForLeader(c.nodes)
			crashNodes(c.nodes...)
			if witnesses = test.witnesses; test.isRebooted {
				record.RestartMachine()
			}
			c.restartNodes(c.nodes[1:]...)
			var violation error
			if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.nodes[1:], (*testNode).isLeader) }) {
				violation = errors.New("the majority has no leader")
			}
			knownissue.ExpectFailure(t, violation, "has no leader")
		})
	}
}

// A process that writes no boot record acknowledges an entry, and its disk then returns to the state before it.
func TestOldEvidenceDoesNotAcceptASnapshot(t *testing.T) {
	for name, isFlagRetained := range map[string]bool{"retained flag": true, "stale boot record": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return Witnesses{Coordinators: []domain.NodeID{1, 2, 3}} }})
			c.waitForLeader(c.nodes)
			victim, stale, record := c.nodes[1], c.nodes[2], &world.BootRecord{}
			victim.bootRecord, stale.bootRecord = record, &world.BootRecord{}
			c.restartNodes(victim, stale)
			c.RunFor(3 * time.Second)
			crashNodes(victim, stale)
			disk := victim.copyDisk()
			victim.bootRecord = nil
			c.restartNodes(victim)
			c.options.AcceptedCopyID = victim.host.GetAcceptanceID()
			c.restartNodes(victim)
			leader, _ := c.waitForLeader(c.nodes[:2])
			c.commitEntry(leader, []byte("acknowledged"))
			crashNodes(c.nodes[:2]...)
			c.RunFor(time.Second)
			if !isFlagRetained {
				victim.bootRecord, c.options.AcceptedCopyID = record, ""
			}
			c.restartNodes(stale)
			require.NoError(t, c.restartNode(victim, disk))
			var violation error
			if c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.nodes[1:], (*testNode).isLeader) }) {
				violation = errors.New("a replica without the acknowledged entry leads")
			}
			knownissue.ExpectFailure(t, violation, "without the acknowledged entry")
		})
	}
}
