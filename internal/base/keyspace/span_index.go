package keyspace

import (
	"math/rand/v2"
	"slices"
)

// SpanIndex finds the spans that contain a key, in time logarithmic in the number of spans for
// each match. It is a hash table for spans of one key, and a treap ordered by span start for the
// others. The zero value is empty.
type SpanIndex[T any] struct {
	entriesByKey map[string][]*SpanEntry[T]
	root         *SpanEntry[T]
	lastSerial   uint64
	priorities   rand.PCG
}

// SpanEntry is one span of a SpanIndex.
type SpanEntry[T any] struct {
	span  Span
	value T
	// serial orders entries with equal starts.
	serial uint64
	// priority is at least that of both children.
	priority uint64
	// maxEnd is the highest span end in the subtree. Empty means unbounded.
	maxEnd      string
	left, right *SpanEntry[T]
}

// IsEmpty reports whether the index has no span.
func (x *SpanIndex[T]) IsEmpty() bool { return x.root == nil && len(x.entriesByKey) == 0 }

// Insert adds a span and returns the handle for Remove.
func (x *SpanIndex[T]) Insert(span Span, value T) *SpanEntry[T] {
	x.lastSerial++
	entry := &SpanEntry[T]{span: span, value: value, serial: x.lastSerial, priority: x.priorities.Uint64(), maxEnd: span.End}
	if span.IsSingleKey() {
		if x.entriesByKey == nil {
			x.entriesByKey = map[string][]*SpanEntry[T]{}
		}
		x.entriesByKey[span.Start] = append(x.entriesByKey[span.Start], entry)
		return entry
	}
	lower, upper := x.root.splitAround(entry)
	x.root = lower.joinWith(entry).joinWith(upper)
	return entry
}

// Remove deletes entry from the index.
func (x *SpanIndex[T]) Remove(entry *SpanEntry[T]) {
	if key := entry.span.Start; entry.span.IsSingleKey() {
		x.entriesByKey[key] = slices.DeleteFunc(x.entriesByKey[key], func(e *SpanEntry[T]) bool { return e == entry })
		if len(x.entriesByKey[key]) == 0 {
			delete(x.entriesByKey, key)
		}
		return
	}
	lower, upper := x.root.splitAround(entry)
	x.root = lower.joinWith(upper)
}

// AppendMatches appends the values of the spans that contain key, in a deterministic order.
func (x *SpanIndex[T]) AppendMatches(matches []T, key string) []T {
	for _, entry := range x.entriesByKey[key] {
		matches = append(matches, entry.value)
	}
	return x.root.appendMatches(matches, key)
}

func (e *SpanEntry[T]) appendMatches(matches []T, key string) []T {
	for ; e != nil && (e.maxEnd == "" || key < e.maxEnd); e = e.right {
		matches = e.left.appendMatches(matches, key)
		if key < e.span.Start {
			break
		}
		if e.span.End == "" || key < e.span.End {
			matches = append(matches, e.value)
		}
	}
	return matches
}

// CountOverlaps returns the number of spans of several keys that overlap span, up to limit.
func (x *SpanIndex[T]) CountOverlaps(span Span, limit int) int {
	return x.root.countOverlaps(span, limit)
}

func (e *SpanEntry[T]) countOverlaps(span Span, limit int) (count int) {
	for ; e != nil && count < limit && (e.maxEnd == "" || span.Start < e.maxEnd); e = e.right {
		count += e.left.countOverlaps(span, limit-count)
		if count == limit || (span.End != "" && span.End <= e.span.Start) {
			break
		}
		if e.span.Overlaps(span) {
			count++
		}
	}
	return count
}

// splitAround returns the subtrees of the entries before and after pivot, without pivot itself.
func (e *SpanEntry[T]) splitAround(pivot *SpanEntry[T]) (lower, upper *SpanEntry[T]) {
	switch {
	case e == nil:
		return nil, nil
	case e == pivot:
		return e.left, e.right
	case e.span.Start < pivot.span.Start || (e.span.Start == pivot.span.Start && e.serial < pivot.serial):
		e.right, upper = e.right.splitAround(pivot)
		return e.updateMaxEnd(), upper
	default:
		lower, e.left = e.left.splitAround(pivot)
		return lower, e.updateMaxEnd()
	}
}

// joinWith returns the union with upper, whose entries all follow those of e.
func (e *SpanEntry[T]) joinWith(upper *SpanEntry[T]) *SpanEntry[T] {
	switch {
	case e == nil:
		return upper
	case upper == nil:
		return e
	case e.priority > upper.priority:
		e.right = e.right.joinWith(upper)
		return e.updateMaxEnd()
	default:
		upper.left = e.joinWith(upper.left)
		return upper.updateMaxEnd()
	}
}

func (e *SpanEntry[T]) updateMaxEnd() *SpanEntry[T] {
	e.maxEnd = e.span.End
	for _, child := range [...]*SpanEntry[T]{e.left, e.right} {
		if child != nil && e.maxEnd != "" && (child.maxEnd == "" || child.maxEnd > e.maxEnd) {
			e.maxEnd = child.maxEnd
		}
	}
	return e
}
