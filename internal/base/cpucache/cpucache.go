// Package cpucache asks the processor to load memory before it is used. A cache miss costs more than most steps
// of a request, and the misses of a batch overlap only if they start early. The functions change no result, and
// are safe on any goroutine and for any address. journal/gateway-cpu.md has the measurements.
package cpucache

import "unsafe"

// maxPrefetchSize is enough for the processor's own prefetcher to take over.
const maxPrefetchSize = 1024

// PrefetchObject loads *object, which the caller will modify.
func PrefetchObject[T any](object *T) {
	prefetchForWriting(unsafe.Pointer(object), min(unsafe.Sizeof(*object), maxPrefetchSize))
}

// PrefetchSlice loads the start of elements, which the caller will read.
func PrefetchSlice[T any](elements []T) {
	first := unsafe.SliceData(elements)
	prefetchForReading(unsafe.Pointer(first), min(uintptr(len(elements))*unsafe.Sizeof(*first), maxPrefetchSize))
}

// PrefetchString is like PrefetchSlice.
func PrefetchString(text string) { PrefetchSlice(unsafe.Slice(unsafe.StringData(text), len(text))) }
