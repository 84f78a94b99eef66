package watch

import (
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// source collects a topic's events from one route. It holds all of them that are above the topic's
// log.through and at or below getEnd, except those in its gaps.
type source struct {
	topic *topic
	route keyspace.Route
	// feed is nil while the topic is suspended. index is the position in feed.sources.
	feed       *feed
	indexEntry *keyspace.SpanEntry[*source]
	index      int
	// isWaiting is true while the source is at waiterIndex of feed.waiters.
	isWaiting   bool
	waiterIndex int
	// minEnd is the revision at or below which the source takes no events from feed.
	minEnd domain.Revision

	// unmerged holds the events before the first gap.
	unmerged eventRun
	// gaps are disjoint and ascending.
	gaps []*gap
	// readWidth is the number of revisions that are expected to fill most of a reply. It is zero until a
	// reply has been truncated.
	readWidth domain.Revision
	// decodedRatio is the decoded size of the last reply's events, divided by their stored size.
	decodedRatio int64
	// evictedRevision and evictedBytes describe the first event of the last eviction.
	evictedRevision domain.Revision
	evictedBytes    int64
}

// gap is a range of revisions, (after, through], whose events a source has yet to read from stored history.
type gap struct {
	after, through domain.Revision
	// following holds the events between this gap and the next.
	following eventRun
	// read is set while a request for the start of the gap is open.
	read *historyRead
}

// eventRun is a list of events in revision order, with their total size.
type eventRun struct {
	events []sizedEvent
	size   int64
}

func (s *source) getEnd() domain.Revision {
	if s.feed == nil {
		return s.minEnd
	}
	return max(s.minEnd, s.feed.through)
}

// getClosedRevision returns the revision through which the source lacks no event.
func (s *source) getClosedRevision() domain.Revision {
	if len(s.gaps) > 0 {
		return s.gaps[0].after
	}
	return s.getEnd()
}

// getRunBefore returns the events before the gap at index, which may equal the number of gaps.
func (s *source) getRunBefore(index int) *eventRun {
	if index == 0 {
		return &s.unmerged
	}
	return &s.gaps[index-1].following
}

func (s *source) appendEvent(run *eventRun, event sizedEvent) {
	run.events, run.size = append(run.events, event), run.size+event.size
	s.topic.addUnmergedBytes(event.size)
	s.topic.target = max(s.topic.target, event.revision)
}

func (s *source) addFeedEvent(event sizedEvent) {
	t := s.topic
	t.writes.byteCount += event.size
	if event.revision > s.minEnd || failpoint.IsEnabled("feed-repeats-read-events") {
		s.appendEvent(s.getRunBefore(len(s.gaps)), event)
		t.hub.markChanged(t)
	}
}

// addGap extends the source to through, which the sequencer must have reached, without the events up to there.
func (s *source) addGap(through domain.Revision) {
	end, last := s.getEnd(), len(s.gaps)-1
	if through <= end {
		return
	}
	if last >= 0 && len(s.gaps[last].following.events) == 0 {
		s.gaps[last].through = through
	} else {
		s.gaps = append(s.gaps, &gap{after: end, through: through})
	}
	s.minEnd = through
	s.topic.hub.markChanged(s.topic)
}

// splitGap makes the gap at index end at through, and adds another for the rest.
func (s *source) splitGap(index int, through domain.Revision) {
	rest := s.gaps[index]
	s.gaps = slices.Insert(s.gaps, index, &gap{after: rest.after, through: through})
	rest.after = through
}

// fillGap takes all events of g that are at or below through.
func (s *source) fillGap(g *gap, events []domain.Event, through domain.Revision) {
	index := slices.Index(s.gaps, g)
	run := s.getRunBefore(index)
	for _, event := range events {
		s.appendEvent(run, newSizedEvent(event))
	}
	if g.after = through; g.after >= g.through || failpoint.IsEnabled("truncated-reply-closes-gap") {
		run.events, run.size = append(run.events, g.following.events...), run.size+g.following.size
		s.gaps = slices.Delete(s.gaps, index, index+1)
	}
}

// takeEvents removes the events at or below revision, which the source must have closed, and appends them to
// events. Its cost does not depend on the events that remain.
func (s *source) takeEvents(events []sizedEvent, revision domain.Revision) []sizedEvent {
	// These keep a source, and the sources of all topics together, from retaining the arrays of a past backlog.
	const maxIdleCapacity, maxTotalIdleCapacity, minIdleCapacity = 1024, 1 << 16, 4
	run := &s.unmerged
	count := sort.Search(len(run.events), func(index int) bool { return run.events[index].revision > revision })
	taken := run.events[:count]
	for _, event := range taken {
		run.size -= event.size
		s.topic.addUnmergedBytes(-event.size)
	}
	events = append(events, taken...)
	switch clear(taken); {
	case count < len(run.events):
		run.events = run.events[count:]
	case cap(taken) <= minIdleCapacity, cap(taken) <= maxIdleCapacity && cap(taken)*len(s.topic.hub.topics) <= maxTotalIdleCapacity:
		run.events = taken[:0]
	default:
		run.events = nil
	}
	return events
}

// discardEvents disconnects the source, cancels its reads and makes it end with the topic's log.
func (s *source) discardEvents() {
	s.disconnect()
	s.topic.addUnmergedBytes(-s.unmerged.size)
	s.discardGaps(0)
	// Without a width, the next read reaches the next event however distant it is.
	s.unmerged, s.minEnd, s.readWidth = eventRun{}, s.topic.log.through, 0
}

// discardGaps removes the gaps from index start, with their events and reads.
func (s *source) discardGaps(start int) {
	for _, g := range s.gaps[start:] {
		s.topic.addUnmergedBytes(-g.following.size)
		if g.read != nil {
			g.read.cancel()
		}
	}
	s.gaps = slices.Delete(s.gaps, start, len(s.gaps))
}

// connect joins a feed that covers the route, which it opens if there is none.
func (s *source) connect() {
	h := s.topic.hub
	f := h.openFeed(s.route)
	// The data of a restore or an import has bypassed all feeds.
	if !failpoint.IsEnabled("source-joins-feed-without-gap") {
		s.addGap(max(f.through, h.state.IngestRevision))
	}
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
	s.minEnd = s.getEnd()
	s.feed, s.indexEntry, s.isWaiting = nil, nil, false
}

// awaitUpdate makes the topic merge again after the feed's next update.
func (s *source) awaitUpdate() {
	if !s.isWaiting {
		s.isWaiting, s.waiterIndex = true, len(s.feed.waiters)
		s.feed.waiters = append(s.feed.waiters, s)
	}
}
