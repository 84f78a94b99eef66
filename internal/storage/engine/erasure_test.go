package engine

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestErasureStartsAgainAfterARangeDeletion(t *testing.T) {
	for deletionStage := stageMerge; deletionStage <= stageComplete; deletionStage++ {
		t.Run(fmt.Sprint("stage ", deletionStage), func(t *testing.T) {
			const value = "a value that compression keeps"
			files := vfs.NewCrashableMem()
			db := openTestDB(t, files, NewPool(1<<20))
			commitBatch := func(change func(*Batch)) {
				batch := db.NewBatch()
				change(batch)
				require.NoError(t, batch.Commit())
				require.NoError(t, batch.Close())
			}
			erasure := db.NewErasure()
			defer erasure.Close()
			runUntil := func(isDone func(ErasureProgress) bool) {
				for {
					progress, err := erasure.RunStep()
					require.NoError(t, err)
					if isDone(progress) {
						return
					}
				}
			}
			commitBatch(func(batch *Batch) { batch.Set([]byte("b"), []byte(value)) })
			runUntil(func(ErasureProgress) bool { return erasure.stage == deletionStage })
			commitBatch(func(batch *Batch) { batch.DeleteRange([]byte("a"), []byte("c")) })
			runUntil(func(progress ErasureProgress) bool { return progress.IsComplete })
			// Pebble may still replace a table of tombstones, so the check reads a copy.
			copied := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			names, err := copied.List("")
			require.NoError(t, err)
			for _, name := range names {
				file, err := copied.Open(name)
				require.NoError(t, err)
				content, err := io.ReadAll(file)
				require.NoError(t, errors.Join(err, file.Close()))
				require.NotContains(t, string(content), value, "file %q", name)
			}
		})
	}
}
