// Package diskspace accounts for the disk space of a node. Background work reserves its space here before it writes.
//
// An Account owns only its counters, and is safe for concurrent use. The package starts no goroutine.
package diskspace

const (
	maxReserveBytes  = 2 << 30
	maxLowSpaceBytes = 8 << 30
)

// Floor is an amount of free space, in 48ths of the disk's reserve.
type Floor int64

// The floors, by falling size. Work that returns space, or that a majority needs, may go lowest.
const (
	// FloorGrowth is the whole reserve. A disk below it is near full.
	FloorGrowth Floor = 48
	// FloorSnapshot must remain after a large snapshot.
	FloorSnapshot Floor = 24
	// FloorLeadership is where a node transfers its leaderships.
	FloorLeadership Floor = 16
	// FloorAppend is where a replica stops receiving the entries that its group can commit without it.
	FloorAppend Floor = 12
	// FloorCompaction is left to the log and to flushes.
	FloorCompaction Floor = 2
)

// Usage is one measurement of a disk. The zero value is that of a file system without a capacity, on which everything fits.
type Usage struct{ TotalBytes, FreeBytes int64 }

// GetFloorBytes returns the size of floor. The reserve is a fifth of the capacity, or 2 GiB if that is less.
func (u Usage) GetFloorBytes(floor Floor) int64 {
	return min(u.TotalBytes/5, maxReserveBytes) * int64(floor) / int64(FloorGrowth)
}

// IsBelow reports whether less than floor is free.
func (u Usage) IsBelow(floor Floor) bool { return u.FreeBytes < u.GetFloorBytes(floor) }

// HasFreeBytes reports whether byteCount bytes fit.
func (u Usage) HasFreeBytes(byteCount int64) bool {
	return u.TotalBytes == 0 || u.FreeBytes >= byteCount
}

// IsNearFull reports whether a part of the reserve is in use. Deletes, compactions and a limited rate of updates run in the reserve.
func (u Usage) IsNearFull() bool { return u.IsBelow(FloorGrowth) }

// IsNearFloorAppend reports whether the space above FloorAppend may be that of a released ballast and of entries in flight.
func (u Usage) IsNearFloorAppend() bool {
	const maxMarginBytes = 128 << 20
	return !u.HasFreeBytes(u.GetFloorBytes(FloorAppend) + min(u.TotalBytes/10, maxMarginBytes))
}

// GetLowSpaceBytes returns 30% of the capacity, or 8 GiB if that is less.
func (u Usage) GetLowSpaceBytes() int64 { return min(u.TotalBytes/10*3, maxLowSpaceBytes) }

// IsLowOnSpace reports whether the disk is near full or approaches that.
func (u Usage) IsLowOnSpace() bool { return u.FreeBytes < u.GetLowSpaceBytes() }

// GetSpareBytes returns what the disk can take before it is low on space.
func (u Usage) GetSpareBytes() int64 { return max(u.FreeBytes-u.GetLowSpaceBytes(), 0) }

// GetUsableBytes returns what the disk can take before it is near full.
func (u Usage) GetUsableBytes() int64 { return max(u.FreeBytes-u.GetFloorBytes(FloorGrowth), 0) }
