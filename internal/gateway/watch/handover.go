package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// handoverInterval is the shortest time between two handovers of a feed to one leader. returnDelay applies after that
// leader has ended the feed.
const handoverInterval, returnDelay = 5 * time.Second, time.Minute

// handover moves an active feed to the shard's leader, which learns of commits and closed revisions
// before its followers, or any feed off a slow node. The feed keeps its subscription until that has reached
// the start of the new one. So there is no gap, and a replica that refuses or is unreachable delays no watch.
type handover struct {
	id        uint64
	node      domain.NodeID
	startTime time.Duration
	// updates have arrived for id and wait for the feed to reach the After of the first one.
	updates []*wire.FeedUpdate
}

// checkHandover abandons a handover that has not finished since the last call, or starts one.
func (f *feed) checkHandover(now time.Duration, isActive bool) {
	h := f.hub
	switch isOnSlowNode := h.state.IsSlowNode(f.node); {
	case f.handover != nil:
		// A slow replica may need longer than one call to reach the start of the new subscription.
		if !isOnSlowNode || now-f.handover.startTime >= silenceTimeout {
			f.cancelHandover()
		}
	case !f.isHealthy:
	case isOnSlowNode:
		node := h.shards.SelectReplica(f.route.Shard)
		if node != 0 && !h.state.IsSlowNode(node) {
			f.startHandover(node, false)
		}
	case isActive && f.leader != 0 && f.leader != f.node && !h.state.IsSlowNode(f.leader) && !h.loop.GetPeer(f.leader).IsRelayed && now >= f.nextHandoverTime:
		f.nextHandoverTime = now + handoverInterval
		f.startHandover(f.leader, true)
	}
}

func (f *feed) startHandover(node domain.NodeID, isOptional bool) {
	h := f.hub
	f.handover = &handover{id: h.registerFeed(f), node: node, startTime: h.loop.GetTime()}
	h.loop.Notify(node, &wire.Subscribe{
		Target: wire.Target{Shard: f.route.Shard}, Feed: f.handover.id, Span: f.route.Span, IsOptional: isOptional, IsContinuous: f.isContinuous,
		CachedFrom: f.values.from,
	})
}

func (f *feed) cancelHandover() {
	if f.handover != nil {
		f.endSubscription(f.handover.node, f.handover.id)
		f.handover = nil
	}
}

func (f *feed) handleHandoverUpdate(update *wire.FeedUpdate) {
	if update.Status != wire.StatusOK {
		f.cancelHandover()
		return
	}
	f.handover.updates = append(f.handover.updates, update)
	f.raiseDemand(f.handover.updates[0].After)
	f.tryFinishHandover()
}

func (f *feed) tryFinishHandover() {
	next := f.handover
	if next == nil || len(next.updates) == 0 || next.updates[0].After > f.through {
		return
	}
	f.endSubscription(f.node, f.id)
	f.id, f.node, f.handover, f.sentDemand = next.id, next.node, nil, 0
	for _, update := range next.updates {
		f.handleUpdate(update)
	}
}
