package workload

import (
	"context"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

const (
	// catchUpPollInterval is the period of progress requests while a watch catches up.
	catchUpPollInterval = 50 * time.Millisecond
	// claimInterval bounds the revisions that a violation on a watch is attributed to.
	claimInterval = 5 * time.Second
)

// watchSet holds the watch streams of a run.
type watchSet struct {
	*session
	streams []*watchStream
}

// visitStreams calls visit with each stream's mutex held.
func (set *watchSet) visitStreams(visit func(*watchStream)) {
	for _, stream := range set.streams {
		stream.mutex.Lock()
		visit(stream)
		stream.mutex.Unlock()
	}
}

// startWatches opens the watches at the baseline revision, and waits until they exist.
func (r *runner) startWatches(ctx, relistCtx context.Context) {
	streams, random := map[*store]*watchStream{}, r.newRandom('w', 0)
	for _, bounds := range r.planWatches() {
		store := r.getStore(bounds.Type, random.Uint32())
		if streams[store] == nil {
			streams[store] = &watchStream{runner: r, store: store, ctx: relistCtx}
			r.watchSet.streams = append(r.watchSet.streams, streams[store])
		}
		validator := checker.NewWatchValidator(&r.collector, bounds.Span, store.cluster.baselineRevision)
		streams[store].watches = append(streams[store].watches, &watch{bounds: bounds, validator: validator})
	}
	r.watchSet.visitStreams((*watchStream).resumeLocked)
	pollUntil(ctx, r.config.RequestTimeout, func() bool {
		isReady := true
		r.watchSet.visitStreams(func(s *watchStream) { isReady = isReady && len(s.active) == len(s.watches) })
		return isReady
	})
}

func pollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) {
	deadline := time.Now().Add(timeout)
	for !isDone() {
		if time.Now().After(deadline) || !etcdconn.WaitForDelay(ctx, catchUpPollInterval) {
			return
		}
	}
}

func (set *watchSet) recordWatchClaims() {
	set.visitStreams(func(s *watchStream) {
		for _, w := range s.watches {
			s.recordClaimLocked(w)
		}
	})
}

// disruptWatches drops every stream for downtime, and times each watch's recovery.
func (set *watchSet) disruptWatches(ctx context.Context, downtime time.Duration, recovery *metrics.Histogram, mustRelist bool) {
	now := set.getTime()
	set.visitStreams(func(s *watchStream) {
		s.reconnectLocked(downtime)
		for _, w := range s.watches {
			w.recovery, w.targetRevision = &watchRecovery{histogram: recovery, disruptedAt: now + downtime}, 0
		}
		if mustRelist {
			s.relistAllLocked()
		}
	})
	pollUntil(ctx, set.config.Warmup+set.config.Duration, func() bool {
		isRecovered := true
		set.visitStreams(func(s *watchStream) {
			if slices.ContainsFunc(s.watches, func(w *watch) bool { return w.recovery != nil }) {
				isRecovered = false
				s.requestProgressLocked()
			}
		})
		return isRecovered
	})
}

// drainWatches waits until every watch has reached the highest revision seen so far, which
// exposes a missing last event. It returns the number of watches that did not.
func (set *watchSet) drainWatches(ctx context.Context) (behindCount int) {
	targets := map[*cluster]int64{}
	for _, cluster := range set.clusters {
		targets[cluster] = cluster.floor.Load()
	}
	// backlog is the sum of the revisions that the watches lack. It never rises, so the loop ends.
	var backlog int64
	isDrained := func() bool {
		behindCount, backlog = 0, 0
		set.visitStreams(func(s *watchStream) {
			previousCount := behindCount
			for _, w := range s.watches {
				if lag := max(0, targets[s.store.cluster]-w.validator.GetRevision()); lag > 0 || w.recovery != nil {
					behindCount, backlog = behindCount+1, backlog+lag
				}
			}
			if behindCount > previousCount {
				s.requestProgressLocked()
			}
		})
		return behindCount == 0
	}
	for isDrained(); behindCount > 0; {
		previousBacklog := backlog
		hasAdvanced := func() bool { return set.config.ExtendsDrain && backlog < previousBacklog }
		if pollUntil(ctx, set.config.DrainTimeout, func() bool { return isDrained() || hasAdvanced() }); !hasAdvanced() {
			break
		}
	}
	return behindCount
}
