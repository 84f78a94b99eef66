package raftgroup_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// startClusterWithLaggingNode returns an isolated follower that needs a snapshot of about 40 chunks to reach index.
func startClusterWithLaggingNode(t *testing.T) (c *testCluster, lagging *testNode, index uint64) {
	c = startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 1})
	leader, followers := c.waitForLeader(c.nodes)
	c.isolateNode(followers[0])
	for range 40 {
		index = c.commitEntry(leader, make([]byte, 16<<10))
	}
	c.RunFor(5 * maintenanceInterval)
	return c, followers[0], index
}

// The group may need that follower for its majority.
func TestLostChunksDelayASnapshotOnlyBriefly(t *testing.T) {
	c, lagging, index := startClusterWithLaggingNode(t)
	replyCount := 0
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if _, isChunk := message.(*snapshot.ChunkReply); isChunk {
			replyCount++
			return replyCount%6 != 0
		}
		return true
	}
	c.waitUntilApplied(lagging, index)
	require.Greater(t, replyCount, 40)
}

func TestSnapshotSurvivesChunksThatSuddenlyTakeSeconds(t *testing.T) {
	c, lagging, index := startClusterWithLaggingNode(t)
	replyCount := 0
	c.Filter = nil
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isChunk := message.(*snapshot.ChunkReply); isChunk {
			if replyCount++; replyCount > 35 {
				return 7 * time.Second
			}
		}
		return 0
	}
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return lagging.getGroup().GetAppliedIndex() >= index }))
	require.Greater(t, replyCount, 40)
}

func TestSnapshotSurvivesAWriteThatOutlastsTheTransferTimeout(t *testing.T) {
	c, lagging, index := startClusterWithLaggingNode(t)
	chunkCount, transfers := 0, map[uint64]bool{}
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*snapshot.ChunkRequest); ok && len(request.Cursor) > 0 {
			if chunkCount, transfers[request.Transfer] = chunkCount+1, true; chunkCount == 10 {
				lagging.WorkStallRate = 1
			}
		}
		return true
	}
	c.waitUntil("the disk stalls", func() bool { return lagging.WorkStallRate > 0 })
	c.RunFor(2 * snapshot.TransferTimeout)
	lagging.WorkStallRate = 0
	lagging.ResumeWork()
	c.waitUntilApplied(lagging, index)
	require.Len(t, transfers, 1)
}

func TestSnapshotConvergesIfItsWritesExceedAQuarterOfTheFreeSpace(t *testing.T) {
	require.NoError(t, checkSnapshotConverges(t, 8<<20))
}

func TestSnapshotConvergesIfItsWritesExceedTheFreeSpace(t *testing.T) {
	require.NoError(t, checkSnapshotConverges(t, 4<<20))
}

func checkSnapshotConverges(t *testing.T, leaderFreeBytes int64) error {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 16 << 10, SnapshotBytesPerSecond: 100 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	c.isolateNode(followers[0])
	c.commitRandomBytes(leader, 1<<20)
	c.RunFor(5 * maintenanceInterval)
	leader.setFreeBytes(leaderFreeBytes)
	c.Filter = nil
	var index uint64
	for range 400 { // A snapshot takes 10 s, in which other shards write 4 MiB to the log.
		leader.Run(func() { leader.host.SetValue("filler", make([]byte, 20<<10), nil) })
		index = c.commitEntry(leader, []byte("x"))
		c.RunFor(raftgroup.TickInterval)
	}
	if appliedIndex := followers[0].getGroup().GetAppliedIndex(); appliedIndex+5 < index {
		return fmt.Errorf("the follower at index %d has not caught up with index %d", appliedIndex, index)
	}
	return nil
}

// startRepeatedSnapshot returns a follower whose snapshot takes 10 s, and a leader that has space for about 3 s of writeEntries.
func startRepeatedSnapshot(t *testing.T) (c *testCluster, leader, follower *testNode, writeEntries func(time.Duration) (delayCount int)) {
	c = startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 16 << 10, SnapshotBytesPerSecond: 100 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	c.isolateNode(followers[0])
	c.commitRandomBytes(leader, 1<<20)
	c.RunFor(5 * maintenanceInterval)
	getFreeBytes := leader.setFreeBytes(4 << 20)
	c.Filter = nil
	return c, leader, followers[0], func(duration time.Duration) (delayCount int) {
		for range duration / raftgroup.TickInterval {
			if leader.getGroup().ShouldDelayWrites(false) {
				delayCount++
			} else {
				c.commitEntry(leader, append([]byte(unstoredEntryPrefix), make([]byte, 32<<10)...))
			}
			c.RunFor(raftgroup.TickInterval)
			require.Positive(t, getFreeBytes())
		}
		return delayCount
	}
}

func TestLeaderDelaysItsOwnWritesUntilARepeatedSnapshotConverges(t *testing.T) {
	c, leader, follower, writeEntries := startRepeatedSnapshot(t)
	require.Positive(t, writeEntries(25*time.Second))
	require.Greater(t, follower.getGroup().GetAppliedIndex()+5, leader.getGroup().GetAppliedIndex())
	require.Zero(t, writeEntries(2*time.Second))
	c.RunFor(raftgroup.TickInterval)
	require.Equal(t, leader.readState(t), follower.readState(t))
	_, err := leader.disk.Stat(leader.getGroup().GetRetainedLog().Path)
	require.ErrorIs(t, err, os.ErrNotExist)
}

// The file stands for the output of a slow compaction.
func TestSnapshotConvergesAfterAnotherFileHasTakenTheSpaceOfItsLog(t *testing.T) {
	const filePath = testDirectory + "/output"
	c, leader, follower, writeEntries := startRepeatedSnapshot(t)
	retained := leader.getGroup().GetRetainedLog()
	for retained.GetSize() < 800<<10 {
		writeEntries(raftgroup.TickInterval)
		require.Less(t, c.GetTime(), time.Minute)
	}
	require.NoError(t, world.EditFile(leader.disk, filePath, func([]byte) []byte { return make([]byte, 1500<<10) }))
	writeEntries(2 * maintenanceInterval)
	require.False(t, retained.HasCopy(), "the log stays in the reserve of the disk")
	require.NoError(t, leader.disk.Remove(filePath))
	writeEntries(25 * time.Second)
	require.Greater(t, follower.getGroup().GetAppliedIndex()+5, leader.getGroup().GetAppliedIndex())
}

func TestStalledSnapshotDelaysNoWrites(t *testing.T) {
	c, leader, follower, writeEntries := startRepeatedSnapshot(t)
	for writeEntries(time.Second) == 0 {
		require.Less(t, c.GetTime(), time.Minute)
	}
	follower.WorkStallRate = 1
	writeEntries(snapshot.TransferTimeout + snapshot.KeepaliveInterval + 2*maintenanceInterval)
	require.Zero(t, writeEntries(5*time.Second))
	require.False(t, leader.getGroup().GetRetainedLog().HasCopy())
}

func TestBackgroundWorkCostsNoFurtherSnapshot(t *testing.T) {
	c, leader, _, _ := startRepeatedSnapshot(t)
	transfers := map[uint64]bool{}
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		if request, ok := message.(*snapshot.ChunkRequest); ok && len(request.Cursor) > 0 {
			transfers[request.Transfer] = true
		}
		return true
	}
	for range 30 * time.Second / raftgroup.TickInterval {
		if !leader.getGroup().ShouldDelayBackgroundWork() {
			c.commitEntry(leader, append([]byte(unstoredEntryPrefix), make([]byte, 32<<10)...))
		}
		c.RunFor(raftgroup.TickInterval)
	}
	require.LessOrEqual(t, len(transfers), 2)
}
