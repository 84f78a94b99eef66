package raftgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestLeaderWithoutCoordinatorsTransfersOnlyToAFasterFollower(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	for _, node := range c.nodes {
		node.getGroup().SetCoordinatorLatency(func() time.Duration { return time.Second })
	}
	hasResigned := func() bool { return !leader.getGroup().IsLeader() }
	require.False(t, c.RunUntil(10*time.Second, hasResigned), "the followers are equally slow")
	followers[1].getGroup().SetCoordinatorLatency(nil)
	require.True(t, c.RunUntil(5*time.Second, hasResigned), "the leader stays")
	successor, _ := c.waitForLeader(followers)
	require.Equal(t, followers[1].id, successor.id)
}

func TestLeaderWithAStalledDiskTransfersOnlyToAHealthyQuorum(t *testing.T) {
	for _, test := range []struct {
		voterCount, stalledFollowerCount, isolatedFollowerCount int
		expectsTransfer                                         bool
	}{{3, 0, 0, true}, {3, 1, 0, false}, {3, 0, 1, false}, {3, 2, 0, false}, {5, 1, 0, true}, {5, 0, 1, true}, {5, 1, 1, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startCluster(t, test.voterCount, rafthost.Options{})
			leader, followers := c.waitForLeader(c.nodes)
			c.RunFor(time.Second)
			stalled, others := followers[:test.stalledFollowerCount], followers[test.stalledFollowerCount:]
			for _, node := range append([]*testNode{leader}, stalled...) {
				node.WorkStallRate = 1
				defer func() { node.WorkStallRate = 0; node.ResumeWork() }()
			}
			for _, node := range others[:test.isolatedFollowerCount] {
				c.isolateNode(node)
			}
			healthy, term := others[test.isolatedFollowerCount:], leader.getGroup().GetTerm()
			c.proposeEntry(leader, []byte("stalled"))
			require.Equal(t, test.expectsTransfer, c.RunUntil(raftgroup.MaxLeaderStallAge+time.Second, func() bool {
				return slices.ContainsFunc(followers, func(node *testNode) bool { return node.getGroup().GetTerm() > term })
			}))
			if test.expectsTransfer {
				successor, _ := c.waitForLeader(healthy)
				c.commitEntry(successor, []byte("next"))
				require.Equal(t, term+1, successor.getGroup().GetTerm())
			}
		})
	}
}

func TestLeaderWithAStalledDiskTransfersToRecoveredFollowers(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	for _, follower := range followers {
		follower.Loop.Tuning.Placement.MinRecoveryDelay, follower.WorkStallRate = time.Minute, 1
		c.commitEntry(leader, []byte("earlier"))
		c.RunFor(2 * raftgroup.StalledDiskLatency)
		follower.WorkStallRate = 0
		follower.ResumeWork()
	}
	leader.WorkStallRate = 1
	defer func() { leader.WorkStallRate = 0; leader.ResumeWork() }()
	c.proposeEntry(leader, []byte("stalled"))
	require.True(t, c.RunUntil(raftgroup.MaxLeaderStallAge+time.Second, func() bool { return slices.ContainsFunc(followers, (*testNode).isLeader) }))
	for _, follower := range followers {
		require.True(t, follower.getGroup().HasDiskPenalty())
	}
}

func TestLeaderTransfersAfterConsecutiveSlowWrites(t *testing.T) {
	for _, test := range []struct {
		diskDelay       time.Duration
		entryCount      int
		expectsTransfer bool
	}{{2 * time.Second, 8, true}, {4 * time.Second, 8, true}, {time.Second, 8, false}, {4 * time.Second, 1, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startCluster(t, 3, rafthost.Options{})
			leader, followers := c.waitForLeader(c.nodes)
			c.RunFor(time.Second)
			leader.MinDiskDelay = test.diskDelay
			for second := range 8 {
				if second < test.entryCount && leader.isLeader() {
					c.proposeEntry(leader, []byte("slow"))
				}
				if c.RunFor(time.Second); second+1 == test.entryCount {
					leader.MinDiskDelay = 0
				}
			}
			require.Equal(t, test.expectsTransfer, slices.ContainsFunc(followers, (*testNode).isLeader))
		})
	}
}

func TestSimilarlySlowDisksCauseNoTransfer(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, _ := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	for _, node := range c.nodes {
		node.MinDiskDelay = 5 * time.Second
		defer func() { node.MinDiskDelay = 0 }()
	}
	leader.MinDiskDelay = 7 * time.Second // The followers start new writes in every phase of the leader's.
	term := leader.getGroup().GetTerm()
	for range 60 {
		c.proposeEntry(leader, []byte("slow"))
		c.RunFor(time.Second)
		for _, node := range c.nodes {
			require.Equal(t, term, node.getGroup().GetTerm())
		}
	}
}
