package main

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapGrowthBytes halves the number of collections of an idle heap, which has about half this size.
	heapGrowthBytes = 192 << 20
	// A constant GOGC of maxGCPercent would let a loaded heap grow to three times its size.
	minGCPercent, maxGCPercent = 100, 200
)

// tuneCollector lets a small heap grow by heapGrowthBytes between collections, and a large one double. It never returns.
func tuneCollector() {
	liveBytes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := uint64(0); ; time.Sleep(time.Second) {
		metrics.Read(liveBytes)
		if next := min(max(100*heapGrowthBytes/max(liveBytes[0].Value.Uint64(), 1), minGCPercent), maxGCPercent); next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
