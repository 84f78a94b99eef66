package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// startBlobFileRewrite opens a database and replaces half of the values of its only blob file.
func startBlobFileRewrite(t *testing.T, options *Options) *DB {
	const keyCount = 100
	options.TargetFileSizes[0] = 1 << 20
	db, err := Open("db", options, NewPool(16<<20))
	require.NoError(t, err)
	for index := range keyCount {
		require.NoError(t, db.Set(formatPaddedKey(index), make([]byte, 1000)))
	}
	require.NoError(t, db.Flush())
	for index := 0; index < keyCount; index += 2 {
		require.NoError(t, db.Set(formatPaddedKey(index), nil))
	}
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}))
	return db
}

func TestReadErrorInABlobFileRewriteDoesNotPanic(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		var isRewriting, isRepaired atomic.Bool
		var readCount atomic.Int64
		const failingRead = 4 // The footer and the index come first.
		options := newSmallTableOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, BlobSuffix) && isRewriting.Load() && !isRepaired.Load() {
				if count := readCount.Add(1); count == failingRead || (isLasting && count > failingRead) {
					return syscall.EIO
				}
			}
			return nil
		})))
		options.EventListener = &pebble.EventListener{BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { isRewriting.Store(true) }}
		db := startBlobFileRewrite(t, options)
		require.Eventually(t, func() bool { return readCount.Load() > failingRead }, time.Minute, time.Millisecond)
		if err := db.Close(); isLasting {
			require.ErrorContains(t, err, "waits for a failing read")
		} else {
			require.NoError(t, err)
		}
		isRepaired.Store(true)
	}
}

// failingFile fails each read before repairTime.
type failingFile struct {
	vfs.File
	repairTime time.Time
}

func (f failingFile) ReadAt(buffer []byte, _ int64) (int, error) {
	if time.Now().Before(f.repairTime) {
		return 0, syscall.EIO
	}
	return len(buffer), nil
}

func TestRewriteContinuesSoonAfterLongReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repairTime := time.Now().Add(35 * time.Second)
		file := readFile{File: failingFile{repairTime: repairTime}, fs: &readFS{}}
		require.Equal(t, 1, file.retryRewriteRead(make([]byte, 1), 0))
		require.LessOrEqual(t, time.Since(repairTime), time.Second)
	})
}
