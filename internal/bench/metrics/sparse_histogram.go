package metrics

import (
	"maps"
	"sync"
	"time"
)

// SparseHistogram counts durations in a form that can be summed over seconds and processes.
// The zero value is ready for concurrent use.
type SparseHistogram struct {
	mutex  sync.Mutex
	counts map[int64]int64
}

// Record adds one duration, rounded up to whole milliseconds with two significant digits.
func (h *SparseHistogram) Record(duration time.Duration) {
	unit := time.Millisecond
	for duration > 100*unit {
		unit *= 10
	}
	limit := (duration + unit - 1).Truncate(unit).Milliseconds()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.counts == nil {
		h.counts = map[int64]int64{}
	}
	h.counts[limit]++
}

// GetCounts returns the number of durations for each rounded value, in milliseconds.
func (h *SparseHistogram) GetCounts() map[int64]int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.counts)
}
