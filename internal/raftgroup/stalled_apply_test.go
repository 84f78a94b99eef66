package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallApply stands for a batch that never ends.
func (n *testNode) stallApply() {
	applier := &n.getGroup().applier
	applier.isApplying, applier.applyTime = true, n.Loop.GetTime()
}

func TestReplicaThatCannotApplyWinsNoElection(t *testing.T) {
	for index := range 2 {
		c := startCluster(t, 3, Options{})
		leader, followers := c.waitForLeader(c.nodes)
		c.RunFor(time.Second)
		stalled := followers[index]
		stalled.stallApply()
		c.RunFor(3 * time.Second)
		c.isolateNode(leader)
		c.waitUntil("the other follower leads", func() bool {
			require.False(t, stalled.getGroup().isRaftLeader)
			return followers[1-index].isLeader()
		})
	}
}

func TestWinnerThatCannotApplyPassesItsLeadershipOn(t *testing.T) {
	c := startCluster(t, 3, Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	stalled := followers[0]
	stalled.stallApply()
	leader.Run(func() { leader.getGroup().transferrer.transferLeadership(stalled.id) })
	c.waitUntil("the stalled replica wins", func() bool { return stalled.getGroup().isRaftLeader && !leader.isLeader() })
	c.waitForLeader(c.nodes)
}

func TestWinnerThatWaitsForTheApplyBudgetPassesItsLeadershipOn(t *testing.T) {
	c := startCluster(t, 3, Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	waiting := followers[0]
	budget := waiting.getGroup().applier.budget
	require.True(t, budget.TryAcquireBytes(leader.Loop.Tuning.Replication.ApplyBytes, nil)) // The stalled batches of other groups hold it.
	c.commitEntry(leader, make([]byte, 2*leader.Loop.Tuning.Replication.SmallBatchBytes))
	leader.Run(func() { leader.getGroup().transferrer.transferLeadership(waiting.id) })
	c.waitUntil("the waiting replica wins", func() bool { return waiting.getGroup().isRaftLeader && !leader.isLeader() })
	c.waitForLeader(c.nodes)
}
