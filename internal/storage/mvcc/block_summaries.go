package mvcc

import (
	"slices"
	"strings"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// blockSummary holds the fields of a block that a count at a recent revision needs.
type blockSummary struct {
	start                   string
	liveCount               int64
	newestPage, lastChanged domain.Revision
	recent                  []countDelta
}

func newBlockSummary(b *block) blockSummary {
	return blockSummary{b.start, b.liveCount, b.newestPage, b.lastChanged, b.recent}
}

// blockSummaries is the readers' copy of the blockDirectory. It spares a count one seek
// for each block. It may differ in age from a reader's view, which is harmless because the count of
// an owned span at a retained revision never changes. It is safe for concurrent use.
type blockSummaries struct {
	mutex sync.RWMutex
	list  []blockSummary
}

func (s *blockSummaries) findStart(start string) (index int, found bool) {
	return slices.BinarySearchFunc(s.list, start, func(summary blockSummary, start string) int { return strings.Compare(summary.start, start) })
}

// publishBlocks copies the dirty blocks of d, or all blocks if their boundaries have changed.
func (s *blockSummaries) publishBlocks(d *blockDirectory) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed := d.dirty
	if d.hasNewBoundaries {
		s.list, changed, d.hasNewBoundaries = slices.Grow(s.list[:0], len(d.list))[:len(d.list)], d.list, false
	}
	for _, b := range changed {
		s.list[b.index] = newBlockSummary(b)
	}
}

// findBoundaries returns the range of the blocks that start within span. It requires the mutex.
func (s *blockSummaries) findBoundaries(span keyspace.Span) (low, high int) {
	low, _ = s.findStart(span.Start)
	if high = len(s.list); span.End != "" {
		high, _ = s.findStart(span.End)
	}
	return low, high
}

// findFirstBoundary returns the start of the first block that starts within span, and the number of such blocks.
func (s *blockSummaries) findFirstBoundary(span keyspace.Span) (start string, count int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	low, high := s.findBoundaries(span)
	if low >= high {
		return "", 0
	}
	return s.list[low].start, high - low
}

// findLastChange returns a revision at or above each delta of the blocks that overlap span.
func (s *blockSummaries) findLastChange(span keyspace.Span) (revision domain.Revision) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	low, high := s.findBoundaries(span)
	for index := max(low-1, 0); index < high; index++ {
		revision = max(revision, s.list[index].lastChanged)
	}
	return revision
}

// sumBlocks counts the keys at revision of the blocks that span contains, which make up covered.
// It reports false if there is no such block, or if the count needs a count page.
func (s *blockSummaries) sumBlocks(span keyspace.Span, revision domain.Revision) (count int64, covered keyspace.Span, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	low, _ := s.findStart(span.Start)
	high := len(s.list)
	if span.End != "" {
		// The first block starts at the empty key, so some block starts at or below span.End.
		high, _ = s.findStart(span.End + "\x00")
		high--
		covered.End = s.list[high].start
	}
	if low >= high {
		return 0, covered, false
	}
	covered.Start = s.list[low].start
	for index := low; index < high; index++ {
		summary := &s.list[index]
		if summary.newestPage > revision {
			return 0, covered, false
		}
		count += summary.liveCount - sumDeltasAbove(summary.recent, revision)
	}
	return count, covered, true
}

// visitBlocks calls visit on the blocks, which cover the key space, in key order.
func (s *blockSummaries) visitBlocks(visit func(span keyspace.Span, liveCount int64)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index := range s.list {
		span := keyspace.Span{Start: s.list[index].start}
		if index+1 < len(s.list) {
			span.End = s.list[index+1].start
		}
		visit(span, s.list[index].liveCount)
	}
}
