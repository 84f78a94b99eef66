package mvcc

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/keyspace"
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
	return &cacheOwner{number: owner.number, clearedSpans: append(slices.Clone(owner.clearedSpans), span)}
}

// isEntryValid reports whether entry holds key for this owner.
func (o *cacheOwner) isEntryValid(entry []byte, key string) bool {
	storedKey, _ := splitEntry(entry)
	clearCount := int(readField(entry, offsetClearCount))
	return readField(entry, offsetOwner) == int64(o.number) && string(storedKey) == key && clearCount <= len(o.clearedSpans) &&
		!slices.ContainsFunc(o.clearedSpans[clearCount:], func(span keyspace.Span) bool { return span.ContainsKey(key) })
}
