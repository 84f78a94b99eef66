package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A huge page stays resident while any part of it is used, which a small limit cannot afford.
	minHugePageLimit = 1 << 30
	// maxHugeHeapSize bounds the runtime's metadata for the advised addresses, which is 0.1% of them.
	maxHugeHeapSize = 16 << 30
	adviceChunkSize = 16 << 20
)

// adviseHugePages asks the kernel to back the Go heap with transparent huge pages, up to two thirds of the memory
// limit. Many systems use them only on request, and a TLB miss is costly in a virtual machine. The runtime
// reuses the addresses of the chunks, which keep the advice. No chunk is touched, so none occupies memory.
func (b memoryBudget) adviseHugePages() (advised heapChunks) {
	limit := min(b.limit, GetDefaultMemoryLimit())
	// In strict mode, the kernel would count the untouched chunks against the memory of all processes.
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if limit < minHugePageLimit || string(overcommitMode) == "2\n" {
		return nil
	}
	chunks := make([][]byte, min(limit/3*2, maxHugeHeapSize, debug.SetMemoryLimit(-1)/3*2)/adviceChunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, adviceChunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
		advised = append(advised, uintptr(unsafe.Pointer(&chunks[index][0])))
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
	slices.Sort(advised)
	return advised
}

// prepareHeap advises huge pages. Until ctx ends, prefaultHeap faults them in before the allocator uses them.
func (b memoryBudget) prepareHeap(ctx context.Context) (prefaultHeap func()) {
	chunks := b.adviseHugePages()
	return func() {
		if len(chunks) > 0 {
			chunks.prefaultPages(ctx, uint64(b.limit/prefaultDivisor))
		}
	}
}
