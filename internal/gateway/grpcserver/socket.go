package grpcserver

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// duplicateDescriptor returns a non-blocking descriptor for socket that the runtime does not poll.
func duplicateDescriptor(socket net.Conn) (int, error) {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("a %T has no file descriptor: pass a plain listener, and enable TLS with Options.TLSConfig", socket)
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
