package watch

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/valuecache"
)

const (
	// The byte limit of a backlog's read is proportional to the feed's sources, whose number thus bounds all those reads.
	backlogReplyBytesPerSource = 128
	// A backlog's events may take 1/backlogBufferShare of Options.BufferBytes.
	backlogBufferShare = 16
)

// feedBacklog lets a feed with many sources read a gap once for all of them. journal/feed-backlog.md has the alternatives.
//
// Invariants:
//   - Without a backlog, feed.published equals feed.through between two updates.
//   - With one, the feed lacks the events above feed.published up to GetGapEnd, and holds all later ones up to feed.through.
//
// The sources get the rest of the gap if a read fails, or once their own reads would have been faster.
type feedBacklog struct {
	merge.Backlog
	task *eventloop.Task
}

// skipEvents reports that the subscription has skipped the events up to through.
func (f *feed) skipEvents(through domain.Revision) {
	if f.backlog != nil {
		f.backlog.ExtendGap(through)
	} else if after := f.findSharedGapStart(); after >= through {
		f.publishGap(through)
	} else {
		f.publishGap(after)
		f.backlog = &feedBacklog{Backlog: f.hub.events.NewBacklog(through)}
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

// deliverEvents publishes the events of an update, or keeps them until the gap is filled.
func (f *feed) deliverEvents(events []domain.Event) {
	switch h := f.hub; {
	case f.backlog == nil:
		f.publishEvents(events)
	case h.hasSpareMemory():
		f.backlog.AddEvents(events, h.options.BufferBytes/backlogBufferShare)
	default:
		f.backlog.AddEvents(events, 0)
	}
}

func (f *feed) readBacklog(task *eventloop.Task) {
	h, b := f.hub, f.backlog
	// truncatedCount is the number of truncated replies since the last complete one.
	for truncatedCount := 0; f.published < b.GetGapEnd() && truncatedCount < len(f.sources)/h.loop.Tuning.FeedGaps.SourcesPerRead; {
		request := wire.ChangesRequest{
			Span: f.route.Span, After: f.published, Through: b.GetGapEnd(), Closed: b.GetGapEnd(), CompactRevision: h.state.CompactRevision,
			MaxBytes: min(int64(len(f.sources))*backlogReplyBytesPerSource, wire.MaxPageBytes), IsUrgent: true,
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
		f.publishEvents(valuecache.CloneValues(reply.Events))
		f.published = min(reply.Through, request.Through)
		f.wakeWaiters()
	}
	f.backlog = nil
	f.publishGap(b.GetGapEnd())
	f.publishEvents(b.TakeEvents())
	f.advanceTo(f.through)
}

// cancelBacklog releases the backlog of a closed feed, whose sources then end at published.
func (f *feed) cancelBacklog() {
	if f.backlog != nil {
		f.backlog.ExtendGap(f.through)
		f.backlog.task.Cancel()
	}
}
