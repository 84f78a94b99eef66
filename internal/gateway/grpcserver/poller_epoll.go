//go:build linux && !portablepoll

package grpcserver

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is a level-triggered epoll set. It is the only member of a second set, the gate, which is
// registered with the runtime's poller. A waiting worker is thus a parked goroutine, and interrupting
// it needs no system call of its own. A worker that sleeps until its next tick disarms the gate, so
// that traffic wakes no thread meanwhile.
// Only interrupt may be called from another goroutine.
type poller struct {
	descriptor, gate int
	file             *os.File
	rawFile          syscall.RawConn
	// hasEvents is the callback of rawFile.Read, allocated once.
	hasEvents func(uintptr) bool
	events    [maxPollEvents]unix.EpollEvent
	ready     []int
	isArmed   bool
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	modeErr := errors.Join(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
	p := &poller{descriptor: descriptor, gate: gate, file: os.NewFile(uintptr(gate), "epoll")}
	p.hasEvents = func(uintptr) bool { return len(p.poll()) > 0 }
	p.rawFile, err = p.file.SyscallConn()
	// Setting a deadline fails unless the runtime polls the file.
	if err = errors.Join(modeErr, err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

// setInterest selects whether the socket is reported when it is writable or when it is readable.
func (p *poller) setInterest(descriptor int, isWriting bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if isWriting {
		event.Events = unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
}

func (p *poller) remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// poll returns the ready sockets without blocking. The result is valid until the next call.
func (p *poller) poll() []int {
	p.ready = p.ready[:0]
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), maxPollEvents, 0, 0, 0)
	if errno == 0 {
		for _, event := range p.events[:count] {
			p.ready = append(p.ready, int(event.Fd))
		}
	}
	return p.ready
}

func (p *poller) setGate(isArmed bool) {
	var event unix.EpollEvent
	if p.isArmed = isArmed; isArmed {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.gate, unix.EPOLL_CTL_MOD, p.descriptor, &event) // Both descriptors are open.
}

// waitForInterrupt blocks until an interrupt is pending. Traffic wakes no thread until the next wait.
func (p *poller) waitForInterrupt() {
	if p.isArmed {
		p.setGate(false)
	}
	_ = p.rawFile.Read(func(uintptr) bool { return false }) // The interrupt is an error.
}

// wait is like poll, but blocks until a socket is ready or an interrupt is pending.
func (p *poller) wait() []int {
	if !p.isArmed {
		p.setGate(true)
	}
	if p.rawFile.Read(p.hasEvents) != nil {
		return nil
	}
	return p.ready
}

func (p *poller) interrupt()      { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }
func (p *poller) clearInterrupt() { _ = p.file.SetReadDeadline(time.Time{}) }
func (p *poller) close()          { _, _ = p.file.Close(), unix.Close(p.descriptor) }

func readSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeSocket(descriptor int, data []byte) (int, error) {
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
