package mvcc

import (
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{
		"state": wiretest.NewZero[state],
		"Mark":  wiretest.NewZero[DiscardWatermark],
		"Chunk": wiretest.NewZero[Chunk],
	}, "state.isStored")
}

func TestFormatsOfTheTables(t *testing.T) {
	const changesPerSegment, printedRecordCount = 4096, 6
	s := newTestStore(t, 0, versioncache.NewCache(1<<20, 0))
	defer s.closeDatabase()
	imported := newPut("/r/configmaps/a/\x00\x01", 300, []byte("imported"), domain.KeyValue{})
	imported.Lease, imported.Deadline = 77, time.Hour
	s.importChunk(&Chunk{Versions: []domain.StoredVersion{imported}})
	for revision := domain.Revision(1); revision <= changesPerSegment+100; revision++ {
		var value []byte
		if revision%3 != 0 {
			value = fmt.Append(nil, revision)
		}
		s.writeValue(fmt.Sprintf("/r/pods/%d/key", revision%2), 7*revision, value)
	}
	s.runWriter(func(w *Writer) error { return w.Clear(keyspace.NewPrefixSpan("/r/pods/1/")) })
	s.discardAll(200, 1000, time.Minute)

	var text strings.Builder
	for table := tableState; table <= tableVersions; table++ {
		records := s.dumpRecords(newTableRange(table))
		require.NotEmpty(t, records, "table %d", table)
		fmt.Fprintf(&text, "table %d: %d records, checksum %08x\n", table, len(records), crc32.ChecksumIEEE(fmt.Appendf(nil, "%x", records)))
		for _, record := range records[:min(len(records), printedRecordCount)] {
			fmt.Fprintf(&text, "\t%+q = %.48x\n", record[0], record[1])
		}
	}
	wiretest.CheckText(t, "tables", codec.Version2, text.String())
}
