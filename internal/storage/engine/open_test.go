package engine

import (
	"context"
	"strings"
	"testing"
	"time"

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
