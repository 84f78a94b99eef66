// Package crc32c computes the checksum of hash/crc32 with the Castagnoli polynomial. Where the processor allows, it
// uses no lookup table, whose cache misses dominate the time for a value of about 1 KB.
package crc32c

import "hash/crc32"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum returns the result of adding data to checksum, which is zero for no bytes.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	if hasVectorInstructions {
		return updateWithVectors(checksum, data)
	}
	return crc32.Update(checksum, castagnoliTable, data)
}

// ComputeChecksum returns the checksum of data.
func ComputeChecksum(data []byte) uint32 { return UpdateChecksum(0, data) }
