package watch

import (
	"math/rand/v2"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// spanIndex finds the spans that contain a key, in time logarithmic in the number of spans for
// each match. It is a hash table for spans of one key, and a treap ordered by span start for the
// others. The zero value is empty.
type spanIndex[T any] struct {
	entriesByKey map[string][]*spanEntry[T]
	root         *spanEntry[T]
	lastSerial   uint64
	priorities   rand.PCG
}

type spanEntry[T any] struct {
	span  keyspace.Span
	value T
	// serial orders entries with equal starts.
	serial uint64
	// priority is at least that of both children.
	priority uint64
	// maxEnd is the highest span end in the subtree. Empty means unbounded.
	maxEnd      string
	left, right *spanEntry[T]
}

func (x *spanIndex[T]) isEmpty() bool { return x.root == nil && len(x.entriesByKey) == 0 }

// insert adds a span and returns the handle for remove.
func (x *spanIndex[T]) insert(span keyspace.Span, value T) *spanEntry[T] {
	x.lastSerial++
	entry := &spanEntry[T]{span: span, value: value, serial: x.lastSerial, priority: x.priorities.Uint64(), maxEnd: span.End}
	if span.IsSingleKey() {
		if x.entriesByKey == nil {
			x.entriesByKey = map[string][]*spanEntry[T]{}
		}
		x.entriesByKey[span.Start] = append(x.entriesByKey[span.Start], entry)
		return entry
	}
	lower, upper := x.root.splitAround(entry)
	x.root = lower.joinWith(entry).joinWith(upper)
	return entry
}

func (x *spanIndex[T]) remove(entry *spanEntry[T]) {
	if key := entry.span.Start; entry.span.IsSingleKey() {
		x.entriesByKey[key] = slices.DeleteFunc(x.entriesByKey[key], func(e *spanEntry[T]) bool { return e == entry })
		if len(x.entriesByKey[key]) == 0 {
			delete(x.entriesByKey, key)
		}
		return
	}
	lower, upper := x.root.splitAround(entry)
	x.root = lower.joinWith(upper)
}

// appendMatches appends the values of the spans that contain key, in a deterministic order.
func (x *spanIndex[T]) appendMatches(matches []T, key string) []T {
	for _, entry := range x.entriesByKey[key] {
		matches = append(matches, entry.value)
	}
	return x.root.appendMatches(matches, key)
}

func (e *spanEntry[T]) appendMatches(matches []T, key string) []T {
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

// countOverlaps returns the number of spans of several keys that overlap span, up to limit.
func (x *spanIndex[T]) countOverlaps(span keyspace.Span, limit int) int {
	return x.root.countOverlaps(span, limit)
}

func (e *spanEntry[T]) countOverlaps(span keyspace.Span, limit int) (count int) {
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
func (e *spanEntry[T]) splitAround(pivot *spanEntry[T]) (lower, upper *spanEntry[T]) {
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
func (e *spanEntry[T]) joinWith(upper *spanEntry[T]) *spanEntry[T] {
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

func (e *spanEntry[T]) updateMaxEnd() *spanEntry[T] {
	e.maxEnd = e.span.End
	for _, child := range [...]*spanEntry[T]{e.left, e.right} {
		if child != nil && e.maxEnd != "" && (child.maxEnd == "" || child.maxEnd > e.maxEnd) {
			e.maxEnd = child.maxEnd
		}
	}
	return e
}
