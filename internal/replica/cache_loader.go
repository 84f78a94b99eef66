package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// sweepInterval separates the steps that free the cache entries of a moved span, each of which blocks the loop's lookups.
const sweepInterval = 4 * time.Millisecond

// cacheLoader runs the background steps that load and maintain the value cache. The node's replicas take turns, so
// the busiest keys of each are loaded first.
type cacheLoader struct {
	service      *Service
	runningCount int
	// turn selects the group that is asked for the next step.
	turn   int
	isWarm bool
}

// IsWarm reports whether all replicas of the node have loaded the cache. Until then, a read or a write costs the node
// many times as much. The result is up to one tick old.
func (s *Service) IsWarm() bool { return s.loader.isWarm }

func (l *cacheLoader) startSteps() {
	s := l.service
	groups, concurrency := s.host.ListGroups(), 1
	l.isWarm = true
	for _, group := range groups {
		if r := s.findReplica(group.Shard); r != nil && !r.store.IsWarm() {
			l.isWarm, concurrency = false, cmp.Or(s.options.LoadConcurrency, 1)
		}
	}
	for idleCount := 0; idleCount < len(groups) && l.runningCount < concurrency; l.turn++ {
		if r := s.findReplica(groups[l.turn%len(groups)].Shard); r != nil && l.startStep(r) {
			idleCount = 0
		} else {
			idleCount++
		}
	}
}

func (l *cacheLoader) startStep(r *replica) bool {
	step, maxStepCount := r.store.TakeCacheStep(), cmp.Or(l.service.options.LoadStepCount, 1)
	if step != nil {
		l.runningCount++
		r.group.RunInBackground(func() error { return runSteps(r.store, step, maxStepCount) }, func(error) {
			if r.store.HasPendingLoad() {
				l.finishStep()
			} else {
				r.loop.RunAfter(sweepInterval, l.finishStep)
			}
		})
	}
	return step != nil
}

func (l *cacheLoader) finishStep() {
	l.runningCount--
	l.startSteps()
}

// runSteps runs step and some later ones of its load. A busy loop takes about as long to start the next job as one step does.
func runSteps(store *mvcc.Store, step func() error, maxStepCount int) error {
	for count := 1; step != nil; count, step = count+1, store.TakeCacheStep() {
		if err := step(); err != nil || count == maxStepCount || !store.HasPendingLoad() {
			return err
		}
	}
	return nil
}
