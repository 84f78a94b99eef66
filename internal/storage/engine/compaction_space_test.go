package engine

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// smallDisk reports the space that the files of the database leave. Pebble measures it at the end of each compaction.
type smallDisk struct {
	vfs.FS
	mutex                    sync.Mutex
	totalBytes, maxUsedBytes int64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	var usedBytes int64
	names, _ := d.List("db") // The directory may not exist yet.
	for _, name := range names {
		if info, err := d.Stat("db/" + name); err == nil {
			usedBytes += info.Size()
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.maxUsedBytes = max(d.maxUsedBytes, usedBytes)
	return vfs.DiskUsage{TotalBytes: uint64(d.totalBytes), AvailBytes: uint64(max(d.totalBytes-usedBytes, 0))}, nil
}

const interleavedKeyCount, interleavedValueSize = 2048, 2 << 10

// openInterleavedDB stores 4 MiB in 8 overlapping flushes. Values from minSeparatedSize on are in blob files.
func openInterleavedDB(t *testing.T, totalBytes int64, minSeparatedSize int) (*DB, *smallDisk) {
	disk, pool := &smallDisk{FS: vfs.NewMem(), totalBytes: totalBytes}, NewPool(16<<20)
	pool.SetAccount(diskspace.NewAccount(disk, "db"))
	options := &pebble.Options{FS: disk, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, L0CompactionThreshold: 100, L0StopWritesThreshold: 200}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: minSeparatedSize, MaxBlobReferenceDepth: 4, TargetGarbageRatio: 0.3}
	}
	db, err := Open("db", options, pool)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, interleavedValueSize)
	for first := range 8 {
		for number := first; number < interleavedKeyCount; number += 8 {
			_, _ = random.Read(value) // never fails
			require.NoError(t, db.Set(formatNumber(number), value))
		}
		require.NoError(t, db.Flush())
	}
	pool.account.MeasureUsage()
	return db, disk
}

func (d *smallDisk) getMaxUsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.maxUsedBytes
}

func TestCompactionRewritesValuesOnlyIfTheyFit(t *testing.T) {
	for totalBytes, isRewriteExpected := range map[int64]bool{6 << 20: false, 64 << 20: true} {
		db, disk := openInterleavedDB(t, totalBytes, 128)
		require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}))
		require.Equal(t, isRewriteExpected, disk.getMaxUsedBytes() > 6<<20, "%d of %d bytes were used", disk.getMaxUsedBytes(), totalBytes)
		require.InEpsilon(t, interleavedKeyCount*interleavedValueSize, db.EstimateCopySize(), 0.05)
	}
}

func TestDeletedValuesReturnTheirSpaceWithoutARewriteOfAllValues(t *testing.T) {
	db, disk := openInterleavedDB(t, 5<<20, 128)
	batch := db.NewBatch()
	batch.DeleteRange(formatNumber(0), formatNumber(interleavedKeyCount/2))
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}))
	require.Eventually(t, func() bool { return db.GetDiskUsage() < 3200<<10 }, time.Minute, time.Millisecond)
	require.Less(t, disk.getMaxUsedBytes(), int64(5<<20))
}

func TestCompactionThatDoesNotFitIsAbandoned(t *testing.T) {
	db, disk := openInterleavedDB(t, 6<<20, 1<<20)
	require.ErrorIs(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}), ErrNoSpace)
	require.Less(t, disk.getMaxUsedBytes(), int64(6<<20))
	require.Greater(t, db.pool.account.MeasureUsage().FreeBytes, int64(3<<19), "the outputs are deleted")

	// The inputs are still larger than the free space, but the output is not.
	batch := db.NewBatch()
	batch.DeleteRange(formatNumber(1), formatNumber(interleavedKeyCount))
	require.NoError(t, batch.Commit())
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}))
	value, err := ReadValue(db, formatNumber(0))
	require.NoError(t, err)
	require.Len(t, value, interleavedValueSize)
}

func TestCompactionOfLargeTablesProceedsInParts(t *testing.T) {
	db, disk := openInterleavedDB(t, 6<<20, 1<<20)
	compactOnDisk := func(totalBytes int64) {
		disk.mutex.Lock()
		disk.totalBytes, disk.maxUsedBytes = totalBytes, 0
		disk.mutex.Unlock()
		require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}))
	}
	compactOnDisk(64 << 20)
	batch := db.NewBatch()
	for number := 0; number < interleavedKeyCount; number += 4 {
		batch.Delete(formatNumber(number))
	}
	require.NoError(t, batch.Commit())
	compactOnDisk(6 << 20)
	require.Less(t, disk.getMaxUsedBytes(), int64(11<<19))
	require.Less(t, db.GetDiskUsage(), int64(7<<19))
}
