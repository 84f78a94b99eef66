package measure

import (
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// RevisionTimeline tells when revisions were issued.
type RevisionTimeline struct {
	// samples ascend in both fields.
	samples []revisionSample
}

type revisionSample struct {
	time     time.Duration
	revision domain.Revision
}

// AddSample records a sequencer read that returned revision at now, and keeps the last maxCount samples.
func (l *RevisionTimeline) AddSample(now time.Duration, revision domain.Revision, maxCount int) {
	l.samples = append(l.samples[max(len(l.samples)+1-maxCount, 0):], revisionSample{now, revision})
}

// findIndexAbove returns the index of the first sample above revision, or the number of samples.
func (l *RevisionTimeline) findIndexAbove(revision domain.Revision) int {
	return sort.Search(len(l.samples), func(index int) bool { return l.samples[index].revision > revision })
}

// MeasureAge returns how long the sequencer has been known to be above revision.
func (l *RevisionTimeline) MeasureAge(revision domain.Revision, now time.Duration) time.Duration {
	if index := l.findIndexAbove(revision); index < len(l.samples) {
		return now - l.samples[index].time
	}
	return 0
}

// EstimateTime interpolates when the sequencer passed revision. It returns now for a revision that no
// sample exceeds, and false for one below all samples.
func (l *RevisionTimeline) EstimateTime(revision domain.Revision, now time.Duration) (time.Duration, bool) {
	index := l.findIndexAbove(revision)
	if index == 0 || index == len(l.samples) {
		return now, index > 0
	}
	before, after := l.samples[index-1], l.samples[index]
	fraction := float64(revision-before.revision) / float64(after.revision-before.revision)
	return before.time + time.Duration(fraction*float64(after.time-before.time)), true
}
