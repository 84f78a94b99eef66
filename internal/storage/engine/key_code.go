package engine

import "math"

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
	offset, limit := 0, min(len(key), wordSize*maxWordCount)
	for offset+8 <= min(limit, len(base)) && [8]byte(base[offset:]) == [8]byte(key[offset:]) {
		offset += 8
	}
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
