package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Lag describes the watches that trail the most.
type Lag struct {
	// BehindCount is the number of watches that wait for their client or replay history, and
	// History the age of the oldest position among them.
	BehindCount int
	History     time.Duration
	// Feed is the longest wait of a feed for a subscription or for a revision to close.
	Feed time.Duration
}

func (h *Hub) sampleLag(now time.Duration) {
	h.sampleRevision()
	for _, f := range h.feeds {
		awaited := f.demand
		if !f.isHealthy {
			awaited = f.through + 1
		}
		f.lag.UpdateLag(now, f.through, awaited)
	}
}

// MeasureLag visits every watch.
func (h *Hub) MeasureLag() (lag Lag) {
	for _, f := range h.feeds {
		lag.Feed = max(lag.Feed, f.lag.GetLag())
	}
	oldest := h.revisions.GetKnownRevision()
	for _, t := range h.topics {
		isBehind := t.isBehind()
		for _, w := range t.watchers {
			if isBehind || w.state != stateLive {
				lag.BehindCount, oldest = lag.BehindCount+1, min(oldest, w.getPosition())
			}
		}
	}
	lag.History = h.measureAge(oldest)
	return lag
}

// measureAge returns how long the sequencer has been known to be above revision.
func (h *Hub) measureAge(revision domain.Revision) time.Duration {
	if index := h.timeline.findIndexAbove(revision); index < len(h.timeline.samples) {
		return h.loop.GetTime() - h.timeline.samples[index].time
	}
	return 0
}
