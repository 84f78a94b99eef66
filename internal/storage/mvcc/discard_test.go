package mvcc

import (
	"fmt"
	"testing"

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
