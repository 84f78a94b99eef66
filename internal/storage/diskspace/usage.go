// Package diskspace accounts for the disk space of a node. Background work reserves its space here before it writes.
//
// An Account owns only its counters, and is safe for concurrent use. The package starts no goroutine.
package diskspace

const (
	maxReserveBytes  = 2 << 30
	maxLowSpaceBytes = 8 << 30
)

// FreeSpaceThreshold is an amount of free space, in 48ths of the disk's reserve.
type FreeSpaceThreshold int64

// The thresholds, by falling size. Work that returns space, or that a majority needs, may go lowest.
const (
	// ThresholdGrowth is the whole reserve. A disk below it is near full.
	ThresholdGrowth FreeSpaceThreshold = 48
	// ThresholdSnapshot must remain after a large snapshot.
	ThresholdSnapshot FreeSpaceThreshold = 24
	// ThresholdLeadership is where a node transfers its leaderships.
	ThresholdLeadership FreeSpaceThreshold = 16
	// ThresholdAppend is where a replica stops receiving the entries that its group can commit without it.
	ThresholdAppend FreeSpaceThreshold = 12
	// ThresholdCompaction is left to the log and to flushes.
	ThresholdCompaction FreeSpaceThreshold = 2
)

// Usage is one measurement of a disk. The zero value is that of a file system without a capacity, on which everything fits.
type Usage struct{ TotalBytes, FreeBytes int64 }

// GetThresholdBytes returns the size of threshold. The reserve is a fifth of the capacity, or 2 GiB if that is less.
func (u Usage) GetThresholdBytes(threshold FreeSpaceThreshold) int64 {
	return min(u.TotalBytes/5, maxReserveBytes) * int64(threshold) / int64(ThresholdGrowth)
}

// IsBelow reports whether less than threshold is free.
func (u Usage) IsBelow(threshold FreeSpaceThreshold) bool {
	return u.FreeBytes < u.GetThresholdBytes(threshold)
}

// HasFreeBytes reports whether byteCount bytes fit.
func (u Usage) HasFreeBytes(byteCount int64) bool {
	return u.TotalBytes == 0 || u.FreeBytes >= byteCount
}

// IsNearFull reports whether a part of the reserve is in use. Deletes, compactions and a limited rate of updates run in the reserve.
func (u Usage) IsNearFull() bool { return u.IsBelow(ThresholdGrowth) }

// IsNearThresholdAppend reports whether the space above ThresholdAppend may be that of a released ballast and of entries in flight.
func (u Usage) IsNearThresholdAppend() bool {
	const maxMarginBytes = 128 << 20
	return !u.HasFreeBytes(u.GetThresholdBytes(ThresholdAppend) + min(u.TotalBytes/10, maxMarginBytes))
}

// GetLowSpaceBytes returns 30% of the capacity, or 8 GiB if that is less.
func (u Usage) GetLowSpaceBytes() int64 { return min(u.TotalBytes/10*3, maxLowSpaceBytes) }

// IsLowOnSpace reports whether the disk is near full or approaches that.
func (u Usage) IsLowOnSpace() bool { return u.FreeBytes < u.GetLowSpaceBytes() }

// GetSpareBytes returns what the disk can take before it is low on space.
func (u Usage) GetSpareBytes() int64 { return max(u.FreeBytes-u.GetLowSpaceBytes(), 0) }

// GetUsableBytes returns what the disk can take before it is near full.
func (u Usage) GetUsableBytes() int64 {
	return max(u.FreeBytes-u.GetThresholdBytes(ThresholdGrowth), 0)
}
