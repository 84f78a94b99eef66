package process

import (
	"context"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize     = 2 << 20
	prefaultInterval = 250 * time.Millisecond
	// The prefaulted pages suffice for prefaultLead at the current allocation rate, and are at most
	// 1/prefaultDivisor of the memory limit, because the runtime does not count them.
	prefaultLead, prefaultDivisor = 2 * time.Second, 48
)

// heapChunks holds the ascending addresses of the Go heap's chunks of adviceChunkSize bytes.
type heapChunks []uintptr

// prefaultPages keeps the pages above the top of a growing heap resident. The runtime allocates the lowest free
// address, so it uses those next. In a virtual machine whose host supplies memory on demand, the first write to a huge
// page takes 5 to 10 ms, which would stall the loop or a gRPC worker. journal/collector-latency.md has the measurements.
func (c heapChunks) prefaultPages(ctx context.Context, maxSize uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples)
	for ctx.Err() == nil {
		time.Sleep(prefaultInterval)
		previousAllocatedSize := samples[0].Value.Uint64()
		metrics.Read(samples)
		var retainedSize uint64
		for _, class := range samples[2:] {
			retainedSize += class.Value.Uint64()
		}
		size := min((samples[0].Value.Uint64()-previousAllocatedSize)*uint64(prefaultLead/prefaultInterval), maxSize)
		// The runtime releases the memory above 110% of its goal, which must stay released.
		c.populateRange(retainedSize-min(size/4, retainedSize), min(retainedSize+size, samples[1].Value.Uint64()/10*11))
	}
}

// populateRange makes the heap resident from offset start to offset end. It changes no contents.
func (c heapChunks) populateRange(start, end uint64) {
	// Each call holds a lock of the address space, so it covers only one huge page.
	for offset := start - start%hugePageSize; offset < min(end, uint64(len(c))*adviceChunkSize); offset += hugePageSize {
		address := c[offset/adviceChunkSize] + uintptr(offset%adviceChunkSize)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_POPULATE_WRITE) // Linux before 5.14 refuses.
	}
}
