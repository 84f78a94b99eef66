package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A follower of v0.3.0 reports no latency, and a controller of v0.3.0 requests no transfer.
func TestLeaderWithoutCoordinatorsTransfersToAFollowerWithoutAReport(t *testing.T) {
	for _, hasUpgradedFollower := range []bool{false, true} {
		c := startCluster(t, 3, Options{})
		leader, followers := c.waitForLeader(c.nodes)
		c.Filter = func(from, _ domain.NodeID, message wire.Message) bool {
			if hasRaftType(message, raftpb.MsgHeartbeatResp) && (!hasUpgradedFollower || from != followers[1].id) {
				message.(*raftMessage).RejectHint = 0
			}
			return true
		}
		coordinatorLatency := time.Second
		leader.getGroup().latencies.getCoordinatorLatency = func() time.Duration { return coordinatorLatency }
		hasResigned := func() bool { return !leader.getGroup().IsLeader() }
		if !hasUpgradedFollower {
			require.False(t, c.RunUntil(10*time.Second, hasResigned), "the followers may be equally slow")
		}
		coordinatorLatency = 3 * time.Second
		require.True(t, c.RunUntil(5*time.Second, hasResigned), "the leader stays")
		if successor, _ := c.waitForLeader(followers); hasUpgradedFollower {
			require.Equal(t, followers[1].id, successor.id)
		}
	}
}
