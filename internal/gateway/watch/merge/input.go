package merge

import (
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// Input collects the events of one shard. It holds all of them that are above its merger's Log.Through and at or
// below GetEnd, except those in its gaps.
type Input struct {
	merger *Merger
	// feedThrough is the revision through which the feed has called AddFeedEvent or AddGap. It is nil without a feed.
	feedThrough *domain.Revision
	// minEnd is the revision at or below which the input takes no events from the feed.
	minEnd domain.Revision
	// unmerged holds the events before the first gap.
	unmerged eventRun
	// gaps are disjoint and ascending.
	gaps []*Gap
}

// Gap is a range of revisions, (After, Through], whose events an input lacks. Only the input changes that range.
type Gap struct {
	After, Through domain.Revision
	// Read is the owner's open request for the start of the gap, or nil. The input cancels it when it discards the gap.
	Read interface{ Cancel() }
	// following holds the events between this gap and the next.
	following eventRun
}

// GetFollowingBytes returns the size of the events between the gap and the next one.
func (g *Gap) GetFollowingBytes() int64 { return g.following.size }

// eventRun is a list of events in revision order, with their total size.
type eventRun struct {
	events []Event
	size   int64
}

// GetEnd returns the highest revision that the input's events and gaps cover.
func (i *Input) GetEnd() domain.Revision {
	if i.feedThrough == nil {
		return i.minEnd
	}
	return max(i.minEnd, *i.feedThrough)
}

// GetClosedRevision returns the revision through which the input lacks no event.
func (i *Input) GetClosedRevision() domain.Revision {
	if len(i.gaps) > 0 {
		return i.gaps[0].After
	}
	return i.GetEnd()
}

// ListGaps returns the gaps in ascending order. The caller must not modify the slice.
func (i *Input) ListGaps() []*Gap { return i.gaps }

// GetClosedBytes returns the size of the events before the first gap.
func (i *Input) GetClosedBytes() int64 { return i.unmerged.size }

// GetNextEvent returns the first event before the first gap, or the zero Event.
func (i *Input) GetNextEvent() Event {
	if len(i.unmerged.events) == 0 {
		return Event{}
	}
	return i.unmerged.events[0]
}

// FollowFeed makes the input advance with through, which never decreases. The feed's earlier events become a gap.
func (i *Input) FollowFeed(through *domain.Revision) {
	if !failpoint.IsEnabled("source-joins-feed-without-gap") {
		i.AddGap(*through)
	}
	i.feedThrough = through
}

// LeaveFeed makes the input end at the feed's current revision.
func (i *Input) LeaveFeed() { i.minEnd, i.feedThrough = i.GetEnd(), nil }

// AddFeedEvent takes the feed's next event, and reports whether the input lacked it.
func (i *Input) AddFeedEvent(event Event) bool {
	isNew := event.Revision > i.minEnd || failpoint.IsEnabled("feed-repeats-read-events")
	if isNew {
		i.appendEvent(i.getRunBefore(len(i.gaps)), event)
	}
	return isNew
}

// AddGap extends the input to through, which the sequencer must have reached, without the events up to there.
// It reports whether the input has grown.
func (i *Input) AddGap(through domain.Revision) bool {
	end, last := i.GetEnd(), len(i.gaps)-1
	if through <= end {
		return false
	}
	if last >= 0 && len(i.gaps[last].following.events) == 0 {
		i.gaps[last].Through = through
	} else {
		i.gaps = append(i.gaps, &Gap{After: end, Through: through})
	}
	i.minEnd = through
	return true
}

// SplitGap makes the gap at index end at through, and adds another for the rest.
func (i *Input) SplitGap(index int, through domain.Revision) {
	rest := i.gaps[index]
	i.gaps = slices.Insert(i.gaps, index, &Gap{After: rest.After, Through: through})
	rest.After = through
}

// FillGap takes all events of gap that are at or below through.
func (i *Input) FillGap(gap *Gap, events []Event, through domain.Revision) {
	index := slices.Index(i.gaps, gap)
	run := i.getRunBefore(index)
	for _, event := range events {
		i.appendEvent(run, event)
	}
	if gap.After = through; gap.After >= gap.Through || failpoint.IsEnabled("truncated-reply-closes-gap") {
		run.events, run.size = append(run.events, gap.following.events...), run.size+gap.following.size
		i.gaps = slices.Delete(i.gaps, index, index+1)
	}
}

// DiscardEvents makes the input end with the log. It must have no feed.
func (i *Input) DiscardEvents() {
	i.discardGaps(0)
	i.discardRun(&i.unmerged)
	i.minEnd = i.merger.Log.Through
}

// DiscardEventsAbove makes the input end before its first event above revision, and returns that event. If none precedes
// the first gap, the input ends with that gap, whose read continues, and the result is zero. It must have no feed.
func (i *Input) DiscardEventsAbove(revision domain.Revision) Event {
	retained := i.takeEvents(nil, revision)
	first := i.GetNextEvent()
	if first.Shared != nil {
		i.DiscardEvents()
		i.minEnd = first.Revision - 1
	} else if len(i.gaps) > 0 {
		i.discardGaps(1)
		i.discardRun(&i.gaps[0].following)
		i.minEnd = i.gaps[0].Through
	}
	for _, event := range retained {
		i.appendEvent(&i.unmerged, event)
	}
	return first
}

// getRunBefore returns the events before the gap at index, which may equal the number of gaps.
func (i *Input) getRunBefore(index int) *eventRun {
	if index == 0 {
		return &i.unmerged
	}
	return &i.gaps[index-1].following
}

func (i *Input) appendEvent(run *eventRun, event Event) {
	run.events, run.size = append(run.events, event), run.size+event.Size
	i.merger.addUnmergedBytes(event.Size)
	i.merger.RaiseTarget(event.Revision)
}

// takeEvents removes the events at or below revision that precede the first gap, and appends them to
// events. Its cost does not depend on the events that remain.
func (i *Input) takeEvents(events []Event, revision domain.Revision) []Event {
	// These keep an input, and the inputs of all mergers together, from retaining the arrays of a past backlog.
	const maxIdleCapacity, maxTotalIdleCapacity, minIdleCapacity = 1024, 1 << 16, 4
	run := &i.unmerged
	count := sort.Search(len(run.events), func(index int) bool { return run.events[index].Revision > revision })
	taken, previousSize := run.events[:count], run.size
	for _, event := range taken {
		run.size -= event.Size
	}
	i.merger.addUnmergedBytes(run.size - previousSize)
	events = append(events, taken...)
	switch clear(taken); {
	case count < len(run.events):
		run.events = run.events[count:]
	case cap(taken) <= minIdleCapacity, cap(taken) <= maxIdleCapacity && cap(taken)*i.merger.pool.mergerCount <= maxTotalIdleCapacity:
		run.events = taken[:0]
	default:
		run.events = nil
	}
	return events
}

func (i *Input) discardRun(run *eventRun) {
	i.merger.addUnmergedBytes(-run.size)
	*run = eventRun{}
}

// discardGaps removes the gaps from index start, with their events and reads.
func (i *Input) discardGaps(start int) {
	for _, gap := range i.gaps[start:] {
		i.discardRun(&gap.following)
		if gap.Read != nil {
			gap.Read.Cancel()
		}
	}
	i.gaps = slices.Delete(i.gaps, start, len(i.gaps))
}
