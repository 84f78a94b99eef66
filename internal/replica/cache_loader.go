package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

// One warm leader can serve all requests of its shard. While a leader is cold, its followers therefore suspend their loads and
// applies, and refuse scans and feeds, which leaves the disks and cores to a third of the data. Until they are warm themselves,
// they then load with one job beside the leader's backlog of requests, and refuse the point reads that miss. This affects only timing.
// journal/warm-start.md has the measurements.
//
// A follower whose cores other processes need also loads with one job. It applies its backlog only afterwards, when that costs
// a quarter as much, and at a reduced pace. journal/node-return.md has the measurements.

const (
	// sweepInterval separates the steps that free the cache entries of a moved span, each of which blocks the loop's lookups.
	sweepInterval = 4 * time.Millisecond
	// loadNoticeLifetime is how long one loadNotice suspends a load.
	loadNoticeLifetime = 5 * tickInterval / 2
)

// loadNotice tells a follower, in each tick, that its leader is cold.
type loadNotice struct{ wire.Target }

// Code implements codec.Coder.
func (m *loadNotice) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &m.Shard)
}

// GetKind implements wire.Message.
func (*loadNotice) GetKind() wire.Kind { return 37 }

// loadPriority is the part of a replica that orders its load after that of its leader.
type loadPriority struct {
	// loadResumeTime is zero before the first loadNotice.
	loadResumeTime time.Duration
	// isLoadSuspended also ends the running jobs.
	isLoadSuspended atomic.Bool
	applyPace       raftgroup.ApplyPace
}

func (r *replica) handleLoadNotice(eventloop.Caller, *loadNotice) {
	r.loadResumeTime = r.loop.GetTime() + loadNoticeLifetime
	r.isLoadSuspended.Store(r.hasSecondaryLoad())
}

// updateLoadPriority runs in each tick.
func (r *replica) updateLoadPriority() {
	r.isLoadSuspended.Store(r.hasSecondaryLoad() && r.loop.GetTime() < r.loadResumeTime)
	r.applyPace = r.selectApplyPace()
	r.group.SetApplyPace(r.applyPace)
	if r.group.GetLeader() == r.loop.ID && !r.store.IsWarm() && r.loop.GetActiveVersion() >= codec.Version6 {
		for _, node := range r.group.ListOtherVoterNodes() {
			r.loop.NotifyOverPath(node, &loadNotice{wire.Target{Shard: r.group.Shard}})
		}
	}
}

func (r *replica) selectApplyPace() raftgroup.ApplyPace {
	switch {
	case r.isLoadSuspended.Load():
		return raftgroup.ApplyPaceSuspended
	case !r.group.IsCatchingUp() || !r.shouldYieldCores():
		return raftgroup.ApplyPaceFull
	case r.store.IsWarm():
		return raftgroup.ApplyPaceReduced
	}
	return raftgroup.ApplyPaceSuspended
}

// isFollowing reports whether another replica leads, and can keep its leadership. A slow leader needs a current successor.
func (r *replica) isFollowing() bool {
	leader := r.group.GetLeader()
	node := r.service.view.GetState().FindNode(leader)
	return leader != 0 && leader != r.loop.ID && (node == nil || node.SlowResource == "")
}

func (r *replica) shouldYieldCores() bool {
	isContended := r.service.options.IsCPUContended
	return r.isFollowing() && isContended != nil && isContended()
}

// hasSecondaryLoad reports whether r is cold, has yielded to a leader, and still has another replica as its leader.
func (r *replica) hasSecondaryLoad() bool {
	return r.loadResumeTime != 0 && r.isFollowing() && !r.store.IsWarm()
}

// getLoadConcurrency returns the number of the node's jobs from which r starts no further one.
func (r *replica) getLoadConcurrency() int {
	const followerDivisor = 4
	concurrency := cmp.Or(r.service.options.LoadConcurrency, 1)
	switch {
	case r.hasSecondaryLoad(), r.store.IsWarm(), r.shouldYieldCores():
		return 1
	case r.isFollowing():
		return (concurrency + followerDivisor - 1) / followerDivisor
	}
	return concurrency
}

// cacheLoader runs the background steps that load and maintain the value cache. The node's replicas take turns, so
// the busiest keys of each are loaded first.
type cacheLoader struct {
	service      *Service
	runningCount int
	// turn selects the group that is asked for the next step.
	turn   int
	isWarm bool
	// startTime is that of the current load, or zero.
	startTime time.Duration
}

// IsWarm reports whether all replicas of the node have loaded the cache. Until then, a read or a write costs the node
// many times as much. The result is up to one tick old.
func (s *Service) IsWarm() bool { return s.loader.isWarm }

func (l *cacheLoader) startSteps() {
	s := l.service
	groups := s.host.ListGroups()
	isLoading := slices.ContainsFunc(groups, func(group *raftgroup.Group) bool {
		r := s.findReplica(group.Shard)
		return r != nil && !r.store.IsWarm()
	})
	l.isWarm = !isLoading && s.host.GetDisk() != 0 // The replicas of an unverified disk are not visible yet.
	if isLoading {
		l.startTime = cmp.Or(l.startTime, s.loop.GetTime())
	} else if l.startTime != 0 {
		s.loop.Logger.Info("loaded the cache", "duration", s.loop.GetTime()-l.startTime)
		l.startTime = 0
	}
	for idleCount := 0; idleCount < len(groups) && l.runningCount < cmp.Or(s.options.LoadConcurrency, 1); l.turn++ {
		if r := s.findReplica(groups[l.turn%len(groups)].Shard); r != nil && l.startStep(r) {
			idleCount = 0
		} else {
			idleCount++
		}
	}
}

func (l *cacheLoader) startStep(r *replica) bool {
	if r.isLoadSuspended.Load() || l.runningCount >= r.getLoadConcurrency() {
		return false
	}
	step, maxStepCount := r.store.TakeCacheStep(), cmp.Or(l.service.options.LoadStepCount, 1)
	if step != nil {
		l.runningCount++
		r.group.RunInBackground(func() error { return r.runLoadSteps(step, maxStepCount) }, func(error) {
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

// runLoadSteps runs step and some later ones of its load. A busy loop takes about as long to start the next job as one step does.
func (r *replica) runLoadSteps(step func() error, maxStepCount int) error {
	for count := 1; step != nil; count, step = count+1, r.store.TakeCacheStep() {
		if err := step(); err != nil || count == maxStepCount || !r.store.HasPendingLoad() || r.isLoadSuspended.Load() {
			return err
		}
	}
	return nil
}

func init() { wire.Register[loadNotice]() }
