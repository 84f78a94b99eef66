package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

// sourceSwitchInterval is the shortest time between two switches of a feed to one leader. returnDelay applies after that
// leader has ended the feed.
const sourceSwitchInterval, returnDelay = 5 * time.Second, time.Minute

// sourceSwitch moves an active feed to the shard's leader, which learns of commits and closed revisions
// before its followers, or any feed off a slow node. The feed keeps its subscription until that has reached
// the start of the new one. So there is no gap, and a replica that refuses or is unreachable delays no watch.
type sourceSwitch struct {
	id        uint64
	node      domain.NodeID
	startTime time.Duration
	// updates have arrived for id and wait for the feed to reach the After of the first one.
	updates []*wire.FeedUpdate
}

// checkSourceSwitch abandons a source switch that has not finished since the last call, or starts one.
func (f *feed) checkSourceSwitch(now time.Duration, isActive bool) {
	h := f.hub
	switch isOnSlowNode := h.state.IsSlowNode(f.node); {
	case f.sourceSwitch != nil:
		// A slow replica may need longer than one call to reach the start of the new subscription.
		if !isOnSlowNode || now-f.sourceSwitch.startTime >= silenceTimeout {
			f.cancelSourceSwitch()
		}
	case !f.isHealthy:
	case isOnSlowNode:
		node := h.shards.SelectReplica(f.route.Shard)
		if node != 0 && !h.state.IsSlowNode(node) {
			f.startSourceSwitch(node, false)
		}
	case isActive && f.leader != 0 && f.leader != f.node && health.RankNode(h.loop, h.state, f.leader) < health.RankSlow && now >= f.nextSourceSwitchTime:
		f.nextSourceSwitchTime = now + sourceSwitchInterval
		f.startSourceSwitch(f.leader, true)
	}
}

func (f *feed) startSourceSwitch(node domain.NodeID, isOptional bool) {
	h := f.hub
	f.sourceSwitch = &sourceSwitch{id: h.registerFeed(f), node: node, startTime: h.loop.GetTime()}
	h.loop.NotifyOverPath(node, &wire.Subscribe{
		Target: wire.Target{Shard: f.route.Shard}, Feed: f.sourceSwitch.id, Span: f.route.Span, IsOptional: isOptional, CachedFrom: f.values.From, IsMerged: f.isMerged,
		WiderSpanCount: f.widerSpanCount,
	})
}

func (f *feed) cancelSourceSwitch() {
	if f.sourceSwitch != nil {
		f.endSubscription(f.sourceSwitch.node, f.sourceSwitch.id)
		f.sourceSwitch = nil
	}
}

func (f *feed) handleSourceSwitchUpdate(update *wire.FeedUpdate) {
	if update.Status == wire.StatusFeedLimit && f.hub.state.IsSlowNode(f.node) {
		f.widenFeed()
		return
	} else if update.Status != wire.StatusOK {
		f.cancelSourceSwitch()
		return
	}
	f.sourceSwitch.updates = append(f.sourceSwitch.updates, update)
	f.raiseDemand(f.sourceSwitch.updates[0].After)
	f.tryFinishSourceSwitch()
}

func (f *feed) tryFinishSourceSwitch() {
	next := f.sourceSwitch
	if next == nil || len(next.updates) == 0 || next.updates[0].After > f.through {
		return
	}
	f.endSubscription(f.node, f.id)
	f.id, f.node, f.sourceSwitch, f.sentDemand = next.id, next.node, nil, 0
	for _, update := range next.updates {
		f.handleUpdate(update)
	}
}
