package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestReadNeedsNoFollowerOnceTheSequencerIsTrusted(t *testing.T) {
	c := startCluster(t)
	revision := c.putKey()
	for _, follower := range c.followers {
		follower.Pause(time.Hour)
	}
	require.Equal(t, revision, c.readKey().ModRevision)
}

func TestLeaderIngestsOnlyAfterItHasClaimedItsTerm(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.followers {
		state := *node.service.view.GetState()
		state.Version, state.IsIngesting, state.IngestID = state.Version+1, true, 1
		node.Run(func() { node.service.view.Publish(&state) })
	}
	allowsAllocations := false
	c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
		_, isReply := message.(wire.ShardReply)
		return to != clientNode || isReply || allowsAllocations
	}
	c.leader.Crash()
	c.waitUntil("a follower leads", func() bool { return slices.ContainsFunc(c.followers, (*testNode).isLeader) })
	successor := c.followers[slices.IndexFunc(c.followers, (*testNode).isLeader)]
	request := &wire.IngestRequest{Target: testTarget, ID: 1}
	require.Equal(t, wire.StatusBusy, c.callNode(successor, request).GetHeader().Status)

	allowsAllocations = true
	c.RunFor(time.Second)
	require.Equal(t, wire.StatusOK, c.callNode(successor, request).GetHeader().Status)
}
