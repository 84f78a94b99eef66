package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// socket adds a send buffer and a non-blocking write to a TCP connection. Under TLS, the buffer
// also gathers all records of a batch into one write. tryFlush and flush allow one caller at a
// time; Write may run concurrently, because TLS also writes while it reads.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// isBuffering is false during the handshake, when Write blocks as usual.
	isBuffering bool

	mutex  sync.Mutex
	buffer []byte

	// writeOnce writes unsent and sets writeError. It is a field to avoid an allocation per write.
	writeOnce  func(descriptor uintptr) bool
	unsent     []byte
	writeError error
}

func newSocket(tcp net.Conn) (*socket, error) {
	system, hasDescriptor := tcp.(syscall.Conn)
	if !hasDescriptor {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	raw, err := system.SyscallConn()
	s := &socket{Conn: tcp, raw: raw}
	s.writeOnce = func(descriptor uintptr) bool {
		count, err := syscall.Write(int(descriptor), s.unsent)
		if err == nil {
			s.unsent = s.unsent[count:]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			s.writeError = err
		}
		return true
	}
	return s, err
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
	if s.unsent = data; len(s.buffer) > 0 {
		s.unsent = append(s.buffer, data...)
	}
	if err := s.raw.Write(s.writeOnce); err != nil {
		return false, err
	}
	s.buffer, s.unsent = append(s.buffer[:0], s.unsent...), nil
	return len(s.buffer) == 0, s.writeError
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
