package process

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPopulateRangeKeepsContentsAndStaysWithinTheChunks(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 2*adviceChunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses.
	const start = adviceChunkSize / 2
	memory[start] = 1
	address := uintptr(unsafe.Pointer(&memory[0]))

	heapChunks{address}.populateRange(start, uint64(len(memory)))

	pageSize := os.Getpagesize()
	residency := make([]byte, len(memory)/pageSize)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.Equal(t, start/pageSize, bytes.IndexByte(residency, 1), "index of the first resident page")
	require.Equal(t, (adviceChunkSize-start)/pageSize, bytes.Count(residency, []byte{1}), "number of resident pages")
	require.EqualValues(t, 1, memory[start])
}
