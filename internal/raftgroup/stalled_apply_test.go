package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestReplicaThatCannotApplyWinsNoElection(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, 3, rafthost.Options{})
		leader, followers := c.waitForLeader(c.nodes)
		c.RunFor(time.Second)
		stalled := followers[index]
		stalled.getGroup().StallApply()
		c.RunFor(3 * time.Second)
		c.isolateNode(leader)
		c.waitUntil("the other follower leads", func() bool {
			require.False(t, stalled.getGroup().IsRaftLeader())
			return followers[1-index].isLeader()
		})
	}
}

func TestWinnerThatCannotApplyPassesItsLeadershipOn(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	stalled := followers[0]
	stalled.getGroup().StallApply()
	leader.Run(func() { leader.getGroup().TransferLeadership(stalled.id) })
	c.waitUntil("the stalled replica wins", func() bool { return stalled.getGroup().IsRaftLeader() && !leader.isLeader() })
	c.waitForLeader(c.nodes)
}

func TestWinnerThatWaitsForTheApplyBudgetPassesItsLeadershipOn(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	waiting := followers[0]
	budget := waiting.getGroup().GetApplyBudget()
	require.True(t, budget.TryAcquireBytes(leader.Loop.Tuning.Replication.ApplyBytes, nil)) // The stalled batches of other groups hold it.
	c.commitEntry(leader, make([]byte, 2*leader.Loop.Tuning.Replication.SmallBatchBytes))
	leader.Run(func() { leader.getGroup().TransferLeadership(waiting.id) })
	c.waitUntil("the waiting replica wins", func() bool { return waiting.getGroup().IsRaftLeader() && !leader.isLeader() })
	c.waitForLeader(c.nodes)
}
