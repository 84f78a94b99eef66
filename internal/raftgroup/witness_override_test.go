package raftgroup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// overrideTest has the coordinators 1 to 3, of which owner is the last. Its disk lists the storage nodes of former.
type overrideTest struct {
	*testCluster
	witnesses     *Witnesses
	owner         *testNode
	former, added []*testNode
}

func startOverrideTest(t *testing.T) overrideTest {
	witnesses := &Witnesses{StorageNodes: []domain.NodeID{4, 5, 6}}
	c, storageNodes := startCoordinators(t, witnesses, 4, 5, 6, 7, 8, 9)
	c.nodes[2].bootRecord = &world.BootRecord{}
	c.restartNodes(c.nodes[2])
	c.RunFor(3 * maintenanceInterval)
	for _, node := range c.nodes {
		witnesses.RegisteredNodes = append(witnesses.RegisteredNodes, cluster.Node{ID: node.id, Disk: node.host.GetDisk()})
	}
	test := overrideTest{c, witnesses, c.nodes[2], storageNodes[:3], storageNodes[3:]}
	test.dropMessages(func(_, _ domain.NodeID, _ wire.Message) bool { return false })
	return test
}

// dropMessages also drops the periodic reports of marks, which only narrow the gaps that the tests need.
func (c overrideTest) dropMessages(isDropped func(from, to domain.NodeID, message wire.Message) bool) {
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		report, isReport := message.(*witnessReport)
		return !isDropped(from, to, message) && (!isReport || len(report.Overrides) > 0 || from <= c.owner.id && !c.nodes[from-1].host.isVerified)
	}
}

// replaceStorageNodes changes the view once the other coordinators have noticed the absence of c.owner.
func (c overrideTest) replaceStorageNodes() {
	c.waitForSilence()
	c.witnesses.StorageNodes = []domain.NodeID{7, 8, 9}
	c.RunFor(5 * maintenanceInterval)
}

// waitForSilence lets the other coordinators notice the absence of c.owner.
func (c overrideTest) waitForSilence() {
	for _, node := range c.nodes[:2] {
		loop := node.Loop
		node.Run(func() {
			loop.RunEvery(eventloop.PeerTickInterval, func() { loop.AdvancePeers(eventloop.PeerTickInterval) })
		})
	}
	c.RunFor(witnessProbeInterval + 3*maintenanceInterval)
}

// checkReturnWithoutFormerNodes restarts c.owner beside only node 2 and c.added.
func (c overrideTest) checkReturnWithoutFormerNodes() error {
	crashNodes(slices.Concat(c.nodes[:2], c.former)...)
	c.dropMessages(func(_, _ domain.NodeID, _ wire.Message) bool { return false })
	c.restartNodes(c.nodes[1:]...)
	if !c.electsLeader(c.nodes[1:]) {
		return errors.New("the group has no leader")
	}
	return nil
}

// requireRefusal restarts c.owner on disk beside only runningNodes, and requires that it never passes its check.
func (c overrideTest) requireRefusal(disk *vfs.MemFS, runningNodes ...*testNode) {
	crashNodes(slices.Concat(c.nodes, c.former, c.added)...)
	c.RunFor(time.Second)
	c.dropMessages(func(_, _ domain.NodeID, message wire.Message) bool {
		_, isRaft := message.(*raftMessage)
		return isRaft
	})
	c.owner.bootRecord = nil
	c.restartNodes(runningNodes...)
	require.NoError(c.t, c.restartNode(c.owner, disk))
	require.False(c.t, c.RunUntil(30*time.Second, func() bool { return c.owner.host.GetDisk() == c.witnesses.findDisk(c.owner.id) }),
		"a disk without the committed entry has passed its check")
}

func TestReturningCoordinatorNeedsNoReplacedStorageNodes(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := startOverrideTest(t)
		c.owner.Crash()
		c.replaceStorageNodes()
		crashNodes(slices.Concat(c.nodes[:2], c.former, c.added[:1])...)
		if isRebooted {
			c.owner.bootRecord = nil
		}
		c.restartNodes(c.nodes[1:]...)
		require.True(t, c.electsLeader(c.nodes[1:]), "isRebooted=%v", isRebooted)
	}
}

func TestOverrideRefusesASnapshotThatListsTheFormerStorageNodes(t *testing.T) {
	c := startOverrideTest(t)
	c.owner.Crash()
	disk := c.owner.copyDisk()
	c.replaceStorageNodes()
	crashNodes(append(c.former[:3:3], c.nodes[0])...)
	c.restartNodes(c.owner)
	require.True(t, c.electsLeader(c.nodes[1:]))
	leader, _ := c.waitForLeader(c.nodes[1:])
	c.commitEntry(leader, []byte("acknowledged"))
	c.witnesses.StorageNodes = []domain.NodeID{4, 5, 6} // The former nodes have an old view, so they vouch for the disk.
	c.requireRefusal(disk, append(c.former[:3:3], c.nodes[0])...)
}

// Only node 1 and the former storage nodes have witnessed the entry.
func TestOverrideCarriesTheMarksOfTheFormerStorageNodes(t *testing.T) {
	c := startOverrideTest(t)
	c.nodes[1].Crash()
	leader, _ := c.waitForLeader([]*testNode{c.nodes[0], c.owner})
	disk := c.owner.copyDisk()
	c.commitEntry(leader, []byte("acknowledged"))
	c.owner.Crash()
	c.restartNodes(c.nodes[1])
	c.replaceStorageNodes()
	require.True(t, c.nodes[1].host.witness.listOverrides(c.witnesses.findDisk(3))[0].IsFinal)
	c.requireRefusal(disk, append(c.added[:3:3], c.nodes[1])...)
}

// interruptOverride replaces the storage nodes, and crashes node 1 while the override is final there and pending on node 2.
func (c overrideTest) interruptOverride() {
	c.dropMessages(func(from, _ domain.NodeID, message wire.Message) bool {
		report, isReport := message.(*witnessReport)
		query, isQuery := message.(*witnessQuery)
		return isReport && len(report.Overrides) > 0 || isQuery && len(query.Overrides) > 0 && from == 2
	})
	c.replaceStorageNodes()
	c.nodes[0].Crash()
	require.True(c.t, c.nodes[0].host.witness.listOverrides(c.witnesses.findDisk(3))[0].IsFinal)
	require.False(c.t, c.nodes[1].host.witness.listOverrides(c.witnesses.findDisk(3))[0].IsFinal)
}

// The owner continues with its former list beside node 2.
func TestPendingOverrideIsPartOfEachWriteQuorum(t *testing.T) {
	c := startOverrideTest(t)
	c.owner.Crash()
	disk := c.owner.copyDisk()
	c.interruptOverride()
	c.dropMessages(func(_, to domain.NodeID, message wire.Message) bool {
		query, isQuery := message.(*witnessQuery)
		return isQuery && query.Disk == c.witnesses.findDisk(3) && to >= 7
	})
	c.waitUntil("node 2 has no leadership left from before", func() bool { return !c.nodes[1].isLeader() })
	c.restartNodes(c.owner)
	require.False(t, c.electsLeader(c.nodes[1:]), "the owner has voted without the override's list")
	c.dropMessages(func(_, _ domain.NodeID, _ wire.Message) bool { return false })
	require.True(t, c.electsLeader(c.nodes[1:]))
	c.requireRefusal(disk, append(c.added[:3:3], c.nodes[0])...)
}

// Only node 1 and the added storage nodes have witnessed the entry. Node 2 has the override as pending.
func TestPendingOverrideIsPartOfEachReadQuorum(t *testing.T) {
	c := startOverrideTest(t)
	c.owner.Crash()
	disk := c.owner.copyDisk()
	c.interruptOverride()
	outdatedNodes, voters := append(c.former[:3:3], c.nodes[1]), []*testNode{c.nodes[0], c.owner}
	crashNodes(outdatedNodes...)
	c.restartNodes(voters...)
	leader, _ := c.waitForLeader(voters)
	c.commitEntry(leader, []byte("acknowledged"))
	c.witnesses.StorageNodes = []domain.NodeID{4, 5, 6} // The former nodes have an old view, so they accept the disk.
	c.requireRefusal(disk, outdatedNodes...)
}

func TestKnownIssueListThatChangesBeforeTheSilenceIsOverriddenLate(t *testing.T) {
	checkReturnAfter := func(absence time.Duration) error {
		c := startOverrideTest(t)
		c.owner.Pause(time.Hour) // A crash would close its connections, so that it counts as silent at once.
		c.witnesses.StorageNodes = []domain.NodeID{7, 8, 9}
		c.RunFor(3 * maintenanceInterval)
		c.owner.Crash()
		c.waitForSilence()
		c.RunFor(absence)
		return c.checkReturnWithoutFormerNodes()
	}
	require.NoError(t, checkReturnAfter(witnessSilenceTimeout))
	knownissue.ExpectFailure(t, checkReturnAfter(5*maintenanceInterval), "has no leader")
}

func TestKnownIssuePendingOverrideNeedsTheFormerStorageNodes(t *testing.T) {
	c := startOverrideTest(t)
	c.owner.Crash()
	c.interruptOverride()
	knownissue.ExpectFailure(t, c.checkReturnWithoutFormerNodes(), "has no leader")
}
