// Package etcdconn is a minimal etcd v3 gRPC client for load generation. It
// speaks HTTP/2 directly, delivers responses through callbacks on a few
// worker goroutines that poll the sockets, and decodes messages without copying them.
//
// All exported methods are safe for concurrent use. The callbacks of one stream
// never run concurrently, and must not block.
package etcdconn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
)

// Paths of the gRPC methods that kube-apiserver calls.
const (
	MethodRange       = "/etcdserverpb.KV/Range"
	MethodRangeStream = "/etcdserverpb.KV/RangeStream"
	MethodTxn         = "/etcdserverpb.KV/Txn"
	MethodCompact     = "/etcdserverpb.KV/Compact"
	MethodLeaseGrant  = "/etcdserverpb.Lease/LeaseGrant"
	MethodWatch       = "/etcdserverpb.Watch/Watch"
)

const messagePrefixSize = 5

// Error is the gRPC status of a failed call.
type Error struct {
	Code    codes.Code
	Message string
	// NotSent is true if no server can have processed the request.
	NotSent bool
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Message) }

// GetCode returns the gRPC code of err, or codes.Unknown if it has none.
func GetCode(err error) codes.Code {
	var status *Error
	if errors.As(err, &status) {
		return status.Code
	}
	return codes.Unknown
}

// Call describes one RPC.
type Call struct {
	Method string
	// Request is the first request message. It must stay unmodified until OnDone runs.
	Request []byte
	// Deadline is when the client abandons the call. The zero value means never.
	Deadline time.Time
	// AvoidEndpoint is an address that is used only if no other is connected.
	AvoidEndpoint string
	// OnMessage receives each message of a streaming call and is nil for a unary call.
	// The slice is valid only until the callback returns.
	OnMessage func(message []byte)
	// OnFields, for a Range or a RangeStream, receives each RangeResponse in runs of complete fields as they
	// arrive, instead of OnMessage and OnDone. The slice is valid only until the callback returns.
	OnFields func(fields []byte)
	// OnDone runs exactly once. A successful unary call passes its response, which is
	// valid only until the callback returns.
	OnDone func(response []byte, err error)
}

// Stream is an RPC in progress.
type Stream struct {
	call Call

	// callbackMutex serializes the callbacks and guards finished.
	callbackMutex sync.Mutex
	finished      bool

	// stateMutex guards connection and canceled.
	stateMutex sync.Mutex
	connection *connection
	canceled   bool

	// Guarded by the connection's mutex.
	id         uint32
	sendWindow int64
	unsent     []byte

	// Owned by the connection's worker.
	partial []byte
	// unreadSize is the number of bytes of the current response that OnFields has not received.
	unreadSize     int
	unacknowledged uint32
	// hasFields is set once OnFields has received a whole response.
	hasFields bool
}

func (s *Stream) getConnection() *connection {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.connection
}

// GetEndpoint returns the address that the stream was sent to, or "" if it is waiting.
func (s *Stream) GetEndpoint() string {
	if connection := s.getConnection(); connection != nil {
		return connection.authority
	}
	return ""
}

// Send queues another request message on a watch stream. It has no effect unless the
// stream is open, which is certain from its first response until it ends.
func (s *Stream) Send(message []byte) {
	if connection := s.getConnection(); connection != nil {
		connection.sendMessage(s, message)
	}
}

// Cancel resets the stream. OnDone runs on another goroutine unless it has already run.
func (s *Stream) Cancel() {
	s.stateMutex.Lock()
	s.canceled = true
	connection := s.connection
	s.stateMutex.Unlock()
	if connection != nil {
		connection.resetStream(s)
	}
	go s.finish(nil, &Error{Code: codes.Canceled, Message: "canceled by the client"})
}

// attach binds the stream to a connection and reports whether it is still needed.
func (s *Stream) attach(connection *connection) bool {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.connection = connection
	return !s.canceled
}

func (s *Stream) isExpired(now time.Time) bool {
	return !s.call.Deadline.IsZero() && now.After(s.call.Deadline)
}

func (s *Stream) finish(response []byte, err error) {
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	if !s.finished {
		s.finished = true
		s.call.OnDone(response, err)
	}
}

func (s *Stream) deliverMessage(message []byte) {
	if s.call.OnMessage == nil {
		s.finish(message, nil)
		return
	}
	s.runCallback(s.call.OnMessage, message)
}

func (s *Stream) runCallback(callback func([]byte), data []byte) {
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	if !s.finished {
		callback(data)
	}
}

// messageBuffers holds the buffers of delivered messages. Allocating one costs as much as receiving it.
var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// consumeData splits the payload of a DATA frame into gRPC messages. A message that
// lies within one frame is delivered without a copy.
func (s *Stream) consumeData(data []byte) {
	buffered := len(s.partial) > 0
	if buffered {
		s.partial = append(s.partial, data...)
		data = s.partial
	}
	delivered := false
	size := 0
	for len(data) >= messagePrefixSize {
		size = messagePrefixSize + int(binary.BigEndian.Uint32(data[1:]))
		if len(data) < size {
			break
		}
		s.deliverMessage(data[messagePrefixSize:size])
		data, delivered, size = data[size:], true, 0
	}
	if buffered && !delivered {
		return
	}
	if len(data) == 0 {
		if buffered {
			released := s.partial[:0]
			s.partial = nil
			messageBuffers.Put(&released)
		}
		return
	}
	if !buffered {
		s.partial = *messageBuffers.Get().(*[]byte)
	}
	const maxPreallocation = 64 << 20
	if size = min(size, maxPreallocation); cap(s.partial) < size {
		s.partial = make([]byte, 0, size+size/8+maxFrameSize)
	}
	s.partial = append(s.partial[:0], data...)
}

func appendMessage(buffer, message []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0), uint32(len(message)))
	return append(buffer, message...)
}
