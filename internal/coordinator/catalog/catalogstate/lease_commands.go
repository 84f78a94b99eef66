package catalogstate

import (
	"maps"
	"time"
)

// leaseGracePeriod is how long IDs from before the counting stay valid. kube-apiserver reuses a lease for 1 minute.
const leaseGracePeriod = 10 * time.Minute

// advanceLeaseTracking sets Leases.IsTracked once the catalog has counted all grants for leaseGracePeriod.
func (t *transaction) advanceLeaseTracking() {
	switch leases := &t.Leases; {
	case leases.IsTracked || !t.CountsLeases():
	case leases.GraceEnd == 0:
		leases.GraceEnd = t.timeline.Elapsed + leaseGracePeriod
	case t.timeline.Elapsed >= leases.GraceEnd:
		leases.IsTracked, leases.GraceEnd = true, 0
	}
}

// ReserveLeases reserves Count serial numbers for leases of Seconds. Result.Value is the first.
type ReserveLeases struct {
	_              struct{} `since:"5"`
	Seconds, Count int64
}

func (c ReserveLeases) apply(t *transaction) error {
	if !t.CountsLeases() || c.Count <= 0 {
		return nil
	}
	counter, counts := t.Leases.GetCounter(c.Seconds), map[int64]int64{}
	maps.Copy(counts, t.Leases.Counts)
	t.Leases.Counts, t.value = counts, uint64(counts[counter])
	counts[counter] += c.Count
	return nil
}
