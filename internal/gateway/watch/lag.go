package watch

import "time"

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
		for _, w := range t.watchers {
			if w.state != stateLive {
				lag.BehindCount, oldest = lag.BehindCount+1, min(oldest, w.position)
			}
		}
	}
	if index := h.timeline.findIndexAbove(oldest); index < len(h.timeline.samples) {
		lag.History = h.loop.GetTime() - h.timeline.samples[index].time
	}
	return lag
}
