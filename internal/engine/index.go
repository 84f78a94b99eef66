package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// maxNewerCount bounds the run that every addition to an index copies.
const maxNewerCount = 8192

// run lists records in key order, one for each key. It is immutable.
type run []address

// sortedIndex orders the first recordCount records of a buffer. It is immutable.
type sortedIndex struct {
	// A record in newer supersedes one with the same key in older.
	older, newer run
	recordCount  int
}

// addRecords returns the index that also covers records, which are in commit order.
func (x *sortedIndex) addRecords(chunks arena, records []address) *sortedIndex {
	if len(records) == 0 {
		return x
	}
	result := &sortedIndex{x.older, mergeRuns(chunks, x.newer, sortRecords(chunks, records)), x.recordCount + len(records)}
	if len(result.newer) >= maxNewerCount {
		result.older, result.newer = mergeRuns(chunks, result.older, result.newer), nil
	}
	return result
}

// sortRecords keeps the last record of each key.
func sortRecords(chunks arena, records []address) run {
	type item struct {
		key   []byte
		index int
	}
	items := make([]item, len(records))
	for index, record := range records {
		items[index] = item{chunks.getKey(record), index}
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Or(bytes.Compare(a.key, b.key), b.index-a.index) })
	sorted := make(run, 0, len(items))
	for index, current := range items {
		if index == 0 || !bytes.Equal(current.key, items[index-1].key) {
			sorted = append(sorted, records[current.index])
		}
	}
	return sorted
}

// findKey returns the index of the first record at or above key.
func (r run) findKey(chunks arena, key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(chunks.getKey(r[index]), key) >= 0 })
}

func mergeRuns(chunks arena, older, newer run) run {
	return appendMerged(make(run, 0, len(older)+len(newer)), chunks, older, newer)
}

// appendMerged divides older at the median of newer. Each record of newer then costs about
// log2(len(older)/len(newer)) comparisons, and most keys of older are never read.
func appendMerged(result run, chunks arena, older, newer run) run {
	for len(older) > 0 && len(newer) > 0 {
		median := len(newer) / 2
		key := chunks.getKey(newer[median])
		index := older.findKey(chunks, key)
		result = append(appendMerged(result, chunks, older[:index], newer[:median]), newer[median])
		if index < len(older) && bytes.Equal(chunks.getKey(older[index]), key) {
			index++
		}
		older, newer = older[index:], newer[median+1:]
	}
	return append(append(result, older...), newer...)
}
