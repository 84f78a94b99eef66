package logengine

import (
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// countDelta is a retained creation or deletion.
type countDelta struct {
	revision domain.Revision
	id       keyID
	// countBefore is the block's liveCount before the change.
	countBefore int32
}

// block lists the stored keys from start to the next block's start, in key order.
type block struct {
	start     string
	id        uint32
	liveCount int32
	keys      []keyID
	deltas    []countDelta
}

func (b *block) addDelta(revision domain.Revision, id keyID, difference int32) {
	b.deltas = append(b.deltas, countDelta{revision, id, b.liveCount})
	b.liveCount += difference
}

func (b *block) countKeys(revision domain.Revision) int32 {
	if len(b.deltas) == 0 || b.deltas[len(b.deltas)-1].revision <= revision {
		return b.liveCount
	}
	return b.deltas[sort.Search(len(b.deltas), func(index int) bool { return b.deltas[index].revision > revision })].countBefore
}

// orderedIndex is a B+ tree of height two. Overwrites and point reads do not access it.
type orderedIndex struct {
	table       *keyTable
	maxKeyCount int
	blocks      []*block
	blocksByID  []*block
}

func (o *orderedIndex) newBlock(start string) *block {
	b := &block{start: strings.Clone(start), id: uint32(len(o.blocksByID))}
	o.blocksByID = append(o.blocksByID, b)
	return b
}

func (o *orderedIndex) findBlock(key string) int {
	return sort.Search(len(o.blocks), func(index int) bool { return o.blocks[index].start > key }) - 1
}

func (o *orderedIndex) findLowerBound(b *block, key string) int {
	return sort.Search(len(b.keys), func(index int) bool { return o.table.getEntry(b.keys[index]).getKey() >= key })
}

func (o *orderedIndex) insertKey(id keyID, key string) {
	index := o.findBlock(key)
	if len(o.blocks[index].keys) >= o.maxKeyCount {
		o.splitBlock(index)
		index = o.findBlock(key)
	}
	b := o.blocks[index]
	b.keys = slices.Insert(b.keys, o.findLowerBound(b, key), id)
	o.table.getEntry(id).blockID = b.id
}

func (o *orderedIndex) splitBlock(index int) {
	left := o.blocks[index]
	middle := len(left.keys) / 2
	right := o.newBlock(o.table.getEntry(left.keys[middle]).getKey())
	left.keys, right.keys = slices.Clone(left.keys[:middle]), slices.Clone(left.keys[middle:])
	for _, id := range right.keys {
		entry := o.table.getEntry(id)
		if entry.blockID = right.id; entry.version != 0 {
			right.liveCount++
		}
	}
	deltas, countAfter := left.deltas, left.liveCount
	left.deltas, left.liveCount = nil, left.liveCount-right.liveCount
	leftCount, rightCount := left.liveCount, right.liveCount
	for _, delta := range slices.Backward(deltas) {
		target, count := left, &leftCount
		if o.table.getEntry(delta.id).blockID == right.id {
			target, count = right, &rightCount
		}
		*count -= countAfter - delta.countBefore
		countAfter = delta.countBefore
		target.deltas = append(target.deltas, countDelta{delta.revision, delta.id, *count})
	}
	slices.Reverse(left.deltas)
	slices.Reverse(right.deltas)
	o.blocks = slices.Insert(o.blocks, index+1, right)
}

func (o *orderedIndex) deleteKey(id keyID) {
	b := o.blocksByID[o.table.getEntry(id).blockID]
	index := slices.Index(b.keys, id)
	if b.keys = slices.Delete(b.keys, index, index+1); len(b.keys) == 0 && b.start != "" {
		index = o.findBlock(b.start)
		o.blocks, o.blocksByID[b.id] = slices.Delete(o.blocks, index, index+1), nil
	}
}

// buildBlocks fills an empty index with a parallel sample sort. It sets liveCount but no deltas.
func (o *orderedIndex) buildBlocks(ids []keyID) {
	starts := []string{""}
	for index := 0; index < len(ids); index += o.maxKeyCount / 2 {
		starts = append(starts, o.table.getEntry(ids[index]).getKey())
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		o.blocks = append(o.blocks, o.newBlock(start))
	}
	runInParallel(ids, func(id keyID) {
		entry := o.table.getEntry(id)
		entry.blockID = uint32(o.findBlock(entry.getKey()))
	})
	for _, id := range ids {
		entry := o.table.getEntry(id)
		b := o.blocks[entry.blockID]
		if b.keys = append(b.keys, id); entry.version != 0 {
			b.liveCount++
		}
	}
	runInParallel(o.blocks, func(b *block) {
		slices.SortFunc(b.keys, func(left, right keyID) int {
			return strings.Compare(o.table.getEntry(left).getKey(), o.table.getEntry(right).getKey())
		})
	})
}

func runInParallel[T any](items []T, visit func(T)) {
	var group sync.WaitGroup
	for part := range slices.Chunk(items, len(items)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for _, item := range part {
				visit(item)
			}
		})
	}
	group.Wait()
}
