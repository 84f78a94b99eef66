package engine

import (
	"runtime"
	"unsafe"
)

// reusedBatchSize holds a buffer that has grown a little while it waited for its drain.
const reusedBatchSize = maxBufferSize + maxBufferSize/16

// batchMemory reuses the memory of drained batches. The heap rarely has that much contiguous memory that is resident, so
// the page faults of a new allocation cost four times as much as the drain itself. Each element permits one allocation,
// and is nil until that exists.
type batchMemory chan []byte

// newBatchMemory retains at most three quarters of limit.
func newBatchMemory(limit int64) batchMemory {
	m := make(batchMemory, limit/4*3/reusedBatchSize)
	for range cap(m) {
		m <- nil
	}
	return m
}

// allocateBytes returns an empty slice of at least that capacity, whose contents are arbitrary.
func (m batchMemory) allocateBytes(capacity int) []byte {
	if capacity > reusedBatchSize/8 && capacity <= reusedBatchSize {
		select {
		case data := <-m:
			if data == nil {
				data = make([]byte, reusedBatchSize)
			}
			// Pebble does not report when its last iterator releases a batch, but the garbage collector does.
			runtime.SetFinalizer(&data[0], func(first *byte) { m <- unsafe.Slice(first, reusedBatchSize) })
			return data[:0]
		default:
		}
	}
	return make([]byte, 0, capacity)
}
