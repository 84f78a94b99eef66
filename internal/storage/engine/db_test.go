package engine

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// windowSize is the number of keys that commitNumber keeps.
const windowSize = 50

func formatNumber(number int) []byte { return fmt.Appendf(nil, "%08d", number) }

// commitNumber leaves exactly the last windowSize numbers, so any mixture of two states is detected.
func commitNumber(db *DB, number int) error {
	batch := db.NewBatch()
	batch.Set(formatNumber(number), make([]byte, 1000))
	if number%301 == 0 {
		batch.DeleteRange(formatNumber(0), formatNumber(number-windowSize+1))
	} else if number > windowSize {
		batch.Delete(formatNumber(number - windowSize))
	}
	return errors.Join(batch.Commit(), batch.Close())
}

// checkWindow requires the state after a commitNumber of at least minNumber.
func checkWindow(db *DB, minNumber int) error {
	iterator, err := db.NewIter(&pebble.IterOptions{})
	if err != nil {
		return err
	}
	count, last := 0, 0
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		number, _ := strconv.Atoi(string(iterator.Key()))
		if count > 0 && number != last+1 {
			err = fmt.Errorf("key %d follows %d", number, last)
		}
		count, last = count+1, number
	}
	if err == nil && (last < minNumber || count != min(last, windowSize)) {
		err = fmt.Errorf("%d keys end at %d, expected %d that end at or above %d", count, last, windowSize, minNumber)
	}
	return errors.Join(err, iterator.Close())
}

func TestReadersSeeWholeCommitsDuringDrains(t *testing.T) {
	const lastNumber, poolLimit, databaseCount = 1500, 128 << 10, 3
	pool := NewPool(poolLimit)
	var group errgroup.Group
	for range databaseCount {
		db := openTestDB(t, vfs.NewMem(), pool)
		var committed atomic.Int64
		group.Go(func() (err error) {
			defer committed.Store(lastNumber)
			for number := 1; number <= lastNumber && err == nil; number++ {
				err = commitNumber(db, number)
				committed.Store(int64(number))
				pool.mutex.Lock()
				if pool.totalSize > poolLimit+databaseCount*2000 {
					err = fmt.Errorf("pool holds %d bytes, but its limit is %d", pool.totalSize, poolLimit)
				}
				pool.mutex.Unlock()
			}
			return err
		})
		for range 2 {
			group.Go(func() (err error) {
				for committed.Load() < lastNumber && err == nil {
					err = checkWindow(db, int(committed.Load()))
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
}

func TestCrashLeavesWholeCommitsThroughTheLastFlush(t *testing.T) {
	fs, flushedNumber := vfs.NewCrashableMem(), 0
	db := openTestDB(t, fs, NewPool(80<<10))
	for number := 1; number <= 1000; number++ {
		require.NoError(t, commitNumber(db, number))
		if number%115 == 0 {
			require.NoError(t, db.Flush())
			flushedNumber = number
		}
		if number%23 == 0 {
			// What GetDurableState shows must survive too.
			iterator, err := db.GetDurableState().NewIter(&pebble.IterOptions{})
			require.NoError(t, err)
			if iterator.SeekLT([]byte{0xff}) {
				durableNumber, _ := strconv.Atoi(string(iterator.Key()))
				flushedNumber = max(flushedNumber, durableNumber)
			}
			require.NoError(t, iterator.Close())
			require.NoError(t, checkWindow(openTestDB(t, fs.CrashClone(vfs.CrashCloneCfg{}), NewPool(0)), flushedNumber))
		}
	}
}

func TestCommitsContinueAfterTheLimitFallsBelowTheBuffers(t *testing.T) {
	pool := NewPool(1 << 20)
	db := openTestDB(t, vfs.NewMem(), pool)
	for number := 1; number <= 100; number++ {
		if number == 90 {
			pool.SetDiskSpace(16<<10, false)
		}
		require.NoError(t, commitNumber(db, number))
	}
	value, err := ReadValue(db.GetDurableState(), formatNumber(89))
	require.NoError(t, err)
	require.NotNil(t, value)
}

func TestCloseReleasesThePool(t *testing.T) {
	pool := NewPool(16 << 10)
	for commitCount := range 100 {
		db, err := Open("", newTestOptions(vfs.NewMem()), pool)
		require.NoError(t, err)
		for number := range commitCount {
			require.NoError(t, commitNumber(db, 1+number))
		}
		require.NoError(t, db.Close())
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for pool.totalSize > 0 {
		pool.released.Wait()
	}
	require.Zero(t, pool.totalSize)
	require.Empty(t, pool.filling)
	require.Empty(t, pool.scheduled)
}

func TestEncodedBatchMayHoldOnlySets(t *testing.T) {
	db := openTestDB(t, vfs.NewMem(), NewPool(1<<20))
	var encoded pebble.Batch
	require.NoError(t, encoded.Set([]byte("key"), []byte("value"), nil))
	batch := db.NewBatch()
	require.NoError(t, errors.Join(batch.AddEncodedSets(encoded.Repr()), batch.Commit()))
	value, err := ReadValue(db, []byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	for length := range encoded.Len() {
		require.Error(t, db.NewBatch().AddEncodedSets(encoded.Repr()[:length]), "length %d", length)
	}
	require.NoError(t, encoded.DeleteRange([]byte("a"), []byte("z"), nil))
	require.ErrorIs(t, db.NewBatch().AddEncodedSets(encoded.Repr()), pebble.ErrInvalidBatch)
}

func TestFlushedBufferIsNotRetained(t *testing.T) {
	const valueBytes = 16 << 20
	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // A sync.Pool keeps its items for one collection.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	db, err := Open("db", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 256 << 10}, NewPool(1<<30))
	require.NoError(t, err)
	initialBytes := getHeapBytes()
	for number := range 4 {
		require.NoError(t, errors.Join(db.Set(formatNumber(number), make([]byte, valueBytes)), db.Flush()))
		require.Less(t, getHeapBytes()-initialBytes, int64(valueBytes/2), "flush %d", number)
	}
	require.NoError(t, db.Close())
}
