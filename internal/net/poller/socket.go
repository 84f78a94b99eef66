// Package poller lets one goroutine serve many non-blocking sockets, and decide when their traffic may wake
// it. A Poller belongs to that goroutine; only Interrupt is safe on others.
package poller

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// MaxReadyCount is the number of ready sockets from which a Poller may leave others for its next call.
const MaxReadyCount = 512

// DuplicateDescriptor returns a non-blocking descriptor for socket that the runtime does not poll.
func DuplicateDescriptor(socket net.Conn) (int, error) {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("a %T has no file descriptor: pass a listener without TLS", socket)
	}
	rawSocket, err := source.SyscallConn()
	if err != nil {
		return 0, fmt.Errorf("access the socket: %w", err)
	}
	var descriptor int
	var duplicateErr error
	err = rawSocket.Control(func(original uintptr) {
		descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, duplicateErr); err != nil {
		return 0, fmt.Errorf("duplicate the socket; check the open-file limit: %w", err)
	}
	return descriptor, nil
}

// IsRetryable reports whether err, from ReadSocket or WriteSocket, leaves the socket usable.
func IsRetryable(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// SocketState is the kernel's view of a TCP connection. Only Linux reports more than HasInput.
type SocketState struct {
	// HasInput reports received bytes that have not been read.
	HasInput bool
	// IsRetransmitting reports an expired retransmission timer, or unanswered probes. A peer that
	// does not read causes neither, because its kernel answers the probes of its closed window.
	IsRetransmitting  bool
	AcknowledgedBytes uint64
}

// GetSocketState returns the state of the non-blocking socket with descriptor. It is safe beside a read.
func GetSocketState(descriptor int) (state SocketState) {
	count, _, _ := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK) // After a failure, the next read reports the end of the input.
	state.HasInput = count > 0
	state.IsRetransmitting, state.AcknowledgedBytes = getSendState(descriptor)
	return state
}
