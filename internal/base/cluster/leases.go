package cluster

const (
	// maxLeaseCounters bounds the TTLs that have their own counter.
	maxLeaseCounters = 32
	// sharedLeaseCounter is the counter of all further TTLs.
	sharedLeaseCounter = 0
)

// Leases records which serial numbers the gateways have reserved for lease IDs.
type Leases struct {
	// IsTracked is false if clients may hold IDs that Counts lacks: after an upgrade from format
	// version 4, a restore or a recovery of the catalog. It never becomes true again.
	IsTracked bool `json:"is_tracked"`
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
