package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestErasureStartsAgainAfterARangeDeletion(t *testing.T) {
	for deletionStage := stageMerge; deletionStage <= stageComplete; deletionStage++ {
		t.Run(fmt.Sprint("stage ", deletionStage), func(t *testing.T) {
			db := openTestDB(t, vfs.NewMem(), NewPool(1<<20))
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
			commitBatch(func(batch *Batch) { batch.Set([]byte("b"), []byte("value")) })
			runUntil(func(ErasureProgress) bool { return erasure.stage == deletionStage })
			commitBatch(func(batch *Batch) { batch.DeleteRange([]byte("a"), []byte("c")) })
			runUntil(func(progress ErasureProgress) bool { return progress.IsComplete })
			numbers, err := db.listFileNumbers()
			require.NoError(t, err)
			require.Empty(t, numbers, "files of a database whose only record is deleted")
		})
	}
}
