//go:build !linux || portablepoll

package poller

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Poller serves development machines without epoll. It uses poll(2), whose cost grows with the
// number of connections. The build tag portablepoll selects it on Linux, for tests.
type Poller struct {
	pipeReader, pipeWriter *os.File
	// entries[0] is the pipe that interrupts a wait.
	entries []unix.PollFd
	ready   []int
}

// New returns an empty set.
func New() (*Poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Poller{pipeReader: reader, pipeWriter: writer}
	return p, p.Add(int(reader.Fd()))
}

func (p *Poller) findIndex(descriptor int) int {
	return slices.IndexFunc(p.entries, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

// Add starts to report a socket when it is readable.
func (p *Poller) Add(descriptor int) error {
	p.entries = append(p.entries, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

// SetInterest selects whether the socket is reported when it is readable, and when it is writable.
func (p *Poller) SetInterest(descriptor int, isReading, isWriting bool) error {
	entry := &p.entries[p.findIndex(descriptor)]
	if entry.Events = 0; isReading {
		entry.Events = unix.POLLIN
	}
	if isWriting {
		entry.Events |= unix.POLLOUT
	}
	return nil
}

// Remove ends the reports of a socket.
func (p *Poller) Remove(descriptor int) {
	index := p.findIndex(descriptor)
	p.entries = slices.Delete(p.entries, index, index+1)
}

func (p *Poller) collectReady(timeoutMilliseconds int) []int {
	p.ready = p.ready[:0]
	if _, err := unix.Poll(p.entries, timeoutMilliseconds); err == nil {
		for _, entry := range p.entries[1:] {
			if entry.Revents != 0 {
				p.ready = append(p.ready, int(entry.Fd))
			}
		}
	}
	return p.ready
}

// Poll returns the ready sockets without blocking.
func (p *Poller) Poll() []int { return p.collectReady(0) }

// Wait blocks until a socket is ready or an interrupt is pending.
func (p *Poller) Wait() []int { return p.collectReady(-1) }

// Interrupt ends all waits until ClearInterrupt.
func (p *Poller) Interrupt() { _, _ = p.pipeWriter.Write([]byte{0}) }

// ClearInterrupt must follow each Interrupt.
func (p *Poller) ClearInterrupt() { _, _ = p.pipeReader.Read([]byte{0}) }

// Close releases the set, but not its sockets.
func (p *Poller) Close() {
	_ = p.pipeReader.Close()
	_ = p.pipeWriter.Close()
}

// ReadSocket reads without blocking.
func ReadSocket(descriptor int, buffer []byte) (int, error) {
	count, err := unix.Read(descriptor, buffer)
	return max(count, 0), err
}

// WriteSocket writes without blocking.
func WriteSocket(descriptor int, data []byte) (int, error) {
	count, err := unix.Write(descriptor, data)
	return max(count, 0), err
}

// WaitForInterrupt blocks until an interrupt is pending.
func (p *Poller) WaitForInterrupt() {
	pipe := []unix.PollFd{{Fd: int32(p.pipeReader.Fd()), Events: unix.POLLIN}}
	for pipe[0].Revents == 0 {
		_, _ = unix.Poll(pipe, -1) // Any signal fails the call.
	}
}

// SuspendWakeups does nothing, since only a wait wakes a thread.
func (p *Poller) SuspendWakeups() {}

// Sleep waits for duration.
func Sleep(duration time.Duration) { time.Sleep(duration) }

// ThreadWaiter has no means to end a wait early, so it limits each to a millisecond.
type ThreadWaiter struct{ sockets *Poller }

// NewThreadWaiter returns a waiter for the owner of sockets.
func NewThreadWaiter(sockets *Poller) (*ThreadWaiter, error) { return &ThreadWaiter{sockets}, nil }

// Wait returns the ready sockets once there is one, or else after a millisecond if timeout is positive.
func (w *ThreadWaiter) Wait(timeout time.Duration) []int {
	return w.sockets.collectReady(int(min(max(timeout, 0), 1)))
}

// Wake does nothing.
func (*ThreadWaiter) Wake() {}

// Close does nothing.
func (*ThreadWaiter) Close() {}
