package grpcserver

import (
	"sync"
	"time"
)

// tickBarrier delivers the batches that the workers read in one tick together. Their consumer then wakes
// once, and sends one packet to each node. It is safe for concurrent use.
//
// Only a worker that sleeps until the tick takes part, so one that is still writing delays no other.
type tickBarrier struct {
	mutex sync.Mutex
	// workerCounts holds, for each tick, the number of workers that have yet to finish reading.
	workerCounts map[time.Duration]int
	deliveries   []func()
}

// addWorker obliges the caller to call finishWorker with the same tick.
func (b *tickBarrier) addWorker(tick time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.workerCounts == nil {
		b.workerCounts = map[time.Duration]int{}
	}
	b.workerCounts[tick]++
}

// finishWorker runs deliver, which may be nil, once all workers of tick have finished.
func (b *tickBarrier) finishWorker(tick time.Duration, deliver func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if deliver != nil {
		b.deliveries = append(b.deliveries, deliver)
	}
	b.workerCounts[tick]--
	if b.workerCounts[tick] == 0 {
		delete(b.workerCounts, tick)
		b.runDeliveries()
	}
}

// deliverNow runs deliver, which may be nil, after the waiting deliveries. That keeps each worker's in order.
func (b *tickBarrier) deliverNow(deliver func()) {
	if deliver == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runDeliveries()
	deliver()
}

// runDeliveries requires the mutex.
func (b *tickBarrier) runDeliveries() {
	for _, deliver := range b.deliveries {
		deliver()
	}
	clear(b.deliveries)
	b.deliveries = b.deliveries[:0]
}
