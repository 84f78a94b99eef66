//go:build linux && !portablepoll

package poller

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ThreadWaiter waits for a Poller's sockets in the kernel. Its goroutine keeps its processor, as in Sleep, so a
// wake-up costs one context switch and no work of the Go scheduler.
type ThreadWaiter struct {
	sockets *Poller
	// entries are the set of sockets and the eventfd of Wake.
	entries [2]unix.PollFd
}

// NewThreadWaiter returns a waiter for the owner of sockets.
func NewThreadWaiter(sockets *Poller) (*ThreadWaiter, error) {
	signal, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &ThreadWaiter{sockets, [2]unix.PollFd{{Fd: int32(sockets.descriptor), Events: unix.POLLIN}, {Fd: int32(signal), Events: unix.POLLIN}}}, nil
}

// Wait returns the ready sockets once there is one, after a Wake, or at the latest after timeout, which should be at
// most a few milliseconds. It may return earlier.
func (w *ThreadWaiter) Wait(timeout time.Duration) []int {
	limit := unix.NsecToTimespec(int64(max(timeout, 0)))
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&w.entries)), uintptr(len(w.entries)), uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	if errno == 0 && w.entries[1].Revents != 0 {
		w.transferCount(unix.SYS_READ)
	}
	if errno == 0 && w.entries[0].Revents == 0 {
		return nil
	}
	return w.sockets.Poll()
}

// Wake ends the current or next Wait. It is safe on any goroutine until Close.
func (w *ThreadWaiter) Wake() { w.transferCount(unix.SYS_WRITE) }

func (w *ThreadWaiter) transferCount(call uintptr) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(call, uintptr(w.entries[1].Fd), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count)) // An open eventfd cannot fail.
}

// Close releases the waiter, but not its Poller.
func (w *ThreadWaiter) Close() { _ = unix.Close(int(w.entries[1].Fd)) }
