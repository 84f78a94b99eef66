package catalogstate

import (
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const maxSampleCount = 512

// Sample states that Revision had been issued when the replicated elapsed time was Elapsed.
type Sample struct {
	Elapsed  time.Duration
	Revision domain.Revision
}

// Code implements codec.Coder.
func (m *Sample) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Elapsed)
	codec.CodeInt(c, &m.Revision)
}

// Timeline dates revisions. It is replicated but not part of cluster.State, so that a sample does
// not cause a message to every node. Methods never modify the receiver's slice.
type Timeline struct {
	// Elapsed is the monotonic time for which the catalog has run. It never runs faster than real time.
	Elapsed time.Duration
	// Samples ascend in both fields.
	Samples []Sample
}

// Code implements codec.Coder.
func (l *Timeline) Code(c *codec.Codec) {
	codec.CodeInt(c, &l.Elapsed)
	codec.CodeList(c, &l.Samples, (*Sample).Code)
}

// FindRevision returns the highest revision known to be at least age old, or zero.
func (l Timeline) FindRevision(age time.Duration) domain.Revision {
	for _, candidate := range slices.Backward(l.Samples) {
		if l.Elapsed-candidate.Elapsed >= age {
			return candidate.Revision
		}
	}
	return 0
}

// FindAge returns the age of the last sample at or below revision, or else of the first sample.
func (l Timeline) FindAge(revision domain.Revision) (age time.Duration) {
	for _, candidate := range slices.Backward(l.Samples) {
		if age = l.Elapsed - candidate.Elapsed; candidate.Revision <= revision {
			break
		}
	}
	return age
}

// AddSample returns the timeline with next, and without the samples at or below compactRevision.
func (l Timeline) AddSample(next Sample, compactRevision domain.Revision) Timeline {
	if next.Elapsed <= l.Elapsed {
		return l
	}
	l.Elapsed = next.Elapsed
	l.Samples = slices.DeleteFunc(slices.Clone(l.Samples), func(s Sample) bool { return s.Revision <= compactRevision })
	if next.Revision > max(compactRevision, l.FindRevision(0)) {
		l.Samples = append(l.Samples, next)
	}
	if len(l.Samples) > maxSampleCount {
		index := l.findRedundantSample()
		l.Samples = slices.Delete(l.Samples, index, index+1)
	}
	return l
}

// findRedundantSample returns the inner sample whose removal leaves the smallest gap relative to
// its age. A missing sample can only delay compaction.
func (l Timeline) findRedundantSample() int {
	bestIndex, bestRatio := 1, math.Inf(1)
	for index := 1; index < len(l.Samples)-1; index++ {
		gap := l.Samples[index+1].Elapsed - l.Samples[index-1].Elapsed
		if ratio := float64(gap) / float64(l.Elapsed-l.Samples[index].Elapsed); ratio < bestRatio {
			bestIndex, bestRatio = index, ratio
		}
	}
	return bestIndex
}
