package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
)

// source fills one input of a topic with the events of route, from a feed and from stored history.
type source struct {
	merge.Input
	topic *topic
	route keyspace.Route
	// feed is nil while the topic is suspended. index is the position in feed.sources.
	feed       *feed
	indexEntry *keyspace.SpanEntry[*source]
	index      int
	// isWaiting is true while the source is at waiterIndex of feed.waiters.
	isWaiting   bool
	waiterIndex int

	// readWidth is the number of revisions that are expected to fill most of a reply. It is zero until a
	// reply has been truncated.
	readWidth domain.Revision
	// decodedRatio is the decoded size of the last reply's events, divided by their stored size.
	decodedRatio int64
	// evictedRevision and evictedBytes describe the first event of the last eviction.
	evictedRevision domain.Revision
	evictedBytes    int64
	// contentionEndTime is contentionPeriod after the last call of recordContention.
	contentionEndTime time.Duration
}

func (s *source) handleFeedEvent(event merge.Event) {
	s.topic.writes.byteCount += event.Size
	if s.AddFeedEvent(event) {
		s.topic.hub.markChanged(s.topic)
	}
}

// requireHistory makes the source read the events that it lacks up to through from stored history.
func (s *source) requireHistory(through domain.Revision) {
	if s.AddGap(through) {
		s.topic.hub.markChanged(s.topic)
	}
}

// releaseEvents disconnects the source, cancels its reads and discards its events.
func (s *source) releaseEvents() {
	s.disconnect()
	s.DiscardEvents()
}

// connect joins a feed that covers the route, which it opens if there is none.
func (s *source) connect() {
	h := s.topic.hub
	f := h.openFeed(s.route)
	// The data of a restore or an import has bypassed all feeds.
	s.AddGap(h.state.IngestRevision)
	s.FollowFeed(&f.published)
	s.feed, s.index, s.indexEntry = f, len(f.sources), f.sourceIndex.Insert(s.route.Span, s)
	f.sources = append(f.sources, s)
	if s.route == f.route {
		f.fullSourceCount++
	}
}

func (s *source) disconnect() {
	f := s.feed
	if f == nil {
		return
	}
	f.sourceIndex.Remove(s.indexEntry)
	f.sources[len(f.sources)-1].index = s.index
	f.sources = removeUnordered(f.sources, s.index)
	if s.route == f.route {
		f.fullSourceCount--
	}
	if s.isWaiting {
		f.waiters[len(f.waiters)-1].waiterIndex = s.waiterIndex
		f.waiters = removeUnordered(f.waiters, s.waiterIndex)
	}
	s.LeaveFeed()
	s.feed, s.indexEntry, s.isWaiting = nil, nil, false
}

// awaitUpdate makes the topic merge again after the feed's next update.
func (s *source) awaitUpdate() {
	if !s.isWaiting {
		s.isWaiting, s.waiterIndex = true, len(s.feed.waiters)
		s.feed.waiters = append(s.feed.waiters, s)
	}
}
