package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func TestRedirectToTheLeaderOfAnEarlierTermIsIgnored(t *testing.T) {
	const formerLeader = 99
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	followerID := c.waitForLeader().Loop.ID%3 + 1
	c.crashNode(followerID)
	follower := c.StartNode(followerID).Loop
	follower.JoinCluster(gateway.Loop.GetClusterID())
	eventloop.Handle(follower, func(caller eventloop.Caller, _ *executeRequest) {
		follower.Reply(caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusNotLeader, Leader: formerLeader, Term: 1}})
	})
	c.RunFor(2 * time.Second)
	command := catalogstate.RequestCompaction{Revision: c.allocateRevision(gateway, 1)}
	c.Filter = func(_, to domain.NodeID, _ wire.Message) bool {
		require.NotEqualValues(t, formerLeader, to)
		return true
	}
	gateway.client.leaderHint = followerID
	c.executeCommand(gateway, command)
}

// The former leader still answers pings, but receives neither Raft messages nor requests to the catalog.
func TestCallsLeaveAFormerLeaderThatAnswersOnlyPings(t *testing.T) {
	c := newTestCluster(t, 1)
	gateway := c.startCluster()
	c.RunFor(2 * time.Second)
	formerLeader := c.waitForLeader().Loop.ID
	command := catalogstate.RequestCompaction{Revision: c.allocateRevision(gateway, 1)}
	require.Equal(t, formerLeader, gateway.client.leaderHint)
	c.Filter = func(from, to domain.NodeID, message wire.Message) bool {
		switch message.(type) {
		case *executeRequest, *heartbeatRequest, *pollRequest:
			return to != formerLeader
		default:
			return to != formerLeader || from == gateway.Loop.ID
		}
	}
	c.RunFor(pollTimeout)
	require.False(t, gateway.Loop.GetPath(formerLeader).IsSilent())
	c.executeCommand(gateway, command)
}
