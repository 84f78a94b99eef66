package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// v0.4.0 writes no boot record, and may have run on a disk that has no record of format 5.
func TestBootRecordProvesNothingOfADiskBeforeFormat5(t *testing.T) {
	c := startCoordinators(t)
	node := c.nodes[0]
	node.bootRecord = &world.BootRecord{}
	for _, expected := range []bool{false, true} {
		c.restartNodes(node)
		require.Equal(t, expected, node.getRollbackState().IsDiskCurrent())
		c.RunFor(3 * time.Second)
	}
	node.Run(func() { node.getStore().AddValue("replication/starts", nil) })
	c.RunFor(time.Second)
	c.restartNodes(node)
	require.False(t, node.getRollbackState().IsDiskCurrent())
}

// Only an operator's flag lets a start without the boot record omit a coordinator; see TestStaleBootRecordDoesNotAcceptASnapshot.
func TestStartWithoutTheBootRecordExposesALaterSnapshot(t *testing.T) {
	c := startCoordinators(t)
	targetNode, stale, record := c.nodes[1], c.nodes[2], &world.BootRecord{}
	targetNode.bootRecord, stale.bootRecord = record, &world.BootRecord{}
	c.restartNodes(targetNode, stale)
	c.RunFor(3 * time.Second)
	targetNode.Crash()
	disk := targetNode.copyDisk()
	targetNode.bootRecord = nil
	c.restartNodes(targetNode)
	c.waitUntil("the disk has passed its check", func() bool { return targetNode.host.GetDisk() != 0 })
	stale.Crash()
	leader, _ := c.waitForLeader(c.nodes[:2])
	c.commitEntry(leader, []byte("acknowledged"))
	crashNodes(c.nodes[:2]...)
	targetNode.bootRecord = record
	c.restartNodes(stale)
	require.NoError(t, c.restartNode(targetNode, disk))
	require.False(t, c.electsLeader(c.nodes[1:]), "a replica without the acknowledged entry leads")
}
