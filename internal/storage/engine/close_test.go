package engine

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCloseCancelsARunningCompaction(t *testing.T) {
	const flushCount, keyCount = 4, 200
	var db *DB
	var isCompacting atomic.Bool
	var compactionErr error
	memory := vfs.NewMem()
	// The compaction's reads wait for Close.
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, TableSuffix) && !db.files.isClosing.Load() {
			isCompacting.Store(true)
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	db, err := Open("db", &Options{FS: fs, DisableWAL: true, DisableTableStats: true, L0CompactionThreshold: 2 * flushCount, EventListener: &pebble.EventListener{
		CompactionEnd:   func(info pebble.CompactionInfo) { compactionErr = info.Err },
		BackgroundError: func(err error) { t.Error(err) },
	}}, NewPool(16<<20))
	require.NoError(t, err)
	for round := range flushCount {
		for index := range keyCount {
			require.NoError(t, db.Set(fmt.Append(nil, index), append(make([]byte, 1000), byte(round))))
		}
		require.NoError(t, db.Flush())
	}
	require.Eventually(t, isCompacting.Load, 10*time.Second, time.Millisecond)
	require.NoError(t, db.Close())
	require.ErrorIs(t, compactionErr, pebble.ErrCancelledCompaction)

	db, err = Open("db", &Options{FS: memory, DisableWAL: true}, NewPool(0))
	require.NoError(t, err)
	for index := range keyCount {
		value, err := ReadValue(db, fmt.Append(nil, index))
		require.NoError(t, err)
		require.EqualValues(t, flushCount-1, value[1000])
	}
	require.NoError(t, db.Close())
}
