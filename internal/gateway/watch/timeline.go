package watch

import (
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// maxRevisionSampleCount covers 30 minutes of maintenance runs, which is the default of min_retention and
// the highest Lag.History.
const maxRevisionSampleCount = int(30 * time.Minute / maintenanceInterval)

// revisionTimeline tells when revisions were issued. It needs no feed, so it also covers the changes that
// a paused or disconnected gateway has missed.
type revisionTimeline struct {
	// samples ascend in both fields.
	samples    []revisionSample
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
		l.samples = append(l.samples[max(len(l.samples)+1-maxRevisionSampleCount, 0):], revisionSample{h.loop.GetTime(), revision})
	})
}

// findIndexAbove returns the index of the first sample above revision, or the number of samples.
func (l *revisionTimeline) findIndexAbove(revision domain.Revision) int {
	return sort.Search(len(l.samples), func(index int) bool { return l.samples[index].revision > revision })
}

// estimateTime interpolates when the sequencer passed revision. It returns now for a revision that no
// sample exceeds, and false for one below all samples.
func (l *revisionTimeline) estimateTime(revision domain.Revision, now time.Duration) (time.Duration, bool) {
	index := l.findIndexAbove(revision)
	if index == 0 || index == len(l.samples) {
		return now, index > 0
	}
	before, after := l.samples[index-1], l.samples[index]
	fraction := float64(revision-before.revision) / float64(after.revision-before.revision)
	return before.time + time.Duration(fraction*float64(after.time-before.time)), true
}
