package raftgroup_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

const alteredKey = "0000000005"

func (n *testNode) alterState(t *testing.T, value string) {
	db := n.getGroup().GetDatabase().DB
	require.NoError(t, db.Set([]byte(alteredKey), []byte(value)))
	require.NoError(t, db.Flush())
}

func TestEqualReplicasMatchDuringWrites(t *testing.T) {
	c, leader, _ := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	for range 1000 {
		c.proposeEntry(leader, []byte("first"))
		c.proposeEntry(leader, []byte("second"))
		leader.Run(leader.getGroup().RequestComparison)
		c.proposeEntry(leader, []byte("third"))
		c.RunFor(5 * time.Millisecond)
	}
	for _, node := range c.nodes {
		require.Greater(t, node.host.GetStatistics().Scrub.ComparisonCount, uint64(3))
		require.Empty(t, node.host.ListAlarms())
	}
}

func TestComparisonIncludesAReplicaThatIsApplyingItsIndex(t *testing.T) {
	c, leader, _ := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	c.proposeEntry(leader, []byte("entry"))
	c.waitUntil("the apply starts", func() bool { return leader.getGroup().IsApplying() })
	leader.Run(leader.getGroup().RequestComparison)
	c.waitUntil("the checksum matches", func() bool { return leader.host.GetStatistics().Scrub.ComparisonCount == 1 })
}

func TestDivergedMinorityIsRebuilt(t *testing.T) {
	for index, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
			targetNode := []*testNode{leader, followers[0]}[index]
			targetNode.alterState(t, "wrong")
			c.requireRepaired(targetNode, cluster.AlarmDiverged, c.nodes...)
			require.NotContains(t, targetNode.readState(t), alteredKey+"=wrong")
			targetNode.findFile(t, raftstore.DivergedPrefix+"1", "*.sst")
		})
	}
}

func TestNodesThatAreLowOnSpaceAreCompared(t *testing.T) {
	c, _, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	for _, node := range c.nodes {
		node.setFreeBytes(1800 << 10)
		c.waitUntil("the node is near full", node.host.IsNearFull)
	}
	followers[0].alterState(t, "wrong")
	c.waitUntil("the divergence is found", func() bool { return followers[0].hasAlarm(cluster.AlarmDiverged, true) })
}

func TestComparisonEndsIfADiskThatIsLowOnSpaceFills(t *testing.T) {
	c, leader, _ := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	c.commitRandomBytes(leader, 1<<20)
	leader.setFreeBytes(2500 << 10)
	c.waitUntil("the node is low on space", leader.host.IsLowOnSpace)
	leader.host.GetGroupSet().GetScrubber().ReadBudget.Refill(leader.Loop.GetTime(), integrity.ScrubBytesPerSecond)
	leader.host.GetGroupSet().GetScrubber().ReadBudget.Take(2 * integrity.ScrubBytesPerSecond) // The second step waits.
	leader.Run(leader.getGroup().RequestComparison)
	c.RunFor(time.Second)
	comparison := leader.getGroup().GetComparer()
	require.True(t, comparison.IsComparing())
	leader.setFreeBytes(1500 << 10)
	c.waitUntil("the comparison has ended", func() bool { return !comparison.IsComparing() })
	require.Empty(t, comparison.GetChecksum())
}

func TestDivergedReplicaStaysStoppedAfterARestart(t *testing.T) {
	c, _, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	targetNode := followers[0]
	targetNode.alterState(t, "wrong")
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isChunk := message.(*snapshot.ChunkReply)
		return !isChunk
	}
	c.waitUntil("the divergence is found", func() bool { return targetNode.hasAlarm(cluster.AlarmDiverged, false) })
	c.RunFor(100 * time.Millisecond)
	c.options.ScrubInterval = noScrub
	require.NoError(t, c.restartNode(targetNode, targetNode.copyDisk()))
	c.RunFor(3 * time.Second)
	require.NotZero(t, targetNode.host.GetDisk())
	require.Nil(t, targetNode.getGroup())
	c.Filter = nil
	c.requireRepaired(targetNode, cluster.AlarmDamaged, c.nodes...)
}

func TestDivergenceWithoutAMajorityOnlyRaisesAnAlarm(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	targetNode := followers[0]
	c.isolateNode(followers[1])
	targetNode.alterState(t, "wrong")
	c.RunFor(2 * testTimeout)
	for _, node := range []*testNode{leader, targetNode} {
		require.True(t, node.hasAlarm(cluster.AlarmNoMajority, false))
		require.Zero(t, node.getGroup().GetDatabase().Record.Generation)
	}
	c.Filter = nil
	c.requireRepaired(targetNode, cluster.AlarmDiverged, c.nodes...)
	require.True(t, leader.hasAlarm(cluster.AlarmNoMajority, true))
}

func TestEachDivergedDatabaseIsKeptWithItsUnflushedRecords(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	targetNode, names := followers[0], []string{raftstore.DivergedPrefix + "1", raftstore.DivergedPrefix + "1-2"}
	for _, name := range names {
		diverged := targetNode.getGroup().GetDatabase()
		require.NoError(t, diverged.DB.Set([]byte(alteredKey), []byte(name)))
		leader.Run(leader.getGroup().RequestComparison)
		c.waitUntil("the replica is rebuilt", func() bool { return targetNode.getGroup() != nil && targetNode.getGroup().GetDatabase() != diverged })
		c.RunFor(2 * integrity.ChecksumPollInterval)
	}
	for _, name := range names {
		options := mvcc.NewPebbleOptions(nil)
		options.FS, options.ReadOnly, options.DisableWAL = targetNode.copyDisk(), true, true
		db, err := pebble.Open(targetNode.getStore().Files.GetStorePath(name), options)
		require.NoError(t, err)
		value, closer, err := db.Get([]byte(alteredKey))
		require.NoError(t, err)
		require.Equal(t, name, string(value))
		require.NoError(t, errors.Join(closer.Close(), db.Close()))
	}
}

func TestCopyVotesOnceItHasBeenCompared(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	for _, targetNode := range followers {
		targetNode.alterState(t, "wrong")
		leader.Run(leader.getGroup().RequestComparison)
		c.requireRepaired(targetNode, cluster.AlarmDiverged, c.nodes...)
	}
}

func TestDisputedGroupReplacesAVoterOnlyForARepair(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: time.Second})
	leader.alterState(t, "wrong")
	followers[0].alterState(t, "other")
	c.waitUntil("the leader is disputed", leader.getGroup().IsDisputed)
	requestReplacement := func() (learnerCount int) {
		g := leader.getGroup()
		request := &wire.ReconfigureRequest{Voters: []domain.ReplicaID{g.ID, followers[0].getGroup().ID, domain.NewReplicaID(2, 4)}, Version: 1}
		leader.Run(func() { g.Reconfigure(request) })
		c.RunFor(time.Second)
		return len(g.GetAppliedState().Learners)
	}
	require.Zero(t, requestReplacement())
	c.isolateNode(followers[1])
	c.RunFor(2 * raftgroup.LeaderTimeout)
	require.Equal(t, 1, requestReplacement())
}

func TestDisputeLastsAcrossRestartsUntilAComparisonEndsIt(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	targetNode := followers[1]
	for _, isDisputed := range []bool{true, false} {
		for index, node := range c.nodes {
			node.alterState(t, map[bool]string{true: strconv.Itoa(index), false: "equal"}[isDisputed])
		}
		leader.Run(leader.getGroup().RequestComparison)
		c.RunFor(2 * integrity.ChecksumPollInterval)
		require.Equal(t, isDisputed, targetNode.getGroup().IsDisputed())
		require.NoError(t, c.restartNode(targetNode, targetNode.copyDisk()))
		c.RunFor(3 * time.Second)
		require.Equal(t, isDisputed, targetNode.getGroup().IsDisputed())
	}
}

func TestCopyOfADisputedReplicaIsDisputedFromItsStart(t *testing.T) {
	c, leader, followers := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	copied := followers[1]
	c.isolateNode(copied)
	leader.alterState(t, "wrong")
	leader.Run(leader.getGroup().RequestComparison)
	c.waitUntil("the leader is disputed", leader.getGroup().IsDisputed)
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		_, isComparison := message.(*integrity.ChecksumRequest)
		return !isComparison
	}
	disk := copied.copyDisk()
	require.NoError(t, disk.RemoveAll(copied.getStore().Files.GetStorePath(copied.getGroup().GetDatabase().Record.GetDirectoryName())))
	for range 2 {
		require.NoError(t, c.restartNode(copied, disk))
		c.waitUntilApplied(copied, leader.getGroup().GetAppliedIndex())
		require.True(t, copied.getGroup().IsDisputed())
		disk = copied.copyDisk()
	}
}

func TestComparisonYieldsToScansAndFinishes(t *testing.T) {
	c, leader, _ := startFilledCluster(t, 3, rafthost.Options{ScrubInterval: noScrub})
	c.commitRandomBytes(leader, 2<<20)
	comparer, scrubber := leader.getGroup().GetComparer(), leader.host.GetGroupSet().GetScrubber()
	measureChecksumTime := func(scanBytesPerSecond int) (elapsed time.Duration) {
		const stepDuration = 10 * time.Millisecond
		leader.Run(leader.getGroup().RequestComparison)
		for ; comparer.GetChecksum() == "" && elapsed < time.Minute; elapsed += stepDuration {
			scrubber.RecordScan(int(float64(scanBytesPerSecond) * stepDuration.Seconds()))
			c.RunFor(stepDuration)
		}
		c.RunFor(5 * time.Second)
		return elapsed
	}
	idleTime := measureChecksumTime(0)
	require.Less(t, measureChecksumTime(integrity.ScrubBytesPerSecond/10), idleTime*3/2)
	stormTime := measureChecksumTime(100 * integrity.ScrubBytesPerSecond)
	require.Greater(t, stormTime, 3*idleTime)
	require.Less(t, stormTime, 5*idleTime)
}
