package gateway

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	countCacheGenerationSize = 4096
	// maxCachedSpanBytes bounds the memory of an entry, whose span comes from a client.
	maxCachedSpanBytes = 1024
)

type countKey struct {
	span     keyspace.Span
	revision domain.Revision
	// historyFloor separates the history that a restore or an import has replaced.
	historyFloor domain.Revision
}

// countCache remembers the number of keys in a span at a revision, which never changes. It spares
// the later pages of a list from counting all following shards again. The zero value is empty.
type countCache struct {
	recent, older map[countKey]int64
}

func (c *countCache) findCount(key countKey) (count int64, found bool) {
	if count, found = c.recent[key]; !found {
		if count, found = c.older[key]; found {
			c.addCount(key, count)
		}
	}
	return count, found
}

func (c *countCache) addCount(key countKey, count int64) {
	if len(key.span.Start)+len(key.span.End) > maxCachedSpanBytes {
		return
	}
	if c.recent == nil || len(c.recent) >= countCacheGenerationSize {
		c.recent, c.older = map[countKey]int64{}, c.recent
	}
	c.recent[key] = count
}
