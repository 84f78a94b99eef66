package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/measure"
)

// maxRevisionSampleCount covers 30 minutes of maintenance runs, which is the default of min_retention and
// the highest Lag.History.
const maxRevisionSampleCount = int(30 * time.Minute / maintenanceInterval)

// revisionTimeline tells when revisions were issued. It needs no feed, so it also covers the changes that
// a paused or disconnected gateway has missed.
type revisionTimeline struct {
	measure.RevisionTimeline
	isFetching bool
}

// revisionSample is a sequencer read that finished at time.
type revisionSample struct {
	time     time.Duration
	revision domain.Revision
}

// sampleRevision reads the sequencer, because the known revision is stale after a pause.
func (h *Hub) sampleRevision() {
	l := &h.timeline
	if l.isFetching || h.statistics.Watches == 0 {
		return
	}
	l.isFetching = true
	h.revisions.FetchRevision(func(revision domain.Revision) {
		l.isFetching = false
		l.AddSample(h.loop.GetTime(), revision, maxRevisionSampleCount)
	})
}

// Lag describes the watches that trail the most.
type Lag struct {
	// BehindCount is the number of watches that wait for their client or replay history, and
	// History the longest time for which one of them may have been owed an event.
	BehindCount int
	History     time.Duration
	// Feed is the longest wait of a feed for a subscription, for its backlog or for a revision to close.
	Feed time.Duration
}

func (h *Hub) sampleLag(now time.Duration) {
	h.sampleRevision()
	for _, f := range h.feeds {
		awaited := max(f.demand, f.through)
		if !f.isHealthy {
			awaited = f.through + 1
		}
		f.lag.UpdateLag(now, f.published, awaited)
	}
}

// MeasureLag visits every watch.
func (h *Hub) MeasureLag() (lag Lag) {
	for _, f := range h.feeds {
		lag.Feed = max(lag.Feed, f.lag.GetLag())
	}
	for _, t := range h.topics {
		isBehind := t.isBehind() || t.isDeferred()
		for _, w := range t.watchers {
			if isBehind || w.state != stateLive {
				lag.BehindCount, lag.History = lag.BehindCount+1, max(lag.History, w.measureLag())
			}
		}
	}
	return lag
}

// measureLag is less than the age of the position, which is old on an idle shard and at an old start revision.
func (w *watcher) measureLag() time.Duration {
	t, position, since := w.topic, w.getPosition(), w.pace.creation.time
	if w.state == stateLive {
		since = max(since, t.lastCurrentTime)
	} else if index := t.Log.FindIndexAfter(position); position >= t.Log.After && index < len(t.Log.Events) {
		position = t.Log.GetRevision(index) - 1
	}
	return min(t.hub.measureAge(position), t.hub.loop.GetTime()-since)
}

// measureAge returns how long the sequencer has been known to be above revision.
func (h *Hub) measureAge(revision domain.Revision) time.Duration {
	return h.timeline.MeasureAge(revision, h.loop.GetTime())
}
