// Package leaseid encodes the TTL of a lease in its ID, so that no node stores leases.
package leaseid

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// A lease ID consists of, from the top: a zero sign bit, the TTL, a serial number, and a checksum. The seed of
// the checksum is the unit of the TTL in seconds: 1, or longLeaseUnit for a TTL above maxExactLeaseSeconds.
// cluster.Leases bounds the serial numbers. Two grants with equal IDs are interchangeable.
const (
	leaseTTLBits      = 25
	leaseSerialBits   = 22
	leaseChecksumBits = 16

	maxExactLeaseSeconds = 1<<leaseTTLBits - 1
	longLeaseUnit        = 300
)

func selectLeaseUnit(seconds int64) int64 {
	if seconds > maxExactLeaseSeconds {
		return longLeaseUnit
	}
	return 1
}

// RoundSeconds returns the lowest TTL of at least seconds that a lease ID can encode.
func RoundSeconds(seconds int64) int64 {
	unit := selectLeaseUnit(seconds)
	return (max(seconds, 1) + unit - 1) / unit * unit
}

func appendLeaseChecksum(body, unit int64) int64 {
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], uint64(body))
	return body<<leaseChecksumBits | int64(crc32.Update(uint32(unit), crc32.IEEETable, data[:])%(1<<leaseChecksumBits))
}

// EncodeID requires that seconds is a result of RoundSeconds.
func EncodeID(seconds int64, serial uint32) int64 {
	unit := selectLeaseUnit(seconds)
	return appendLeaseChecksum(seconds/unit<<leaseSerialBits|int64(serial%(1<<leaseSerialBits)), unit)
}

// SplitID inverts EncodeID.
func SplitID(id int64) (seconds, serial int64) {
	body := id >> leaseChecksumBits
	seconds, serial = body>>leaseSerialBits, body%(1<<leaseSerialBits)
	if id != appendLeaseChecksum(body, 1) {
		seconds *= longLeaseUnit
	}
	return seconds, serial
}

// DecodeTTL reports whether id is a result of EncodeID, and returns its TTL.
func DecodeTTL(id int64) (ttl time.Duration, isValid bool) {
	seconds, serial := SplitID(id)
	return time.Duration(seconds) * time.Second, seconds > 0 && seconds <= domain.MaxLeaseSeconds && id == EncodeID(seconds, uint32(serial))
}

// LimitDeadline lowers the deadline of version, which was written at or before writeTime, to the longest that its lease allows.
func LimitDeadline(version *domain.KeyValue, writeTime time.Duration) {
	if version.Deadline == 0 {
		return
	}
	if ttl, isValid := DecodeTTL(version.Lease); isValid {
		version.Deadline = min(version.Deadline, domain.ShiftDeadline(ttl, writeTime))
	}
}
