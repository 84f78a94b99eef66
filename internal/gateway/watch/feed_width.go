package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// replacementDelay is how long a feed may be wider than needed, or duplicate a wider feed.
	replacementDelay = 10 * time.Second
	// A new feed that would overlap maxFeedOverlapCount others covers its whole namespace, type or route instead. That
	// bounds the copies of an event that a replica sends.
	maxFeedOverlapCount = 4
	// Once the cost of all feeds reaches typeFeedThresholdBytes, a new feed covers its part of a type. From
	// routeFeedThresholdBytes, it covers its whole route. That bounds the gateway's memory, renewals and heartbeats.
	// In format 6, it is also the only bound of the replicas' memory.
	typeFeedThresholdBytes  = 8 << 20
	routeFeedThresholdBytes = 2 * typeFeedThresholdBytes
)

// selectFeedRoute returns the route of a new feed that covers route.
func (h *Hub) selectFeedRoute(route keyspace.Route) keyspace.Route {
	feedBytes := h.watchMemory.feeds.GetUsed()
	if feedBytes >= routeFeedThresholdBytes {
		return h.widenRoute(route, "")
	}
	scope := h.state.GetLayout().FindSpanScope(route.Span)
	if feedBytes >= typeFeedThresholdBytes && scope.Type != "" {
		return h.widenRoute(route, scope.Type)
	}
	if h.feedIndex.CountOverlaps(route.Span, maxFeedOverlapCount) < maxFeedOverlapCount {
		return route
	}
	return h.widenRoute(route, cmp.Or(scope.Namespace, scope.Type))
}

// widenRoute returns the part of prefix that contains route, or route if there is none.
func (h *Hub) widenRoute(route keyspace.Route, prefix string) keyspace.Route {
	for _, part := range h.getRoutes(keyspace.NewPrefixSpan(prefix)) {
		if part.Shard == route.Shard && part.ContainsSpan(route.Span) {
			return part
		}
	}
	return route
}

// shouldBeReplaced reports whether the feed's topics should have used other feeds for replacementDelay.
func (f *feed) shouldBeReplaced(now time.Duration) bool {
	if now-f.lastUsefulTime < replacementDelay {
		return false
	}
	isTooWide := f.fullSourceCount == 0 && (!f.isWidened || len(f.sources) <= maxFeedOverlapCount)
	if f.isHealthy && (isTooWide || f.hub.findWidestFeed(f.route) != f) {
		return true
	}
	f.lastUsefulTime = now
	return false
}

// listWiderRoutes returns the routes that can replace route, narrowest first: its part of a type, and all of it.
func (h *Hub) listWiderRoutes(route keyspace.Route) (routes []keyspace.Route) {
	for _, prefix := range []string{h.state.GetLayout().FindSpanScope(route.Span).Type, ""} {
		if wider := h.widenRoute(route, prefix); wider != route {
			route, routes = wider, append(routes, wider)
		}
	}
	return routes
}

// widenFeed moves the sources of a feed that a replica has no memory for to a wider feed.
func (f *feed) widenFeed() {
	h, routes := f.hub, f.hub.listWiderRoutes(f.route)
	if f.widerSpanCount = uint8(len(routes)); len(routes) == 0 { // The routing table has changed.
		f.resubscribeLater()
		return
	}
	if f.close(); h.findWidestFeed(f.route) == nil {
		h.addFeed(routes[0], true)
	}
	for _, s := range slices.Clone(f.sources) {
		s.topic.attachSources()
	}
}

// splitFeed closes a feed whose span now has routes. Those of a widened feed get feeds at once. Its sources would
// otherwise open thousands of narrow ones, each with a gap of its own.
func (f *feed) splitFeed(routes []keyspace.Route) {
	needsWideFeeds := !f.isClosed && f.isWidened && len(f.sources) >= f.hub.loop.Tuning.FeedGaps.SourcesPerRead
	f.close()
	for _, route := range routes {
		if needsWideFeeds && f.hub.findWidestFeed(route) == nil {
			f.hub.addFeed(route, true)
		}
	}
}
