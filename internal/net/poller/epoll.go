//go:build linux && !portablepoll

package poller

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller is a level-triggered epoll set. It is the only member of a second set, the gate, which is
// registered with the runtime's poller. A waiting owner is thus a parked goroutine, and interrupting
// it needs no system call of its own. An owner that sleeps until its next tick disarms the gate, so
// that traffic wakes no thread meanwhile.
type Poller struct {
	descriptor, gate int
	file             *os.File
	rawFile          syscall.RawConn
	// hasEvents is the callback of rawFile.Read, allocated once.
	hasEvents func(uintptr) bool
	events    [MaxReadyCount]unix.EpollEvent
	ready     []int
	isArmed   bool
}

// New returns an empty set.
func New() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	modeErr := errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
	p := &Poller{descriptor: descriptor, gate: gate, file: os.NewFile(uintptr(gate), "epoll")}
	p.hasEvents = func(uintptr) bool { return len(p.Poll()) > 0 }
	p.rawFile, err = p.file.SyscallConn()
	// Setting a deadline fails unless the runtime polls the file.
	if err = errors.Join(modeErr, err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Add starts to report a socket when it is readable.
func (p *Poller) Add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

// SetInterest selects whether the socket is reported when it is readable, and when it is writable.
func (p *Poller) SetInterest(descriptor int, isReading, isWriting bool) error {
	event := unix.EpollEvent{Fd: int32(descriptor)}
	if isReading {
		event.Events = unix.EPOLLIN
	}
	if isWriting {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
}

// Remove ends the reports of a socket.
func (p *Poller) Remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// Poll returns the ready sockets without blocking. The result is valid until the next call.
func (p *Poller) Poll() []int {
	p.ready = p.ready[:0]
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), MaxReadyCount, 0, 0, 0)
	if errno == 0 {
		for _, event := range p.events[:count] {
			p.ready = append(p.ready, int(event.Fd))
		}
	}
	return p.ready
}

func (p *Poller) setGate(isArmed bool) {
	var event unix.EpollEvent
	if p.isArmed = isArmed; isArmed {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.gate, unix.EPOLL_CTL_MOD, p.descriptor, &event) // Both descriptors are open.
}

// SuspendWakeups stops traffic from waking any thread, until the next Wait.
func (p *Poller) SuspendWakeups() {
	if p.isArmed {
		p.setGate(false)
	}
}

// Sleep waits for about duration, which should be at most a few milliseconds. The caller keeps its
// processor, so that the scheduler wakes no other thread; time.Sleep would also round up to a millisecond.
func Sleep(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	// An ordinary system call would keep the runtime's monitor thread busy. Its preemption signal ends the wait.
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// WaitForInterrupt suspends wake-ups, and blocks until an interrupt is pending.
func (p *Poller) WaitForInterrupt() {
	p.SuspendWakeups()
	_ = p.rawFile.Read(func(uintptr) bool { return false }) // The interrupt is an error.
	repeatYield()
}

// Wait is like Poll, but blocks until a socket is ready or an interrupt is pending.
func (p *Poller) Wait() []int {
	if !p.isArmed {
		p.setGate(true)
	}
	if p.rawFile.Read(p.hasEvents) != nil {
		return nil
	}
	return p.ready
}

// Interrupt ends all waits until ClearInterrupt.
func (p *Poller) Interrupt() { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }

// ClearInterrupt must follow each Interrupt.
func (p *Poller) ClearInterrupt() { _ = p.file.SetReadDeadline(time.Time{}) }

// Close releases the set, but not its sockets.
func (p *Poller) Close() { _, _ = p.file.Close(), unix.Close(p.descriptor) }

// ReadSocket reads without blocking.
func ReadSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// WriteSocket writes without blocking.
func WriteSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transferBytes bypasses the scheduler's system-call bookkeeping, which would hand the processor
// to another thread during a call that never blocks.
func transferBytes(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	length, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
