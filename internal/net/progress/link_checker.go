package progress

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	pingInterval = time.Second
	// pingTimeout exceeds the round trip of any link over which a connection stays open.
	pingTimeout = 5 * time.Second
	// maxUnansweredPings includes the ping that has just been sent.
	maxUnansweredPings = 2
)

// LinkChecker pings the coordinators and the nodes that share a Raft group with this one. No request fails
// while the link between two followers, or that to one coordinator, is cut. But the next stop of a node
// then leaves no connected majority, so the status must name the link beforehand.
type LinkChecker struct {
	loop *eventloop.Loop
	view *cluster.View
	// unansweredCounts holds the number of pings sent to each current peer since its last answer.
	unansweredCounts map[domain.NodeID]int
}

// StartLinkChecker pings for as long as loop runs.
func StartLinkChecker(loop *eventloop.Loop, view *cluster.View) *LinkChecker {
	c := &LinkChecker{loop: loop, view: view}
	loop.RunEvery(pingInterval, c.pingPeers)
	return c
}

// ListUnreachablePeers returns, in order, the peers that have not answered for 2 to 3 s.
func (c *LinkChecker) ListUnreachablePeers() []domain.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.unansweredCounts)), func(peer domain.NodeID) bool { return c.unansweredCounts[peer] <= maxUnansweredPings })
}

func (c *LinkChecker) pingPeers() {
	previousCounts := c.unansweredCounts
	c.unansweredCounts = map[domain.NodeID]int{}
	for _, peer := range c.listPeers() {
		c.unansweredCounts[peer] = previousCounts[peer] + 1
		c.loop.Call(peer, &wire.LeaderRequest{}, pingTimeout, func(_ wire.Message, err error) {
			if err == nil {
				delete(c.unansweredCounts, peer)
			}
		})
	}
}

func (c *LinkChecker) listPeers() (peers []domain.NodeID) {
	for _, shard := range c.view.GetState().Shards {
		if shard.ID != domain.CatalogShard && !shard.HasReplicaOn(c.loop.ID) {
			continue
		}
		for _, voter := range shard.ListVoters() {
			if peer := voter.GetNode(); peer != c.loop.ID && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
