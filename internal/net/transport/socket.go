package transport

import (
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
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

	input, output transfer
}

// transfer is one direction's system call. It bypasses the scheduler's bookkeeping for blocking
// calls, which would wake the runtime's monitor thread on every message of a mostly idle node.
type transfer struct {
	// attempt is the argument for syscall.RawConn. It is a field to avoid an allocation per call.
	attempt func(descriptor uintptr) (isDone bool)
	data    []byte
	count   int
	errno   syscall.Errno
}

func (t *transfer) initialize(systemCall uintptr, shouldWait bool) {
	t.attempt = func(descriptor uintptr) bool {
		var count uintptr
		for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
			count, _, t.errno = syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)))
		}
		t.count = max(int(count), 0)
		return t.errno != syscall.EAGAIN || !shouldWait
	}
}

// execute transfers a prefix of data through run, which is the Read or Write of a syscall.RawConn.
func (t *transfer) execute(run func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := run(t.attempt)
	if t.data = nil; err != nil {
		return 0, err
	}
	if t.errno != 0 && t.errno != syscall.EAGAIN {
		return 0, t.errno
	}
	return t.count, nil
}

func newSocket(tcp net.Conn) (*socket, error) {
	system, hasDescriptor := tcp.(syscall.Conn)
	if !hasDescriptor {
		return nil, fmt.Errorf("connection of type %T has no file descriptor", tcp)
	}
	if connection, isTCP := tcp.(*net.TCPConn); isTCP {
		if err := connection.SetKeepAlivePeriod(keepAlivePeriod); err != nil {
			return nil, err
		}
	}
	raw, err := system.SyscallConn()
	s := &socket{Conn: tcp, raw: raw}
	s.input.initialize(syscall.SYS_READ, true)
	s.output.initialize(syscall.SYS_WRITE, false)
	return s, err
}

// Read implements net.Conn, for one caller at a time.
func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.input.execute(s.raw.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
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
	count, err := s.output.execute(s.raw.Write, data)
	s.buffer = append(s.buffer[:0], data[count:]...)
	return len(s.buffer) == 0, err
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
