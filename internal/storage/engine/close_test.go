package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

const overlappingFlushCount = 4

// newSmallTableOptions gives a little data several tables, two-level indexes and blob files. Flush number
// overlappingFlushCount starts a compaction.
func newSmallTableOptions(fs vfs.FS) *Options {
	options := &Options{
		FS: fs, DisableWAL: true, DisableTableStats: true,
		FormatMajorVersion: pebble.FormatValueSeparation, L0CompactionThreshold: 2 * overlappingFlushCount,
	}
	options.Levels[0], options.TargetFileSizes[0] = pebble.LevelOptions{BlockSize: 256, IndexBlockSize: 128}, 4<<10
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.3}
	}
	return options
}

func formatPaddedKey(index int) []byte { return fmt.Appendf(nil, "key-%03d", index) }

// flushOverlappingChanges returns the value of each key by its index.
func flushOverlappingChanges(t *testing.T, db *DB) (values [][]byte) {
	const keyCount, rangeLength = 120, 15
	random, values := rand.New(rand.NewPCG(1, 1)), make([][]byte, keyCount)
	for round := range overlappingFlushCount {
		batch, start := db.NewBatch(), random.IntN(keyCount-rangeLength)
		batch.DeleteRange(formatPaddedKey(start), formatPaddedKey(start+rangeLength))
		clear(values[start : start+rangeLength])
		for _, index := range random.Perm(keyCount)[:keyCount/2] {
			if values[index] = nil; random.IntN(4) == 0 {
				batch.Delete(formatPaddedKey(index))
			} else {
				values[index] = fmt.Append(make([]byte, random.IntN(200)), round, index)
				batch.Set(formatPaddedKey(index), values[index])
			}
		}
		require.NoError(t, errors.Join(batch.Commit(), batch.Close(), db.Flush()))
	}
	return values
}

func TestCloseAtEachReadOfACompactionLosesNothing(t *testing.T) {
	var hasEnded atomic.Bool
	closingRead := int64(0)
	for isCancelled := true; isCancelled; {
		closingRead++
		hasEnded.Store(false)
		var db *DB
		var readCount atomic.Int64
		memory := vfs.NewMem()
		options := newSmallTableOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isBlocked := operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, TableSuffix) && readCount.Add(1) >= closingRead
			for isBlocked && !db.files.isClosing.Load() {
				time.Sleep(time.Millisecond)
			}
			return nil
		})))
		options.EventListener = &pebble.EventListener{
			CompactionEnd:   func(pebble.CompactionInfo) { hasEnded.Store(true) },
			BackgroundError: func(err error) { t.Error(err) },
		}
		db, err := Open("db", options, NewPool(16<<20))
		require.NoError(t, err)
		expected := flushOverlappingChanges(t, db)
		require.Eventually(t, func() bool { return readCount.Load() >= closingRead || hasEnded.Load() }, time.Minute, time.Millisecond)
		isCancelled = !hasEnded.Load()
		require.NoError(t, db.Close(), "close at read %d", closingRead)

		reopened, err := Open("db", newSmallTableOptions(memory), NewPool(0))
		require.NoError(t, err)
		for index := range expected {
			value, err := ReadValue(reopened, formatPaddedKey(index))
			require.NoError(t, err)
			require.Equal(t, expected[index], value, "key %d after a close at read %d", index, closingRead)
		}
		require.NoError(t, reopened.Close())
	}
	require.Greater(t, closingRead, int64(50))
}
