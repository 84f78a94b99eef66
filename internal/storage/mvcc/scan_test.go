package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// historyWriter appends changes at consecutive revisions.
type historyWriter struct {
	*testStore
	revision domain.Revision
}

func formatEventKey(index int) string { return fmt.Sprintf("/r/events/a/%08d", index) }

// writeChanges appends count changes. getChange returns a key's index and whether it is live afterwards.
func (h *historyWriter) writeChanges(count int, getChange func(position int) (keyIndex int, isLive bool)) {
	batchSize := h.blockKeyCount / 4
	for first := 0; first < count; first += batchSize {
		h.runWriter(func(w *Writer) (err error) {
			for position := first; position < min(first+batchSize, count) && err == nil; position++ {
				var value []byte
				keyIndex, isLive := getChange(position)
				if isLive {
					value = []byte("v")
				}
				h.revision++
				err = appendValue(w, formatEventKey(keyIndex), h.revision, value, 0)
			}
			return err
		})
	}
}

// writeSparseKeys creates and deletes keyCount keys, and creates the last of each interval again.
func (h *historyWriter) writeSparseKeys(keyCount, interval int) {
	h.writeChanges(2*keyCount, func(position int) (int, bool) { return position % keyCount, position < keyCount })
	h.writeChanges(keyCount/interval, func(position int) (int, bool) { return (position+1)*interval - 1, true })
}

func (h *historyWriter) countKeysAt(revision domain.Revision) int64 {
	reply, err := h.Scan(&wire.ScanRequest{Revision: revision, WithCount: true})
	require.NoError(h.t, err)
	return reply.Count
}

func TestScanReadsFewBlocksWhateverIsDeleted(t *testing.T) {
	const keyCount, interval = 2000, 100
	h := &historyWriter{testStore: openTestStore(t, 16)}
	h.writeSparseKeys(keyCount, interval)
	sparseRevision := h.revision
	h.writeChanges(keyCount, func(position int) (int, bool) { return position, true })
	for skipCount := range keyCount / interval {
		v := view{db: h.db}
		versions, err := v.openVersions(keyRange{})
		require.NoError(t, err)
		request := &wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/events/"), Revision: sparseRevision, Limit: keyCount, SkipCount: int64(skipCount)}
		scanner := pageScanner{store: h.Store, versions: versions, request: request, reply: &wire.ScanReply{}}
		err = scanner.readPage(&v)
		v.close(&err)
		require.NoError(t, err)
		require.LessOrEqual(t, scanner.scannedBlockCount, maxScannedBlockCount+1)
		require.NotEmpty(t, scanner.reply.KeyValues)
		for index, keyValue := range scanner.reply.KeyValues {
			require.Equal(t, formatEventKey((skipCount+index+1)*interval-1), keyValue.Key)
		}
		require.Equal(t, skipCount+len(scanner.reply.KeyValues) < keyCount/interval, scanner.reply.HasMore)
	}
}

func TestPageWithinOneBlockReadsNoBlockRecord(t *testing.T) {
	h := &historyWriter{testStore: openTestStore(t, 64)}
	h.writeChanges(1000, func(position int) (int, bool) { return position, true })
	blockSpan := h.blocks.getSpan(h.blocks.findIndex(formatEventKey(500)))
	v := view{db: h.db}
	versions, err := v.openVersions(keyRange{})
	require.NoError(t, err)
	request := &wire.ScanRequest{Span: keyspace.Span{Start: blockSpan.Start + "\x01", End: "/r/events0"}, Revision: h.revision, Limit: 5}
	scanner := pageScanner{store: h.Store, versions: versions, request: request, reply: &wire.ScanReply{}}
	err = scanner.readPage(&v)
	iteratorCount := len(v.iterators)
	v.close(&err)
	require.NoError(t, err)
	require.Len(t, scanner.reply.KeyValues, 5)
	require.True(t, scanner.reply.HasMore)
	require.Equal(t, 1, iteratorCount)
}

func TestSplitOfManyVersionsKeepsEveryCount(t *testing.T) {
	for _, countsRecreations := range []bool{false, true} {
		h := &historyWriter{testStore: openTestStore(t, 16)}
		h.countsRecreations = countsRecreations
		liveKeys, expectedCounts := map[int]bool{}, []int64{0}
		record := func(keyIndex int, isLive bool) (int, bool) {
			delete(liveKeys, keyIndex)
			if isLive {
				liveKeys[keyIndex] = true
			}
			expectedCounts = append(expectedCounts, int64(len(liveKeys)))
			return keyIndex, isLive
		}
		const updatedKey, recreatedKey = 10, 20
		h.writeChanges(500, func(position int) (int, bool) { return record(updatedKey, position%150 != 149) })
		h.writeChanges(501, func(position int) (int, bool) { return record(recreatedKey, position%2 == 0) })
		h.writeChanges(50, func(position int) (int, bool) { return record(position, true) })
		for revision, expected := range expectedCounts {
			require.Equal(t, expected, h.countKeysAt(domain.Revision(revision)), "revision %d", revision)
		}
		require.Equal(t, countsRecreations, h.blocks.getSpan(h.blocks.findIndex(formatEventKey(recreatedKey))).IsSingleKey())
	}
}

func TestReadOfSmallChangesIsBounded(t *testing.T) {
	h := &historyWriter{testStore: openTestStore(t, 0)}
	h.writeChanges(maxChangeCount+1, func(position int) (int, bool) { return position, true })
	reply := h.readChanges(keyspace.NewPrefixSpan("/r/events/"), 0, h.revision)
	require.Len(t, reply.Events, maxChangeCount)
	require.True(t, reply.HasMore)
}

func BenchmarkScanPastDeletedKeys(b *testing.B) {
	const keyCount = 1_000_000
	h := &historyWriter{testStore: newTestStore(b, 0, nil)}
	defer h.closeDatabase()
	h.writeSparseKeys(keyCount, keyCount)
	for b.Loop() {
		reply, err := h.Scan(&wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/events/"), Revision: h.revision, Limit: 500, WithCount: true})
		require.NoError(b, err)
		require.Len(b, reply.KeyValues, 1)
	}
}

// BenchmarkSplitOfManyVersions times the creations that split a block with 2M versions of ten keys.
func BenchmarkSplitOfManyVersions(b *testing.B) {
	const versionCount, keyCount = 2_000_000, 10
	for _, isRecreated := range []bool{false, true} {
		b.Run(fmt.Sprint("recreated=", isRecreated), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				h := &historyWriter{testStore: newTestStore(b, 0, versioncache.NewCache(1<<20, 0))}
				h.countsRecreations = true
				b.Cleanup(h.closeDatabase)
				h.writeChanges(versionCount, func(position int) (int, bool) { return position % keyCount, !isRecreated || position/keyCount%2 == 0 })
				b.StartTimer()
				h.writeChanges(defaultBlockKeyCount+1, func(position int) (int, bool) { return keyCount + position, true })
			}
		})
	}
}

func TestMissedReadsAddNoValuesToTheBlockCache(t *testing.T) {
	const keyCount, valueSize = 100, 8 << 10
	s := newTestStore(t, 0, nil)
	defer s.closeDatabase()
	for index := range keyCount {
		s.writeValue(fmt.Sprint("/registry/pods/default/", index), domain.Revision(1+index), bytes.Repeat([]byte{byte(index)}, valueSize))
	}
	s.reopenDatabase()
	for index := range keyCount {
		version, err := s.Get(fmt.Sprint("/registry/pods/default/", index), keyCount)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, valueSize), version.Value)
	}
	require.Less(t, s.db.GetPebble().Metrics().BlockCache.Size, int64(keyCount*valueSize/10))
}
