package engine

import (
	"bytes"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// The directions of an Iterator are also the steps of its cursors.
const (
	forward  = 1
	backward = -1
)

// cursor is a position in a run.
type cursor struct {
	chunks arena
	run    run
	// newerViews may delete ranges of run.
	newerViews []bufferView
	index      int
	// key is nil if the position is outside the run, the iterator's bounds or its prefix.
	key []byte
}

// Iterator merges the write buffers with Pebble. Its methods behave like those of pebble.Iterator,
// except that only a seek may change the direction.
type Iterator struct {
	stored  *pebble.Iterator
	overlay *overlay
	// cursors is newest first. It is nil until a seek needs the buffers sorted.
	cursors      []cursor
	lower, upper []byte
	direction    int
	// hasPrefix limits the iterator to the keys with prefix.
	hasPrefix bool
	prefix    []byte
	// nearest is the newest of the cursors with the first key in direction, or nil. No cursor, nor
	// stored, is before the current key.
	nearest *cursor
	// isBuffered is true if the current record is that of nearest.
	isBuffered bool
}

func newIterator(stored *pebble.Iterator, buffers *overlay, options *pebble.IterOptions) *Iterator {
	return &Iterator{stored: stored, overlay: buffers, lower: options.LowerBound, upper: options.UpperBound}
}

// Clone returns an unpositioned iterator over the same state.
func (i *Iterator) Clone(options *pebble.IterOptions) (*Iterator, error) {
	stored, err := i.stored.Clone(pebble.CloneOptions{IterOptions: options})
	return newIterator(stored, i.overlay, options), err
}

// SetBounds replaces the bounds, and requires a seek.
func (i *Iterator) SetBounds(lower, upper []byte) {
	i.stored.SetBounds(lower, upper)
	i.lower, i.upper, i.isBuffered = lower, upper, false
}

// First moves to the first key.
func (i *Iterator) First() bool {
	i.stored.First()
	i.direction, i.hasPrefix = forward, false
	return i.seekCursors(i.lower)
}

// SeekGE moves to the first key at or above key.
func (i *Iterator) SeekGE(key []byte) bool {
	i.stored.SeekGE(key)
	i.direction, i.hasPrefix = forward, false
	return i.seekCursors(key)
}

// SeekPrefixGE is SeekGE, but limits the iterator to the prefix of key until the next seek.
func (i *Iterator) SeekPrefixGE(key []byte) bool {
	i.stored.SeekPrefixGE(key)
	i.direction, i.hasPrefix = forward, true
	prefix := i.getPrefix(key)
	if len(prefix) < len(key) && !i.overlay.mayContainPrefix(prefix) {
		i.nearest = nil
		return i.findRecord()
	}
	i.prefix = append(i.prefix[:0], prefix...)
	return i.seekCursors(key)
}

// SeekLT moves to the last key below key.
func (i *Iterator) SeekLT(key []byte) bool {
	i.stored.SeekLT(key)
	i.direction, i.hasPrefix = backward, false
	return i.seekCursors(key)
}

// Next moves to the next key.
func (i *Iterator) Next() bool { return i.stepInDirection(forward) }

// Prev moves to the preceding key.
func (i *Iterator) Prev() bool { return i.stepInDirection(backward) }

// NextPrefix moves to the next key with another prefix.
func (i *Iterator) NextPrefix() bool {
	if !i.canStep(forward) {
		return false
	}
	prefix := i.getPrefix(i.Key())
	if i.nearest != nil && i.isInPrefix(i.nearest.key, prefix) {
		for index := range i.cursors {
			i.skipPrefix(&i.cursors[index], prefix)
		}
		i.findNearest()
	}
	if !i.isBuffered || (i.stored.Valid() && i.isInPrefix(i.stored.Key(), prefix)) {
		i.stored.NextPrefix()
	}
	return i.findRecord()
}

// Valid reports whether the iterator is at a key.
func (i *Iterator) Valid() bool { return i.isBuffered || i.stored.Valid() }

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte {
	if i.isBuffered {
		return i.nearest.key
	}
	return i.stored.Key()
}

// LazyValue returns the current value without reading a separated one.
func (i *Iterator) LazyValue() pebble.LazyValue {
	if c := i.nearest; i.isBuffered {
		return pebble.LazyValue{ValueOrHandle: c.chunks.getValue(c.run[c.index].record)}
	}
	return i.stored.LazyValue()
}

// ValueAndErr returns the current value, which is valid until the iterator moves.
func (i *Iterator) ValueAndErr() ([]byte, error) {
	if i.isBuffered {
		return i.LazyValue().ValueOrHandle, nil
	}
	return i.stored.ValueAndErr()
}

// Value is ValueAndErr, but leaves an error for Error.
func (i *Iterator) Value() []byte {
	value, _ := i.ValueAndErr()
	return value
}

// Error returns the error that has invalidated the iterator.
func (i *Iterator) Error() error { return i.stored.Error() }

// Close releases the iterator and returns its error.
func (i *Iterator) Close() error { return i.stored.Close() }

func (i *Iterator) getPrefix(key []byte) []byte { return i.overlay.db.split.Prefix(key) }

func (i *Iterator) isInPrefix(key, prefix []byte) bool {
	return bytes.HasPrefix(key, prefix) && len(i.getPrefix(key)) == len(prefix)
}

func (i *Iterator) canStep(direction int) bool {
	isValid := i.Valid()
	if isValid && direction != i.direction {
		panic("engine.Iterator changed its direction without a seek")
	}
	return isValid
}

func (i *Iterator) stepInDirection(direction int) bool {
	if !i.canStep(direction) {
		return false
	}
	if i.isBuffered {
		i.skipNearestKey()
	} else {
		i.stepStored()
	}
	return i.findRecord()
}

func (i *Iterator) stepStored() {
	if i.direction == forward {
		i.stored.Next()
	} else {
		i.stored.Prev()
	}
}

func (i *Iterator) seekCursors(key []byte) bool {
	if i.cursors == nil {
		i.cursors = i.overlay.openCursors()
	}
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	} else if i.upper != nil && bytes.Compare(key, i.upper) > 0 {
		key = i.upper
	}
	for index := range i.cursors {
		i.seekCursor(&i.cursors[index], key)
	}
	i.findNearest()
	return i.findRecord()
}

func (i *Iterator) seekCursor(c *cursor, key []byte) {
	i.moveCursor(c, c.run.findKey(c.chunks, key)+min(i.direction, 0))
}

func (i *Iterator) moveCursor(c *cursor, index int) {
	c.index, c.key = index, nil
	if index < 0 || index >= len(c.run) {
		return
	}
	key := c.chunks.getKey(c.run[index].record)
	switch deleted := findDeletedRange(c.newerViews, key); {
	case bytes.Compare(key, i.lower) < 0 || (i.upper != nil && bytes.Compare(key, i.upper) >= 0) || (i.hasPrefix && !i.isInPrefix(key, i.prefix)):
	case deleted == nil:
		c.key = key
	case i.direction == forward:
		i.seekCursor(c, deleted.end)
	default:
		i.seekCursor(c, deleted.start)
	}
}

// skipDeletedRanges moves stored past the ranges that the buffers delete, and reports whether it is valid.
func (i *Iterator) skipDeletedRanges() bool {
	for i.stored.Valid() {
		switch deleted := findDeletedRange(i.overlay.views, i.stored.Key()); {
		case deleted == nil:
			return true
		case i.hasPrefix:
			i.stored.Next()
		case i.direction == forward:
			i.stored.SeekGE(deleted.end)
		default:
			i.stored.SeekLT(deleted.start)
		}
	}
	return false
}

// skipPrefix uses an exponential search, since a prefix usually has one record but may have thousands.
func (i *Iterator) skipPrefix(c *cursor, prefix []byte) {
	if !i.isInPrefix(c.key, prefix) {
		return
	}
	isBeyond := func(offset int) bool {
		return c.index+offset >= len(c.run) || !i.isInPrefix(c.chunks.getKey(c.run[c.index+offset].record), prefix)
	}
	limit := 1
	for !isBeyond(limit) {
		limit *= 2
	}
	i.moveCursor(c, c.index+sort.Search(limit, isBeyond))
}

func (i *Iterator) findNearest() {
	i.nearest = nil
	for index := range i.cursors {
		if c := &i.cursors[index]; c.key != nil && (i.nearest == nil || i.isBefore(c.key, i.nearest.key)) {
			i.nearest = c
		}
	}
}

func (i *Iterator) isBefore(a, b []byte) bool { return bytes.Compare(a, b)*i.direction < 0 }

// skipNearestKey moves stored and all cursors past the key of nearest.
func (i *Iterator) skipNearestKey() {
	key := i.nearest.key
	if i.stored.Valid() && bytes.Equal(i.stored.Key(), key) {
		i.stepStored()
	}
	for index := range i.cursors {
		if c := &i.cursors[index]; bytes.Equal(c.key, key) {
			i.moveCursor(c, c.index+i.direction)
		}
	}
	i.findNearest()
}

// findRecord skips the keys that the buffers delete, and selects the source of the first other one.
func (i *Iterator) findRecord() bool {
	i.isBuffered = false
	for ; ; i.skipNearestKey() {
		isStored, c := i.skipDeletedRanges(), i.nearest
		if c == nil || (isStored && i.isBefore(i.stored.Key(), c.key)) || i.stored.Error() != nil {
			return isStored
		}
		if !c.chunks.isDeletion(c.run[c.index].record) {
			i.isBuffered = true
			return true
		}
	}
}
