// Package payload defines the stored form of values: one codec byte, from format version 4 a CRC-32C of
// the key and the stored bytes, and then the value as is or as a Snappy block.
//
// A gateway encodes a value once. Logs, replicas and feeds carry the stored form unchanged, and can
// verify it without decompression. An empty stored form stands for an empty or omitted value. All
// functions are safe for concurrent use.
package payload

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	codecRaw    byte = 0
	codecSnappy byte = 1
	// The codecs with a checksum differ from the others in at least six bits, so that a flipped bit
	// cannot disable the verification.
	codecCheckedRaw    byte = 0xfc
	codecCheckedSnappy byte = 0xfe
	checkedHeaderSize       = 5

	// MaxDecodedLength bounds the memory that a damaged length field can claim.
	MaxDecodedLength = 64 << 20
	// minCompressedLength is the size below which compression saves too little to pay for itself.
	minCompressedLength = 128
)

// scratchPool holds worst-case output buffers, so that Encode allocates only the exact result.
var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// EncodeWithChecksum returns the stored form of the value of key in a new slice. It compresses value only if
// that saves at least one eighth, so encrypted values cost nothing to read.
func EncodeWithChecksum(key string, value []byte) []byte {
	stored := encodeBody(value, checkedHeaderSize, codecCheckedRaw, codecCheckedSnappy)
	binary.LittleEndian.PutUint32(stored[1:], computeChecksum(key, stored))
	return stored
}

// Encode returns the form without a checksum, which backups and format versions before 4 store.
func Encode(value []byte) []byte { return encodeBody(value, 1, codecRaw, codecSnappy) }

func encodeBody(value []byte, headerSize int, rawCodec, snappyCodec byte) []byte {
	codec, body := rawCodec, value
	if len(value) >= minCompressedLength && len(value) <= MaxDecodedLength {
		scratch := scratchPool.Get().(*[]byte)
		defer scratchPool.Put(scratch)
		*scratch = slices.Grow((*scratch)[:0], s2.MaxEncodedLen(len(value)))
		if block := s2.EncodeSnappy((*scratch)[:cap(*scratch)], value); len(block) <= len(value)-len(value)/8 {
			codec, body = snappyCodec, block
		}
	}
	stored := make([]byte, headerSize+len(body))
	stored[0] = codec
	copy(stored[headerSize:], body)
	return stored
}

func parseHeader(stored []byte) (body []byte, isCompressed bool, err error) {
	switch {
	case len(stored) == 0:
		return nil, false, nil
	case stored[0] == codecRaw, stored[0] == codecSnappy:
		return stored[1:], stored[0] == codecSnappy, nil
	case stored[0] != codecCheckedRaw && stored[0] != codecCheckedSnappy:
		return nil, false, fmt.Errorf("stored value has unknown codec %d: it is corrupt or from a newer kshard", stored[0])
	case len(stored) < checkedHeaderSize:
		return nil, false, fmt.Errorf("stored value has %d bytes, expected a header of %d", len(stored), checkedHeaderSize)
	default:
		return stored[checkedHeaderSize:], stored[0] == codecCheckedSnappy, nil
	}
}

// GetDecodedLength returns the length of the value in constant time.
func GetDecodedLength(stored []byte) (int, error) {
	body, isCompressed, err := parseHeader(stored)
	if !isCompressed {
		return len(body), err
	}
	length, err := s2.DecodedLen(body)
	if err != nil {
		return 0, fmt.Errorf("read the length of a stored value: %w", err)
	}
	if length > MaxDecodedLength {
		return 0, fmt.Errorf("stored value claims %d bytes, the limit is %d", length, MaxDecodedLength)
	}
	return length, nil
}

// AppendDecoded appends the value to buffer, without verification. On an error it returns buffer at its
// old length.
func AppendDecoded(buffer, stored []byte) ([]byte, error) {
	body, isCompressed, err := parseHeader(stored)
	if !isCompressed {
		return append(buffer, body...), err
	}
	length, err := GetDecodedLength(stored)
	if err != nil {
		return buffer, err
	}
	start, end := len(buffer), len(buffer)+length
	buffer = slices.Grow(buffer, length)
	if _, err := s2.Decode(buffer[start:end:end], body); err != nil {
		return buffer, fmt.Errorf("decompress a stored value: %w", err)
	}
	return buffer[:end], nil
}

// AppendUncompressed verifies the value of key, and appends a stored form of it that has neither
// compression nor a checksum.
func AppendUncompressed(buffer []byte, key string, stored []byte) ([]byte, error) {
	return AppendVerified(append(buffer, codecRaw), key, stored)
}
