package watch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// A feed leaves a node that has answered no request for two round trips plus failoverSilence. That is shorter
	// than an election, and a mistake costs only a small gap.
	failoverSilence       = 150 * time.Millisecond
	failoverCheckInterval = 50 * time.Millisecond
)

func (h *Hub) handleDisconnect(node domain.NodeID) {
	for _, f := range h.feeds {
		if f.node == node {
			h.shards.Suspect(node)
			f.resubscribeLater()
		}
	}
}

func (h *Hub) isUnresponsive(node domain.NodeID) bool {
	return h.loop.GetPath(node).IsOverdue(failoverSilence)
}

// getShardRoundTrip returns the round trip to the nearest replica of shard that answers, or zero.
func (h *Hub) getShardRoundTrip(shard domain.ShardID) time.Duration {
	if group := h.state.FindShard(shard); group != nil {
		return health.GetNearestRoundTrip(h.loop, group)
	}
	return 0
}

// monitorNodes checks the nodes of all feeds until the next call. A gateway without feeds has no timer for that.
func (h *Hub) monitorNodes() {
	h.failoverTimer.Stop()
	previousTimes := h.contactTimes
	h.contactTimes = map[domain.NodeID]time.Duration{}
	for _, f := range h.feeds {
		if f.node != 0 {
			h.contactTimes[f.node] = cmp.Or(previousTimes[f.node], f.lastUpdateTime)
		}
	}
	if len(h.contactTimes) == 0 {
		return
	}
	sorted := slices.Sorted(maps.Keys(h.contactTimes))
	checkNodes := func() {
		h.suspectNodesWithoutHeartbeat(sorted)
		if slices.ContainsFunc(sorted, h.isUnresponsive) {
			h.leaveUnresponsiveNodes()
		}
	}
	checkNodes()
	h.failoverTimer = h.loop.RunEvery(failoverCheckInterval, checkNodes)
}

// suspectNodesWithoutHeartbeat causes a ping. A follower may get no other request that would reveal its silence.
func (h *Hub) suspectNodesWithoutHeartbeat(nodes []domain.NodeID) {
	now := h.loop.GetTime()
	for _, node := range nodes {
		if now-h.contactTimes[node] >= wire.FeedHeartbeatInterval {
			h.contactTimes[node] = now
			h.shards.Suspect(node)
		}
	}
}

func (h *Hub) leaveUnresponsiveNodes() {
	for _, f := range h.feeds {
		if !f.isHealthy || !h.isUnresponsive(f.node) || h.loop.GetTime()-f.lastUpdateTime < failoverSilence {
			continue
		}
		if node := f.selectReplica(f.node); node != 0 && !h.isUnresponsive(node) {
			f.unsubscribe()
			f.subscribeTo(node)
		}
	}
}
