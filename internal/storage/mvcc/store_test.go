package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

func openTestStore(t *testing.T, blockKeyCount int) *testStore {
	s := newTestStore(t, blockKeyCount, versioncache.NewCache(64<<10, 0))
	t.Cleanup(s.closeDatabase)
	return s
}

func (s *testStore) readChanges(span keyspace.Span, after, through domain.Revision) *wire.ChangesReply {
	reply, err := s.ReadChanges(&wire.ChangesRequest{Span: span, After: after}, through)
	require.NoError(s.t, err)
	return reply
}

func (s *testStore) isExpired(prefix string, after domain.Revision) bool {
	return s.readChanges(keyspace.NewPrefixSpan(prefix), after, 1000).Status == wire.StatusCompacted
}

func TestDeleteAtCompactionRevisionKeepsPrevious(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/a/k", 10, []byte("old"))
	s.writeValue("/r/pods/a/k", 20, nil)
	s.discardAll(20, 100, time.Second)
	s.reopenDatabase()
	for _, span := range []keyspace.Span{{}, keyspace.NewPrefixSpan("/r/pods/a/"), keyspace.NewKeySpan("/r/pods/a/k")} {
		events := s.readChanges(span, 10, 30).Events
		require.Len(t, events, 1)
		require.Equal(t, domain.KeyValue{Key: "/r/pods/a/k", ModRevision: 20}, events[0].Current)
		require.Equal(t, "old", string(events[0].Previous.Value))
		require.Equal(t, wire.StatusCompacted, s.readChanges(span, 9, 30).Status)
	}
}

func TestQuietRangeResumesBelowCompactionRevision(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/quiet/k", 10, []byte("v"))
	s.writeValue("/r/pods/busy/quiet", 11, []byte("v"))
	s.writeValue("/r/pods/busy/k", 50, []byte("v"))
	s.discardAll(100, 100, time.Second)
	require.False(t, s.isExpired("/r/pods/quiet/", 10))
	require.False(t, s.isExpired("/r/pods/unused/", 1))
	require.False(t, s.isExpired("/r/nodes/", 1))
	require.Equal(t, wire.StatusOK, s.readChanges(keyspace.NewKeySpan("/r/pods/busy/quiet"), 11, 100).Status)
	require.True(t, s.isExpired("/r/pods/quiet/", 9))
	require.True(t, s.isExpired("/r/pods/busy/", 49))
	require.True(t, s.isExpired("/r/pods/", 49))
}

func TestWatermarksOfEmptyNamespacesFold(t *testing.T) {
	s := openTestStore(t, 0)
	s.writeValue("/r/pods/kept/k", 1, []byte("v"))
	for index := range domain.Revision(20) {
		key := fmt.Sprintf("/r/pods/deleted-%d/k", index)
		s.writeValue(key, 10+2*index, []byte("v"))
		s.writeValue(key, 11+2*index, nil)
	}
	s.discardAll(100, 100, time.Second)
	s.discardAll(100, 100, watermarkLifetime)
	require.Len(t, s.dumpRecords(newTableRange(tableWatermarks)), 22)
	for range 5 {
		s.discardAll(100, 5, watermarkLifetime+time.Second)
	}
	require.Len(t, s.dumpRecords(newTableRange(tableWatermarks)), 2)
	require.True(t, s.isExpired("/r/pods/deleted-19/", 48))
	require.False(t, s.isExpired("/r/pods/deleted-19/", 49))
	require.False(t, s.isExpired("/r/pods/kept/", 1))

	// The destination's own, older watermark of a namespace must not hide the source's floor.
	destination, span := openTestStore(t, 0), keyspace.Span{Start: "/r/pods/deleted-19/b", End: "/r/pods0"}
	destination.writeValue("/r/pods/deleted-19/a", 2, []byte("v"))
	destination.discardAll(3, 100, time.Second)
	chunk, _, err := s.Export(span, nil, 100, 1<<20)
	require.NoError(t, err)
	destination.importChunk(chunk)
	require.True(t, destination.isExpired("/r/pods/deleted-19/", 48))
	require.False(t, destination.isExpired("/r/pods/kept/", 1))
}

func TestRootFloorExpiresEveryRange(t *testing.T) {
	s := openTestStore(t, 0)
	s.importChunk(&Chunk{Versions: []domain.StoredVersion{newPut("/r/pods/a/k", 5, nil, domain.KeyValue{})}, Watermarks: []DiscardWatermark{{Floor: 50}}})
	require.True(t, s.isExpired("/r/nodes/", 49))
	require.Equal(t, wire.StatusCompacted, s.readChanges(keyspace.NewKeySpan("/r/pods/a/k"), 49, 100).Status)
	require.False(t, s.isExpired("/r/pods/", 50))
}

func TestChangeLogWorkIsBoundedAndIndexed(t *testing.T) {
	const changeCount = wire.MaxPageBytes/skippedEntryCost + 5000
	s := openTestStore(t, 0)
	for first := domain.Revision(1); first <= changeCount; first += 1000 {
		s.runWriter(func(w *Writer) (err error) {
			for revision := first; revision < first+1000 && err == nil; revision++ {
				err = appendValue(w, "/r/pods/busy/k", revision, []byte("v"), 0)
			}
			return err
		})
	}
	const last = changeCount + 1000
	s.writeValue("/r/pods/quiet/k", last, []byte("v"))
	reply := s.readChanges(keyspace.NewPrefixSpan("/r/pods/quiet/"), 0, last)
	require.Len(t, reply.Events, 1)
	require.False(t, reply.HasMore)

	// No index covers this span, so the first call reaches its work limit.
	span := keyspace.Span{Start: "/r/pods/quiet/"}
	reply = s.readChanges(span, 0, last)
	require.Empty(t, reply.Events)
	require.True(t, reply.HasMore)
	require.Len(t, s.readChanges(span, reply.Through, last).Events, 1)
}

func TestBlocksSplitAndJoin(t *testing.T) {
	s := openTestStore(t, 16)
	for index := range domain.Revision(400) {
		s.writeValue(fmt.Sprint("/r/pods/a/", index), 1+index, []byte("v"))
	}
	blocks, err := s.ListBlocks(keyspace.Span{})
	require.NoError(t, err)
	for _, b := range blocks {
		require.LessOrEqual(t, b.KeyCount, int64(17))
	}
	for index := range domain.Revision(400) {
		s.writeValue(fmt.Sprint("/r/pods/a/", index), 401+index, nil)
	}
	s.discardAll(1000, 10, time.Second)
	blocks, err = s.ListBlocks(keyspace.Span{})
	require.NoError(t, err)
	require.Equal(t, []wire.Block{{}}, blocks)
}

func TestListExpiredHonorsLimitAndFindsEarlierInsertions(t *testing.T) {
	s, revision := openTestStore(t, 0), domain.Revision(0)
	write := func(key string, value []byte, deadline time.Duration) {
		revision++
		s.runWriter(func(w *Writer) error { return appendValue(w, key, revision, value, deadline) })
	}
	listExpired := func(limit int) []domain.KeyValue {
		expired, err := s.ListExpired(time.Minute, limit, func(string) bool { return true })
		require.NoError(t, err)
		return expired
	}
	write("b", []byte("v"), 10*time.Second)
	write("a", []byte("v"), 20*time.Second)
	require.Equal(t, []domain.KeyValue{{Key: "b", ModRevision: 1}}, listExpired(1))
	write("b", nil, 0)
	write("a", nil, 0)
	require.Empty(t, listExpired(5))
	write("c", []byte("v"), time.Second)
	require.Equal(t, []domain.KeyValue{{Key: "c", ModRevision: 5}}, listExpired(5))
}

func TestWriterRefusesMisuse(t *testing.T) {
	put := newPut("k", 20, nil, domain.KeyValue{})
	for message, misuse := range map[string]func(*Writer) error{
		"revision 10 is not above 10":   func(w *Writer) error { return appendValue(w, "other", 10, []byte("v"), 0) },
		"the latest version has 10":     func(w *Writer) error { return w.Append(put, domain.KeyValue{}) },
		"Clear must be the only change": func(w *Writer) error { return errors.Join(w.Import(&Chunk{}), w.Clear(keyspace.Span{})) },
		"without committing": func(w *Writer) error {
			return errors.Join(appendValue(w, "k", 20, nil, 0), w.store.NewWriter(w.batch).Commit(), w.finishCall(errCorrupt))
		},
	} {
		s := openTestStore(t, 0)
		s.writeValue("k", 10, []byte("v"))
		before := s.dumpRecords(keyRange{})
		w := s.NewWriter(s.db.NewBatch())
		require.ErrorContains(t, misuse(w), message)
		require.Error(t, w.Commit())
		require.Equal(t, before, s.dumpRecords(keyRange{}))
	}
}

func TestOpenRefusesOtherFormatVersion(t *testing.T) {
	s := openTestStore(t, 0)
	require.NoError(t, s.db.Set([]byte{tableState}, []byte{formatVersion + 1}))
	_, err := Open(s.db, s.options)
	require.ErrorContains(t, err, "format version is 2")
}

// TestReadersRaceWithWriter writes key i%keyCount at revision i, so every answer is known.
func TestReadersRaceWithWriter(t *testing.T) {
	const keyCount, lastRevision = 301, 6000
	s, padding := openTestStore(t, 16), strings.Repeat("x", 600)
	getKey := func(revision int64) string { return fmt.Sprintf("/r/pods/a/%03d", revision%keyCount) }
	var committed atomic.Int64
	checkOnce := func(random *rand.Rand) error {
		revision := committed.Load() - random.Int64N(2)*random.Int64N(100)
		if revision < 1 {
			return nil
		}
		expected := revision - random.Int64N(min(revision, keyCount))
		version, err := s.Get(getKey(expected), domain.Revision(revision))
		if err != nil {
			return err
		}
		if int64(version.ModRevision) != expected || int64(binary.BigEndian.Uint64(version.Value)) != expected {
			return fmt.Errorf("Get at %d returned revision %d, expected %d", revision, version.ModRevision, expected)
		}
		if random.IntN(20) != 0 {
			return nil
		}
		reply, err := s.Scan(&wire.ScanRequest{Revision: domain.Revision(revision), Limit: 3, WithCount: true})
		if err == nil && reply.Count != min(revision, keyCount) {
			return fmt.Errorf("count at %d is %d", revision, reply.Count)
		}
		return err
	}
	var readers errgroup.Group
	for seed := range uint64(3) {
		readers.Go(func() error {
			for random := rand.New(rand.NewPCG(seed, 0)); committed.Load() < lastRevision; {
				if err := checkOnce(random); err != nil && !errors.Is(err, ErrCompacted) {
					return err
				}
			}
			return nil
		})
	}
	for revision := int64(1); revision <= lastRevision; revision++ {
		s.writeValue(getKey(revision), domain.Revision(revision), append(binary.BigEndian.AppendUint64(nil, uint64(revision)), padding...))
		if committed.Store(revision); revision%50 == 0 {
			s.discardAll(domain.Revision(revision-40), 30, time.Second)
		}
		if revision%200 == 0 {
			require.NoError(t, s.db.Flush())
		}
	}
	require.NoError(t, readers.Wait())
}

// TestGetSeesUnflushedChanges reads keys whose current state is in neither a table nor the cache.
func TestGetSeesUnflushedChanges(t *testing.T) {
	large := make([]byte, 32<<10) // exceeds a slab of the cache
	for name, test := range map[string]struct {
		change   func(*testStore)
		expected domain.Revision
	}{
		"append": {func(s *testStore) { s.writeValue("k", 3, large) }, 3},
		"import": {func(s *testStore) {
			s.importChunk(&Chunk{Versions: []domain.StoredVersion{newPut("k", 3, nil, domain.KeyValue{})}})
		}, 3},
		"clear": {func(s *testStore) { s.runWriter(func(w *Writer) error { return w.Clear(keyspace.NewKeySpan("k")) }) }, 0},
	} {
		s := openTestStore(t, 1)
		s.writeValue("k", 1, large)
		require.NoError(t, s.db.Flush())
		s.writeValue("other", 2, large)
		test.change(s)
		s.writeValue("other", 4, large)
		version, err := s.Get("k", 4)
		require.NoError(t, err)
		require.Equal(t, test.expected, version.ModRevision, name)
	}
}
