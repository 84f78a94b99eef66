package wal

// cachedEntryOverhead approximates the heap bytes of a cached entry besides its data.
const cachedEntryOverhead = 192

// entryCache records the order in which storedEntry.cached is evicted: first in, first out.
type entryCache struct {
	queue []cacheItem
	size  int64 // sum of the sizes in queue
}

type cacheItem struct {
	replica *replicaLog
	index   uint64
	size    int64
}

func (r *replicaLog) findEntry(index uint64) *storedEntry {
	if index <= r.base.Index || index > r.getLastIndex() {
		return nil
	}
	return &r.entries[index-r.base.Index-1]
}

// cacheEntries adds the entries of applied updates. Where several updates of the batch wrote the
// same index, the last one supplies both the stored and the cached entry.
func (l *Log) cacheEntries(updates []Update) {
	cache := &l.cache
	for _, update := range updates {
		replica := l.getReplica(update.Replica)
		for _, entry := range update.Entries {
			if stored := replica.findEntry(entry.GetIndex()); stored != nil {
				stored.cached = entry
				item := cacheItem{replica, entry.GetIndex(), int64(len(entry.Data)) + cachedEntryOverhead}
				cache.queue, cache.size = append(cache.queue, item), cache.size+item.size
			}
		}
	}
	for cache.size > l.options.CacheSize {
		item := cache.queue[0]
		cache.queue, cache.size = cache.queue[1:], cache.size-item.size
		if stored := item.replica.findEntry(item.index); stored != nil {
			stored.cached = nil
		}
	}
}
