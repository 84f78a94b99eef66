package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func hasRaftType(message wire.Message, types ...raftpb.MessageType) bool {
	encoded, isRaft := message.(*raftgroup.RaftMessage)
	return isRaft && slices.Contains(types, raftpb.MessageType(encoded.Type))
}

// forceCampaign makes candidate campaign without a pre-vote, as a leadership transfer from leader does.
func forceCampaign(candidate, leader *testNode) {
	group := candidate.getGroup()
	candidate.Run(func() {
		group.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader.getGroup().ID)), Term: new(group.GetTerm())})
	})
}

func (c *testCluster) restartAfterPowerLoss(node *testNode) {
	require.NoError(c.t, c.restartNode(node, node.copyDisk()))
	c.waitUntil("the replica has started", func() bool { return node.getGroup() != nil })
}

// requireEntryOnNodes waits until nodes have committed a new entry, and checks their logs at index.
func (c *testCluster) requireEntryOnNodes(nodes []*testNode, index uint64, expected string) {
	c.t.Helper()
	c.RunFor(3 * time.Second)
	leader, _ := c.waitForLeader(nodes)
	lastIndex := c.commitEntry(leader, []byte("last"))
	for _, node := range nodes {
		c.waitUntilApplied(node, lastIndex)
		entries, err := node.getStore().GetLog().GetEntries(node.getGroup().ID, index, index+1, 0)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, string(entries[0].Data), "entry %d on node %d", index, node.id)
	}
}

// If the candidate led its term both before and after the crash, its first leadership would leave the old
// leader with the longest log of that term, without the entries that the second one commits.
func TestCandidateWithStalledDiskLeadsItsTermOnce(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	oldLeader, followers := c.waitForLeader(c.nodes)
	candidate, lagging := followers[0], followers[1]
	c.RunFor(time.Second)
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		return to != lagging.id || !hasRaftType(message, raftpb.MsgApp)
	}
	candidate.WorkStallRate = 1
	for range 10 {
		c.proposeEntry(oldLeader, []byte("uncommitted"))
	}
	c.RunFor(10 * time.Millisecond)
	forceCampaign(candidate, oldLeader)
	c.RunFor(50 * time.Millisecond)

	c.isolateNode(oldLeader)
	c.restartAfterPowerLoss(candidate)
	forceCampaign(candidate, oldLeader)
	c.waitUntil("the restarted candidate leads", candidate.isLeader)
	index := c.commitEntry(candidate, []byte("acknowledged"))
	candidate.Crash()
	c.Filter = nil
	c.requireEntryOnNodes([]*testNode{oldLeader, lagging}, index, "acknowledged")
}

// A vote names only its term. One that was granted for entries that the candidate then lost in a crash
// must not count in a second campaign for that term.
func TestDelayedVoteDoesNotElectCandidateThatLostEntries(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	oldLeader, followers := c.waitForLeader(c.nodes)
	candidate := followers[0]
	c.RunFor(time.Second)
	candidate.WorkStallRate = 1
	index := c.commitEntry(oldLeader, []byte("acknowledged"))
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if hasRaftType(message, raftpb.MsgVoteResp) {
			return 100 * time.Millisecond
		}
		return 0
	}
	forceCampaign(candidate, oldLeader)
	c.RunFor(10 * time.Millisecond)

	c.restartAfterPowerLoss(candidate)
	forceCampaign(candidate, oldLeader)
	require.False(t, c.RunUntil(120*time.Millisecond, func() bool { return candidate.getGroup().IsRaftLeader() }), "the candidate leads without entry %d", index)
	c.requireEntryOnNodes(c.nodes, index, "acknowledged")
}

// The candidate and the voter write one after the other, and the campaign must last for both writes.
// journal/protocol-review-4.md derives the bounds.
func TestElectionsSucceedWhenAllDisksAreSlow(t *testing.T) {
	for maxDelay, maxTermCount := range map[time.Duration]uint64{20 * time.Millisecond: 61, 200 * time.Millisecond: 63, time.Second: 85, 5 * time.Second: 153} {
		t.Run(maxDelay.String(), func(t *testing.T) {
			const electionCount = 60
			c := startCluster(t, 3, rafthost.Options{})
			var termCount uint64
			var duration time.Duration
			for range electionCount {
				c.RunFor(2 * raftgroup.VoteBackoffLifetime)
				leader, followers := c.waitForLeader(c.nodes)
				term, startTime := leader.getGroup().GetTerm(), c.GetTime()
				followers[0].MaxDiskDelay, followers[1].MaxDiskDelay = maxDelay, maxDelay
				leader.Crash()
				require.True(t, c.RunUntil(5*time.Minute, func() bool { return slices.ContainsFunc(followers, (*testNode).isLeader) }))
				termCount += followers[0].getGroup().GetTerm() - term
				duration += c.GetTime() - startTime
				followers[0].MaxDiskDelay, followers[1].MaxDiskDelay = 0, 0
				c.restartAfterPowerLoss(leader)
			}
			t.Logf("%d terms, mean failover %v", termCount, duration/electionCount)
			require.LessOrEqual(t, termCount, maxTermCount)
		})
	}
}
