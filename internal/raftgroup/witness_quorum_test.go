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

// startCoordinators starts a group on the coordinators 1 to 3, and otherNodes. All share the view witnesses.
func startCoordinators(t *testing.T, witnesses *Witnesses, otherNodes ...domain.NodeID) (*testCluster, []*testNode) {
	witnesses.Coordinators = []domain.NodeID{1, 2, 3}
	c := startCluster(t, 3, Options{GetWitnesses: func() Witnesses { return *witnesses }})
	c.waitForLeader(c.nodes)
	return c, c.startWitnesses(otherNodes...)
}

// electsLeader reports whether one of candidates leads within a minute.
func (c *testCluster) electsLeader(candidates []*testNode) bool {
	return c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(candidates, (*testNode).isLeader) })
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

func TestCurrentDiskStartsWithWipedWitnesses(t *testing.T) {
	c, storageNodes := startCoordinators(t, &Witnesses{StorageNodes: []domain.NodeID{4, 5}}, 4, 5)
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
	zones := map[domain.NodeID]string{4: "a", 5: "b", 6: "c", 7: "c"}
	for name, test := range map[string]struct {
		storageNodeCount, runningCount int
		zonesByNode                    map[domain.NodeID]string
		// absence is how long the other storage nodes are down before the voters stop.
		absence                  time.Duration
		isRebooted, isKnownIssue bool
	}{
		"most storage nodes are down":                  {storageNodeCount: 6, runningCount: 2},
		"a zone is down and a voter reboots":           {storageNodeCount: 4, runningCount: 2, zonesByNode: zones, isRebooted: true},
		"most have long been down and a voter reboots": {storageNodeCount: 6, runningCount: 2, absence: witnessSilenceTimeout, isRebooted: true},
		"all but one have long been down":              {storageNodeCount: 3, runningCount: 1, absence: witnessSilenceTimeout},
		"all have long been down":                      {storageNodeCount: 2, absence: witnessSilenceTimeout},
		// The stopped nodes are a quorum of the other kind, so these cases must wait; see journal/storage-witnesses.md.
		"all but one have just failed":                  {storageNodeCount: 3, runningCount: 1, isKnownIssue: true},
		"half run, but in one of three zones":           {storageNodeCount: 4, runningCount: 2, zonesByNode: map[domain.NodeID]string{4: "a", 5: "a", 6: "b", 7: "c"}, isKnownIssue: true},
		"half have just failed and a voter reboots":     {storageNodeCount: 2, runningCount: 1, isRebooted: true, isKnownIssue: true},
		"there are none and a voter has no boot record": {isRebooted: true, isKnownIssue: true},
	} {
		t.Run(name, func(t *testing.T) {
			ids := []domain.NodeID{4, 5, 6, 7, 8, 9}[:test.storageNodeCount]
			c, storageNodes := startCoordinators(t, &Witnesses{StorageNodes: ids, ZonesByNode: test.zonesByNode}, ids...)
			record := &world.BootRecord{}
			c.nodes[1].bootRecord, c.nodes[2].bootRecord = record, &world.BootRecord{}
			c.restartNodes(c.nodes[1:]...)
			c.RunFor(3 * time.Second)
			c.waitForLeader(c.nodes)
			crashNodes(storageNodes[test.runningCount:]...)
			c.RunFor(test.absence + maintenanceInterval)
			if crashNodes(c.nodes...); test.isRebooted {
				record.RestartMachine()
			}
			c.restartNodes(c.nodes[1:]...)
			var violation error
			if !c.electsLeader(c.nodes[1:]) {
				violation = errors.New("the majority has no leader")
			}
			if test.isKnownIssue {
				knownissue.ExpectFailure(t, violation, "has no leader")
			} else {
				require.NoError(t, violation)
			}
		})
	}
}

// Before format 5, node 4 replaces node 2 as a witness before it does so as a voter. Nodes 1 and 4 are down.
func TestMajorityElectsALeaderWithoutTheSuccessorOfAVoter(t *testing.T) {
	witnesses := &Witnesses{}
	c, _ := startCoordinators(t, witnesses)
	c.nodes[1].bootRecord, c.nodes[2].bootRecord = &world.BootRecord{}, &world.BootRecord{}
	c.restartNodes(c.nodes[1:]...)
	c.RunFor(3 * time.Second)
	c.waitForLeader(c.nodes)
	crashNodes(c.nodes...)
	*witnesses = Witnesses{Coordinators: []domain.NodeID{1, 3, 4}, LeavingCoordinators: []domain.NodeID{2}}
	c.restartNodes(c.nodes[1:]...)
	var violation error
	if !c.electsLeader(c.nodes[1:]) {
		violation = errors.New("the majority has no leader")
	}
	knownissue.ExpectFailure(t, violation, "has no leader")
}

// The snapshot of the witness lacks no Raft state, since it has no replica.
func TestWitnessThatLosesOnlyMarksIsSuspect(t *testing.T) {
	c, witnesses := startWitnessedCluster(t)
	witness := witnesses[0]
	witness.bootRecord = &world.BootRecord{}
	c.restartNodes(witness)
	leader, followers := c.waitForLeader(c.nodes)
	crashNodes(followers[1], witnesses[2])
	c.RunFor(3 * maintenanceInterval)
	ownerDisk, witnessDisk := followers[0].copyDisk(), witness.copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(leader, followers[0], witnesses[0], witnesses[1])
	c.RunFor(time.Second)
	c.restartNodes(witnesses[2], followers[1])
	require.NoError(t, c.restartNode(witness, witnessDisk))
	require.NoError(t, c.restartNode(followers[0], ownerDisk))
	require.False(t, c.RunUntil(30*time.Second, func() bool { return followers[0].host.GetDisk() != 0 }), "a disk without the acknowledged entry has passed its check")
}
