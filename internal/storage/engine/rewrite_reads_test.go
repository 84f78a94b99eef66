package engine

import (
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

func TestReadErrorInABlobFileRewriteDoesNotPanic(t *testing.T) {
	const keyCount = 100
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
		options.TargetFileSizes[0] = 1 << 20
		options.EventListener = &pebble.EventListener{BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { isRewriting.Store(true) }}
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
		require.Eventually(t, func() bool { return readCount.Load() > failingRead }, time.Minute, time.Millisecond)
		if err := db.Close(); isLasting {
			require.ErrorContains(t, err, "waits for a failing read")
		} else {
			require.NoError(t, err)
		}
		isRepaired.Store(true)
	}
}
