package engine

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// A replica truncates its log to the state that Open has read, so Open must write the manifest again.
func TestStateAfterAFailedManifestSyncSurvivesAPowerLoss(t *testing.T) {
	openDatabase := func(fs vfs.FS) *DB {
		db, err := Open("/db", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true}, NewPool(1<<20))
		require.NoError(t, err)
		return db
	}
	requireValue := func(fs vfs.FS) {
		db := openDatabase(fs)
		value, err := ReadValue(db, []byte("key"))
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.NoError(t, db.Close())
	}
	var lastWrite *world.UnsyncedWrite
	fs := vfs.NewCrashableMem()
	require.NoError(t, openDatabase(fs).Close())
	db := openDatabase(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileSync && strings.HasPrefix(operation.Path, "/db/MANIFEST") {
			lastWrite, err = world.CaptureUnsyncedWrite(fs, operation.Path)
		}
		return err
	})))
	require.NoError(t, db.Set([]byte("key"), []byte("value")))
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())

	requireValue(lastWrite.FS)
	require.NoError(t, lastWrite.DropSectors(rand.New(rand.NewPCG(1, 0)), 1))
	requireValue(lastWrite.FS.CrashClone(vfs.CrashCloneCfg{}))
}
