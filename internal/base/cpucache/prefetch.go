//go:build amd64 || arm64

package cpucache

import "unsafe"

// These functions load the cache lines of size bytes from address, and at least one line.

//go:noescape
func prefetchForReading(address unsafe.Pointer, size uintptr)

//go:noescape
func prefetchForWriting(address unsafe.Pointer, size uintptr)
