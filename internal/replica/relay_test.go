package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// Such a follower knows its leader, so it keeps its feeds, and their gateways depend on its demands.
func TestFollowerBehindARelayClosesARevisionOnDemand(t *testing.T) {
	c := startCluster(t)
	follower, relay := c.followers[0], c.followers[1]
	c.Filter = func(from, to domain.NodeID, _ wire.Message) bool {
		return (from != c.leader.Loop.ID || to != follower.Loop.ID) && (from != follower.Loop.ID || to != c.leader.Loop.ID)
	}
	for from, to := range map[*testNode]*testNode{c.leader: follower, follower: c.leader} {
		peer := from.Loop.GetPeer(to.Loop.ID)
		peer.Relay, peer.IsRelayed = relay.Loop.ID, true
	}
	var revision domain.Revision
	relay.Run(func() {
		relay.service.sequencer.Allocate(1, func(allocated sequencer.Range) { revision = allocated.Last })
	})
	c.RunFor(time.Second)
	require.Positive(t, revision)
	require.Equal(t, wire.StatusOK, c.sendSubscribe(follower, wire.Subscribe{Feed: 1, Demand: revision}))
	c.waitUntil("the feed reaches the revision", func() bool { return c.getLastUpdate().Through >= revision })
}
