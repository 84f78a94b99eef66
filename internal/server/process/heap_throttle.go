package process

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// Transfers below minThrottledBytes, such as heartbeats, start no collection. They wait only behind a large one on their goroutine.
	minThrottledBytes = 16 << 10
	// heapCheckBytes is the size of the transfers between two measurements of the heap.
	heapCheckBytes = 1 << 20
)

// heapThrottle suspends a gateway's large transfers while their garbage exceeds the soft memory limit. The
// budgets bound only live memory, and the runtime lets allocation continue during a collection. It is safe
// for concurrent use.
type heapThrottle struct {
	// minLimitBytes replaces a lower GOMEMLIMIT, which the live heap may exceed after every collection.
	minLimitBytes  uint64
	maxExcessBytes uint64
	uncheckedBytes atomic.Int64
	mutex          sync.Mutex
}

func newHeapThrottle(budget memoryBudget) *heapThrottle {
	return &heapThrottle{minLimitBytes: uint64(budget.getHeapLimit()), maxExcessBytes: uint64(budget.limit / overshootDivisor / 4)}
}

// throttleTransfer follows a read or write of size bytes, and may block for a collection.
func (t *heapThrottle) throttleTransfer(size int) {
	if size < minThrottledBytes || t.uncheckedBytes.Add(int64(size)) < heapCheckBytes {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.uncheckedBytes.Load() < heapCheckBytes {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64()-samples[1].Value.Uint64() > max(samples[2].Value.Uint64(), t.minLimitBytes)+t.maxExcessBytes {
		debug.FreeOSMemory()
	}
	t.uncheckedBytes.Store(0)
}
