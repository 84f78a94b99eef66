package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestDeposedLeaderGetsNoConfirmation(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	deposed, others := c.waitForLeader(c.nodes)
	confirmationCount := 0
	requestConfirmation := func() { deposed.getGroup().Confirm(func() { confirmationCount++ }) }
	deposed.Run(requestConfirmation)
	c.waitUntil("the leader is confirmed", func() bool { return confirmationCount == 1 })

	c.isolateNode(deposed)
	c.waitForLeader(others)
	// Confirmations pass again, but no Raft message reveals the new term.
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		_, isConfirmation := message.(*raftgroup.ConfirmMessage)
		return isConfirmation || (from != deposed.id && to != deposed.id)
	}
	require.True(t, deposed.isLeader(), "the deposed leader must not have stepped down yet")
	deposed.Run(requestConfirmation)
	c.RunFor(5 * time.Second)
	require.Equal(t, 1, confirmationCount)
	require.False(t, deposed.isLeader())
}

func TestCommittedEntrySurvivesPowerLossOfAllNodes(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	index := c.commitEntry(leader, []byte("saved"))
	leader.Crash()
	for _, node := range followers {
		require.NoError(t, c.restartNode(node, node.copyDisk()))
	}
	successor, _ := c.waitForLeader(followers)
	entries, err := successor.getStore().GetLog().GetEntries(successor.getGroup().ID, index, index+1, 1<<10)
	require.NoError(t, err)
	require.Equal(t, "saved", string(entries[0].Data))
}

func TestOlderReconfigurationIsIgnored(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	group := leader.getGroup()
	reconfigure := func(version uint64, voters ...domain.ReplicaID) (isComplete bool) {
		leader.Run(func() {
			isComplete = group.Reconfigure(&wire.ReconfigureRequest{Version: version, Voters: voters})
		})
		c.RunFor(time.Second)
		return isComplete
	}
	remaining := []domain.ReplicaID{group.ID, followers[0].getGroup().ID}
	require.False(t, reconfigure(5, remaining...), "removal")
	require.False(t, reconfigure(5, remaining...), "barrier")
	require.True(t, reconfigure(5, remaining...))
	require.False(t, reconfigure(4, c.founders...))
	require.ElementsMatch(t, remaining, group.GetAppliedState().ListMembers())
}

// The writes during each snapshot exceed the log that is kept for a follower that merely lags.
func TestFollowerCatchesUpFromASlowSnapshotUnderLoad(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{MaxLogBytes: 4 << 10, SnapshotBytesPerSecond: 100 << 10, SnapshotChunkBytes: 16 << 10})
	leader, followers := c.waitForLeader(c.nodes)
	writeFor := func(duration time.Duration) (lastIndex uint64) {
		for range duration / (50 * time.Millisecond) {
			lastIndex = c.commitEntry(leader, make([]byte, 1<<10))
			c.RunFor(50 * time.Millisecond)
		}
		return lastIndex
	}
	c.isolateNode(followers[0])
	writeFor(20 * time.Second)
	c.Filter = nil
	lastIndex := writeFor(20 * time.Second)
	group := followers[0].getGroup()
	require.Equal(t, lastIndex, group.GetAppliedIndex())
	require.EqualValues(t, 1, group.GetDatabase().Record.Generation, "number of snapshots")
	base, _ := leader.getStore().GetLog().GetBounds(leader.getGroup().ID)
	require.Less(t, lastIndex-base.Index, uint64(100), "entries in the log after the catch-up")
}

func TestFollowerAnswersALeaderRequestAfterAnElectionOrTheTimeout(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	client, group := c.StartNode(9), leader.getGroup()
	term := group.GetTerm()
	askForLeader := func(node domain.NodeID, minTerm uint64) (header wire.Header, duration time.Duration) {
		startTime := c.GetTime()
		client.Run(func() {
			request := &wire.LeaderRequest{Target: wire.Target{Shard: group.Shard}, MinTerm: minTerm}
			client.Loop.Call(node, request, time.Minute, func(reply wire.Message, _ error) { header = reply.(*wire.Refusal).Header })
		})
		c.waitUntil("the request is answered", func() bool { return header.Leader != 0 })
		return header, c.GetTime() - startTime
	}
	for node, minTerm := range []uint64{0, term} {
		_, duration := askForLeader(followers[node].id, minTerm)
		require.Less(t, duration, raftgroup.TickInterval, "a follower that knows a leader of MinTerm %d", minTerm)
	}
	_, duration := askForLeader(leader.id, term+1)
	require.Less(t, duration, raftgroup.TickInterval, "the leader")
	header, duration := askForLeader(followers[0].id, term+1)
	require.Equal(t, leader.id, header.Leader)
	require.GreaterOrEqual(t, duration, wire.LeaderWaitTimeout)

	c.Schedule(raftgroup.TickInterval, func() { leader.Run(func() { group.TransferLeadership(followers[1].id) }) })
	header, duration = askForLeader(followers[0].id, term+1)
	require.Equal(t, followers[1].id, header.Leader)
	require.Less(t, duration, 2*raftgroup.TickInterval)
}

func TestStoppedReplicaAnswersItsLeaderRequests(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	_, followers := c.waitForLeader(c.nodes)
	client, group, isAnswered := c.StartNode(9), followers[0].getGroup(), false
	client.Run(func() {
		request := &wire.LeaderRequest{Target: wire.Target{Shard: group.Shard}, MinTerm: group.GetTerm() + 1}
		client.Loop.Call(followers[0].id, request, time.Minute, func(_ wire.Message, err error) { isAnswered = err == nil })
	})
	c.RunFor(raftgroup.TickInterval)
	require.False(t, isAnswered)
	followers[0].Run(group.Stop)
	c.RunFor(raftgroup.TickInterval)
	require.True(t, isAnswered)
}

func TestProposeDoesNotRetainData(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, _ := c.waitForLeader(c.nodes)
	data := []byte("saved")
	index := c.proposeEntry(leader, data)
	clear(data)
	c.waitUntilApplied(leader, index)
	entries, err := leader.getStore().GetLog().GetEntries(leader.getGroup().ID, index, index+1, 1<<10)
	require.NoError(t, err)
	require.Equal(t, "saved", string(entries[0].Data))
}
