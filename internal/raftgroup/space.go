package raftgroup

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	maxReservedBytes = 2 << 30
	maxLowSpaceBytes = 8 << 30
)

// diskSpace classifies the last measured usage of the disk.
type diskSpace struct{ usage vfs.DiskUsage }

// GetReserve returns the size of the disk's reserve, a fifth of its capacity or 2 GiB if that is less,
// and the part of it that is free. Deletes, compaction and a limited rate of updates run in the reserve.
func (s *diskSpace) GetReserve() (totalBytes, freeBytes int64) {
	reserve := min(s.usage.TotalBytes/5, maxReservedBytes)
	return int64(reserve), int64(min(s.usage.AvailBytes, reserve))
}

// IsNearFull reports whether a part of the reserve is in use.
func (s *diskSpace) IsNearFull() bool {
	totalBytes, freeBytes := s.GetReserve()
	return freeBytes < totalBytes
}

func (s *diskSpace) getLowSpaceBytes() uint64 { return min(s.usage.TotalBytes/10*3, maxLowSpaceBytes) }

// IsLowOnSpace reports whether the disk is near full or approaches that: it has less than 30% of its
// capacity left, or 8 GiB if that is less.
func (s *diskSpace) IsLowOnSpace() bool { return s.usage.AvailBytes < s.getLowSpaceBytes() }

// GetSpareBytes returns what the disk can take before it is low on space, or zero if that is unknown.
func (s *diskSpace) GetSpareBytes() int64 {
	return max(int64(s.usage.AvailBytes)-int64(s.getLowSpaceBytes()), 0)
}
