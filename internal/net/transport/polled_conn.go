package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// polledConn is a TCP connection that is unknown to the runtime's poller, so that its packets wake no thread.
// It has no deadlines.
type polledConn struct {
	// Conn is closed, and supplies only the addresses.
	net.Conn
	descriptor int
	// readLimit is the number of bytes that Read may still return. It belongs to the receiver.
	readLimit int

	// mutex is held for reading during each use of descriptor by a goroutine other than the receiver.
	mutex      sync.RWMutex
	isReleased bool
}

// newPolledConn closes tcp. The result must be released.
func newPolledConn(tcp net.Conn) (*polledConn, error) {
	descriptor, err := poller.DuplicateDescriptor(tcp)
	if err != nil {
		return nil, err
	}
	_ = tcp.Close() // The duplicate keeps the connection open.
	return &polledConn{Conn: tcp, descriptor: descriptor}, nil
}

// Read never blocks. It ends the available input with a timeout, across which TLS keeps a partial record.
func (c *polledConn) Read(buffer []byte) (int, error) {
	if c.readLimit <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := poller.ReadSocket(c.descriptor, buffer)
	if c.readLimit -= count; count < len(buffer) {
		c.readLimit = 0
	}
	switch {
	case poller.IsRetryable(err):
		return 0, os.ErrDeadlineExceeded
	case count == 0 && err == nil:
		return 0, io.EOF
	}
	return count, err
}

// useDescriptor runs use unless the descriptor has been released.
func (c *polledConn) useDescriptor(use func(descriptor uintptr)) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.isReleased {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

// Write occupies a thread while the kernel's buffer is full.
func (c *polledConn) Write(data []byte) (length int, err error) {
	closeErr := c.useDescriptor(func(uintptr) {
		for length < len(data) && (err == nil || poller.IsRetryable(err)) {
			if err != nil {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLOUT}}, -1) // The next write reports a failure.
			}
			var count int
			count, err = poller.WriteSocket(c.descriptor, data[length:min(length+maxDirectWriteSize, len(data))])
			length += count
		}
	})
	return length, errors.Join(closeErr, err)
}

// Close ends the connection and any blocked Write. The receiver then reads the end of the input.
func (c *polledConn) Close() error {
	return c.useDescriptor(func(uintptr) { _ = unix.Shutdown(c.descriptor, unix.SHUT_RDWR) }) // It may have been reset.
}

// release closes the connection and frees its descriptor. No Read may follow.
func (c *polledConn) release() {
	_ = c.Close() // It fails only after release.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReleased = true
	_ = unix.Close(c.descriptor) // Nothing depends on the result.
}
