package grpcserver

import (
	"cmp"
	"slices"
)

// maxIdleTableCapacity is the largest streamTable that a connection without streams keeps.
const maxIdleTableCapacity = 64

// streamTable holds the open streams of a connection. IDs only rise, and most lookups are for the newest
// stream, so a sorted slice costs fewer cache misses than a map. The zero value is empty.
type streamTable struct {
	// entries is sorted by id. The stream of a removed entry is nil.
	entries     []streamEntry
	streamCount int
}

type streamEntry struct {
	id     uint32
	stream *Stream
}

// addStream requires an ID above all earlier ones.
func (t *streamTable) addStream(stream *Stream) {
	if len(t.entries) > 2*t.streamCount {
		t.entries = slices.DeleteFunc(t.entries, func(entry streamEntry) bool { return entry.stream == nil })
	}
	t.entries = append(t.entries, streamEntry{stream.id, stream})
	t.streamCount++
}

func (t *streamTable) findIndex(id uint32) (index int, isFound bool) {
	if last := len(t.entries) - 1; last >= 0 && t.entries[last].id == id {
		return last, true
	}
	return slices.BinarySearchFunc(t.entries, id, func(entry streamEntry, id uint32) int { return cmp.Compare(entry.id, id) })
}

// getStream returns nil unless the stream is open.
func (t *streamTable) getStream(id uint32) *Stream {
	if index, isFound := t.findIndex(id); isFound {
		return t.entries[index].stream
	}
	return nil
}

// removeStream requires the ID of an open stream.
func (t *streamTable) removeStream(id uint32) {
	index, _ := t.findIndex(id)
	t.entries[index].stream = nil
	if t.streamCount--; t.streamCount > 0 {
		return
	}
	if t.entries = t.entries[:0]; cap(t.entries) > maxIdleTableCapacity {
		t.entries = nil
	}
}

// visitStreams iterates over the open streams. visit may remove streams, but not add any.
func (t *streamTable) visitStreams(visit func(*Stream) bool) {
	for index := 0; index < len(t.entries); index++ {
		if stream := t.entries[index].stream; stream != nil && !visit(stream) {
			return
		}
	}
}
