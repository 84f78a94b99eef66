package engine

import (
	"bytes"
	"slices"
	"sort"
)

// keyRange holds the keys in [start, end).
type keyRange struct{ start, end []byte }

// rangeSet is sorted, and its ranges do not overlap. It is immutable.
type rangeSet []keyRange

// newRangeSet sorts ranges in place.
func newRangeSet(ranges []keyRange) (set rangeSet) {
	slices.SortFunc(ranges, func(a, b keyRange) int { return bytes.Compare(a.start, b.start) })
	for _, added := range ranges {
		if last := len(set) - 1; last < 0 || bytes.Compare(added.start, set[last].end) > 0 {
			set = append(set, added)
		} else if bytes.Compare(added.end, set[last].end) > 0 {
			set[last].end = added.end
		}
	}
	return set
}

// findRange returns the range that contains key, or nil.
func (s rangeSet) findRange(key []byte) *keyRange {
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].end, key) > 0 })
	if index == len(s) || bytes.Compare(s[index].start, key) > 0 {
		return nil
	}
	return &s[index]
}

// filterRun returns the entries of source that are outside the set.
func (s rangeSet) filterRun(chunks arena, source run) run {
	result := make(run, 0, len(source))
	var previousKey []byte
	keepEntries := func(entries run) {
		if len(entries) > 0 {
			result = append(result, entries...)
			result[len(result)-len(entries)].code = computeKeyCode(previousKey, chunks.getKey(entries[0].record))
			previousKey = chunks.getKey(entries[len(entries)-1].record)
		}
	}
	for _, deleted := range s {
		keepEntries(source[:source.findKey(chunks, deleted.start)])
		source = source[source.findKey(chunks, deleted.end):]
	}
	keepEntries(source)
	return result
}
