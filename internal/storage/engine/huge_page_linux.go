package engine

import "golang.org/x/sys/unix"

// loadHugePage reads the page of a file at offset, a multiple of hugePageSize, into the kernel's cache. On a file system
// with large folios that is a huge page, which costs a twentieth of the CPU of a readahead in small pages. Only a mapping
// can ask for one. It is advice, so errors have no effect.
func loadHugePage(descriptor uintptr, offset int64) {
	mapping, err := unix.Mmap(int(descriptor), offset, hugePageSize, unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		_, _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE), unix.Madvise(mapping, unix.MADV_RANDOM)
		_, _ = unix.Madvise(mapping[:1], unix.MADV_POPULATE_READ), unix.Munmap(mapping)
	}
}
