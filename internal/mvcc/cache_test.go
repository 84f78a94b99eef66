package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/wire"
)

func TestCacheIsBoundedAndKeepsHotKeys(t *testing.T) {
	const capacity = 256 << 10
	cache := NewCache(capacity)
	hot := wire.KeyValue{Key: "hot", Value: []byte("value"), ModRevision: 1, CreateRevision: 1, Version: 1, Lease: -2, Deadline: 3}
	cache.newKey(1, hot.Key).setVersion(&hot)
	first, _, _ := cache.newKey(1, hot.Key).getVersion()
	for index := range 20_000 {
		cache.newKey(1, fmt.Sprint(index)).setVersion(&wire.KeyValue{Value: bytes.Repeat([]byte{1}, index%300), Version: 1})
		actual, _, _ := cache.newKey(1, hot.Key).getVersion()
		require.Equal(t, hot, actual)
		require.LessOrEqual(t, cache.partitions[0].getSize(), capacity*11/10)
	}
	require.Equal(t, hot, first, "an evicted value must not change")
	_, _, isFound := cache.newKey(1, "0").getVersion()
	require.False(t, isFound)
	_, _, isFound = cache.newKey(2, hot.Key).getVersion()
	require.False(t, isFound)
}

func TestCacheRefusesFillAfterWrite(t *testing.T) {
	key := NewCache(64<<10).newKey(1, "k")
	_, miss, _ := key.getVersion()
	key.setVersion(nil)
	require.False(t, key.fillVersion(&wire.KeyValue{ModRevision: 1}, miss))
	_, miss, isFound := key.getVersion()
	require.False(t, isFound)
	require.True(t, key.fillVersion(&wire.KeyValue{ModRevision: 2}, miss))
}

func TestCacheDropsEntryForOversizedWrite(t *testing.T) {
	key := NewCache(64<<10).newKey(1, "k")
	key.setVersion(&wire.KeyValue{ModRevision: 1})
	key.setVersion(&wire.KeyValue{ModRevision: 2, Value: make([]byte, 64<<10)})
	_, miss, isFound := key.getVersion()
	require.False(t, isFound)
	require.EqualValues(t, 2, miss.lastAppended)
}
