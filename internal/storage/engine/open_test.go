package engine

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpenLeavesADueCompactionToTheFirstFlush(t *testing.T) {
	memory := vfs.NewMem()
	options := newSmallTableOptions(memory)
	options.DisableAutomaticCompactions = true
	db, err := Open("db", options, NewPool(16<<20))
	require.NoError(t, err)
	flushOverlappingChanges(t, db)
	require.NoError(t, db.Close())

	blockedReads, releaseReads := context.WithTimeout(t.Context(), 30*time.Second)
	defer releaseReads()
	options = newSmallTableOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, TableSuffix) {
			<-blockedReads.Done()
		}
		return nil
	})))
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 2, 2 }
	db, err = Open("db", options, NewPool(0))
	require.NoError(t, err)
	require.NoError(t, blockedReads.Err(), "Open waited for the compaction")
	releaseReads()
	require.Zero(t, db.stored.Metrics().Compact.NumInProgress)
	require.NoError(t, db.Flush())
	require.Eventually(t, func() bool { return db.stored.Metrics().Levels[0].TablesCount == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, db.Close())
}

// A compaction that outlives a failed Open panics in the closed file cache.
func TestFailedOpenStartsNoCompaction(t *testing.T) {
	memory := vfs.NewCrashableMem()
	options := newSmallTableOptions(memory)
	options.DisableAutomaticCompactions = true
	db, err := Open("db", options, NewPool(16<<20))
	require.NoError(t, err)
	flushOverlappingChanges(t, db)
	require.NoError(t, db.Close())

	failureCount := 0
	for successCount, hasFailed := int64(0), true; hasFailed; successCount++ {
		var operationCount atomic.Int64
		var isCompacting atomic.Bool
		options := newSmallTableOptions(errorfs.Wrap(memory.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// Pebble ends the process after a failed write of its manifest.
			isRecoverable := operation.Kind == errorfs.OpList || strings.Contains(operation.Path, "temporary")
			if isRecoverable && operationCount.Add(1) > successCount {
				time.Sleep(10 * time.Millisecond) // Any compaction that was scheduled can start.
				return syscall.ENOSPC
			}
			return nil
		})))
		options.DisableTableStats = false
		options.EventListener = &pebble.EventListener{CompactionBegin: func(pebble.CompactionInfo) { isCompacting.Store(true) }}
		db, err := Open("db", options, NewPool(0))
		if hasFailed = err != nil; !hasFailed {
			require.NoError(t, db.Close())
		} else {
			failureCount++
			require.Never(t, isCompacting.Load, 20*time.Millisecond, time.Millisecond, "after %d operations", successCount)
		}
	}
	require.Greater(t, failureCount, 3)
}
