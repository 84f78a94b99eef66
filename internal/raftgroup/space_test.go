package raftgroup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// The reserve of a disk of smallDiskBytes is 2 MiB.
const smallDiskBytes = 10 << 20

func sumFileSizes(fs vfs.FS, path string) (byteCount int64) {
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path) // The path may have been deleted.
	for _, name := range names {
		byteCount += sumFileSizes(fs, fs.PathJoin(path, name))
	}
	return byteCount
}

// setFreeBytes gives the node a disk of smallDiskBytes, whose free space follows its files from now on.
// getFreeBytes stays zero once a compaction has filled it.
func (n *testNode) setFreeBytes(freeBytes int64) (getFreeBytes func() int64) {
	n.finishBackgroundWork()
	disk := n.disk
	limit := sumFileSizes(disk, testDirectory) + freeBytes
	measureFreeBytes := func() int64 { return limit - sumFileSizes(disk, testDirectory) }
	n.compactions.hasFilledDisk.Store(false)
	getFreeBytes = func() int64 {
		if n.compactions.hasFilledDisk.Load() {
			return 0
		}
		return measureFreeBytes()
	}
	n.getDiskUsage.Store(new(func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(max(measureFreeBytes(), 0))}, nil
	}))
	return getFreeBytes
}

func (n *testNode) isWaitingForSpace() bool {
	return n.getStore().Alarms.IsActive(testShard, cluster.AlarmNoSpace)
}

// commitRandomBytes takes a tick for each entry of 64 KiB.
func (c *testCluster) commitRandomBytes(leader *testNode, byteCount int) (index uint64) {
	for range byteCount / (64 << 10) {
		data := make([]byte, 64<<10)
		for offset := range data {
			data[offset] = byte(leader.Loop.Random.Uint32())
		}
		data[0] = 'x' // The first byte of an entry is its format version.
		index = c.commitEntry(leader, data)
		c.RunFor(raftgroup.TickInterval)
	}
	return index
}

// startClusterWithOutdatedNode returns an isolated follower that has 3 MiB of the leader's 4 MiB, and needs a snapshot to reach index.
func startClusterWithOutdatedNode(t *testing.T) (c *testCluster, outdated, other *testNode, index uint64) {
	c = startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 64 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	c.commitRandomBytes(leader, 3<<20)
	c.isolateNode(followers[0])
	index = c.commitRandomBytes(leader, 1<<20)
	c.RunFor(5 * maintenanceInterval)
	return c, followers[0], followers[1], index
}

func TestSnapshotWaitsUntilItFits(t *testing.T) {
	for _, isSizeKnown := range []bool{true, false} {
		t.Run(fmt.Sprint("size_known=", isSizeKnown), func(t *testing.T) {
			c, outdated, _, index := startClusterWithOutdatedNode(t)
			require.True(t, outdated.Loop.IsVersionActive(codec.Version5))
			getFreeBytes := outdated.setFreeBytes(600 << 10)
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				if reply, ok := message.(*snapshot.ChunkReply); ok && !isSizeKnown {
					reply.TotalBytes = 0
				}
				return true
			}
			require.False(t, c.RunUntil(testTimeout, func() bool { return getFreeBytes() <= 0 }), "the disk is full")
			require.True(t, outdated.isWaitingForSpace())
			outdated.setFreeBytes(smallDiskBytes)
			c.waitUntilApplied(outdated, index)
			require.False(t, outdated.isWaitingForSpace())
		})
	}
}

func TestOutdatedDatabaseIsDeletedOnlyOnceAQuorumHasItsEntries(t *testing.T) {
	c, outdated, other, index := startClusterWithOutdatedNode(t)
	getFreeBytes, oldDatabase := outdated.setFreeBytes(2<<20), outdated.getGroup().GetDatabase()
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		_, isQuery := message.(*raftgroup.DeletionQuery)
		return !isQuery || to != other.id
	}
	require.False(t, c.RunUntil(testTimeout, oldDatabase.IsRetired))
	c.Filter = nil
	c.waitUntil("the replica has caught up", func() bool {
		require.Positive(t, getFreeBytes())
		return outdated.getGroup() != nil && outdated.getGroup().GetAppliedIndex() >= index
	})
	require.True(t, slices.Equal(other.readState(t), outdated.readState(t)))
}

func TestFullNodeDeletesADatabaseOnlyIfTheLeadersIsSmaller(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	c.commitRandomBytes(leader, 1<<20)
	c.RunFor(5 * maintenanceInterval)
	oldDatabase := followers[0].getGroup().GetDatabase()
	require.NoError(t, oldDatabase.DB.Flush())
	followers[0].setFreeBytes(300 << 10)
	c.RunFor(2 * maintenanceInterval)
	c.commitEntry(leader, []byte("x"))
	require.False(t, c.RunUntil(testTimeout, oldDatabase.IsRetired))
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if reply, ok := message.(*snapshot.ChunkReply); ok {
			reply.TotalBytes /= 2
		}
		return true
	}
	c.waitUntil("the database is deleted", oldDatabase.IsRetired)
}

func TestSilentReplicaDoesNotCountAsFreeSpace(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	followers[0].setFreeBytes(1 << 20)
	c.RunFor(2 * maintenanceInterval)
	require.False(t, leader.getGroup().IsNearFull())
	c.isolateNode(followers[1])
	c.waitUntil("the group is near full", leader.getGroup().IsNearFull)
	require.LessOrEqual(t, leader.getGroup().GetFullestDisk().FreeBytes, int64(1<<20))
	followers[0].setFreeBytes(smallDiskBytes)
	c.waitUntil("the group has space", func() bool { return !leader.getGroup().IsNearFull() })
}

func TestFailedMeasurementDoesNotCountAsFreeSpace(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	node := c.nodes[0]
	node.getDiskUsage.Store(new(func() (vfs.DiskUsage, error) { return vfs.DiskUsage{}, errors.New("injected failure") }))
	c.waitUntil("the node is near full", node.host.IsNearFull)
	node.getDiskUsage.Store(new(func() (vfs.DiskUsage, error) { return vfs.DiskUsage{}, errors.ErrUnsupported }))
	c.waitUntil("the node has space", func() bool { return !node.host.IsNearFull() })
}

func TestGroupContinuesWithoutAReplicaThatIsOutOfSpace(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10})
	targetNode, others := c.waitForLeader(c.nodes)
	getFreeBytes := targetNode.setFreeBytes(640 << 10)
	leader, _ := c.waitForLeader(others)
	index := c.commitRandomBytes(leader, 2<<20)
	require.Positive(t, getFreeBytes())
	require.False(t, leader.getGroup().IsNearFull())
	targetNode.setFreeBytes(smallDiskBytes)
	c.waitUntilApplied(targetNode, index)
}

func TestLargeUncommittedTailDoesNotRetainTheLog(t *testing.T) {
	const maxLogBytes = 1 << 20
	for _, hasLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("has_leader=", hasLeader), func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{MaxLogBytes: maxLogBytes})
			targetNode, followers := c.waitForLeader(c.nodes)
			c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
				encoded, isRaft := message.(*raftgroup.RaftMessage)
				return hasLeader && (!isRaft || len(encoded.Entries) == 0)
			}
			c.proposeEntry(targetNode, make([]byte, maxLogBytes))
			index := c.proposeEntry(targetNode, make([]byte, maxLogBytes))
			for range 20 { // The records stand for the writes of other shards.
				targetNode.Run(func() { targetNode.host.SetValue("filler", make([]byte, maxLogBytes/4), nil) })
				c.RunFor(time.Second)
				require.Less(t, targetNode.getStore().GetLog().GetSize(), int64((raftstore.LaggingLogFactor+5)*maxLogBytes))
			}
			c.isolateNode(followers[1])
			c.waitUntilApplied(followers[0], index)
		})
	}
}

func TestReplicaThatIsOutOfSpaceReceivesNoBacklogThatExceedsItsSpace(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 30})
	leader, followers := c.waitForLeader(c.nodes)
	getFreeBytes := followers[0].setFreeBytes(400 << 10)
	c.RunFor(2 * maintenanceInterval)
	c.commitEntry(leader, []byte("withheld"))
	c.isolateNode(followers[1])
	c.commitEntry(leader, []byte("needs the replica"))

	c.Filter = nil
	c.RunFor(maintenanceInterval)
	c.commitRandomBytes(leader, 1<<20)
	c.isolateNode(followers[1])
	require.False(t, c.RunUntil(testTimeout, func() bool { return getFreeBytes() <= 0 }), "the disk is full")
}

func TestBacklogDoesNotTakeTheSpaceOfAReleasedBallast(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	followers[0].setFreeBytes(400 << 10)
	c.RunFor(2 * maintenanceInterval)
	index := c.commitRandomBytes(leader, 2<<20)
	getFreeBytes := followers[0].setFreeBytes(1400 << 10)
	require.False(t, c.RunUntil(testTimeout, func() bool { return getFreeBytes() < 1<<20 }))
	followers[0].setFreeBytes(smallDiskBytes)
	c.waitUntilApplied(followers[0], index)
}

func TestFollowerStoresNoMoreUnappliedEntriesThanItCanApply(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	getFreeBytes, budget := followers[0].setFreeBytes(2500<<10), followers[0].getGroup().GetApplyBudget()
	c.RunFor(2 * maintenanceInterval)
	require.True(t, budget.TryAcquireBytes(leader.Loop.Tuning.Replication.ApplyBytes, nil))
	initialBytes := getFreeBytes()
	c.commitEntry(leader, make([]byte, 2*leader.Loop.Tuning.Replication.SmallBatchBytes))
	c.commitRandomBytes(leader, 2<<20)
	require.Greater(t, getFreeBytes(), initialBytes*2/3)
}

func TestCatchUpDoesNotOutrunTheMeasurements(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 30})
	leader, followers := c.waitForLeader(c.nodes)
	getFreeBytes := followers[0].setFreeBytes(4 << 20)
	c.isolateNode(followers[0])
	c.commitRandomBytes(leader, 6<<20)
	c.Filter = nil
	require.False(t, c.RunUntil(testTimeout, func() bool { return getFreeBytes() <= 0 }), "the disk is full")
}

func TestLeaderDoesNotFloodAFollowerThatRefusesItsEntries(t *testing.T) {
	const backlogBytes = 2 << 20
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	followers[0].setFreeBytes(4 << 20)
	c.RunFor(2 * maintenanceInterval)
	followers[0].getStore().Space.UnmeasuredBytes += smallDiskBytes
	followers[0].getStore().Space.IsMeasuring = true
	index := c.commitRandomBytes(leader, backlogBytes)
	sentBytes := 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if encoded, isRaft := message.(*raftgroup.RaftMessage); isRaft {
			for _, entry := range encoded.Entries {
				sentBytes += len(entry.Data)
			}
		}
		require.Less(t, sentBytes, 15*backlogBytes)
		return true
	}
	c.RunFor(time.Second)
	require.Less(t, followers[0].getGroup().GetAppliedIndex(), index)
	c.Filter, followers[0].getStore().Space.IsMeasuring = nil, false
	followers[0].setFreeBytes(4 * smallDiskBytes)
	c.waitUntilApplied(followers[0], index)
}

func TestStalledReplicaDoesNotFillADiskThatIsNearFull(t *testing.T) {
	const maxLogBytes = 512 << 10
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: maxLogBytes})
	targetNode, _ := c.waitForLeader(c.nodes)
	c.isolateNode(targetNode)
	c.proposeEntry(targetNode, []byte("uncommitted"))
	getFreeBytes := targetNode.setFreeBytes(3 * maxLogBytes)
	for range 60 { // The records stand for the writes of other shards.
		targetNode.Run(func() { targetNode.host.SetValue("filler", make([]byte, maxLogBytes/16), nil) })
		c.RunFor(time.Second)
		require.Positive(t, getFreeBytes())
	}
}

func TestReplicaAbandonsACompactionThatDoesNotFit(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{NewPebbleOptions: func(domain.ShardID) *engine.Options {
		return &engine.Options{DisableAutomaticCompactions: true}
	}})
	leader, _ := c.waitForLeader(c.nodes)
	db := leader.getGroup().GetDatabase().DB
	for range 2 {
		c.commitRandomBytes(leader, 1<<20)
		require.NoError(t, db.Flush())
	}
	getFreeBytes := leader.setFreeBytes(1 << 20)
	require.ErrorIs(t, db.GetPebble().Compact(t.Context(), []byte{0}, []byte{0xff}, false), engine.ErrNoSpace)
	require.Positive(t, getFreeBytes())
}
