package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

const busyTickInterval = 4 * time.Millisecond

// proposeEntries proposes one entry of entryBytes in each busyTickInterval, and returns the last index.
func (c *testCluster) proposeEntries(leader *testNode, duration time.Duration, entryBytes int) (index uint64) {
	for range duration / busyTickInterval {
		index = c.proposeEntry(leader, make([]byte, entryBytes))
		c.RunFor(busyTickInterval)
	}
	return index
}

func TestBusyLeaderPacesACatchUpUnlessCommitsWaitForIt(t *testing.T) {
	const entryBytes, outage = 20 << 10, 3 * time.Second
	for _, isNeeded := range []bool{false, true} {
		c := startCluster(t, 3, rafthost.Options{})
		leader, followers := c.waitForLeader(c.nodes)
		leader.Run(func() { leader.Loop.SetTickInterval(busyTickInterval) })
		returning := followers[0]
		c.isolateNode(returning)
		c.proposeEntries(leader, outage, entryBytes)
		c.Filter = nil
		index := c.proposeEntries(leader, outage/4, entryBytes)
		require.Less(t, returning.getGroup().GetAppliedIndex(), index*2/3)
		remainingTime := outage * 3 / 4
		if isNeeded {
			c.isolateNode(followers[1])
			remainingTime = 4 * raftgroup.TickInterval
		}
		index = c.proposeEntries(leader, remainingTime, entryBytes)
		require.Greater(t, returning.getGroup().GetAppliedIndex()+10, index, "isNeeded is %v", isNeeded)
	}
}

// setApplyPace makes node use *pace from now on.
func setApplyPace(node *testNode, pace *raftgroup.ApplyPace) {
	node.Run(func() {
		node.Loop.RunEvery(raftgroup.TickInterval, func() { node.getGroup().SetApplyPace(*pace) })
	})
}

func TestFollowerAppliesItsBacklogAtItsPace(t *testing.T) {
	const entryBytes = 8
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	paced, pace := followers[0], raftgroup.ApplyPaceSuspended
	paced.Loop.Tuning.Replication.BatchBytes = 10 * entryBytes
	setApplyPace(paced, &pace)
	c.RunFor(time.Second)
	initialIndex := paced.getGroup().GetAppliedIndex()
	backlogIndex := c.proposeEntries(leader, 8*time.Second, entryBytes)
	require.Equal(t, initialIndex, paced.getGroup().GetAppliedIndex())
	require.True(t, paced.getGroup().IsCatchingUp())

	pace = raftgroup.ApplyPaceReduced
	c.proposeEntries(leader, time.Second, entryBytes)
	require.InEpsilon(t, backlogIndex*2/3, paced.getGroup().GetAppliedIndex(), 0.2)
	c.proposeEntries(leader, time.Second, entryBytes)
	require.False(t, paced.getGroup().IsCatchingUp())
}

func TestFollowerWithABacklogIsTheLastToLead(t *testing.T) {
	for name, removeLeader := range map[string]func(*testCluster, *testNode){
		"election": (*testCluster).isolateNode,
		"transfer": func(_ *testCluster, leader *testNode) { leader.Run(func() { leader.getGroup().TransferLeadership(0) }) },
	} {
		for index := range 2 {
			c := startCluster(t, 3, rafthost.Options{})
			leader, followers := c.waitForLeader(c.nodes)
			suspended := followers[index]
			setApplyPace(suspended, new(raftgroup.ApplyPaceSuspended))
			c.proposeEntries(leader, time.Second, 8)
			c.RunFor(time.Second)
			removeLeader(c, leader)
			successor, _ := c.waitForLeader(followers)
			require.Equal(t, followers[1-index].id, successor.id, name)
		}
	}
}

func TestWinnerWithABacklogPassesItsLeadershipOn(t *testing.T) {
	const entryBytes = 8
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	lagging, current := followers[0], followers[1]
	setApplyPace(lagging, new(raftgroup.ApplyPaceSuspended))
	c.proposeEntries(leader, 8*time.Second, entryBytes)
	// The backlog takes 20 s, and only its replica has the last entry, so that the other follower cannot win.
	lagging.Loop.Tuning.Replication.BatchBytes, lagging.MinDiskDelay, lagging.MaxDiskDelay = entryBytes, 10*time.Millisecond, 10*time.Millisecond
	c.isolateNode(current)
	c.proposeEntries(leader, 10*busyTickInterval, entryBytes)
	c.isolateNode(leader)
	c.waitUntil("the replica with the backlog wins", func() bool { return lagging.getGroup().IsRaftLeader() })
	c.RunFor(time.Second)
	require.True(t, current.isLeader())
	require.True(t, lagging.getGroup().IsCatchingUp())
}

func TestSuspendedFollowerAppliesItsBacklogOnceItLeads(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	suspended := followers[0]
	setApplyPace(suspended, new(raftgroup.ApplyPaceSuspended))
	c.proposeEntries(leader, time.Second, 8)
	leader.Run(func() { leader.getGroup().TransferLeadership(suspended.id) })
	c.waitUntil("the suspended replica leads", suspended.isLeader)
}

func TestSuspendedFollowerAcceptsATransferAfterAMembershipChange(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	suspended := followers[0]
	setApplyPace(suspended, new(raftgroup.ApplyPaceSuspended))
	c.proposeEntries(leader, time.Second, 8)
	laterIndex := c.commitMembershipChange(leader, domain.NewReplicaID(1, 4), raftpb.ConfChangeAddLearnerNode)
	c.RunFor(time.Second)
	require.Less(t, suspended.getGroup().GetAppliedIndex(), laterIndex)
	leader.Run(func() { leader.getGroup().TransferLeadership(suspended.id) })
	c.waitUntil("the suspended replica leads", suspended.isLeader)
}

func TestSuspendedFollowerInstallsASnapshot(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 1 << 10, SnapshotChunkBytes: 64 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	suspended := followers[0]
	setApplyPace(suspended, new(raftgroup.ApplyPaceSuspended))
	c.proposeEntries(leader, time.Second, 8)
	// With its heartbeats, the follower keeps its leader and so its pace.
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != suspended.id || !hasRaftType(message, raftpb.MsgApp)
	}
	c.commitRandomBytes(leader, 1<<20)
	c.RunFor(5 * maintenanceInterval)
	c.Filter = nil
	c.waitUntil("the snapshot is installed", func() bool { return suspended.getGeneration() > 0 })
}
