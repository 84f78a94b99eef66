package payload

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"unsafe"
)

// ErrAltered reports a stored value that differs from what a gateway encoded for its key.
var ErrAltered = errors.New("the stored value does not match its checksum")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers key, the codec byte and the body of stored, which has a checked header.
func computeChecksum(key string, stored []byte) uint32 {
	// A conversion to []byte would allocate, because the argument of Update escapes.
	keyBytes := unsafe.Slice(unsafe.StringData(key), len(key))
	checksum := crc32.Update(uint32(len(key))<<8|uint32(stored[0]), castagnoliTable, keyBytes)
	return crc32.Update(checksum, castagnoliTable, stored[checkedHeaderSize:])
}

// IsIntact reports whether stored matches its checksum as the value of key, or is in a form that has no
// checksum. It does not decompress.
func IsIntact(key string, stored []byte) bool {
	return len(stored) == 0 || LacksChecksum(stored) ||
		(len(stored) >= checkedHeaderSize && binary.LittleEndian.Uint32(stored[1:]) == computeChecksum(key, stored))
}

// LacksChecksum reports whether stored is a value in the form of format version 3.
func LacksChecksum(stored []byte) bool {
	return len(stored) > 0 && (stored[0] == codecRaw || stored[0] == codecSnappy)
}

// GetFingerprint returns a prefix of stored that identifies the value: its checksum, or else all of it.
func GetFingerprint(stored []byte) []byte {
	if LacksChecksum(stored) {
		return stored
	}
	return stored[:min(len(stored), checkedHeaderSize)]
}

// AddChecksum returns the value of key in the form of format version 4. It returns stored itself unless LacksChecksum.
func AddChecksum(key string, stored []byte) []byte {
	if !LacksChecksum(stored) {
		return stored
	}
	checked := append(make([]byte, checkedHeaderSize), stored[1:]...)
	if checked[0] = codecCheckedRaw; stored[0] == codecSnappy {
		checked[0] = codecCheckedSnappy
	}
	binary.LittleEndian.PutUint32(checked[1:], computeChecksum(key, checked))
	return checked
}

// AppendVerified is AppendDecoded for a value that leaves the store. It returns ErrAltered unless IsIntact.
func AppendVerified(buffer []byte, key string, stored []byte) ([]byte, error) {
	if !IsIntact(key, stored) {
		return buffer, ErrAltered
	}
	return AppendDecoded(buffer, stored)
}
