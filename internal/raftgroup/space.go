package raftgroup

const (
	maxReservedBytes = 2 << 30
	maxLowSpaceBytes = 8 << 30
)

// GetReserve returns the size of the disk's reserve, a fifth of its capacity or 2 GiB if that is less,
// and the part of it that is free. Deletes, compaction and a limited rate of updates run in the reserve.
func (h *Host) GetReserve() (totalBytes, freeBytes int64) {
	reserve := min(h.usage.TotalBytes/5, maxReservedBytes)
	return int64(reserve), int64(min(h.usage.AvailBytes, reserve))
}

// IsNearFull reports whether a part of the reserve is in use.
func (h *Host) IsNearFull() bool {
	totalBytes, freeBytes := h.GetReserve()
	return freeBytes < totalBytes
}

func (h *Host) getLowSpaceBytes() uint64 { return min(h.usage.TotalBytes/10*3, maxLowSpaceBytes) }

// IsLowOnSpace reports whether the disk is near full or approaches that: it has less than 30% of its
// capacity left, or 8 GiB if that is less.
func (h *Host) IsLowOnSpace() bool { return h.usage.AvailBytes < h.getLowSpaceBytes() }

// GetSpareBytes returns what the disk can take before it is low on space, or zero if that is unknown.
func (h *Host) GetSpareBytes() int64 {
	return max(int64(h.usage.AvailBytes)-int64(h.getLowSpaceBytes()), 0)
}
