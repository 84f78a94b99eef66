package engine

import (
	"encoding/binary"
	"math"
)

const (
	chunkBits = 16
	chunkSize = 1 << chunkBits
	// maxSharedSize is the size above which an item gets its own chunk.
	maxSharedSize = chunkSize / 8
)

// The offsets of the fields of a record. Its key follows the header. Its value is in another chunk, so
// that sorting and searching touch little memory.
const (
	offsetKeySize = 4 * iota
	offsetValueSize
	offsetValueAddress
	recordHeaderSize
)

// deletionSize is the value size of a deletion.
const deletionSize = math.MaxUint32

// address is the index of a chunk, followed by chunkBits bits of an offset in it. A buffer cannot have
// too many chunks, because Commit waits for the drain of one that is much larger than maxBufferSize.
type address uint32

// arena holds the chunks of a buffer. Written bytes never change, so a reader needs only a copy of the slice.
type arena [][]byte

func (a arena) getBytes(start address) []byte { return a[start>>chunkBits][start%chunkSize:] }

func (a arena) getKey(record address) []byte {
	data := a.getBytes(record)
	end := recordHeaderSize + binary.LittleEndian.Uint32(data[offsetKeySize:])
	return data[recordHeaderSize:end:end]
}

func (a arena) isDeletion(record address) bool {
	return binary.LittleEndian.Uint32(a.getBytes(record)[offsetValueSize:]) == deletionSize
}

// getValue requires a record that is no deletion.
func (a arena) getValue(record address) []byte {
	header := a.getBytes(record)
	size := binary.LittleEndian.Uint32(header[offsetValueSize:])
	return a.getBytes(address(binary.LittleEndian.Uint32(header[offsetValueAddress:])))[:size:size]
}

// allocator fills one chunk of an arena at a time.
type allocator struct {
	next     address
	freeSize int
}

func (l *allocator) allocateBytes(chunks *arena, size int) address {
	nextChunk := address(len(*chunks) << chunkBits)
	if size > maxSharedSize {
		*chunks = append(*chunks, make([]byte, size))
		return nextChunk
	}
	if size >= l.freeSize {
		*chunks = append(*chunks, make([]byte, chunkSize))
		l.next, l.freeSize = nextChunk, chunkSize
	}
	start := l.next
	l.next, l.freeSize = l.next+address(size), l.freeSize-size
	return start
}
