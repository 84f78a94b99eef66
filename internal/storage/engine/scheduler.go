package engine

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// guardedScheduler works around two defects of Pebble 2.1.
//
// A manual compaction that fails or is cancelled withdraws its remaining parts, but one of them may be cached as the next
// compaction to run. Unless another compaction succeeds first, Schedule removes that part from the cache, releases its locks and panics.
//
// Open starts the compactions that are due, and then waits for them, which takes many seconds for a few gigabytes.
type guardedScheduler struct {
	pebble.CompactionScheduler
	isEnabled atomic.Bool
}

// newGuardedScheduler wraps Pebble's default scheduler, whose only exported constructor omits the goroutine
// that reacts to a rise of the concurrency limit. UpdateGetAllowedWithoutPermission replaces that.
func newGuardedScheduler() *guardedScheduler {
	return &guardedScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// enableCompactions requires that pebble.Open has returned.
func (s *guardedScheduler) enableCompactions() {
	if s.isEnabled.Swap(true) {
		return
	}
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

// suspendCompactions starts none until the next flush or a delay. Pebble would repeat a failed one at once.
func (s *guardedScheduler) suspendCompactions() {
	const retryDelay = 10 * time.Second
	s.isEnabled.Store(false)
	time.AfterFunc(retryDelay, s.enableCompactions)
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *guardedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler. Returning a grant starts the waiting
// compactions, which needs the mutex that the caller holds.
func (s *guardedScheduler) UpdateGetAllowedWithoutPermission() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		go grant.Done()
	}
}

// Register implements pebble.CompactionScheduler.
func (s *guardedScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, scheduledDB{db, &s.isEnabled})
}

type scheduledDB struct {
	pebble.DBForCompaction
	isEnabled *atomic.Bool
}

// Schedule implements pebble.DBForCompaction.
func (d scheduledDB) Schedule(grant pebble.CompactionGrantHandle) (isScheduled bool) {
	defer func() {
		if value := recover(); value != nil {
			if !strings.Contains(fmt.Sprint(value), "did not find manual compaction") {
				panic(value)
			}
			isScheduled = d.Schedule(grant)
		}
	}()
	return d.isEnabled.Load() && d.DBForCompaction.Schedule(grant)
}
