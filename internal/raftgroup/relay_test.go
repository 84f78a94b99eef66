package raftgroup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

// The leader has direct links to a majority of the nodes, so it keeps its term. One of those has lost its replica.
func TestLeaderThatCommitsThroughARelayGetsConfirmations(t *testing.T) {
	c := startCluster(t, 5, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	stopped, relay, cutNodes := followers[0], followers[1], []domain.NodeID{followers[2].id, followers[3].id}
	stopped.Run(stopped.getGroup().Stop)
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return (from != leader.id || !slices.Contains(cutNodes, to)) && (to != leader.id || !slices.Contains(cutNodes, from))
	}
	selectRelay := func(from, to *testNode) {
		from.Run(func() {
			from.Loop.GetPeer(to.id).Relay = relay.id
			from.Loop.SetRelayed(to.id, true)
			from.Loop.DeliverDisconnect(to.id)
		})
	}
	for _, follower := range followers[2:] {
		selectRelay(leader, follower)
		selectRelay(follower, leader)
	}
	c.RunFor(5 * time.Second)
	c.commitEntry(leader, []byte("relayed"))

	isConfirmed := false
	leader.Run(func() { leader.getGroup().Confirm(func() { isConfirmed = true }) })
	c.waitUntil("the leadership is confirmed", func() bool { return isConfirmed })
}

// The leader's link to one follower is cut, and that to the other is slow. All three have a fast relay.
func TestLeaderThatNeedsItsRelaysIsReplaced(t *testing.T) {
	for name, isTransferred := range map[string]bool{"by itself": false, "on request": true} {
		t.Run(name, func(t *testing.T) {
			const relayID, roundTrip = 9, 2 * time.Second
			c := startCluster(t, 3, rafthost.Options{})
			c.StartNode(relayID)
			leader, followers := c.waitForLeader(c.nodes)
			c.RunFor(time.Second)
			cut, slow := followers[0], followers[1]
			c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != leader.id || to != cut.id }
			for _, follower := range followers {
				for _, peer := range []*eventloop.Peer{leader.Loop.GetPeer(follower.id), follower.Loop.GetPeer(leader.id)} {
					peer.Relay, peer.IsRelayed, peer.Direct.RoundTrip = relayID, true, roundTrip
				}
			}
			if isTransferred {
				slow.Loop.GetPeer(leader.id).Direct.RoundTrip = 0
				leader.Run(func() { require.True(t, leader.getGroup().TransferLeadership(cut.id)) })
			}
			c.waitForLeader(followers)
		})
	}
}

// The followers hear the leader without delay, so none of them would campaign.
func TestLeaderWithoutDirectLinksToAMajorityTransfers(t *testing.T) {
	c := startCluster(t, 4, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	relay := followers[0]
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool { return from != leader.id || to == relay.id }
	for _, follower := range followers[1:] {
		for _, peer := range []*eventloop.Peer{leader.Loop.GetPeer(follower.id), follower.Loop.GetPeer(leader.id)} {
			peer.Relay, peer.IsRelayed, peer.Direct.RoundTrip = relay.id, true, 2*time.Second
		}
	}
	hasSuccessor := func() bool { return !leader.getGroup().IsLeader() }
	require.False(t, c.RunUntil(raftgroup.TransferDelay, hasSuccessor))
	require.True(t, c.RunUntil(raftgroup.LeaderTimeout, hasSuccessor))
	successor, _ := c.waitForLeader(followers)
	c.commitEntry(successor, []byte("transferred"))
}

// The heartbeats arrive, but the leader would hear a report only after seconds from one follower, and never from the other.
func TestFollowersReplaceADistantLeader(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.RunFor(time.Second)
	followers[0].Loop.GetPeer(leader.id).Direct.RoundTrip = 5 * time.Second
	followers[1].Loop.GetPeer(leader.id).Direct.Silence = time.Second
	require.True(t, c.RunUntil(raftgroup.IgnoreDelay+2*raftgroup.LeaderTimeout, func() bool { return followers[0].getGroup().IsLeader() || followers[1].getGroup().IsLeader() }))
}
