package simulation

import (
	"sync"
	"sync/atomic"
)

// RunSeeds simulates count seeds from first.Seed on workerCount goroutines. It passes each result to
// report, one at a time and in any order, and starts no further seed once report returns false.
func RunSeeds(first Options, count uint64, workerCount int, report func(*Result) (shouldContinue bool)) {
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= count; number = startedCount.Add(1) {
				result := Run(Options{Seed: first.Seed + number - 1, Fault: first.Fault})
				mutex.Lock()
				if !report(result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
