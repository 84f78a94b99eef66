package versioncache

import (
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	// At hashesPerWord, about one absent key in a hundred passes a filter.
	hashesPerWord      = 4
	minFilterWordCount = 16
	// The filters of all tables take at most about 1/filterSizeDivisor of a cache.
	filterSizeDivisor = 8
	filterWordSize    = 8
)

// omittedKeys is a superset of the live keys that a table has evicted or not loaded. It only grows, until the next
// load replaces it. The zero value is empty.
type omittedKeys struct {
	// expectedCount is the number of live keys at the start of the load.
	expectedCount int
	addedCount    int
	// filter is allocated for the first key. Without memory for it, the set contains every key.
	filter engine.Filter
	// isTruncated is true if filter is smaller than the keys need, so that a new one would be no better.
	isTruncated bool
}

func (o *omittedKeys) getSize() int { return len(o.filter) * filterWordSize }

// addHash sizes a new filter for twice the table's keys, and at most maxSize bytes.
func (o *omittedKeys) addHash(hash uint64, entryCount int, maxSize int64) {
	if o.addedCount == 0 {
		wordCount := max(2*max(o.expectedCount, entryCount)/hashesPerWord, minFilterWordCount)
		o.filter = make(engine.Filter, min(wordCount, int(maxSize/filterWordSize)))
		o.isTruncated = len(o.filter) < wordCount
	}
	if len(o.filter) == 0 || o.filter.AddHash(hash) {
		o.addedCount++
	}
}

func (o *omittedKeys) mayContainHash(hash uint64) bool {
	return o.addedCount > 0 && !failpoint.IsEnabled("cache-forgets-evicted-keys") && (len(o.filter) == 0 || o.filter.MayContainHash(hash))
}

// isSaturated reports whether a new load would exclude more absent keys. At least half of the added keys are newer
// than the last load then, so the cost of loads is proportional to the number of creations.
func (o *omittedKeys) isSaturated() bool {
	return !o.isTruncated && o.addedCount > hashesPerWord*len(o.filter)
}
