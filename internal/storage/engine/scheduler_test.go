package engine

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedPartOfACompactionReturnsItsError(t *testing.T) {
	var isFailing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	db, err := Open("db", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true}, NewPool(1<<20))
	require.NoError(t, err)
	for index := range 8 { // Each key is in two tables, which make one part.
		require.NoError(t, db.Set(fmt.Append(nil, index%4), nil))
		require.NoError(t, db.Flush())
	}
	isFailing.Store(true)
	for range 100 { // The withdrawal of the other parts races with the scheduler.
		require.ErrorIs(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}), syscall.EIO)
	}
	require.NoError(t, db.Close())
}
