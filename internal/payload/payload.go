// Package payload defines the stored form of values: one codec byte, which is also the format's
// version, followed by the value as is or as a Snappy block.
//
// A gateway compresses a value once. Logs, replicas and feeds carry the stored form as opaque
// bytes. An empty stored form stands for an empty or omitted value. All functions are safe for
// concurrent use.
package payload

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	codecRaw    byte = 0
	codecSnappy byte = 1

	// MaxDecodedLength bounds the memory that a damaged length field can claim.
	MaxDecodedLength = 64 << 20
	// minCompressedLength is the size below which compression saves too little to pay for itself.
	minCompressedLength = 128
)

// scratchPool holds worst-case output buffers, so that Encode allocates only the exact result.
var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// Encode returns the stored form of value in a new slice. It compresses value only if that saves
// at least one eighth, so encrypted values cost nothing to read.
func Encode(value []byte) []byte {
	codec, body := codecRaw, value
	if len(value) >= minCompressedLength && len(value) <= MaxDecodedLength {
		scratch := scratchPool.Get().(*[]byte)
		defer scratchPool.Put(scratch)
		*scratch = slices.Grow((*scratch)[:0], s2.MaxEncodedLen(len(value)))
		if block := s2.EncodeSnappy((*scratch)[:cap(*scratch)], value); len(block) <= len(value)-len(value)/8 {
			codec, body = codecSnappy, block
		}
	}
	stored := make([]byte, 1+len(body))
	stored[0] = codec
	copy(stored[1:], body)
	return stored
}

// GetDecodedLength returns the length of the value in constant time.
func GetDecodedLength(stored []byte) (int, error) {
	if len(stored) == 0 {
		return 0, nil
	}
	switch stored[0] {
	case codecRaw:
		return len(stored) - 1, nil
	case codecSnappy:
		length, err := s2.DecodedLen(stored[1:])
		if err != nil {
			return 0, fmt.Errorf("read the length of a stored value: %w", err)
		}
		if length > MaxDecodedLength {
			return 0, fmt.Errorf("stored value claims %d bytes, the limit is %d", length, MaxDecodedLength)
		}
		return length, nil
	default:
		return 0, fmt.Errorf("stored value has unknown codec %d: it is corrupt or from a newer kshard", stored[0])
	}
}

// AppendDecoded appends the value to buffer. On an error it returns buffer at its old length.
func AppendDecoded(buffer, stored []byte) ([]byte, error) {
	length, err := GetDecodedLength(stored)
	if err != nil || len(stored) == 0 {
		return buffer, err
	}
	if stored[0] == codecRaw {
		return append(buffer, stored[1:]...), nil
	}
	start, end := len(buffer), len(buffer)+length
	buffer = slices.Grow(buffer, length)
	if _, err := s2.Decode(buffer[start:end:end], stored[1:]); err != nil {
		return buffer, fmt.Errorf("decompress a stored value: %w", err)
	}
	return buffer[:end], nil
}

// AppendUncompressed appends a stored form of the same value that needs no decompression.
func AppendUncompressed(buffer, stored []byte) ([]byte, error) {
	return AppendDecoded(append(buffer, codecRaw), stored)
}
