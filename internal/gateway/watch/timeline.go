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
