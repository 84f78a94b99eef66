package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// The Pebble key of a version may end with a checksum of its other bytes. The high bit of each of its bytes is set.
// No varint ends with such a byte, and a checksum that loses one of these bits is no valid metadata either.
const (
	keyChecksumSize = 4
	keyChecksumFlag = 0x80
)

// errCorruptKey is a corruption error, so the replica is rebuilt as after a damaged block. Each replica computes the
// keys of its records itself, so the others are intact.
var errCorruptKey = fmt.Errorf("%w: the metadata of a version is altered", pebble.ErrCorruption)

func computeKeyChecksum(data []byte) uint32 {
	return uint32(xxhash.Sum64(data)) | keyChecksumFlag*0x01010101
}

// trimKeyChecksum takes the part of a version's Pebble key that follows the user key.
func trimKeyChecksum(suffix []byte) (metadata []byte, hasChecksum bool) {
	if size := len(suffix); size >= revisionSize+keyChecksumSize && suffix[size-1] >= keyChecksumFlag {
		return suffix[:size-keyChecksumSize], true
	}
	return suffix, false
}

func verifyRecordKey(recordKey []byte) error {
	prefixSize, size := splitKey(recordKey), len(recordKey)-keyChecksumSize
	if _, hasChecksum := trimKeyChecksum(recordKey[prefixSize:]); !hasChecksum || binary.BigEndian.Uint32(recordKey[size:]) == computeKeyChecksum(recordKey[:size]) {
		return nil
	}
	return fmt.Errorf("%w: key %q", errCorruptKey, decodePrefix(recordKey[:prefixSize]))
}
