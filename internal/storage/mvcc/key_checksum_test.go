package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const checkedKey = "/r/pods/a/k"

// newCheckedStore has a put at revision 1000, and at 2000 one of value or, if that is nil, a tombstone.
func newCheckedStore(t *testing.T, cache *Cache, value []byte) *testStore {
	s := newTestStore(t, 0, cache)
	t.Cleanup(s.closeDatabase)
	s.addsKeyChecksums = true
	s.writeValue(checkedKey, 1000, []byte("first"))
	s.writeValue(checkedKey, 2000, value)
	return s
}

func TestFlippedBitInARecordKeyFailsTheScan(t *testing.T) {
	for _, value := range [][]byte{[]byte("second"), nil} {
		s := newCheckedStore(t, nil, value)
		record := s.dumpRecords(newTableRange(tableVersions))[0]
		original := []byte(record[0])
		require.NoError(t, verifyRecordKey(original))
		for bit := 8 * splitKey(original); bit < 8*len(original); bit++ {
			altered := bytes.Clone(original)
			altered[bit/8] ^= 1 << (bit % 8)
			require.Error(t, VerifyRecord(nil, altered, make([]byte, requestSize)), "bit %d", bit)
			if bytes.Compare(altered, appendSeekKey(nil, checkedKey, 1000)) > 0 {
				continue // The record follows the first version, where no reader needs it.
			}
			batch := s.db.NewBatch()
			batch.Delete(original)
			batch.Set(altered, []byte(record[1]))
			require.NoError(t, batch.Commit())
			require.NoError(t, batch.Close())
			_, err := s.Scan(&wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/"), Revision: 2000, Limit: 1, KeysOnly: true})
			require.Error(t, err, "bit %d", bit)
			batch = s.db.NewBatch()
			batch.Delete(altered)
			require.NoError(t, batch.Commit())
			require.NoError(t, batch.Close())
		}
	}
}

func TestFlippedBitInACacheEntryChangesNoResult(t *testing.T) {
	for offset := offsetChecksum; offset < entryHeaderSize+len(checkedKey); offset++ {
		s := newCheckedStore(t, NewCache(1<<20, 0), []byte("second"))
		expected := map[domain.Revision]domain.KeyValue{}
		for _, revision := range []domain.Revision{1000, 2000} {
			version, isCached := s.GetCached(checkedKey, revision)
			require.True(t, isCached)
			version.Value = bytes.Clone(version.Value)
			expected[revision] = version
		}
		k := s.cache.newKey(checkedKey)
		_, entry := k.table.findEntry(k)
		entry[offset] ^= 1
		for revision, version := range expected {
			actual, err := s.Get(checkedKey, revision)
			require.NoError(t, err)
			require.Equal(t, version, actual, "offset %d", offset)
		}
		require.ErrorIs(t, s.TakeCacheStep()(), ErrAlteredCache)
	}
}
