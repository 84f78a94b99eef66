package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const checkedKey = "/r/pods/a/k"

// newCheckedStore has a put at revision 1000, and at 2000 one of value or, if that is nil, a tombstone.
func newCheckedStore(t *testing.T, cache *versioncache.Cache, value []byte) *testStore {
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

func TestKnownIssueAlteredBlockCountIsServed(t *testing.T) {
	s := newTestStore(t, 4, nil)
	t.Cleanup(s.closeDatabase)
	s.addsKeyChecksums = true
	const keyCount = 40
	for index := range keyCount {
		s.writeValue(fmt.Sprintf("%s%02d", checkedKey, index), domain.Revision(1000+index), []byte("value"))
	}
	records := s.dumpRecords(newTableRange(tableBlocks))
	record := records[len(records)/2]
	altered := []byte(record[1])
	altered[0] ^= 1 // block.liveCount
	require.NoError(t, s.db.Set([]byte(record[0]), altered))
	s.reopenDatabase()
	var violation error
	reply, err := s.Scan(&wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/"), Revision: 1000 + keyCount, WithCount: true})
	if err == nil && reply.Count != keyCount {
		violation = fmt.Errorf("the count is %d, expected %d", reply.Count, keyCount)
	}
	knownissue.ExpectFailure(t, violation, "the count is")
}

func TestKnownIssueAlteredMetadataWithoutAKeyChecksumIsServed(t *testing.T) {
	s := newTestStore(t, 0, nil)
	t.Cleanup(s.closeDatabase)
	s.addsKeyChecksums = false
	s.writeValue(checkedKey, 1000, []byte("value"))
	s.addsKeyChecksums = true
	version, err := s.Get(checkedKey, 1000)
	require.NoError(t, err)
	record := s.dumpRecords(newTableRange(tableVersions))[0]
	version.Version++
	batch := s.db.NewBatch()
	batch.Delete([]byte(record[0]))
	batch.Set(EncodeRecordKey(&version), []byte(record[1]))
	require.NoError(t, batch.Commit())
	require.NoError(t, batch.Close())
	var violation error
	if actual, err := s.Get(checkedKey, 1000); err == nil && actual.Version != 1 {
		violation = fmt.Errorf("the key has version %d after one put", actual.Version)
	}
	knownissue.ExpectFailure(t, violation, "version 2")
}
