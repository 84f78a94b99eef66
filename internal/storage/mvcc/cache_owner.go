package mvcc

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxClearedSpanCount bounds the work of validating one cache entry.
const maxClearedSpanCount = 64

// cacheOwner identifies the cache entries of one store. It is immutable.
type cacheOwner struct {
	number uint64
	// clearedSpans lists the store's Clear calls, oldest first. An entry records the length that
	// the list had, and is void if a later span contains its key. A move thus leaves the other
	// keys of both shards cached.
	clearedSpans []keyspace.Span
}

func (c *Cache) newOwner() *cacheOwner { return &cacheOwner{number: c.lastOwner.Add(1)} }

// voidSpan returns an owner that has no valid entry in span.
func (c *Cache) voidSpan(owner *cacheOwner, span keyspace.Span) *cacheOwner {
	if len(owner.clearedSpans) == maxClearedSpanCount {
		return c.newOwner()
	}
	owner = &cacheOwner{number: owner.number, clearedSpans: append(slices.Clone(owner.clearedSpans), span)}
	c.clearedOwners.Store(owner.number, owner)
	for index := range c.partitions {
		p := &c.partitions[index]
		p.mutex.Lock()
		p.unsweptCount = len(p.slabs)
		p.mutex.Unlock()
	}
	return owner
}

// isEntryVoid reports whether a cleared span of the entry's owner has made it useless.
func (c *Cache) isEntryVoid(entry []byte) bool {
	owner, isFound := c.clearedOwners.Load(uint64(readField(entry, offsetOwner)))
	key, _ := splitEntry(entry)
	return isFound && !owner.(*cacheOwner).isEntryValid(entry, string(key))
}

// isEntryValid reports whether entry holds key for this owner.
func (o *cacheOwner) isEntryValid(entry []byte, key string) bool {
	storedKey, _ := splitEntry(entry)
	clearCount := int(readField(entry, offsetClearCount))
	return readField(entry, offsetOwner) == int64(o.number) && string(storedKey) == key && clearCount <= len(o.clearedSpans) &&
		!slices.ContainsFunc(o.clearedSpans[clearCount:], func(span keyspace.Span) bool { return span.ContainsKey(key) })
}
