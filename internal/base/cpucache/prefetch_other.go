//go:build !amd64 && !arm64

package cpucache

import "unsafe"

func prefetchForReading(unsafe.Pointer, uintptr) {}
func prefetchForWriting(unsafe.Pointer, uintptr) {}
