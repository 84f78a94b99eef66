package mvcc

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// A replica may apply an import after the upgrade which its peers have applied under v0.1.0.
func TestImportStoresTheCountPagesOfTheFirstRelease(t *testing.T) {
	// expectedChecksum is the result of this test's imports in release v0.1.0.
	const expectedChecksum = 0x618916b3
	s := openTestStore(t, 4)
	for index, revision := range []domain.Revision{100, 50} {
		key, chunk := fmt.Sprintf("/r/pods/a/%d", index), &Chunk{}
		for range 2 {
			tombstone := domain.StoredVersion{KeyValue: domain.KeyValue{Key: key, ModRevision: revision + 1}}
			chunk.Versions = append(chunk.Versions, newPut(key, revision, []byte("value"), domain.KeyValue{}), tombstone)
			revision += 2
		}
		s.importChunk(chunk)
	}
	var violation error
	pages := s.dumpRecords(newTableRange(tableCountPages))
	if checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", pages)); checksum != expectedChecksum {
		violation = fmt.Errorf("the count pages differ: %q has checksum %#x", pages, checksum)
	}
	knownissue.ExpectFailure(t, violation, "count pages differ")
}
