package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/valuecache"
)

const (
	// silenceTimeout is how long a replica may send nothing, or leave a demand unmet.
	silenceTimeout  = 3 * wire.FeedHeartbeatInterval
	renewalInterval = wire.FeedLifetime / 4
	// demandRoundTripCount covers a demand, and the allocation and the commit of its round.
	demandRoundTripCount = 3
	// retryDelayFactor allows for the thousands of feeds that a shard without a leader may refuse.
	retryDelayFactor = 4
	// An event always goes to guaranteedCopyCount sources. Between two merges, all feeds together make about
	// maxExtraCopyCount further copies. That bounds the duration and the memory of a turn of the loop.
	guaranteedCopyCount = 16
	maxExtraCopyCount   = 1 << 16
	// The caches of all feeds may take 1/cacheBufferShare of Options.BufferBytes. Above that, each retires its oldest entries.
	cacheBufferShare = 4
)

// feed keeps a subscription to some replica of route.Shard and hands each event to the topics
// that contain its key.
type feed struct {
	hub         *Hub
	route       keyspace.Route
	indexEntry  *keyspace.SpanEntry[*feed]
	sourceIndex keyspace.SpanIndex[*source]
	// sources are the entries of sourceIndex, in no particular order.
	sources []*source
	// fullSourceCount is the number of sources that need all of route.
	fullSourceCount int
	// isWidened is true if route is wider than that of the first source; see selectFeedRoute.
	isWidened bool
	// widerSpanCount is that of wire.Subscribe.
	widerSpanCount uint8
	// waiters are the sources whose topics merge again at the next update.
	waiters []*source
	// through is the revision that the subscriptions have reached. Each source has received all its events or gaps that are
	// above its minEnd and at or below published. Neither decreases.
	through, published domain.Revision
	backlog            *feedBacklog
	hasStarted         bool
	values             valuecache.Cache

	// id and node are zero between subscriptions.
	id   uint64
	node domain.NodeID
	// previousNode is that of the last subscription that ended.
	previousNode domain.NodeID
	// isHealthy reports whether the current subscription has produced an update.
	isHealthy  bool
	isClosed   bool
	retry      eventloop.Retry
	retryTimer *eventloop.Timer
	// timeoutCount is the number of subscriptions that have timed out since a demand was last met in time.
	timeoutCount int

	// leader is the shard's leader according to the last update.
	leader               domain.NodeID
	sourceSwitch         *sourceSwitch
	nextSourceSwitchTime time.Duration
	// hasRecentEvents and recentDemandCount cover the time since the last checkActivity.
	hasRecentEvents   bool
	recentDemandCount int

	// demand is the highest revision that a topic awaits, and sentDemand the highest one sent.
	// At most one demand is outstanding.
	demand, sentDemand domain.Revision
	isDemandQueued     bool
	feedBounds

	lastUpdateTime, lastSubscribeTime, lastDemandTime time.Duration
	// lastUsefulTime is when the feed last was neither too wide nor a duplicate.
	lastUsefulTime time.Duration
	lag            measure.LagTracker
}

// findWidestFeed returns the widest open feed that covers route, or nil.
func (h *Hub) findWidestFeed(route keyspace.Route) *feed {
	var widest *feed
	var buffer [4]*feed
	for _, f := range h.feedIndex.AppendMatches(buffer[:0], route.Start) {
		isCovering := f.route.Shard == route.Shard && f.route.ContainsSpan(route.Span)
		if isCovering && (widest == nil || f.route.ContainsSpan(widest.route.Span)) {
			widest = f
		}
	}
	return widest
}

// openFeed returns a feed that covers route, which it opens if there is none.
func (h *Hub) openFeed(route keyspace.Route) *feed {
	if f := h.findWidestFeed(route); f != nil {
		return f
	}
	selected := h.selectFeedRoute(route)
	return h.addFeed(selected, selected != route)
}

func (h *Hub) addFeed(route keyspace.Route, isWidened bool) *feed {
	f := &feed{hub: h, route: route, isWidened: isWidened, values: valuecache.Cache{From: 1}, lastUsefulTime: h.loop.GetTime()}
	f.indexEntry, f.widerSpanCount = h.feedIndex.Insert(route.Span, f), uint8(len(h.listWiderRoutes(route)))
	h.feeds = append(h.feeds, f)
	h.watchMemory.feeds.Add(wire.GetFeedCost(route.Span))
	f.subscribe()
	return f
}

func (f *feed) close() {
	if !f.isClosed {
		f.isClosed = true
		f.unsubscribe()
		f.cancelBacklog()
		f.hub.feedIndex.Remove(f.indexEntry)
		f.hub.watchMemory.feeds.Add(-wire.GetFeedCost(f.route.Span))
		f.hub.cachedValues.Add(-f.values.Size)
		f.values = valuecache.Cache{}
	}
}

func (f *feed) subscribe() {
	if node := f.selectReplica(f.previousNode); node == 0 {
		f.resubscribeLater()
	} else {
		f.subscribeTo(node)
	}
}

// selectReplica returns avoided only if no other replica answers.
func (f *feed) selectReplica(avoided domain.NodeID) domain.NodeID {
	return f.hub.shards.SelectReplica(f.route.Shard, avoided)
}

func (f *feed) subscribeTo(node domain.NodeID) {
	h := f.hub
	f.id, f.node = h.registerFeed(f), node
	f.lastUpdateTime = h.loop.GetTime()
	f.sentDemand, f.lastDemandTime = f.demand, f.lastUpdateTime
	f.sendSubscribe()
}

// registerFeed returns the ID of a new subscription for f.
func (h *Hub) registerFeed(f *feed) uint64 {
	h.lastFeedID++
	h.feedsByID[h.lastFeedID] = f
	return h.lastFeedID
}

func (f *feed) endSubscription(node domain.NodeID, id uint64) {
	f.hub.loop.NotifyOverPath(node, &wire.Unsubscribe{Target: wire.Target{Shard: f.route.Shard}, Feed: id})
	delete(f.hub.feedsByID, id)
}

func (f *feed) sendSubscribe() {
	f.lastSubscribeTime = f.hub.loop.GetTime()
	f.hub.loop.NotifyOverPath(f.node, &wire.Subscribe{
		Target: wire.Target{Shard: f.route.Shard}, Feed: f.id, Span: f.route.Span, Demand: f.sentDemand, CachedFrom: f.values.From, IsMerged: f.isMerged,
		WiderSpanCount: f.widerSpanCount,
	})
}

func (f *feed) unsubscribe() {
	if f.node != 0 {
		f.previousNode = f.node
		f.endSubscription(f.node, f.id)
	}
	f.cancelSourceSwitch()
	f.id, f.node, f.isHealthy, f.closed = 0, 0, false, 0
	f.retryTimer.Stop()
}

// resubscribeLater ends the subscription and starts another, with exponential backoff.
func (f *feed) resubscribeLater() {
	f.unsubscribe()
	f.retryTimer = f.hub.loop.RunAfter(retryDelayFactor*f.retry.RecordRefusal(), f.subscribe)
}

// checkSubscription renews the subscription, repeats lost messages and leaves a silent replica.
func (f *feed) checkSubscription(now time.Duration) {
	if f.node == 0 {
		return
	}
	hasOpenDemand := f.sentDemand > f.through
	// Once several replicas have timed out, the links may merely be slow.
	timeout := silenceTimeout<<min(f.timeoutCount/3, 2) + demandRoundTripCount*f.hub.getShardRoundTrip(f.route.Shard)
	switch sinceSubscribe := now - f.lastSubscribeTime; {
	case now-f.lastUpdateTime >= timeout, hasOpenDemand && now-f.lastDemandTime >= timeout:
		f.timeoutCount++
		f.hub.shards.Suspect(f.node)
		f.unsubscribe()
		f.subscribe()
	case sinceSubscribe >= renewalInterval, (hasOpenDemand || !f.isHealthy) && sinceSubscribe >= maintenanceInterval/2:
		f.sendSubscribe()
	}
}

// checkActivity adapts the subscription to the events and demands since the last call.
func (f *feed) checkActivity(now time.Duration) {
	f.checkSourceSwitch(now, f.hasRecentEvents || f.recentDemandCount > 1)
	f.hasRecentEvents, f.recentDemandCount = false, 0
}

func (f *feed) handleUpdate(update *wire.FeedUpdate) {
	if update.Status == wire.StatusFeedLimit {
		f.widenFeed()
		return
	} else if update.Status != wire.StatusOK {
		if f.isHealthy && f.node == f.leader && update.Status == wire.StatusBusy {
			f.nextSourceSwitchTime = f.hub.loop.GetTime() + returnDelay
		}
		f.resubscribeLater()
		return
	}
	h := f.hub
	f.hasStarted, f.isHealthy, f.retry, f.lastUpdateTime = true, true, eventloop.Retry{}, h.loop.GetTime()
	h.contactTimes[f.node] = f.lastUpdateTime
	if update.Through >= f.sentDemand && f.lastUpdateTime-f.lastDemandTime < silenceTimeout {
		f.timeoutCount = 0
	}
	if update.Leader != f.leader {
		f.nextSourceSwitchTime = 0
	}
	f.leader, f.hasRecentEvents = update.Leader, f.hasRecentEvents || len(update.Events) > 0
	events := update.Events
	for len(events) > 0 && events[0].Current.ModRevision <= f.through {
		events = events[1:]
	}
	h.cachedValues.Add(-f.values.Size)
	missing := f.values.CompleteEvents(events)
	h.cachedValues.Add(f.values.Size)
	switch {
	case missing > 0 && !failpoint.IsEnabled("omitted-previous-value-stays-empty"):
		f.addGap(update.Through, missing)
		events = nil
	case update.After > f.through && (!failpoint.IsEnabled("feed-gap-ignored") || f.through <= 0):
		f.addGap(update.After, update.After)
	}
	f.deliverEvents(events)
	f.closed = max(f.closed, update.Closed)
	f.advanceTo(max(update.Through, f.findBoundRevision()))
	h.limitCachedValues()
}

// advanceTo requires that the sources or the backlog have all events or gaps through revision, and wakes the waiting ones.
func (f *feed) advanceTo(revision domain.Revision) {
	h := f.hub
	if revision > f.through {
		f.through, f.lastAdvanceTime = revision, h.loop.GetTime()
	}
	if f.backlog == nil {
		f.published = f.through
	}
	f.wakeWaiters()
	f.tryFinishSourceSwitch()
	h.bounds.addFeed(f)
	h.demands.addFeed(f)
}

func (f *feed) wakeWaiters() {
	for _, s := range f.waiters {
		s.isWaiting = false
		f.hub.markChanged(s.topic)
	}
	clear(f.waiters)
	f.waiters = f.waiters[:0]
}

// addGap reports that the events up to through are lost, and the cached values up to missing.
func (f *feed) addGap(through, missing domain.Revision) {
	f.skipEvents(through)
	if f.through == 0 {
		return
	}
	if f.hub.statistics.FeedGaps++; missing >= f.values.From {
		f.retireValues(missing + 1)
	} else {
		f.sendSubscribe() // The last one may be lost.
	}
}

// retireValues tells the replica to send the previous values below from again.
func (f *feed) retireValues(from domain.Revision) {
	isRaised := from > f.values.From
	f.hub.cachedValues.Add(-f.values.Size)
	f.values.RetireEntries(from)
	f.hub.cachedValues.Add(f.values.Size)
	if isRaised && f.node != 0 {
		f.sendSubscribe()
	}
}

func (h *Hub) limitCachedValues() {
	for h.cachedValues.GetHeadroom() < 0 {
		for _, f := range h.feeds {
			f.retireValues(f.values.FindRetirementRevision())
		}
	}
}

func (f *feed) publishEvents(events []domain.Event) {
	matches := make([]*source, 0, guaranteedCopyCount)
	for index := range events {
		current := &events[index].Current
		matches = f.sourceIndex.AppendMatches(matches[:0], current.Key)
		if extraCount := len(matches) - guaranteedCopyCount; extraCount > 0 {
			// A source can leave the feed only between revisions.
			startsRevision := index == 0 || events[index-1].Current.ModRevision < current.ModRevision
			if f.hub.extraCopyCount += extraCount; f.hub.extraCopyCount > maxExtraCopyCount && startsRevision {
				f.published = max(f.published, current.ModRevision-1)
				matches = suspendExtraSources(matches)
			}
		}
		if len(matches) > 0 {
			shared := merge.NewEvent(events[index])
			for _, s := range matches {
				shared.Shared.WatcherCount += s.topic.hints.estimateDeliveryCount()
			}
			for _, s := range matches {
				s.handleFeedEvent(shared)
			}
		}
	}
}

// suspendExtraSources makes the topics of the sources after the first guaranteedCopyCount continue from stored
// history, whose reads are bounded, and returns the other sources. It exempts prefixes and single keys, few of which
// can contain one key.
func suspendExtraSources(sources []*source) []*source {
	remaining := sources[:guaranteedCopyCount]
	for _, s := range sources[guaranteedCopyCount:] {
		if span := s.topic.span; span == keyspace.NewPrefixSpan(span.Start) || span.End == span.Start+"\x00" {
			remaining = append(remaining, s)
		} else {
			s.topic.hub.statistics.Suspensions++
			s.topic.hasExcessOverlap = true
			s.topic.changeState(suspendFeeds)
		}
	}
	return remaining
}
