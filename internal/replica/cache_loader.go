package replica

import "cmp"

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
	step := r.store.TakeCacheStep()
	if step != nil {
		l.runningCount++
		r.group.RunInBackground(step, func(error) {
			l.runningCount--
			l.startSteps()
		})
	}
	return step != nil
}
