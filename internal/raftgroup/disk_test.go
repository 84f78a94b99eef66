package raftgroup_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

func TestRolledBackDiskIsRefusedByALateWitness(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	rolledBack, unaware := followers[0], followers[1]
	c.RunFor(time.Second)
	diskID, oldDisk := rolledBack.host.GetDisk(), rolledBack.copyDisk()
	c.isolateNode(unaware)
	c.commitEntry(leader, []byte("acknowledged"))

	// Only the leader has witnessed the write. It is absent during the check, and so is the
	// other follower afterward, so that only the LSN of a vote request can reveal the rollback.
	c.isolateNode(leader)
	require.NoError(t, c.restartNode(rolledBack, oldDisk))
	c.waitUntil("the check passes", func() bool { return rolledBack.host.GetDisk() == diskID })
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		_, isRaft := message.(*raftgroup.RaftMessage)
		const witnessQueryKind = 42
		isQuery := message.GetKind() == witnessQueryKind
		return from != unaware.id && to != unaware.id && !isQuery && (from != leader.id || !isRaft)
	}
	c.waitUntil("the disk is replaced", func() bool { return rolledBack.host.GetDisk() != 0 && rolledBack.host.GetDisk() != diskID })
	require.Nil(t, rolledBack.getGroup())
	require.True(t, rolledBack.hasQuarantine())
}

func TestDelayedLSNOfAnEarlierStartKeepsTheDisk(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	restarted := followers[0]
	c.RunFor(time.Second)
	delayed := *restarted.host.GetWitness().GetOwnLSN()
	require.NoError(t, c.restartNode(restarted, restarted.copyDisk()))
	c.waitUntilApplied(restarted, c.commitEntry(leader, []byte("entry")))
	leader.Run(func() { require.False(t, leader.host.GetWitness().AcceptLSN(restarted.id, delayed)) })
	c.RunFor(time.Second)
	require.Equal(t, delayed.Disk, restarted.host.GetDisk())
}

func TestUnknownDiskFormatIsRefusedWithoutQuarantine(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	node.Run(func() {
		node.host.SetValue(raftstore.DiskKey, codec.Append(nil, &raftstore.DiskRecord{Format: raftstore.DiskFormatVersion + 1, Node: node.id}), nil)
	})
	c.RunFor(time.Second)
	require.ErrorIs(t, c.restartNode(node, node.copyDisk()), raftstore.ErrUnsupportedData)
	require.False(t, node.hasQuarantine())
}

func TestUnknownEntryFormatHaltsWithoutQuarantine(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	c.proposeEntry(node, []byte("fail"))
	c.waitUntil("the node halts", node.IsDown)
	require.ErrorIs(t, node.HaltError, raftstore.ErrUnsupportedData)
	require.False(t, node.hasQuarantine())
}

// A new cluster would list no former replica, which is the condition for deleting a quarantine.
func TestNoClusterIsFoundedBesideAQuarantine(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	c.commitEntry(node, []byte("irreplaceable"))
	disk := node.copyDisk()
	segment, err := disk.OpenReadWrite(node.getStore().Files.GetStorePath(raftstore.LogName)+"/0000000001.wal", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte("damage"), 20)
	require.NoError(t, err)
	require.NoError(t, segment.Close())

	require.NoError(t, c.restartNode(node, disk))
	c.bootstrapNode(node)
	c.RunFor(time.Second)
	require.ErrorContains(t, node.HaltError, "quarantine-1")
	require.Empty(t, node.host.ListGroups())
	require.True(t, node.hasQuarantine())
}

func TestPauseDuringDiskWorkDoesNotHalt(t *testing.T) {
	for name, isBusy := range map[string]func(*testNode) bool{
		"log write": func(node *testNode) bool { return node.getStore().IsWriting },
		"apply":     func(node *testNode) bool { return node.getGroup().IsApplying() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, rafthost.Options{})
			node, _ := c.waitForLeader(c.nodes)
			index := c.proposeEntry(node, []byte("entry"))
			c.waitUntil("the work starts", func() bool { return isBusy(node) })
			node.Pause(2 * stallTimeout)
			c.RunFor(4 * stallTimeout)
			require.NoError(t, node.HaltError)
			require.Equal(t, index, node.getGroup().GetAppliedIndex())
		})
	}
}

func TestStalledDiskHalts(t *testing.T) {
	c := startCluster(t, 1, rafthost.Options{})
	node, _ := c.waitForLeader(c.nodes)
	node.MaxDiskDelay = 1000 * time.Hour
	c.proposeEntry(node, []byte("entry"))
	c.RunFor(stallTimeout + 2*maintenanceInterval)
	require.ErrorContains(t, node.HaltError, "stalled")
}
