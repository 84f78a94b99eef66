package engine

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCheckpointIsIntactAfterACrashDuringAnOpen(t *testing.T) {
	key, value := []byte("key\x00"), []byte("value")
	fs := vfs.NewCrashableMem()
	db, err := Open("db", newTestOptions(fs), NewPool(1<<20))
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.Set(key, value), db.Flush(), db.Close()))

	var mutex sync.Mutex
	var images []*vfs.MemFS
	db, err = Open("db", newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))), NewPool(1<<20))
	require.NoError(t, err)
	require.NoError(t, db.Close())

	require.NotEmpty(t, images)
	for index, image := range images {
		db, err := Open("db", newTestOptions(image), NewPool(1<<20))
		require.NoError(t, err)
		require.NoError(t, errors.Join(db.CreateCheckpoint("copy"), db.Close()))
		db, err = Open("copy", newTestOptions(image), NewPool(1<<20))
		require.NoError(t, err, "crash before file operation %d", index)
		copied, err := ReadValue(db, key)
		require.NoError(t, errors.Join(err, db.Close()))
		require.Equal(t, value, copied)
	}
}
