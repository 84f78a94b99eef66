package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	maxUpdateBytes = 256 << 10
	// maxApplyLag is how long a follower may leave a committed entry unapplied before it ends its
	// feeds, so that gateways switch to another replica.
	maxApplyLag = 1500 * time.Millisecond
	// maxElectionTime is how long a replica without a leader accepts feeds. Those of a lost leader are thus in place
	// for the first commit of its successor.
	maxElectionTime = time.Second
)

type feedKey struct {
	node domain.NodeID
	id   uint64
}

// feed is one gateway's live subscription. The replica keeps no history for it: a gateway that
// misses an update sees the gap and reads the store.
type feed struct {
	feedKey
	span keyspace.Span
	// scope is the feed's entry in feedsByScope.
	scope string
	// through is the revision up to which updates have been sent or skipped.
	through domain.Revision
	// The gateway has been sent all events above start, and holds the values at or above cachedFrom, if that is positive.
	start, cachedFrom domain.Revision
	// events are all of the span's applied events above through.
	events                        []domain.Event
	byteCount                     int
	demand                        domain.Revision
	openTime, sendTime, renewTime time.Duration
	// sentBytes is the feed's part of feedState.sentBytes.
	sentBytes int
	// congestedTickCount is the number of consecutive ticks at which the feed was busy on a congested connection.
	congestedTickCount int
	// isContinuous and isOptional are the fields of wire.Subscribe.
	isContinuous, isOptional bool
	// isDemanding is true while the feed is in demandingFeeds.
	isDemanding bool
	isEnded     bool
}

func (f *feed) addEvent(event domain.Event) {
	if previous := &event.Previous; f.cachedFrom > 0 && previous.ModRevision >= max(f.cachedFrom, f.start+1) && len(previous.Value) > 0 {
		wire.OmitPrevious(&event)
	}
	f.events, f.byteCount = append(f.events, event), f.byteCount+len(event.Current.Value)+len(event.Previous.Value)
}

type feedState struct {
	feeds map[feedKey]*feed
	// orderedFeeds holds the same feeds in a deterministic order.
	orderedFeeds []*feed
	// feedsByScope indexes each feed by the narrowest of key, namespace, type and "" that
	// contains its span.
	feedsByScope map[string][]*feed
	pendingFeeds []*feed
	// demandingFeeds holds the feeds that have a demand or are continuous.
	demandingFeeds []*feed
	// sentBytes counts the stored bytes of events since the last tick. sendRate is their smoothed
	// rate per second.
	sentBytes int
	sendRate  float64
	// awaitedIndex was known to be committed at awaitedTime.
	awaitedIndex uint64
	awaitedTime  time.Duration
	// precedingRevision directly precedes the first revision of a round, once everything before that round
	// is applied. It is as final as closed, and lets a watch that merges several shards proceed one round
	// sooner. It is separate because a copy of a key must not be read inside a round.
	precedingRevision domain.Revision
	// isLagging is true on a follower that has not applied awaitedIndex within maxApplyLag.
	isLagging bool
	// acceptanceEndTime is maxElectionTime after the last tick at which the replica was current.
	acceptanceEndTime time.Duration
}

// canServeFeed is false during an ingest, whose versions bypass feeds. The next feed then starts with
// a gap, for which the gateway reads the store.
func (r *replica) canServeFeed(span keyspace.Span) bool {
	return r.state.ownsSpan(span) && !r.state.isFenced(span) && !r.isIngesting()
}

// getFeedRevision returns the revision through which the feeds have been given all events.
func (r *replica) getFeedRevision() domain.Revision { return max(r.closed, r.precedingRevision) }

func (r *replica) isCurrent() bool {
	return r.group.GetLeader() != 0 && !r.isLagging
}

// needsEveryRound reports whether a busy watch of several shards waits for this one. A round in each tick then
// shares its packets with those of other shards, and saves the round trip of a demand.
func (r *replica) needsEveryRound() bool {
	return r.loop.GetTickInterval() > 0 && slices.ContainsFunc(r.demandingFeeds, func(f *feed) bool { return f.isContinuous })
}

// checkApplyLag ends the feeds of a follower that waits for its disk or for a snapshot. It still
// hears its leader, and a watch on one shard sends no demand that would reveal the lag.
func (r *replica) checkApplyLag(now time.Duration) {
	if applied := r.group.GetAppliedIndex(); applied >= r.awaitedIndex {
		r.awaitedIndex, r.awaitedTime = applied+r.group.GetUnappliedCount(), now
	}
	if r.isLagging = r.leader == nil && now-r.awaitedTime > maxApplyLag; r.isLagging {
		r.endFeeds(wire.StatusBusy, func(*feed) bool { return true })
	}
}

func (r *replica) handleSubscribe(caller eventloop.Caller, request *wire.Subscribe) {
	key := feedKey{node: caller.Node, id: request.Feed}
	f := r.feeds[key]
	if f == nil {
		if !r.canServeFeed(request.Span) {
			r.sendFeedEnd(key, wire.StatusNotOwner)
			return
		} else if (!r.isCurrent() && (r.isLagging || r.loop.GetTime() >= r.acceptanceEndTime)) ||
			(request.IsOptional && r.sendRate >= r.loop.Tuning.Feeds.OptionalRate) {
			r.sendFeedEnd(key, wire.StatusBusy)
			return
		}
		f = r.addFeed(key, request.Span)
		f.isOptional = request.IsOptional
		r.sendUpdate(f, r.getFeedRevision())
	}
	f.renewTime, f.isContinuous, f.cachedFrom = r.loop.GetTime(), request.IsContinuous, max(f.cachedFrom, request.CachedFrom)
	hasNewDemand := request.Demand > max(f.through, f.demand)
	if !f.isDemanding && (hasNewDemand || f.isContinuous) {
		f.isDemanding, r.demandingFeeds = true, append(r.demandingFeeds, f)
	}
	if !hasNewDemand {
		return
	}
	if f.demand = request.Demand; f.demand > r.getFeedRevision() {
		r.demandRevision(f.demand)
	} else {
		r.flushFeeds()
	}
}

func (r *replica) addFeed(key feedKey, span keyspace.Span) *feed {
	f := &feed{feedKey: key, span: span, start: r.getFeedRevision(), through: r.getFeedRevision(), openTime: r.loop.GetTime()}
	if scope := r.layout.FindSpanScope(span); span == keyspace.NewKeySpan(span.Start) {
		f.scope = span.Start
	} else if scope.Namespace != "" {
		f.scope = scope.Namespace
	} else {
		f.scope = scope.Type
	}
	r.feeds[key], r.orderedFeeds = f, append(r.orderedFeeds, f)
	r.feedsByScope[f.scope] = append(r.feedsByScope[f.scope], f)
	r.applier.hasFeeds.Store(true)
	return f
}

func (r *replica) handleUnsubscribe(caller eventloop.Caller, request *wire.Unsubscribe) {
	if f := r.feeds[feedKey{node: caller.Node, id: request.Feed}]; f != nil {
		r.removeFeed(f)
	}
}

// removeFeed leaves f in the ordered slices, which drop ended feeds when they are next visited.
func (r *replica) removeFeed(f *feed) {
	f.isEnded, f.events, f.demand, f.isContinuous = true, nil, 0, false
	delete(r.feeds, f.feedKey)
	if remaining := slices.DeleteFunc(r.feedsByScope[f.scope], func(other *feed) bool { return other == f }); len(remaining) > 0 {
		r.feedsByScope[f.scope] = remaining
	} else {
		delete(r.feedsByScope, f.scope)
	}
	r.applier.hasFeeds.Store(len(r.feeds) > 0)
}

func (r *replica) sendFeedEnd(key feedKey, status wire.Status) {
	r.loop.Notify(key.node, &wire.FeedUpdate{Header: r.group.GetHeader(status), Feed: key.id})
}

// endFeeds sends the selected feeds what they have, and then status.
func (r *replica) endFeeds(status wire.Status, isSelected func(*feed) bool) {
	for _, f := range r.orderedFeeds {
		if !f.isEnded && isSelected(f) {
			r.sendUpdate(f, r.getFeedRevision())
			r.sendFeedEnd(f.feedKey, status)
			r.removeFeed(f)
		}
	}
}

func (r *replica) sendUpdate(f *feed, through domain.Revision) {
	r.loop.Notify(f.node, &wire.FeedUpdate{Header: r.group.GetHeader(wire.StatusOK), Feed: f.id, After: f.through, Through: through, Events: f.events})
	clear(f.events)
	r.sentBytes, f.sentBytes = r.sentBytes+f.byteCount, f.sentBytes+f.byteCount
	f.through, f.events, f.byteCount, f.sendTime = through, f.events[:0], 0, r.loop.GetTime()
}

// visitFeeds calls visit for each feed whose span contains key.
func (r *replica) visitFeeds(key string, visit func(*feed)) {
	scope := r.layout.ParseScope(key)
	scopes := [...]string{key, scope.Namespace, scope.Type, ""}
	for index, name := range scopes {
		if slices.Contains(scopes[:index], name) {
			continue
		}
		for _, f := range r.feedsByScope[name] {
			if f.span.ContainsKey(key) {
				visit(f)
			}
		}
	}
}

// publishEvents runs after each entry, with closed at that entry's last revision.
func (r *replica) publishEvents(result *applyResult) {
	if len(r.feeds) == 0 {
		return
	}
	if !result.hasEvents {
		// The entry was applied just before the first feed opened, or its previous values are too large.
		// An update that skips it makes the gateway read it from the store.
		for _, f := range r.orderedFeeds {
			if f.start, f.through, f.events = r.getFeedRevision(), r.getFeedRevision(), nil; !f.isEnded {
				r.sendUpdate(f, r.getFeedRevision())
			}
		}
	}
	for index := range result.events {
		event := &result.events[index]
		r.visitFeeds(event.Current.Key, func(f *feed) {
			if len(f.events) == 0 {
				r.pendingFeeds = append(r.pendingFeeds, f)
			}
			if f.addEvent(*event); f.byteCount >= maxUpdateBytes {
				r.sendUpdate(f, event.Current.ModRevision)
			}
		})
	}
	if result.hasNewOwnership {
		r.endFeeds(wire.StatusNotOwner, func(f *feed) bool { return !r.canServeFeed(f.span) })
	}
}

// flushFeeds updates the feeds that have events, and those that wait for progress and have some.
func (r *replica) flushFeeds() {
	for _, f := range r.pendingFeeds {
		if len(f.events) > 0 {
			r.sendUpdate(f, r.getFeedRevision())
		}
	}
	r.pendingFeeds = r.pendingFeeds[:0]
	r.demandingFeeds = slices.DeleteFunc(r.demandingFeeds, func(f *feed) bool {
		if f.through < r.getFeedRevision() && (f.isContinuous || f.through < f.demand) {
			r.sendUpdate(f, r.getFeedRevision())
		}
		if f.demand <= f.through {
			f.demand = 0
		}
		f.isDemanding = f.demand > 0 || f.isContinuous
		return !f.isDemanding
	})
}

func (r *replica) maintainFeeds() {
	now := r.loop.GetTime()
	r.checkApplyLag(now)
	r.limitSendRate()
	isCurrent := r.isCurrent()
	if isCurrent {
		r.acceptanceEndTime = now + maxElectionTime
	}
	// Heartbeats are due at the same moments for all feeds, so that they share packets.
	const period = wire.FeedHeartbeatInterval - tickInterval
	r.orderedFeeds = slices.DeleteFunc(r.orderedFeeds, func(f *feed) bool {
		switch {
		case f.isEnded:
		case now-f.renewTime > wire.FeedLifetime:
			r.removeFeed(f)
		case isCurrent && now/period != f.sendTime/period:
			r.sendUpdate(f, r.getFeedRevision())
		}
		return f.isEnded
	})
}
