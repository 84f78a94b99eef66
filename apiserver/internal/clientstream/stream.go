// Package clientstream lets a watcher observe and abort the HTTP response that carries its events.
//
// Upstream's handler holds an event and its encodings while a write blocks, and the storage interface can neither see
// nor end that write. All methods are safe for concurrent use.
package clientstream

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/apiserver/pkg/endpoints/responsewriter"
)

const (
	// chunkBytes is the unit in which a client's progress is observed.
	chunkBytes = 32 << 10
	// maxUnsentBytes makes a write follow the client. By default it blocks until megabytes of the socket's buffer are free.
	maxUnsentBytes = 128 << 10
	// minBlockedTime tells a write that has waited for the client from one that has filled a buffer.
	minBlockedTime = 250 * time.Millisecond
	// resetTimeout is the time for which the reset of an HTTP/2 stream may wait for its connection.
	resetTimeout = time.Second
)

type streamKey struct{}

// Stream is the response of one watch request.
type Stream struct {
	http.ResponseWriter
	closeConnection func()
	startTime       time.Time
	// writeStartOffset is the time from startTime to the start of the current write, or 0 without one.
	writeStartOffset atomic.Int64
	writeTime        atomic.Int64
	hasResumed       atomic.Bool
	flushHandler     atomic.Pointer[func()]

	// mutex orders Abort before the closing of finished, after which the ResponseWriter is invalid.
	mutex    sync.Mutex
	finished chan struct{}
}

// FindStream returns the stream of the request of ctx, or nil.
func FindStream(ctx context.Context) *Stream {
	stream, _ := ctx.Value(streamKey{}).(*Stream)
	return stream
}

// WrapHandler gives each watch request of the listener's connections a stream.
func (l *Listener) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		info, hasInfo := request.RequestInfoFrom(httpRequest.Context())
		if !hasInfo || info.Verb != "watch" {
			handler.ServeHTTP(writer, httpRequest)
			return
		}
		s := &Stream{ResponseWriter: writer, closeConnection: l.findCloser(httpRequest), startTime: time.Now(), finished: make(chan struct{})}
		defer func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			close(s.finished)
		}()
		handler.ServeHTTP(responsewriter.WrapForHTTP1Or2(s), httpRequest.WithContext(context.WithValue(httpRequest.Context(), streamKey{}, s)))
	})
}

// Unwrap implements responsewriter.UserProvidedDecorator.
func (s *Stream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

func (s *Stream) startWrite() { s.writeStartOffset.Store(max(int64(time.Since(s.startTime)), 1)) }

func (s *Stream) finishWrite() {
	blockedTime := s.GetBlockedTime()
	if s.writeTime.Add(int64(blockedTime)); blockedTime >= minBlockedTime {
		s.hasResumed.Store(true)
	}
	s.writeStartOffset.Store(0)
}

// GetWriteTime returns the total duration of the finished writes.
func (s *Stream) GetWriteTime() time.Duration { return time.Duration(s.writeTime.Load()) }

// HasResumed reports whether a blocked write has ever continued, which shows that the client reads.
func (s *Stream) HasResumed() bool { return s.hasResumed.Load() }

func (s *Stream) Write(content []byte) (int, error) { return s.writeChunks(s.ResponseWriter, content) }

func (s *Stream) writeChunks(writer io.Writer, content []byte) (totalBytes int, _ error) {
	defer s.writeStartOffset.Store(0)
	for chunk := range slices.Chunk(content, chunkBytes) {
		s.startWrite()
		byteCount, err := writer.Write(chunk)
		if totalBytes += byteCount; err != nil {
			return totalBytes, err
		}
		s.finishWrite()
	}
	return totalBytes, nil
}

// Flush implements http.Flusher.
func (s *Stream) Flush() {
	s.startWrite()
	_ = http.NewResponseController(s.ResponseWriter).Flush() // The next write reports the failure.
	s.finishWrite()
	s.reportFlush()
}

// Hijack implements http.Hijacker. Each write of a WebSocket counts as a flush.
func (s *Stream) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	hijacked, buffers, err := http.NewResponseController(s.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	return hijacked, bufio.NewReadWriter(buffers.Reader, bufio.NewWriter(hijackedWriter{s, hijacked})), nil
}

type hijackedWriter struct {
	stream     *Stream
	connection net.Conn
}

func (w hijackedWriter) Write(content []byte) (int, error) {
	defer w.stream.reportFlush()
	return w.stream.writeChunks(w.connection, content)
}

func (s *Stream) reportFlush() {
	if handle := s.flushHandler.Load(); handle != nil {
		(*handle)()
	}
}

// SetFlushHandler makes the goroutine that writes the response call handle after each flush.
func (s *Stream) SetFlushHandler(handle func()) { s.flushHandler.Store(&handle) }

// GetBlockedTime returns the time for which the current write has made no progress, or 0 without one.
func (s *Stream) GetBlockedTime() time.Duration {
	offset := time.Duration(s.writeStartOffset.Load())
	if offset == 0 {
		return 0
	}
	return time.Since(s.startTime) - offset
}

// GetFinished returns a channel that is closed once the handler has returned.
func (s *Stream) GetFinished() <-chan struct{} { return s.finished }

// Abort fails the current write and all later ones. It closes the connection if that accepts no reset of the stream.
func (s *Stream) Abort() {
	s.mutex.Lock()
	select {
	case <-s.finished:
	default:
		_ = http.NewResponseController(s.ResponseWriter).SetWriteDeadline(time.Now()) // A failure leads to resetTimeout.
	}
	s.mutex.Unlock()
	select {
	case <-s.finished:
	case <-time.After(resetTimeout):
		if s.GetBlockedTime() > 0 {
			s.closeConnection()
		}
	}
}

// Listener finds the connection of a request.
type Listener struct {
	net.Listener
	// connections maps the addressPair of each open connection to its *connection.
	connections sync.Map
}

type addressPair struct{ local, remote string }

type connection struct {
	net.Conn
	listener  *Listener
	addresses addressPair
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		// Either call fails only for a connection that is already closed.
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
	c := &connection{Conn: accepted, listener: l, addresses: addressPair{accepted.LocalAddr().String(), accepted.RemoteAddr().String()}}
	l.connections.Store(c.addresses, c)
	return c, nil
}

func (c *connection) Close() error {
	c.listener.connections.CompareAndDelete(c.addresses, c)
	return c.Conn.Close()
}

func (l *Listener) findCloser(httpRequest *http.Request) (closeConnection func()) {
	if local, hasAddress := httpRequest.Context().Value(http.LocalAddrContextKey).(net.Addr); hasAddress {
		if found, exists := l.connections.Load(addressPair{local.String(), httpRequest.RemoteAddr}); exists {
			return func() { _ = found.(*connection).Close() }
		}
	}
	return func() {}
}
