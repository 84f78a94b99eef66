package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func (n *testNode) getCommitDelay() time.Duration {
	return n.getGroup().GetHeader(wire.StatusOK).CommitDelay
}

func TestLeaderReportsTheAgeOfItsOldestProposal(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(2 * time.Second)
	for _, follower := range followers {
		follower.WorkStallRate = 1
	}
	c.RunFor(5 * time.Second)
	require.Zero(t, leader.getCommitDelay(), "the leader has no proposal")
	for second := range 10 {
		require.Equal(t, time.Duration(second)*time.Second, leader.getCommitDelay())
		c.proposeEntry(leader, []byte("stalled"))
		c.RunFor(time.Second)
	}
	for _, follower := range followers {
		require.Zero(t, follower.getCommitDelay())
		follower.WorkStallRate = 0
		follower.ResumeWork()
	}
	c.RunFor(2 * time.Second)
	require.Zero(t, leader.getCommitDelay())
}

func TestCommitDelayOfASlowGroupDoesNotFallBetweenItsCommits(t *testing.T) {
	const diskDelay = 3 * time.Second
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(2 * time.Second)
	for _, follower := range followers {
		follower.MinDiskDelay = diskDelay
	}
	c.commitEntry(leader, []byte("first"))
	for range 3 {
		c.RunFor(100 * time.Millisecond)
		c.proposeEntry(leader, []byte("next"))
		require.True(t, c.RunUntil(3*diskDelay, func() bool {
			require.GreaterOrEqual(t, leader.getCommitDelay(), diskDelay)
			return leader.getGroup().GetAppliedIndex() == leader.getGroup().GetLastIndex()
		}))
	}
	for _, follower := range followers {
		follower.MinDiskDelay = 0
	}
}
