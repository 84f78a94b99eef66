package engine

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// keyCode is an offset-value code. It describes a key relative to a base key at or below it, by the
// position and the value of the first word in which they differ. Of two keys with the same base, the one
// with the lower code is lower, and the other has the same code relative to it. Equal codes decide nothing.
type keyCode uint32

const (
	// Keys are padded with zeros or truncated to maxWordCount words of wordSize bytes.
	wordSize, maxWordCount = 3, 254
	// endCode is above the code of every key.
	endCode keyCode = math.MaxUint32
)

func computeKeyCode(base, key []byte) keyCode {
	limit := min(len(key), wordSize*maxWordCount)
	offset := countCommonBytes(base, key[:limit])
	for offset < limit && key[offset] == getPaddedByte(base, offset) {
		offset++
	}
	if offset == limit {
		return 0
	}
	wordIndex := offset / wordSize
	code := keyCode(maxWordCount - wordIndex)
	for index := range wordSize {
		code = code<<8 | keyCode(getPaddedByte(key, wordIndex*wordSize+index))
	}
	return code
}

func getPaddedByte(key []byte, offset int) byte {
	if offset >= len(key) {
		return 0
	}
	return key[offset]
}

// countCommonBytes returns the length of the longest common prefix of a and b.
func countCommonBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}
