package process

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	maxGarbageSize = 1 << 30
	retuneInterval = 250 * time.Millisecond
	// The heap may also grow by what the live heap has gained in growthWindow, up to 1/maxGrowthDivisor of the memory.
	growthWindow, maxGrowthDivisor = 2 * time.Second, 12
	// The soft limit leaves programBytes for the mapped executable, and 1/overshootDivisor of the memory for
	// what is allocated during a collection and for the kernel's socket buffers.
	programBytes, overshootDivisor = 32 << 20, 8
	minGarbageShare                = 5 // percent of the live heap
)

// getHeapLimit returns the default soft memory limit.
func (b memoryBudget) getHeapLimit() int64 {
	heapLimit := b.limit - programBytes - b.limit/overshootDivisor
	if isCgoEnabled {
		heapLimit -= b.offHeap + b.openBlocks
	}
	return heapLimit
}

// tuneGarbageCollector sets the soft memory limit and, until ctx ends, keeps the garbage between two
// collections near a fixed size. GOMEMLIMIT and GOGC take precedence.
//
// The default, garbage as large as the live heap, suits neither end: a small heap is collected
// hundreds of times a second, and gigabytes of caches, which hold no pointers and cost nothing to
// mark, would double the resident memory.
func (b memoryBudget) tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.getHeapLimit())
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	recentLiveSizes := make([]uint64, growthWindow/retuneInterval)
	ticker := time.NewTicker(retuneInterval)
	defer ticker.Stop()
	for currentPercent := 0; ctx.Err() == nil; <-ticker.C {
		metrics.Read(samples)
		// The runtime treats a heap below 4 MiB as that size.
		liveSize, scannedSize := max(samples[0].Value.Uint64(), 4<<20), samples[1].Value.Uint64()
		garbageSize := max(uint64(min(b.limit/8, maxGarbageSize)), min(scannedSize, liveSize))
		// While the value cache loads, almost all that is allocated stays live, and collections only delay it.
		garbageSize = max(garbageSize, min(liveSize-min(recentLiveSizes[0], liveSize), uint64(b.limit/maxGrowthDivisor)))
		recentLiveSizes = append(recentLiveSizes[1:], liveSize)
		// The cap bounds the overshoot if the live heap grows quickly before the next tick.
		if percent := min(max(int(100*garbageSize/liveSize), minGarbageShare), 1600); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}
