package nodegraph

import (
	"context"
	"slices"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"
)

const sampleInterval = time.Second

// revisionSampler tells how far a watch is behind the store. A rising revision alone does not.
type revisionSampler struct {
	startOnce sync.Once
	mutex     sync.Mutex
	// samples is ordered by time, and has at least those of the last maxPodAge.
	samples []revisionSample
}

// revisionSample states that no write which was acknowledged before startTime is above revision.
type revisionSample struct {
	startTime time.Time
	revision  uint64
}

// startSampling has no effect after its first call.
func (s *revisionSampler) startSampling(ctx context.Context, source Source) {
	s.startOnce.Do(func() {
		go wait.NonSlidingUntilWithContext(ctx, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, maxPodAge/2)
			defer cancel()
			startTime := time.Now()
			if revision, err := source.ReadPodRevision(ctx); err == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.samples = append(slices.DeleteFunc(s.samples, revisionSample.isExpired), revisionSample{startTime, revision})
			}
		}, sampleInterval)
	})
}

func (s revisionSample) isExpired() bool { return time.Since(s.startTime) > maxPodAge }

// isRecent reports whether revision is known to cover all writes that are older than maxPodAge.
func (s *revisionSampler) isRecent(revision uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.samples, func(sample revisionSample) bool { return sample.revision <= revision && !sample.isExpired() })
}
