package mvcc

import (
	"slices"
	"sync"
)

const (
	// minPrefetchCount is the number of cache misses that is worth a goroutine.
	minPrefetchCount       = 8
	maxPrefetchConcurrency = 4
)

// Prefetch reads the uncached ones of keys into the cache in parallel, and modifies keys. A Writer
// reads one key at a time, which limits a shard with a cold cache to a fraction of its usual write
// rate. Prefetch changes no result, and leaves errors for the Writer to find.
func (s *Store) Prefetch(keys []string) {
	if s.IsResident() {
		return
	}
	misses := slices.DeleteFunc(keys, func(key string) bool {
		_, isCached := s.cache.NewKey(key).GetVersion(maxRevision, false)
		return isCached
	})
	concurrency := min(len(misses)/minPrefetchCount, maxPrefetchConcurrency)
	if concurrency < 2 {
		return
	}
	var group sync.WaitGroup
	for part := range slices.Chunk(misses, (len(misses)+concurrency-1)/concurrency) {
		group.Go(func() {
			for _, key := range part {
				_, _ = s.Get(key, maxRevision)
			}
		})
	}
	group.Wait()
}
