package engine

import (
	"bytes"
	"cmp"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
)

// maxNewerCount bounds the run that every addition to an index copies.
const maxNewerCount = 8192

// run lists records in key order, one for each key. It is immutable.
type run []runEntry

type runEntry struct {
	record address
	// code is relative to the key of the preceding entry, or to the empty key.
	code keyCode
}

// sortedIndex orders the first recordCount records of a buffer. It is immutable.
type sortedIndex struct {
	// A record in newer supersedes one with the same key in older.
	older       *mergingRun
	newer       run
	recordCount int
}

// mergingRun is a run that may still be in two parts. Their merge takes milliseconds, for which no commit or reader waits.
type mergingRun struct {
	// parts has the newer part first. That is empty after the merge.
	parts atomic.Pointer[[2]run]
	merge sync.WaitGroup
}

func startMerge(chunks arena, older, newer run) *mergingRun {
	m := &mergingRun{}
	m.parts.Store(&[2]run{newer, older})
	if len(newer) > 0 {
		m.merge.Go(func() { m.parts.Store(&[2]run{nil, mergeRuns(chunks, older, newer)}) })
	}
	return m
}

func (m *mergingRun) waitForRun() run {
	m.merge.Wait()
	return m.parts.Load()[1]
}

func newSortedIndex(older, newer run, recordCount int) *sortedIndex {
	return &sortedIndex{startMerge(nil, older, nil), newer, recordCount}
}

// addRecords returns the index that also covers records, which are in commit order.
func (x *sortedIndex) addRecords(chunks arena, records []address) *sortedIndex {
	if len(records) == 0 {
		return x
	}
	result := &sortedIndex{x.older, mergeRuns(chunks, x.newer, sortRecords(chunks, records)), x.recordCount + len(records)}
	if len(result.newer) >= maxNewerCount {
		result.older, result.newer = startMerge(chunks, result.older.waitForRun(), result.newer), nil
	}
	return result
}

// findKey returns the index of the first record at or above key.
func (r run) findKey(chunks arena, key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(chunks.getKey(r[index].record), key) >= 0 })
}

// prefetchRecords serves a caller that reads r in order, and calls it on the remainder before each record.
func (r run) prefetchRecords(chunks arena) {
	const valueDistance, keyDistance = 3, 8
	if len(r) > keyDistance {
		cpucache.PrefetchSlice(chunks.getBytes(r[keyDistance].record)[:recordHeaderSize])
		if record := r[valueDistance].record; !chunks.isDeletion(record) {
			cpucache.PrefetchSlice(chunks.getKey(record))
			cpucache.PrefetchSlice(chunks.getValue(record))
		}
	}
}

// mergeRuns reads keys, each of which is a cache miss, only where two codes are equal.
func mergeRuns(chunks arena, older, newer run) run {
	result := make(run, 0, len(older)+len(newer))
	// These are the codes of the first entries relative to the last entry of result.
	olderCode, newerCode := older.getFirstCode(), newer.getFirstCode()
	for len(older) > 0 || len(newer) > 0 {
		order := cmp.Compare(olderCode, newerCode)
		if order == 0 {
			olderKey, newerKey := chunks.getKey(older[0].record), chunks.getKey(newer[0].record)
			order = bytes.Compare(olderKey, newerKey)
			if order < 0 {
				newerCode = computeKeyCode(olderKey, newerKey)
			} else if order > 0 {
				olderCode = computeKeyCode(newerKey, olderKey)
			} else {
				older, olderCode = older[1:], older[1:].getFirstCode()
			}
		}
		if order < 0 {
			result, older = moveEntries(result, older, olderCode, newerCode)
			olderCode = older.getFirstCode()
		} else {
			result, newer = moveEntries(result, newer, newerCode, olderCode)
			newerCode = newer.getFirstCode()
		}
	}
	return result
}

func (r run) getFirstCode() keyCode {
	if len(r) == 0 {
		return endCode
	}
	return r[0].code
}

// moveEntries moves the first entry of source with firstCode, and then the entries with a code below limit.
func moveEntries(target, source run, firstCode, limit keyCode) (extendedTarget, remainingSource run) {
	count := 1
	for count < len(source) && source[count].code < limit {
		count++
	}
	target = append(target, source[:count]...)
	target[len(target)-count].code = firstCode
	return target, source[count:]
}
