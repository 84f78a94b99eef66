package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

const maxUpdateBytes = 256 << 10

type feedKey struct {
	node domain.NodeID
	id   uint64
}

// feed is one gateway's live subscription. The replica keeps no history for it: a gateway that
// misses an update sees the gap and reads the store.
type feed struct {
	feedKey
	// subscriber sent the last Subscribe. Updates take its path.
	subscriber eventloop.Caller
	span       keyspace.Span
	indexEntry *keyspace.SpanEntry[*feed]
	// through is the revision up to which updates have been sent or skipped.
	through domain.Revision
	// The gateway has been sent all events above start, and holds the values at or above cachedFrom, if that is positive.
	start, cachedFrom domain.Revision
	// events are all of the span's applied events above through.
	events                        []domain.Event
	byteCount                     int
	demand                        domain.Revision
	openTime, sendTime, renewTime time.Duration
	// sentBytes is the feed's part of feedSet.sentBytes.
	sentBytes int
	// congestedTickCount is the number of consecutive ticks at which the feed was busy on a congested connection.
	congestedTickCount int
	// isOptional and isMerged are the fields of wire.Subscribe.
	isOptional, isMerged bool
	// typePrefix is that of span, if the feed is merged and inside one type.
	typePrefix string
	// isPending is true if the feed is in pendingFeeds and has been sent nothing since it was added.
	isPending bool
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

// feedEnvironment is what a feedSet uses of its replica.
type feedEnvironment struct {
	loop     *eventloop.Loop
	group    *raftgroup.Group
	closed   *domain.Revision
	hasFeeds *atomic.Bool
	memory   *feedMemory
	// hasStableOwnership is the condition of wire.FeedUpdate.Closed.
	hasStableOwnership func(keyspace.Span) bool
}

// feedSet holds the feeds of one replica, and sends them its events and closed revisions.
type feedSet struct {
	feedEnvironment
	feeds map[feedKey]*feed
	// orderedFeeds holds the same feeds in a deterministic order.
	orderedFeeds []*feed
	feedIndex    keyspace.SpanIndex[*feed]
	pendingFeeds []*feed
	mergedFeeds  []*feed
	// demandingFeeds holds the feeds that have a demand.
	demandingFeeds []*feed
	// sentBytes counts the stored bytes of events since the last tick. sendRate is their smoothed
	// rate per second.
	sentBytes int
	sendRate  float64
	// precedingRevision directly precedes the first revision of a round, once everything before that round
	// is applied. It is as final as closed, and lets a watch that merges several shards proceed one round
	// sooner. It is separate because a copy of a key must not be read inside a round.
	precedingRevision domain.Revision
}

// getFeedRevision returns the revision through which the feeds have been given all events.
func (s *feedSet) getFeedRevision() domain.Revision { return max(*s.closed, s.precedingRevision) }

func (s *feedSet) addFeed(subscriber eventloop.Caller, key feedKey, span keyspace.Span) *feed {
	f := &feed{feedKey: key, subscriber: subscriber, span: span, start: s.getFeedRevision(), through: s.getFeedRevision(), openTime: s.loop.GetTime()}
	s.feeds[key], s.orderedFeeds = f, append(s.orderedFeeds, f)
	f.indexEntry = s.feedIndex.Insert(span, f)
	s.memory.addUsage(key.node, wire.GetFeedCost(span))
	s.hasFeeds.Store(true)
	return f
}

func (s *feedSet) handleUnsubscribe(caller eventloop.Caller, request *wire.Unsubscribe) {
	if f := s.feeds[feedKey{node: caller.Node, id: request.Feed}]; f != nil {
		s.removeFeed(f)
	}
}

// removeFeed leaves f in the ordered slices, which drop ended feeds when they are next visited.
func (s *feedSet) removeFeed(f *feed) {
	f.isEnded, f.events, f.demand, f.isPending = true, nil, 0, false
	delete(s.feeds, f.feedKey)
	s.feedIndex.Remove(f.indexEntry)
	s.memory.addUsage(f.node, -wire.GetFeedCost(f.span))
	f.span, f.indexEntry = keyspace.Span{}, nil
	s.hasFeeds.Store(len(s.feeds) > 0)
}

func (s *feedSet) sendFeedEnd(subscriber eventloop.Caller, id uint64, status wire.Status) {
	s.loop.NotifyCaller(subscriber, &wire.FeedUpdate{Header: s.group.GetHeader(status), Feed: id})
}

// endFeeds sends the selected feeds what they have, and then status.
func (s *feedSet) endFeeds(status wire.Status, isSelected func(*feed) bool) {
	for _, f := range s.orderedFeeds {
		if !f.isEnded && isSelected(f) {
			s.sendUpdate(f, s.getFeedRevision())
			s.sendFeedEnd(f.subscriber, f.id, status)
			s.removeFeed(f)
		}
	}
}

func (s *feedSet) sendUpdate(f *feed, through domain.Revision) {
	update := &wire.FeedUpdate{Header: s.group.GetHeader(wire.StatusOK), Feed: f.id, After: f.through, Through: through, Events: f.events}
	isComplete := through >= *s.closed
	if isComplete && s.hasStableOwnership(f.span) {
		if update.Closed = *s.closed; failpoint.IsEnabled("feed-reports-closed-inside-round") {
			update.Closed = through
		}
	}
	s.loop.NotifyCaller(f.subscriber, update)
	f.isPending = f.isPending && !isComplete
	clear(f.events)
	s.sentBytes, f.sentBytes = s.sentBytes+f.byteCount, f.sentBytes+f.byteCount
	f.through, f.events, f.byteCount, f.sendTime = through, f.events[:0], 0, s.loop.GetTime()
}

// visitFeeds calls visit for each feed whose span contains key.
func (s *feedSet) visitFeeds(key string, visit func(*feed)) {
	var buffer [16]*feed
	for _, f := range s.feedIndex.AppendMatches(buffer[:0], key) {
		visit(f)
	}
}

// skipEvents sends an update that skips the unsent events of f, which makes the gateway read them from the store.
func (s *feedSet) skipEvents(f *feed) {
	if revision := s.getFeedRevision(); !f.isEnded && f.start < revision {
		f.start, f.through, f.events = revision, revision, nil
		s.sendUpdate(f, revision)
	}
}

// publishEvents runs after each entry, with closed at that entry's last revision.
func (s *feedSet) publishEvents(result *applyResult) {
	if len(s.feeds) == 0 {
		return
	}
	// An entry lacks events if it was applied just before the first feed opened, or its previous values are too large.
	if !result.hasEvents && result.writtenKeys == nil {
		for _, f := range s.orderedFeeds {
			s.skipEvents(f)
		}
	}
	for _, key := range result.writtenKeys {
		s.visitFeeds(key, s.skipEvents)
	}
	for _, f := range s.mergedFeeds {
		if !f.isEnded && slices.ContainsFunc(result.writtenTypes, func(prefix string) bool { return f.typePrefix == "" || f.typePrefix == prefix }) {
			s.markPending(f)
		}
	}
	for index := range result.events {
		event := &result.events[index]
		s.visitFeeds(event.Current.Key, func(f *feed) {
			s.markPending(f)
			if f.addEvent(*event); f.byteCount >= maxUpdateBytes {
				s.sendUpdate(f, event.Current.ModRevision)
			}
		})
	}
}

func (s *feedSet) markPending(f *feed) {
	if !f.isPending {
		f.isPending, s.pendingFeeds = true, append(s.pendingFeeds, f)
	}
}

// flushFeeds updates the pending feeds, and those that wait for progress and have some.
func (s *feedSet) flushFeeds() {
	for _, f := range s.pendingFeeds {
		if f.isPending {
			s.sendUpdate(f, s.getFeedRevision())
		}
	}
	s.pendingFeeds = s.pendingFeeds[:0]
	s.demandingFeeds = slices.DeleteFunc(s.demandingFeeds, func(f *feed) bool {
		if f.through < min(s.getFeedRevision(), f.demand) {
			s.sendUpdate(f, s.getFeedRevision())
		}
		if f.demand <= f.through {
			f.demand = 0
		}
		f.isDemanding = f.demand > 0
		return !f.isDemanding
	})
}

// runFeedTimeouts removes the feeds that have not been renewed, and sends heartbeats if isCurrent.
func (s *feedSet) runFeedTimeouts(now time.Duration, isCurrent bool) {
	// Heartbeats are due at the same moments for all feeds, so that they share packets.
	const period = wire.FeedHeartbeatInterval - tickInterval
	s.orderedFeeds = slices.DeleteFunc(s.orderedFeeds, func(f *feed) bool {
		switch {
		case f.isEnded:
		case now-f.renewTime > wire.FeedLifetime:
			s.removeFeed(f)
		case isCurrent && now/period != f.sendTime/period:
			s.sendUpdate(f, s.getFeedRevision())
		}
		return f.isEnded
	})
	s.mergedFeeds = slices.DeleteFunc(s.mergedFeeds, func(f *feed) bool { return f.isEnded })
}
