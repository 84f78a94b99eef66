package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// listRecords returns the keys and the values of snapshot, which it visits in steps of maxBytes.
func listRecords(t *testing.T, snapshot *Snapshot, maxBytes int) (records []string) {
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		var err error
		cursor, err = snapshot.VisitRecords(cursor, maxBytes, func(key, value []byte) error {
			records = append(records, string(key), string(value))
			return nil
		})
		require.NoError(t, err)
	}
	return records
}

func (m *model) compareRecords(actual *Snapshot, expected *pebble.Snapshot) {
	iterator, err := expected.NewIter(nil)
	require.NoError(m.t, err)
	var expectedRecords []string
	for iterator.First(); iterator.Valid(); iterator.Next() {
		expectedRecords = append(expectedRecords, string(iterator.Key()), string(iterator.Value()))
	}
	require.NoError(m.t, iterator.Close())
	require.Equal(m.t, expectedRecords, listRecords(m.t, actual, 1+m.random.IntN(20*m.prefixCount)))
}

func TestStepsThroughASnapshotSkipNewerKeysOnce(t *testing.T) {
	const bufferedCount, newerCount = 200, 2000
	for name, storedKey := range map[string][]byte{"no later key": []byte("!"), "a later key": []byte("z")} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(vfs.NewMem())
			options.DisableAutomaticCompactions, options.Levels[0].BlockSize = true, 256
			db, err := Open("", options, NewPool(64<<20))
			require.NoError(t, err)
			defer func() { require.NoError(t, db.Close()) }()
			setKey := func(key []byte) {
				batch := db.NewBatch()
				batch.Set(key, key)
				require.NoError(t, errors.Join(batch.Commit(), batch.Close()))
			}
			setKey(storedKey)
			require.NoError(t, db.Flush())
			for number := range bufferedCount {
				setKey(formatNumber(number))
			}
			snapshot := db.NewSnapshot()
			defer func() { require.NoError(t, snapshot.Close()) }()
			for number := range newerCount {
				setKey(formatNumber(bufferedCount + number))
			}
			require.NoError(t, db.Flush())

			getBlockReadCount := func() int64 {
				cache := db.stored.Metrics().BlockCache
				return cache.Hits + cache.Misses
			}
			initialCount := getBlockReadCount()
			require.Len(t, listRecords(t, snapshot, 1), 2*(bufferedCount+1))
			require.Less(t, getBlockReadCount()-initialCount, int64(newerCount))
		})
	}
}
