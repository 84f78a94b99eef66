package cluster

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

const (
	// maxLeaseCounters bounds the TTLs that have their own counter.
	maxLeaseCounters = 32
	// sharedLeaseCounter is the counter of all further TTLs.
	sharedLeaseCounter = 0
)

// Leases records which serial numbers the gateways have reserved for lease IDs.
type Leases struct {
	// IsTracked is false while clients may hold IDs that an earlier release has granted without counting them.
	IsTracked bool `json:"is_tracked"`
	// GraceEnd is the catalog's elapsed time at which IsTracked becomes true, or zero.
	GraceEnd time.Duration `json:"grace_end,omitempty" since:"6"`
	// Counts maps a counter to the number of its reserved serial numbers, which start at zero.
	Counts map[int64]int64 `json:"counts,omitempty"`
}

// GetCounter returns the key in Counts for a TTL. It never changes after the first reservation for that TTL.
func (l Leases) GetCounter(seconds int64) int64 {
	if l.Counts[seconds] == 0 && len(l.Counts) >= maxLeaseCounters {
		return sharedLeaseCounter
	}
	return seconds
}

// MayBeGranted reports whether a lease can have this TTL and serial number.
func (l Leases) MayBeGranted(seconds, serial int64) bool {
	return !l.IsTracked || serial < l.Counts[l.GetCounter(seconds)]
}

// CountsLeases reports whether gateways reserve the serial numbers of their grants.
func (s *State) CountsLeases() bool {
	return s.Leases.IsTracked || s.GetFormatVersion() >= codec.Version6
}
