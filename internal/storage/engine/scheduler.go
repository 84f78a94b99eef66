package engine

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// guardedScheduler works around a defect of Pebble 2.1. A manual compaction that fails or is cancelled
// withdraws its remaining parts, but one of them may be cached as the next compaction to run. Unless another
// compaction succeeds first, Schedule removes that part from the cache, releases its locks and panics.
type guardedScheduler struct{ pebble.CompactionScheduler }

// newGuardedScheduler wraps Pebble's default scheduler, whose only exported constructor omits the goroutine
// that reacts to a rise of the concurrency limit. UpdateGetAllowedWithoutPermission replaces that.
func newGuardedScheduler() guardedScheduler {
	return guardedScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler. Returning a grant starts the waiting
// compactions, which needs the mutex that the caller holds.
func (s guardedScheduler) UpdateGetAllowedWithoutPermission() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		go grant.Done()
	}
}

// Register implements pebble.CompactionScheduler.
func (s guardedScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, scheduledDB{db})
}

type scheduledDB struct{ pebble.DBForCompaction }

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
	return d.DBForCompaction.Schedule(grant)
}
