package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/rovana-cloud/kshard/internal/net/handshake"
	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// keepAlivePeriod is the idle time before TCP checks whether the peer still exists. handshakeKeepAlivePeriod replaces it during
// the handshake, in which one end may have nothing to retransmit.
const keepAlivePeriod, handshakeKeepAlivePeriod = 5 * time.Minute, time.Second

// keepAliveInterval is the longest time between two of those checks.
const keepAliveInterval = 15 * time.Second

// socket adds a send buffer and a non-blocking write to a TCP connection. Under TLS, the buffer
// also gathers all records of a batch into one write. tryFlush and flush allow one caller at a
// time; Write may run concurrently, because TLS also writes while it reads.
type socket struct {
	net.Conn
	// useDescriptor is syscall.RawConn.Control.
	useDescriptor func(use func(descriptor uintptr)) error
	// tcp is nil for another kind of connection. Only the handshake uses it.
	tcp *net.TCPConn
	// isBuffering is false during the handshake, when Write blocks as usual.
	isBuffering bool
	// handshakeCPUs is nil after the handshake. That holds one element of it, except while it reads or writes.
	handshakeCPUs chan struct{}
	hasCPU        bool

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
	connection, _ := unwrapped.(*net.TCPConn)
	raw, err := system.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: tcp, tcp: connection, useDescriptor: raw.Control}, nil
}

// startHandshake waits for an element of cpus. The runtime runs goroutines in turn, so hundreds of handshakes
// that compute at once would delay the loop for longer than an election timeout.
func (s *socket) startHandshake(cpus chan struct{}) error {
	err := s.setTimeouts(time.Now().Add(handshakeTimeout), handshakeKeepAlivePeriod, stallTimeout)
	if s.handshakeCPUs = cpus; err == nil {
		s.acquireCPU()
	}
	return err
}

// finishHandshake leaves the detection of failures to checkLiveness.
func (s *socket) finishHandshake() error {
	s.releaseCPU()
	s.handshakeCPUs, s.isBuffering = nil, true
	return s.setTimeouts(time.Time{}, keepAlivePeriod, 0)
}

func (s *socket) setTimeouts(deadline time.Time, idlePeriod, userTimeout time.Duration) (err error) {
	if s.tcp != nil {
		closeErr := s.useDescriptor(func(descriptor uintptr) { err = poller.SetUserTimeout(int(descriptor), userTimeout) })
		err = errors.Join(closeErr, err, s.tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idlePeriod, Interval: min(idlePeriod, keepAliveInterval)}))
	}
	return errors.Join(err, s.SetDeadline(deadline))
}

func (s *socket) acquireCPU() {
	s.handshakeCPUs <- struct{}{}
	s.hasCPU = true
}

func (s *socket) releaseCPU() {
	if s.hasCPU {
		s.hasCPU = false
		<-s.handshakeCPUs
	}
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.hasCPU {
		s.releaseCPU()
		defer s.acquireCPU()
	}
	return s.Conn.Read(buffer)
}

// Write appends data to the buffer.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		s.releaseCPU()
		defer s.acquireCPU()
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
