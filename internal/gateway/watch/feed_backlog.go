package watch

import (
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// The byte limit of a backlog's read is proportional to the feed's sources, whose number thus bounds all those reads.
	backlogReplyBytesPerSource, maxBacklogReplyBytes = 128, 2 << 20
	// A backlog's events may take 1/backlogBufferShare of Options.BufferBytes.
	backlogBufferShare = 16
)

// feedBacklog lets a feed with many sources read a gap once for all of them. journal/feed-backlog.md has the alternatives.
//
// Invariants:
//   - Without a backlog, feed.published equals feed.through between two updates.
//   - With one, the feed lacks the events in (feed.published, gapEnd], and holds all those in (gapEnd, feed.through].
//   - The events are charged to Hub.events.Unmerged.
//
// The sources get the rest of the gap if a read fails, or once their own reads would have been faster.
type feedBacklog struct {
	gapEnd domain.Revision
	events []domain.Event
	size   int64
	task   *eventloop.Task
}

// skipEvents reports that the subscription has skipped the events up to through.
func (f *feed) skipEvents(through domain.Revision) {
	if f.backlog != nil {
		f.extendBacklogGap(through)
	} else if after := f.findSharedGapStart(); after >= through {
		f.publishGap(through)
	} else {
		f.publishGap(after)
		f.backlog = &feedBacklog{gapEnd: through}
		f.backlog.task = f.hub.loop.StartTask(f.readBacklog)
	}
}

// findSharedGapStart returns the revision above which the feed should read a gap. Only sources that have been current
// count, since a new feed would otherwise delay them by the history of a replay.
func (f *feed) findSharedGapStart() domain.Revision {
	after, sourceCount := cluster.MaxRevision, 0
	for _, s := range f.sources {
		if s.topic.lastCurrentTime > 0 {
			after, sourceCount = min(after, s.GetEnd()), sourceCount+1
		}
	}
	if sourceCount < f.hub.loop.Tuning.FeedGaps.SourcesPerRead {
		return cluster.MaxRevision
	}
	return after
}

// publishGap makes each source read the events that it lacks up to through.
func (f *feed) publishGap(through domain.Revision) {
	if through > f.published {
		for _, s := range f.sources {
			s.requireHistory(through)
		}
		f.published = through
	}
}

// extendBacklogGap discards the backlog's events. One read can then cover all gaps so far.
func (f *feed) extendBacklogGap(through domain.Revision) {
	b := f.backlog
	f.hub.events.Unmerged.Add(-b.size)
	b.gapEnd, b.events, b.size = max(b.gapEnd, through), nil, 0
}

// addBacklogEvents keeps events until the gap is filled. Without spare memory, they become part of the gap.
func (f *feed) addBacklogEvents(events []domain.Event) {
	h, b := f.hub, f.backlog
	if len(events) == 0 {
		return
	}
	_, size := measureEvents(events)
	size += int64(len(events)) * int64(unsafe.Sizeof(events[0]))
	h.events.Unmerged.Add(size)
	if b.events, b.size = append(b.events, events...), b.size+size; b.size > h.options.BufferBytes/backlogBufferShare || !h.hasSpareMemory() {
		f.extendBacklogGap(events[len(events)-1].Current.ModRevision)
	}
}

func (f *feed) readBacklog(task *eventloop.Task) {
	h, b := f.hub, f.backlog
	// truncatedCount is the number of truncated replies since the last complete one.
	for truncatedCount := 0; f.published < b.gapEnd && truncatedCount < len(f.sources)/h.loop.Tuning.FeedGaps.SourcesPerRead; {
		request := wire.ChangesRequest{
			Span: f.route.Span, After: f.published, Through: b.gapEnd, Closed: b.gapEnd, CompactRevision: h.state.CompactRevision,
			MaxBytes: min(int64(len(f.sources))*backlogReplyBytesPerSource, maxBacklogReplyBytes), IsUrgent: true,
		}
		h.statistics.HistoryReads++
		reply, readSpan := h.readChanges(task, request)
		// A source may have no event that is compacted, although the feed has.
		if reply.Status != wire.StatusOK || reply.Through <= request.After || readSpan != request.Span {
			break
		}
		if truncatedCount++; reply.Through >= request.Through {
			truncatedCount = 0
		}
		h.statistics.HistoryEvents += uint64(len(reply.Events))
		f.publishEvents(reply.Events)
		f.published = min(reply.Through, request.Through)
		f.wakeWaiters()
	}
	h.events.Unmerged.Add(-b.size)
	f.backlog = nil
	f.publishGap(b.gapEnd)
	f.publishEvents(b.events)
	f.advanceTo(f.through)
}

// cancelBacklog releases the backlog of a closed feed, whose sources then end at published.
func (f *feed) cancelBacklog() {
	if f.backlog != nil {
		f.extendBacklogGap(f.through)
		f.backlog.task.Cancel()
	}
}
