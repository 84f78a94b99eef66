package versioncache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestManyHistoriesOfAFullCacheAllocateLittleMoreThanTheirChanges(t *testing.T) {
	const capacity, historyCount, changeCount, valueSize = 32 << 20, 100, 20_000, 1000
	cache := NewCache(capacity, 0)
	cache.size.Store(capacity - capacity/idleHistoryDivisor) // The tables take it.
	var histories []*History
	for index := range historyCount {
		histories = append(histories, cache.AddHistory())
		histories[index].SetEnabled(true)
	}
	change := Change{HasPrevious: true}
	change.Current.Key, change.Previous.Value = "key", make([]byte, valueSize)
	for index := range changeCount {
		change.Current.ModRevision = domain.Revision(index + 1)
		histories[index%historyCount].AddChange(&change, 0, 0)
		require.LessOrEqual(t, cache.size.Load(), int64(capacity))
	}
	require.Less(t, cache.historyClock.Load(), int64(2*changeCount*valueSize))
}
