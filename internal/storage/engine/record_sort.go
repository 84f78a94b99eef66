package engine

import (
	"bytes"
	"slices"
)

// sortItem stands for a record in a sort. From its highest bit, it has a digit of digitSize bytes of the key, padded
// with zeros, the size of the digit without the padding, and the complement of the record's index. Keys have long
// common prefixes, so integers sort several times as fast.
type sortItem uint64

const (
	digitSize, digitSizeBits = 5, 3
	// sortIndexBits is ample for maxUnsortedCount records.
	sortIndexBits = 64 - 8*digitSize - digitSizeBits
	sortIndexMask = 1<<sortIndexBits - 1
)

// newSortItem takes its digit from the start of keySuffix.
func newSortItem(keySuffix []byte, index int) sortItem {
	var digit sortItem
	for offset := range digitSize {
		digit = digit<<8 | sortItem(getPaddedByte(keySuffix, offset))
	}
	return (digit<<digitSizeBits|sortItem(min(len(keySuffix), digitSize)))<<sortIndexBits | sortItem(^index&sortIndexMask)
}

func (i sortItem) getIndex() int { return int(^i & sortIndexMask) }

// hasFullDigit is false if the key ends within the digit.
func (i sortItem) hasFullDigit() bool { return i>>sortIndexBits%(1<<digitSizeBits) == digitSize }

// sortRecords keeps the last record of each key.
func sortRecords(chunks arena, records []address) run {
	keys, items := make([][]byte, len(records)), make([]sortItem, len(records))
	for index, record := range records {
		keys[index], items[index] = chunks.getKey(record), newSortItem(nil, index)
	}
	sortItems(keys, items, 0)
	sorted := make(run, 0, len(items))
	var previous []byte
	for _, item := range items {
		if key := keys[item.getIndex()]; !bytes.Equal(key, previous) {
			sorted, previous = append(sorted, runEntry{records[item.getIndex()], computeKeyCode(previous, key)}), key
		}
	}
	return sorted
}

// sortItems orders items by key, and then by descending index. Their keys agree in the first offset bytes.
func sortItems(keys [][]byte, items []sortItem, offset int) {
	if len(items) < 2 {
		return
	}
	common := keys[items[0].getIndex()][offset:]
	for _, item := range items[1:] {
		common = common[:countCommonBytes(common, keys[item.getIndex()][offset:])]
	}
	offset += len(common)
	for position, item := range items {
		items[position] = newSortItem(keys[item.getIndex()][offset:], item.getIndex())
	}
	slices.Sort(items)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count]>>sortIndexBits == items[0]>>sortIndexBits {
			count++
		}
		if items[0].hasFullDigit() {
			sortItems(keys, items[:count], offset+digitSize)
		}
		items = items[count:]
	}
}
