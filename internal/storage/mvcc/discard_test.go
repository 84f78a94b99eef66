package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestDiscardedImportedLogFreesItsFiles(t *testing.T) {
	const versionCount = 500
	s, chunk := openTestStore(t, 0), &Chunk{}
	for index := range domain.Revision(versionCount) {
		chunk.Versions = append(chunk.Versions, newPut(fmt.Sprint("/r/pods/a/", index), 1+index, []byte("value"), domain.KeyValue{}))
	}
	s.importChunk(chunk)
	for _, compactRevision := range []domain.Revision{versionCount, versionCount + 1} {
		s.discardAll(compactRevision, 100, 0)
		require.NoError(t, s.CompactImportedLog())
		size, err := s.db.GetPebble().EstimateDiskUsage([]byte{tableImportedIndex}, []byte{tableImportedLog + 1})
		require.NoError(t, err)
		require.Equal(t, compactRevision == versionCount, size > 0)
		s.runWriter(func(w *Writer) error {
			require.Equal(t, size > 0, w.HasImportedChanges())
			return nil
		})
	}
}

// Each blob file keeps some live values, so Pebble must rewrite it to free the others.
func TestDiscardedValuesFreeTheirDiskSpaceWithoutDelay(t *testing.T) {
	const fileCount, valuesPerFile, valueSize = 8, 20, 10_000
	for name, test := range map[string]struct {
		livePerFile  int
		isLowOnSpace bool
		maxRatio     float64
	}{"mostly garbage": {2, false, 1.5}, "little garbage on a full disk": {15, true, 1.1}} {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, 0)
			for index := range fileCount * valuesPerFile {
				key := fmt.Sprint("/r/secrets/a/", index/valuesPerFile, "-", min(index%valuesPerFile+1, test.livePerFile))
				if s.writeValue(key, domain.Revision(index+1), make([]byte, valueSize)); (index+1)%valuesPerFile == 0 {
					require.NoError(t, s.db.Flush())
				}
			}
			s.discardAll(fileCount*valuesPerFile+1, 100, 0)
			s.pool.SetDiskSpace(1<<30, test.isLowOnSpace)
			require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}))
			require.Eventually(t, func() bool {
				return float64(s.db.GetPebble().Metrics().BlobFiles.LiveSize) < test.maxRatio*float64(fileCount*test.livePerFile*valueSize)
			}, 10*time.Second, time.Millisecond)
		})
	}
}
