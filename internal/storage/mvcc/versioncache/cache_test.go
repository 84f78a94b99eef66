package versioncache

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const maxRevision = domain.Revision(math.MaxInt64)

// newCompleteTable returns the table of an empty store.
func newCompleteTable(cache *Cache) *cacheTable {
	table := cache.addTable()
	table.isComplete = true
	return table
}

func (t *cacheTable) putValue(key string, size int) {
	t.newKey(key).SetVersion(&domain.KeyValue{Key: key, Value: bytes.Repeat([]byte{1}, size), ModRevision: 1, CreateRevision: 1, Version: 1}, WriteNext)
}

func (t *cacheTable) putValues(prefix string, count int) {
	for index := range count {
		t.putValue(fmt.Sprint(prefix, index), 1000)
	}
}

func (t *cacheTable) countCachedValues(prefix string, count int) (cachedCount int) {
	for index := range count {
		if version, isFound := t.newKey(fmt.Sprint(prefix, index)).GetVersion(maxRevision, false); isFound && version.IsLive() {
			cachedCount++
		}
	}
	return cachedCount
}

func TestCacheIsBoundedAndKeepsHotKeys(t *testing.T) {
	const capacity = 256 << 10
	cache := NewCache(capacity, 0)
	tables := [...]*cacheTable{cache.addTable(), cache.addTable()}
	hot := domain.KeyValue{Key: "hot", Value: []byte("value"), ModRevision: 1, CreateRevision: 1, Version: 1, Lease: -2, Deadline: 3}
	tables[0].newKey(hot.Key).SetVersion(&hot, WriteNext)
	first, _ := tables[0].newKey(hot.Key).GetVersion(maxRevision, true)
	for index := range 20_000 {
		tables[index%2].putValue(fmt.Sprint(index), index%300)
		actual, _ := tables[0].newKey(hot.Key).GetVersion(maxRevision, true)
		require.Equal(t, hot, actual)
		require.LessOrEqual(t, cache.size.Load(), int64(capacity))
	}
	require.Equal(t, hot, first, "an evicted value must not change")
	_, isFound := tables[0].newKey("0").GetVersion(maxRevision, true)
	require.False(t, isFound)
	_, isFound = tables[1].newKey(hot.Key).GetVersion(maxRevision, true)
	require.False(t, isFound)
	for _, table := range tables {
		cache.removeTable(table)
		table.putValue("late", 1)
	}
	require.Zero(t, cache.size.Load())
	require.Zero(t, cache.currentSize.Load())
}

func TestCacheRefusesFillAfterWrite(t *testing.T) {
	for _, mode := range []WriteMode{WriteOmitted, WriteNext} {
		table := NewCache(64<<10, 0).addTable()
		epoch, _ := table.newKey("k").BeginFill()
		table.newKey("k").SetVersion(&domain.KeyValue{Key: "k", ModRevision: 2}, mode)
		require.False(t, table.newKey("k").FillVersion(&domain.KeyValue{ModRevision: 1}, epoch))
		table.newKey("k").EvictKey()
		require.False(t, table.newKey("k").FillVersion(&domain.KeyValue{ModRevision: 1}, epoch))
		epoch, isNeeded := table.newKey("k").BeginFill()
		require.True(t, isNeeded)
		require.True(t, table.newKey("k").FillVersion(&domain.KeyValue{ModRevision: 2}, epoch))
	}
}

func TestCacheDropsEntryForOversizedWrite(t *testing.T) {
	table := newCompleteTable(NewCache(64<<10, 0))
	table.putValue("k", 1)
	table.putValue("k", 64<<10)
	_, isFound := table.newKey("k").GetVersion(maxRevision, true)
	require.False(t, isFound)
	_, isFound = table.newKey("absent").GetVersion(maxRevision, true)
	require.True(t, isFound)
}

func TestOverwritesNeitherDisplaceOtherKeysNorFillTheCache(t *testing.T) {
	table := newCompleteTable(NewCache(64<<20, 0))
	table.putValues("cold", 1000)
	for range 20_000 {
		table.putValues("hot", 10)
	}
	require.Equal(t, 1000, table.countCachedValues("cold", 1000))
	require.Less(t, table.cache.size.Load(), table.cache.capacity/6)
}

func TestOverwritesDoNotDisplaceKeysThatFillFourFifthsOfTheCache(t *testing.T) {
	const keyCount = 3000
	cache, random := NewCache(8<<20, 0), rand.New(rand.NewPCG(1, 2))
	tables := [...]*cacheTable{newCompleteTable(cache), newCompleteTable(cache)}
	for _, table := range tables {
		table.putValues("k", keyCount)
	}
	for index := range 50_000 {
		tables[index%2].putValue(fmt.Sprint("k", random.IntN(keyCount)), 1000)
	}
	for _, table := range tables {
		require.Equal(t, keyCount, table.countCachedValues("k", keyCount))
	}
}

func TestOverwritesOfPopularKeysDoNotDisplaceKeysThatNearlyFillTheCache(t *testing.T) {
	const keyCount = 3300
	cache, random := NewCache(8<<20, 0), rand.New(rand.NewPCG(1, 2))
	tables := [...]*cacheTable{newCompleteTable(cache), newCompleteTable(cache)}
	for _, table := range tables {
		table.putValues("k", keyCount)
	}
	require.Greater(t, cache.currentSize.Load(), cache.capacity*86/100)
	for index := range 50_000 {
		tables[index%2].putValue(fmt.Sprint("k", int(math.Pow(keyCount, random.Float64()))), 1000)
		require.LessOrEqual(t, cache.size.Load(), cache.capacity)
	}
	for _, table := range tables {
		require.Equal(t, keyCount, table.countCachedValues("k", keyCount))
	}
}

func TestCacheNeverReturnsASupersededVersion(t *testing.T) {
	for _, capacity := range []int64{0, 1 << 10, 16 << 10, 256 << 10, 16 << 20} {
		table, random, histories := newCompleteTable(NewCache(capacity, 0)), rand.New(rand.NewPCG(1, 2)), map[string][]domain.KeyValue{}
		for revision := domain.Revision(1); revision < 50_000; revision++ {
			key := fmt.Sprint(random.IntN(1 + random.IntN(2000)))
			for _, readRevision := range []domain.Revision{revision, revision - domain.Revision(random.IntN(3000))} {
				var expected domain.KeyValue
				for _, version := range histories[key] {
					if version.ModRevision <= readRevision {
						expected = version.HideTombstone()
					}
				}
				if version, isFound := table.newKey(key).GetVersion(readRevision, true); isFound {
					require.Equal(t, expected, version)
				}
			}
			version := domain.KeyValue{Key: key, ModRevision: revision}
			if random.IntN(3) > 0 {
				version.Value, version.CreateRevision, version.Version = bytes.Repeat([]byte{byte(revision)}, 1+random.IntN(1+random.IntN(3000))), revision, 1
			}
			histories[key] = append(histories[key], version)
			if random.IntN(100) > 0 {
				table.newKey(version.Key).SetVersion(&version, WriteNext)
			} else {
				table.newKey(version.Key).SetVersion(&version, WriteOmitted)
			}
		}
		table.invalidateSpan(keyspace.Span{})
		for table.sweepSlab() {
			require.NotEmpty(t, table.clearedSpans)
		}
		require.Zero(t, table.slabs.currentSize)
		require.Zero(t, table.indexSize)
		require.Zero(t, table.entryCount)
	}
}

func TestVoidEntriesGoBeforeOlderCurrentOnes(t *testing.T) {
	p := NewCache(8<<20, 0).AddPartitions()
	p.FinishLoad()
	for _, prefix := range []string{"kept/", "moved/", "new/"} {
		p.tables[0].putValues(prefix, 3000)
		p.InvalidateSpan(keyspace.NewPrefixSpan("moved/"))
		for p.NeedsSweep() {
			p.SweepSlabs()
		}
	}
	require.Equal(t, 3000, p.tables[0].countCachedValues("kept/", 3000))
}

func TestClearVoidsOnlyItsSpan(t *testing.T) {
	table := NewCache(1<<20, 0).addTable()
	table.putValues("a", 2)
	table.putValues("b", 2)
	table.invalidateSpan(keyspace.NewPrefixSpan("a"))
	table.putValues("a", 1)
	require.Equal(t, 1, table.countCachedValues("a", 2))
	require.Equal(t, 2, table.countCachedValues("b", 2))
}
