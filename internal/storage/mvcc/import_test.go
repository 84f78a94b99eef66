package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestLargeImportFindsTheStoredKeysAfterAGap(t *testing.T) {
	const keyCount = 2 * minGapSeekVersionCount
	var created, updated []domain.StoredVersion
	for index := range keyCount {
		key := fmt.Sprintf("/r/pods/a/%02d", index)
		created = append(created, newPut(key, domain.Revision(10+index), []byte("created"), domain.KeyValue{}))
		updated = append(updated, newPut(key, domain.Revision(100+index), []byte("updated"), created[index].KeyValue))
	}
	for storedIndex := range keyCount {
		s := openTestStore(t, 4)
		s.importChunk(&Chunk{Versions: updated[storedIndex : storedIndex+1]})
		s.importChunk(&Chunk{Versions: created})
		// The older version of the stored key is skipped.
		require.Len(t, s.dumpRecords(newTableRange(tableVersions)), keyCount, "storedIndex %d", storedIndex)
	}
}

func TestImportIntoAGapNeedsNoLookups(t *testing.T) {
	s, chunk := openTestStore(t, 4), &Chunk{}
	for index := range minGapSeekVersionCount {
		previous := domain.KeyValue{CreateRevision: 1, ModRevision: 1, Version: 1}
		chunk.Versions = append(chunk.Versions, newPut(fmt.Sprintf("/r/pods/a/%02d", index), domain.Revision(10+index), []byte("value"), previous))
	}
	s.importWithRecent(chunk, 1)
	require.Zero(t, s.GetMissCount())
}
