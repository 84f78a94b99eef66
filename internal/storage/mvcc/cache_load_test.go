package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// loadedStore remembers the latest value of each key that it has written.
type loadedStore struct {
	*testStore
	expected map[string][]byte
	revision domain.Revision
}

func formatLoadedKey(index int) string { return fmt.Sprintf("/r/pods/a/%05d", index) }

// openColdStore returns a store that has been reopened with keyCount keys.
func openColdStore(t *testing.T, capacity int64, keyCount int) *loadedStore {
	s := &loadedStore{testStore: newTestStore(t, 64, versioncache.NewCache(capacity, 0)), expected: map[string][]byte{}}
	t.Cleanup(s.closeDatabase)
	for index := range keyCount {
		s.writeKey(index, true)
	}
	s.reopenDatabase()
	return s
}

func (s *loadedStore) writeKey(index int, isLive bool) {
	key := formatLoadedKey(index)
	s.revision++
	if s.expected[key] = nil; isLive {
		s.expected[key] = bytes.Repeat([]byte{byte(s.revision)}, 1+int(s.revision)%400)
	}
	s.writeValue(key, s.revision, s.expected[key])
}

// countHits requires the right answer from the cache for each of the keys in [start, end) that it answers.
func (s *loadedStore) countHits(start, end int) (hitCount int) {
	for index := start; index < end; index++ {
		key := formatLoadedKey(index)
		if version, isCached := s.GetCached(key, s.revision); isCached {
			require.Equal(s.t, s.expected[key], version.Value, key)
			hitCount++
		}
	}
	return hitCount
}

func TestLoadedCacheAnswersForLiveAndAbsentKeys(t *testing.T) {
	s := openColdStore(t, 4<<20, 1000)
	require.False(t, s.IsWarm())
	require.Zero(t, s.countHits(0, 2000))
	s.maintainCache()
	require.True(t, s.IsWarm())
	for index := 500; index < 1500; index++ {
		s.writeKey(index, index%3 > 0)
	}
	require.Equal(t, 2000, s.countHits(0, 2000))
	require.Zero(t, s.GetMissCount())
}

func TestLoadedCacheDoesNotHideTheHistoryOfADeletedKey(t *testing.T) {
	s := openColdStore(t, 4<<20, 1)
	s.writeKey(0, false)
	s.reopenDatabase()
	s.maintainCache()
	version, err := s.Get(formatLoadedKey(0), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, version.ModRevision)
}

func TestLoadBeginsWithTheBusiestKeys(t *testing.T) {
	s := openColdStore(t, 4<<20, 1000)
	for range 100 {
		s.writeKey(700, true)
	}
	s.reopenDatabase()
	require.NoError(t, s.TakeCacheStep()())
	require.NoError(t, s.TakeCacheStep()())
	require.Equal(t, 1, s.countHits(700, 701))
	require.Less(t, s.countHits(0, 1000), 100)
}

func TestSmallCacheKeepsAnsweringForAbsentKeys(t *testing.T) {
	const capacity, keyCount = 128 << 10, 2000
	s := openColdStore(t, capacity, keyCount)
	for index := range 5 * keyCount {
		s.maintainCache()
		s.writeKey(index, false)
		s.writeKey(index+keyCount, true)
	}
	require.LessOrEqual(t, s.options.Cache.GetStatistics().Size, int64(capacity))
	require.Less(t, s.countHits(5*keyCount, 6*keyCount), keyCount/2)
	require.Greater(t, s.countHits(6*keyCount, 7*keyCount), keyCount*98/100)
}

func TestLoadBesideWritesAndReadsCachesNoSupersededVersion(t *testing.T) {
	const keyCount = 1000
	for _, capacity := range []int64{64 << 10, 400 << 10, 4 << 20} {
		s, random := openColdStore(t, capacity, keyCount), rand.New(rand.NewPCG(1, 2))
		for range 10 {
			var group sync.WaitGroup
			var writtenIndex atomic.Int64
			for range 3 {
				group.Go(func() {
					for !s.IsWarm() && !t.Failed() {
						_, err := s.Get(formatLoadedKey(int(writtenIndex.Load())), maxRevision)
						assert.NoError(t, err)
						if step := s.TakeCacheStep(); step != nil {
							assert.NoError(t, step())
						}
					}
				})
			}
			for !s.IsWarm() && !t.Failed() {
				writtenIndex.Store(random.Int64N(keyCount))
				s.writeKey(int(writtenIndex.Load()), random.IntN(3) > 0)
			}
			group.Wait()
			require.NotZero(t, s.countHits(0, keyCount))
			s.reopenDatabase()
		}
	}
}

func TestRecentHistoryIsCached(t *testing.T) {
	s, key := newTestStore(t, 0, versioncache.NewCache(1<<20, 0)), formatLoadedKey(0)
	defer s.closeDatabase()
	values := [][]byte{{1}, {2}, nil, {4}}
	for index, value := range values {
		s.writeValue(key, domain.Revision(index+1), value)
	}
	for index, expected := range values {
		version, isCached := s.GetCached(key, domain.Revision(index+1))
		require.True(t, isCached)
		require.Equal(t, expected, version.Value)
	}
}
