package watch

import (
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// maxRevisionSampleCount covers ten minutes of maintenance runs, which is the highest Lag.History.
const maxRevisionSampleCount = int(10 * time.Minute / maintenanceInterval)

// revisionSample states that the gateway knew of revision at time.
type revisionSample struct {
	time     time.Duration
	revision wire.Revision
}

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
	h.revisionSamples = append(h.revisionSamples[max(len(h.revisionSamples)+1-maxRevisionSampleCount, 0):],
		revisionSample{now, h.revisions.GetKnownRevision()})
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
	samples := h.revisionSamples
	if index := sort.Search(len(samples), func(index int) bool { return samples[index].revision > oldest }); index < len(samples) {
		lag.History = h.loop.GetTime() - samples[index].time
	}
	return lag
}
