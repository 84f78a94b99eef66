package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"github.com/rovana-cloud/kshard/internal/net/handshake"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// socket adds a send buffer and a non-blocking write to a TCP connection. Under TLS, the buffer
// also gathers all records of a batch into one write. tryFlush and flush allow one caller at a
// time; Write may run concurrently, because TLS also writes while it reads.
type socket struct {
	net.Conn
	// useDescriptor is syscall.RawConn.Control.
	useDescriptor func(use func(descriptor uintptr)) error
	// isBuffering is false during the handshake, when Write blocks as usual.
	isBuffering bool

	mutex  sync.Mutex
	buffer []byte
}

func newSocket(tcp net.Conn) (*socket, error) {
	system, hasDescriptor := tcp.(syscall.Conn)
	if !hasDescriptor {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	unwrapped := tcp
	if limited, isLimited := tcp.(*handshake.Conn); isLimited {
		unwrapped = limited.Conn
	}
	if connection, isTCP := unwrapped.(*net.TCPConn); isTCP {
		if err := connection.SetKeepAlivePeriod(keepAlivePeriod); err != nil {
			return nil, err
		}
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: tcp, useDescriptor: raw.Control}, nil
}

// Write appends data to the buffer.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = append(s.buffer, data...)
	return len(data), nil
}

// tryFlush writes as much of the buffer, followed by data, as the kernel takes without blocking,
// and buffers the rest.
func (s *socket) tryFlush(data []byte) (isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) > 0 {
		data = append(s.buffer, data...)
	}
	var count int
	closeErr := s.useDescriptor(func(descriptor uintptr) { count, err = poller.WriteSocket(int(descriptor), data) })
	if poller.IsRetryable(err) {
		err = nil
	}
	s.buffer = append(s.buffer[:0], data[count:]...)
	return len(s.buffer) == 0, errors.Join(closeErr, err)
}

// flush blocks until the current contents of the buffer are written.
func (s *socket) flush() error {
	s.mutex.Lock()
	data := s.buffer
	s.buffer = nil
	s.mutex.Unlock()
	if len(data) > 0 {
		if _, err := s.Conn.Write(data); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) == 0 {
		s.buffer = data[:0]
	}
	return nil
}
