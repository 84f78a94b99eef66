package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func (n *testNode) getAcceptanceID() string {
	if wait := n.host.GetWitness().GetWait(); wait != nil {
		return wait.AcceptanceID
	}
	return ""
}

// acceptDisk restarts node with the ID that it names, and waits for its check.
func (c *testCluster) acceptDisk(node *testNode) {
	c.waitUntil("the node names an ID", func() bool { return node.getAcceptanceID() != "" })
	c.options.AcceptedCopyID = node.getAcceptanceID()
	c.restartNodes(node)
	c.waitUntil("the disk has passed its check", func() bool { return node.host.GetDisk() != 0 })
}

func TestRetainedFlagDoesNotAcceptASnapshot(t *testing.T) {
	for name, test := range map[string]struct{ isHolderLate, isCopy bool }{
		"the holder ran at the acceptance": {}, "the holder started later": {isHolderLate: true}, "the disk is a copy": {isCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCoordinators(t)
			holder, targetNode, stale := c.nodes[0], c.nodes[1], c.nodes[2]
			holder.bootRecord, stale.bootRecord = &world.BootRecord{}, &world.BootRecord{}
			c.restartNodes(holder, stale)
			c.RunFor(3 * time.Second)
			if crashNodes(targetNode, stale); test.isCopy {
				targetNode.fileIdentity++
			}
			disk := targetNode.copyDisk()
			c.restartNodes(targetNode)
			if c.acceptDisk(targetNode); test.isHolderLate {
				c.restartNodes(stale)
				holder, stale = stale, holder
				stale.Crash()
			}
			leader, _ := c.waitForLeader(c.nodes)
			c.commitEntry(leader, []byte("acknowledged"))
			crashNodes(holder, targetNode)
			c.RunFor(time.Second)
			c.restartNodes(stale)
			require.NoError(t, c.restartNode(targetNode, disk))
			require.False(t, c.electsLeader(c.nodes), "a replica without the acknowledged entry leads")
		})
	}
}

func TestRetainedFlagDoesNotLiftALaterVoteGuard(t *testing.T) {
	c := startCoordinators(t)
	node := c.nodes[0]
	c.nodes[2].Crash()
	c.restartNodes(node)
	c.acceptDisk(node)
	id := node.getGroup().ID
	c.isolateNode(node)
	node.Run(func() { node.getRollbackState().SuspectReplica(id) })
	c.RunFor(time.Second)
	node.Crash()
	c.Filter = nil
	c.restartNodes(node)
	c.RunFor(time.Second)
	require.NotNil(t, node.getRollbackState().FindGuard(id))
}

// A process that writes no boot record acknowledges an entry, and its disk then returns to the state before it.
func TestStaleBootRecordDoesNotAcceptASnapshot(t *testing.T) {
	c := startCoordinators(t)
	targetNode, stale, record := c.nodes[1], c.nodes[2], &world.BootRecord{}
	targetNode.bootRecord, stale.bootRecord = record, &world.BootRecord{}
	c.restartNodes(targetNode, stale)
	c.RunFor(3 * time.Second)
	crashNodes(targetNode, stale)
	disk := targetNode.copyDisk()
	targetNode.bootRecord = nil
	c.restartNodes(targetNode)
	c.acceptDisk(targetNode)
	leader, _ := c.waitForLeader(c.nodes[:2])
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(c.nodes[:2]...)
	c.RunFor(time.Second)
	targetNode.bootRecord, c.options.AcceptedCopyID = record, ""
	c.restartNodes(stale)
	require.NoError(t, c.restartNode(targetNode, disk))
	var violation error
	if c.electsLeader(c.nodes[1:]) {
		violation = errors.New("a replica without the acknowledged entry leads")
	}
	knownissue.ExpectFailure(t, violation, "without the acknowledged entry")
}

// interruptedRecord drops each write above limit, as if the process had ended between its log write and its boot record.
type interruptedRecord struct {
	world.BootRecord
	limit     uint64
	isDropped bool
}

func (r *interruptedRecord) WriteSequence(disk domain.DiskID, sequence uint64) error {
	if r.isDropped = r.limit != 0 && sequence > r.limit; r.isDropped {
		return nil
	}
	return r.BootRecord.WriteSequence(disk, sequence)
}

func TestRepeatedCrashesBeforeTheBootRecordAreNoMachineRestart(t *testing.T) {
	c, record := startCoordinators(t), &interruptedRecord{}
	node := c.nodes[0]
	node.bootRecord = record
	c.restartNodes(node)
	c.RunFor(3 * time.Second)
	c.nodes[2].Crash()
	for range 3 {
		c.restartNodes(node)
		record.limit, record.isDropped = node.host.GetWitness().GetOwnLSN().Start, false
		c.waitUntil("the log is ahead of the boot record", func() bool { return record.isDropped })
		node.Crash()
		record.limit = 0
	}
	c.restartNodes(node)
	c.waitUntil("the disk has passed its check", func() bool { return node.host.GetDisk() != 0 })
}

// The original matches the boot record of its machine, like the disk of any restarted process.
func TestKnownIssueOriginalOfAnAcceptedClonePassesItsCheck(t *testing.T) {
	c := startCoordinators(t)
	targetNode, stale, record := c.nodes[1], c.nodes[2], &world.BootRecord{}
	targetNode.bootRecord, stale.bootRecord = record, &world.BootRecord{}
	c.restartNodes(targetNode, stale)
	c.RunFor(3 * time.Second)
	crashNodes(targetNode, stale)
	original, originalIdentity := targetNode.copyDisk(), targetNode.fileIdentity
	targetNode.bootRecord, targetNode.fileIdentity = &world.BootRecord{}, originalIdentity+1
	c.restartNodes(targetNode)
	c.acceptDisk(targetNode)
	leader, _ := c.waitForLeader(c.nodes[:2])
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(c.nodes[:2]...)
	c.RunFor(time.Second)
	targetNode.bootRecord, targetNode.fileIdentity, c.options.AcceptedCopyID = record, originalIdentity, ""
	c.restartNodes(stale)
	require.NoError(t, c.restartNode(targetNode, original))
	var violation error
	if c.electsLeader(c.nodes[1:]) {
		violation = errors.New("a replica without the acknowledged entry leads")
	}
	knownissue.ExpectFailure(t, violation, "without the acknowledged entry")
}

// The first replica is not rebuilt yet when the second disk goes back.
func TestKnownIssueSecondRollbackBeforeARebuildLeavesNoLeader(t *testing.T) {
	c := startCoordinators(t)
	crashNodes(c.nodes[:2]...)
	snapshots := []*vfs.MemFS{c.nodes[0].copyDisk(), c.nodes[1].copyDisk()}
	c.restartNodes(c.nodes[:2]...)
	c.RunFor(3 * time.Second)
	leader, _ := c.waitForLeader(c.nodes)
	c.commitEntry(leader, []byte("acknowledged"))
	for index, snapshot := range snapshots {
		c.nodes[index].Crash()
		require.NoError(t, c.restartNode(c.nodes[index], snapshot))
		c.waitUntil("the node has set its store aside", c.nodes[index].hasQuarantine)
	}
	c.RunFor(3 * time.Second)
	var violation error
	if !c.electsLeader(c.nodes) {
		violation = errors.New("the group has no leader, although one replica is intact")
	}
	knownissue.ExpectFailure(t, violation, "has no leader")
}
