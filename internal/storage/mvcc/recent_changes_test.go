package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// storePair is a store with a history and one without a cache, which get the same writes.
type storePair struct {
	recent, stored *testStore
	random         *rand.Rand
	revision       domain.Revision
}

func (p *storePair) runWriters(change func(w *Writer) error) {
	p.recent.runWriter(change)
	p.stored.runWriter(change)
}

func (p *storePair) drawKey() string {
	scopes := []string{"/r/pods/a/", "/r/pods/b/", "/r/leases/a/", "/r/nodes/", "/other/"}
	return fmt.Sprint(scopes[p.random.IntN(len(scopes))], p.random.IntN(1+p.random.IntN(30)))
}

func (p *storePair) drawSpan() keyspace.Span {
	if first, second := p.drawKey(), p.drawKey(); p.random.IntN(3) == 0 {
		return keyspace.Span{Start: min(first, second), End: max(first, second)}
	}
	prefixes := []string{"", "/r/pods/", "/r/pods/a/", "/r/pods/empty/", "/r/nodes/", "/other/"}
	return keyspace.NewPrefixSpan(prefixes[p.random.IntN(len(prefixes))])
}

func (p *storePair) drawRevision(maxAge int) domain.Revision {
	return max(p.revision-domain.Revision(p.random.IntN(maxAge)), 0)
}

func (p *storePair) appendChanges() {
	seed, first, count := p.random.Uint64(), p.revision, 1+p.random.IntN(40)
	keys := make([]string, count)
	for index := range keys {
		keys[index] = p.drawKey()
	}
	p.revision += 2 * domain.Revision(count)
	p.runWriters(func(w *Writer) error {
		random := rand.New(rand.NewPCG(seed, 0))
		for index, key := range keys {
			previous, err := w.GetLatest(key, random.IntN(2) == 0)
			revision := first + domain.Revision(2*index+1+random.IntN(2))
			version := newPut(key, revision, nil, previous)
			if size := []int{0, 10, 200, 2000}[random.IntN(4)]; size > 0 {
				version.Value = bytes.Repeat([]byte{byte(revision)}, size)
			}
			if version.Deadline = time.Duration(random.IntN(2)); previous.IsLive() && random.IntN(4) == 0 {
				version.KeyValue = domain.KeyValue{Key: key, ModRevision: revision}
			}
			if err == nil {
				err = w.Append(version, previous)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *storePair) applyOperation() {
	switch key, span, revision := p.drawKey(), p.drawSpan(), p.drawRevision(400); p.random.IntN(60) {
	case 0:
		p.runWriters(func(w *Writer) error { return w.Clear(span) })
	case 1:
		// The imported change may be above later appended ones.
		imported := newPut(fmt.Sprint(key, "-", p.revision), revision+50, []byte("imported"), domain.KeyValue{})
		p.runWriters(func(w *Writer) error { return w.Import(&Chunk{Versions: []domain.StoredVersion{imported}}) })
	case 2:
		latest, err := p.stored.Get(key, p.revision)
		require.NoError(p.stored.t, err)
		update := domain.StoredVersion{KeyValue: latest, Request: domain.RequestID{Number: uint64(p.revision) + 1}}
		update.Key, update.Deadline = key, time.Hour
		p.runWriters(func(w *Writer) error {
			_, err := w.ReplaceDeadlines([]domain.StoredVersion{update}, 1)
			return err
		})
	case 3, 4, 5:
		p.recent.discardAll(revision, 100, time.Second)
		p.stored.discardAll(revision, 100, time.Second)
	case 6:
		p.recent.SetHistoryEnabled(false)
		p.appendChanges()
		p.recent.SetHistoryEnabled(true)
	case 7:
		p.recent.EvictKey(key)
	case 8:
		p.recent.reopenDatabase()
	case 9:
		p.recent.addsKeyChecksums, p.stored.addsKeyChecksums = !p.stored.addsKeyChecksums, !p.stored.addsKeyChecksums
	default:
		p.appendChanges()
	}
}

// compareReplies reports whether the history covers the random request.
func (p *storePair) compareReplies(t *testing.T) (isCovered bool) {
	request := &wire.ChangesRequest{
		Span: p.drawSpan(), After: p.drawRevision(300), MaxBytes: p.random.Int64N(100_000), IsForBackup: p.random.IntN(8) == 0,
	}
	if p.random.IntN(8) == 0 {
		request.CompactRevision = p.drawRevision(300)
	}
	through := p.drawRevision(50)
	start, hasHistory := p.recent.GetHistoryStart()
	actual, err := p.recent.ReadChanges(request, through)
	require.NoError(t, err)
	if actual.HasMore {
		require.Greater(t, actual.Through, request.After)
		require.Less(t, actual.Through, through)
		through, actual.HasMore = actual.Through, false
	}
	unlimited := *request
	unlimited.MaxBytes = 0
	expected, err := p.stored.ReadChanges(&unlimited, through)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	return hasHistory && request.After >= start && len(actual.Events) > 0
}

func TestHistoryMatchesTheStoredLog(t *testing.T) {
	coveredCount, readCount := 0, 0
	for seed := range uint64(12) {
		cache := versioncache.NewCache([]int64{64 << 10, 1 << 20, 8 << 20}[seed%3], seed)
		p := &storePair{recent: newTestStore(t, 64, cache), stored: newTestStore(t, 64, nil), random: rand.New(rand.NewPCG(seed, 0))}
		for range 150 {
			p.applyOperation()
			for range 4 {
				if readCount++; p.compareReplies(t) {
					coveredCount++
				}
			}
			require.LessOrEqual(t, cache.GetStatistics().Size, cache.GetStatistics().Capacity)
		}
		p.recent.closeDatabase()
		p.stored.closeDatabase()
		require.Zero(t, cache.GetStatistics().Size)
	}
	require.InDelta(t, 0.5, float64(coveredCount)/float64(readCount), 0.4, "the share of the reads from the history")
}

// overwriteKeys writes 1,000 bytes at each revision in (after, through], to 10 keys in turn.
func (s *testStore) overwriteKeys(after, through domain.Revision) {
	for revision := after + 1; revision <= through; revision++ {
		s.writeValue(fmt.Sprint("/r/pods/a/", revision%10), revision, bytes.Repeat([]byte{byte(revision)}, 1000))
	}
}

func (s *testStore) getHistoryStart() domain.Revision {
	start, isFound := s.GetHistoryStart()
	require.True(s.t, isFound)
	return start
}

func TestRecentChangesNeedNoRecord(t *testing.T) {
	s := newTestStore(t, 0, versioncache.NewCache(16<<20, 0))
	defer s.closeDatabase()
	s.overwriteKeys(0, 600)
	span := keyspace.NewPrefixSpan("/r/pods/")
	expected := s.readChanges(span, 100, 600)
	require.Len(t, expected.Events, 500)
	batch := s.db.NewBatch()
	batch.DeleteRange([]byte{tableState}, []byte{tableVersions + 1})
	require.NoError(t, batch.Commit())
	require.NoError(t, batch.Close())
	require.Equal(t, expected, s.readChanges(span, 100, 600))
}

// fillCache adds latest versions of another store, until they exceed the capacity of cache.
func fillCache(cache *versioncache.Cache) {
	partitions := cache.AddPartitions()
	for index := range cache.GetStatistics().Capacity / 500 {
		version := domain.KeyValue{Key: fmt.Sprint(index), Value: make([]byte, 500), ModRevision: 1, CreateRevision: 1, Version: 1}
		partitions.NewKey(version.Key).SetVersion(&version, versioncache.WriteLatest)
	}
}

func TestHistoryUsesFreeCapacityAndYieldsItToLatestVersions(t *testing.T) {
	cache := versioncache.NewCache(4<<20, 0)
	s := newTestStore(t, 0, cache)
	defer s.closeDatabase()
	s.overwriteKeys(0, 5000)
	require.Greater(t, 5000-s.getHistoryStart(), domain.Revision(2500))
	require.LessOrEqual(t, cache.GetStatistics().Size, int64(4<<20))
	require.Less(t, cache.GetStatistics().CurrentSize, int64(1<<19))
	fillCache(cache)
	require.Less(t, 5000-s.getHistoryStart(), domain.Revision(300))
	require.Greater(t, cache.GetStatistics().CurrentSize, int64(7<<19))
}

func TestHistoryOfAFullCacheGrowsOnlyForItsReaders(t *testing.T) {
	cache := versioncache.NewCache(4<<20, 0)
	fillCache(cache)
	s := newTestStore(t, 0, cache)
	defer s.closeDatabase()
	const idleCount, maxCount = 220, 880
	s.overwriteKeys(0, 1000)
	require.InEpsilon(t, idleCount, int64(1000-s.getHistoryStart()), 0.15)
	for revision := domain.Revision(1000); revision < 2500; revision += 100 {
		s.readChanges(keyspace.Span{}, 900, 901)
		s.overwriteKeys(revision, revision+100)
		require.True(t, revision >= 1500 || s.getHistoryStart() <= 900)
	}
	require.InEpsilon(t, maxCount, int64(2500-s.getHistoryStart()), 0.15)
	s.overwriteKeys(2500, 2500+2*idleCount)
	fillCache(cache)
	require.InEpsilon(t, idleCount, int64(2500+2*idleCount-s.getHistoryStart()), 0.15)
}

func TestHistoryKeepsNoDiscardedValue(t *testing.T) {
	s := newTestStore(t, 0, versioncache.NewCache(16<<20, 0))
	defer s.closeDatabase()
	s.overwriteKeys(0, 200)
	s.discardStep(100, 1, time.Second)
	require.GreaterOrEqual(t, s.getHistoryStart(), domain.Revision(99))
	s.discardStep(201, 1, time.Second)
	_, hasHistory := s.GetHistoryStart()
	require.False(t, hasHistory)
}

func TestConcurrentReplaysAreExactWhileTheHistoryChanges(t *testing.T) {
	const lastRevision = 3000
	s := newTestStore(t, 64, versioncache.NewCache(1<<20, 0))
	defer s.closeDatabase()
	var committed atomic.Int64
	var group sync.WaitGroup
	for _, age := range []domain.Revision{20, 150} {
		group.Go(func() {
			for through := domain.Revision(0); through < lastRevision; runtime.Gosched() {
				through = domain.Revision(committed.Load())
				after := max(through-age, 0)
				reply, err := s.ReadChanges(&wire.ChangesRequest{After: after}, through)
				if !assert.NoError(t, err) || reply.Status == wire.StatusCompacted {
					continue
				}
				assert.Len(t, reply.Events, int(reply.Through-after))
				for index, event := range reply.Events {
					revision := after + 1 + domain.Revision(index)
					assert.Equal(t, [2]domain.Revision{revision, max(revision-10, 0)}, [2]domain.Revision{event.Current.ModRevision, event.Previous.ModRevision})
					assert.Equal(t, 1000, bytes.Count(event.Current.Value, []byte{byte(revision)}))
					assert.True(t, revision <= 10 || bytes.Count(event.Previous.Value, []byte{byte(revision - 10)}) == 1000)
				}
			}
		})
	}
	for revision := domain.Revision(1); revision <= lastRevision; revision++ {
		s.overwriteKeys(revision-1, revision)
		committed.Store(int64(revision))
		switch revision % 300 {
		case 0:
			s.discardAll(revision-100, 100, time.Second)
		case 100, 110:
			s.SetHistoryEnabled(revision%300 == 110)
		case 200:
			s.EvictKey("/r/pods/a/0")
		}
	}
	group.Wait()
}
