package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

var testOwner = &cacheOwner{number: 1}

func TestCacheIsBoundedAndKeepsHotKeys(t *testing.T) {
	const capacity = 256 << 10
	cache := NewCache(capacity)
	hot := domain.KeyValue{Key: "hot", Value: []byte("value"), ModRevision: 1, CreateRevision: 1, Version: 1, Lease: -2, Deadline: 3}
	cache.newKey(testOwner, hot.Key).setVersion(&hot)
	first, _, _ := cache.newKey(testOwner, hot.Key).getVersion()
	for index := range 20_000 {
		cache.newKey(testOwner, fmt.Sprint(index)).setVersion(&domain.KeyValue{Value: bytes.Repeat([]byte{1}, index%300), Version: 1})
		actual, _, _ := cache.newKey(testOwner, hot.Key).getVersion()
		require.Equal(t, hot, actual)
		require.LessOrEqual(t, cache.partitions[0].getSize(), capacity*11/10)
	}
	require.Equal(t, hot, first, "an evicted value must not change")
	_, _, isFound := cache.newKey(testOwner, "0").getVersion()
	require.False(t, isFound)
	_, _, isFound = cache.newKey(&cacheOwner{number: 2}, hot.Key).getVersion()
	require.False(t, isFound)
}

func TestCacheRefusesFillAfterWrite(t *testing.T) {
	key := NewCache(64<<10).newKey(testOwner, "k")
	_, miss, _ := key.getVersion()
	key.setVersion(nil)
	require.False(t, key.fillVersion(&domain.KeyValue{ModRevision: 1}, miss))
	_, miss, isFound := key.getVersion()
	require.False(t, isFound)
	require.True(t, key.fillVersion(&domain.KeyValue{ModRevision: 2}, miss))
}

func TestCacheDropsEntryForOversizedWrite(t *testing.T) {
	key := NewCache(64<<10).newKey(testOwner, "k")
	key.setVersion(&domain.KeyValue{ModRevision: 1})
	key.setVersion(&domain.KeyValue{ModRevision: 2, Value: make([]byte, 64<<10)})
	_, _, isFound := key.getVersion()
	require.False(t, isFound)
}

func TestOverwritesNeitherDisplaceOtherKeysNorFillTheCache(t *testing.T) {
	const capacity = 64 << 20
	cache, value := NewCache(capacity), make([]byte, 1000)
	for index := range 200_000 {
		key := fmt.Sprint(min(index, 1000+index%10))
		cache.newKey(testOwner, key).setVersion(&domain.KeyValue{Value: value, Version: int64(index + 1)})
	}
	for index := range 1000 {
		version, _, isFound := cache.newKey(testOwner, fmt.Sprint(index)).getVersion()
		require.True(t, isFound)
		require.EqualValues(t, index+1, version.Version)
	}
	require.Less(t, cache.partitions[0].getSize(), capacity/len(cache.partitions)/2)
}

func TestOverwritesDoNotDisplaceKeysThatFillTwoThirdsOfTheCache(t *testing.T) {
	const keyCount = 5000
	cache, value := NewCache(8<<20), make([]byte, 1000)
	for index := range 50_000 {
		cache.newKey(testOwner, fmt.Sprint(min(index, keyCount+index%100))).setVersion(&domain.KeyValue{Value: value})
	}
	// Two keys with the same 32-bit hash displace each other.
	require.Greater(t, cache.partitions[0].index.usedCount, keyCount+95)
}

func TestCacheNeverReturnsASupersededVersion(t *testing.T) {
	for _, capacity := range []int64{0, 1 << 10, 16 << 10, 256 << 10} {
		cache, random, latest := NewCache(capacity), rand.New(rand.NewPCG(1, 2)), map[string]*domain.KeyValue{}
		for revision := range domain.Revision(50_000) {
			key := cache.newKey(testOwner, fmt.Sprint(random.IntN(1+random.IntN(2000))))
			if version, _, isFound := key.getVersion(); isFound {
				require.Equal(t, latest[key.key], &version)
			}
			switch random.IntN(4) {
			case 0:
				delete(latest, key.key)
				key.setVersion(nil)
			case 1, 2:
				value := bytes.Repeat([]byte{byte(revision)}, 1+random.IntN(1+random.IntN(3000)))
				latest[key.key] = &domain.KeyValue{Key: key.key, Value: value, ModRevision: revision}
				key.setVersion(latest[key.key])
			}
		}
		for key := range latest {
			cache.newKey(testOwner, key).setVersion(nil)
		}
		require.Zero(t, cache.partitions[0].currentSize)
		require.Zero(t, cache.partitions[0].index.usedCount)
	}
}

func TestVoidEntriesGoBeforeOlderCurrentOnes(t *testing.T) {
	cache, value := NewCache(8<<20), make([]byte, 1000)
	owner := cache.newOwner()
	for _, prefix := range []string{"kept/", "moved/", "new/"} {
		for index := range 3000 {
			cache.newKey(owner, fmt.Sprint(prefix, index)).setVersion(&domain.KeyValue{Value: value})
		}
		owner = cache.voidSpan(owner, keyspace.NewPrefixSpan("moved/"))
	}
	_, _, isFound := cache.newKey(owner, "kept/0").getVersion()
	require.True(t, isFound)
}

func TestClearVoidsOnlyItsSpan(t *testing.T) {
	cache := NewCache(1 << 20)
	owner := cache.newOwner()
	for _, key := range []string{"a", "b"} {
		cache.newKey(owner, key).setVersion(&domain.KeyValue{Version: 1})
	}
	owner = cache.voidSpan(owner, keyspace.NewKeySpan("a"))
	for key, expected := range map[string]bool{"a": false, "b": true} {
		_, _, isFound := cache.newKey(owner, key).getVersion()
		require.Equal(t, expected, isFound, key)
	}
}
