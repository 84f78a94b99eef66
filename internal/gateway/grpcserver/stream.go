package grpcserver

import (
	"crypto/x509"
	"sync/atomic"
	"time"
)

// Message is a response that the worker encodes when flow control lets it be sent. It belongs to
// the server from the moment it is queued.
type Message interface {
	// GetSize returns the exact encoded size.
	GetSize() int
	// AppendTo appends the encoding. An error ends the call with the status Internal.
	AppendTo(buffer []byte) ([]byte, error)
}

// ChunkedMessage is a Message that may be large. The worker encodes it piece by piece, so that it
// neither delays other calls nor occupies memory in encoded form.
type ChunkedMessage interface {
	Message
	// AppendChunk appends the next part of the encoding: at least minSize bytes, or the rest.
	AppendChunk(buffer []byte, minSize int) ([]byte, error)
}

// SplittableMessage is a Message whose encoding can stop at any byte. The worker encodes it directly
// into frames, which saves a copy. A message that decompresses its values cannot stop within one. It
// is a ChunkedMessage instead, whose first chunk and excess bytes wait in a pooled buffer.
type SplittableMessage interface {
	Message
	// AppendNext appends the next size bytes of the encoding.
	AppendNext(buffer []byte, size int) ([]byte, error)
}

// SharedMessage is a SplittableMessage whose memory other messages use too. A connection is charged for that
// memory once, however many of them it has queued.
type SharedMessage interface {
	SplittableMessage
	// GetSharedMemory returns a pointer that identifies the memory.
	GetSharedMemory() any
}

// RepetitiveMessage is a ChunkedMessage whose encoding may repeat its data.
type RepetitiveMessage interface {
	ChunkedMessage
	// GetMemorySize returns the memory that the message and one of its chunks occupy.
	GetMemorySize() int
}

// RawMessage is an encoded message.
type RawMessage []byte

// GetSize implements Message.
func (m RawMessage) GetSize() int { return len(m) }

// AppendTo implements Message.
func (m RawMessage) AppendTo(buffer []byte) ([]byte, error) { return append(buffer, m...), nil }

// outputItem is one step of a stream's output: a message, then either a callback or the status.
type outputItem struct {
	message Message
	// size is the message's size, and charge its part of a budget. The worker sets both.
	size, charge int
	// followingSize is the size of the later parts of the message, and isContinuation is true unless
	// this is its first part.
	followingSize  int
	isContinuation bool
	callback       func()
	isLast         bool
	// isAbort makes the item replace the unsent messages.
	isAbort         bool
	isFromResponder bool
	err             error
}

// Stream is one call. Send, AfterSent, Finish and Abort are safe on any goroutine, never block and
// keep their order; off the worker they take effect at the next Server.Flush. Messages for a call that
// has ended are dropped. Everything else belongs to the worker.
type Stream struct {
	// State is for the handler's use.
	State any
	// OnClose, if the handler sets it, runs once when the call has ended for any reason.
	OnClose func()
	// HasOwnLimits declares that the handler bounds the call's unsent output, which exempts that
	// output from MessageMemory and StallTimeout. It must not change once output is queued.
	HasOwnLimits bool
	// Recycler, if the handler sets it, lets the server reuse the stream after Responder.Finish.
	Recycler Recycler
	// NewPadding returns size bytes that complete a message if the call fails after SendPart, because a
	// client reads the status only after a complete message. A handler that calls SendPart must set it.
	NewPadding func(size int) Message

	connection *connection
	method     *Method
	id         uint32

	hasRequest    bool
	isInputClosed bool
	// isFinishing is set once the status is queued. Later input and output are dropped.
	isFinishing    bool
	hasSentHeaders bool
	// isReady is true while the stream is in connection.readyStreams.
	isReady  bool
	isClosed bool
	// hasResponded is set once the item of Responder.Finish is queued.
	hasResponded bool

	// partialInput is the start of a request that spans frames.
	partialInput []byte
	// inputKind is the budget that holds inputCharge bytes of partialInput.
	inputCharge int
	inputKind   memoryKind
	inputState  inputState
	// pingNumber, unless it is zero, identifies the PING whose acknowledgement the request awaits.
	pingNumber uint64
	// followingSize is the number of bytes that the queued parts of a message still lack.
	followingSize int
	// unacknowledgedInput counts the bytes received since the last WINDOW_UPDATE.
	unacknowledgedInput int
	sendWindow          int64
	progressTime        time.Duration
	transferredBytes    atomic.Int64

	// queue holds the unsent output. It starts in firstItem, which suffices for a unary call.
	queue     []outputItem
	firstItem [1]outputItem
	// transfer is the state of queue[0].message while it spans frames.
	transfer *transfer
}

// Send queues a message. The caller bounds what it queues by means of AfterSent.
func (s *Stream) Send(message Message) { s.connection.worker.enqueue(s, outputItem{message: message}) }

// SendPart queues a part of a message, so that the whole never has to be in memory. The next calls of
// SendPart, Send or Finish must supply exactly followingSize more bytes, unless the call fails.
func (s *Stream) SendPart(part Message, followingSize int) {
	s.connection.worker.enqueue(s, outputItem{message: part, followingSize: followingSize})
}

// AfterSent runs callback on the worker once everything queued before has passed flow control or
// has been dropped. Only a server that has stopped omits the callback.
func (s *Stream) AfterSent(callback func()) {
	s.connection.worker.enqueue(s, outputItem{callback: callback})
}

// Finish queues message, unless it is nil, and then ends the call with the gRPC status of err.
func (s *Stream) Finish(message Message, err error) {
	s.connection.worker.enqueue(s, outputItem{message: message, isLast: true, err: err})
}

// Abort drops the unsent messages and ends the call with the gRPC status of err. A client that has
// part of a message may report a truncated message instead.
func (s *Stream) Abort(err error) {
	s.connection.worker.enqueue(s, outputItem{isLast: true, isAbort: true, err: err})
}

// GetTransferredBytes counts, for a stream with HasOwnLimits, its bytes that have passed flow control, and those that
// the socket accepted while the stream waited for its turn on the connection. It is safe on any goroutine.
func (s *Stream) GetTransferredBytes() int64 { return s.transferredBytes.Load() }

func (s *Stream) addTransferredBytes(byteCount int) {
	if s.HasOwnLimits {
		s.transferredBytes.Add(int64(byteCount))
	}
}

// GetConnectionID returns a number that is unique to the stream's connection within the server.
func (s *Stream) GetConnectionID() uint64 { return s.connection.id }

// GetClientCertificate returns the client's verified certificate, or nil.
func (s *Stream) GetClientCertificate() (certificate *x509.Certificate, hasTLS bool) {
	if s.connection.session == nil {
		return nil, false
	}
	return s.connection.session.certificate, true
}

// addOutput appends item to the queue.
func (s *Stream) addOutput(item outputItem) {
	if s.isClosed {
		if item.callback != nil {
			item.callback()
		}
		return
	}
	if item.isAbort {
		s.dropOutput()
		s.setPartialInput(nil)
	} else if s.isFinishing && item.callback == nil {
		return
	}
	s.hasResponded = item.isFromResponder
	if s.followingSize > 0 && item.isLast && !item.isAbort && item.message == nil {
		item.message = s.NewPadding(s.followingSize)
	}
	if item.message != nil {
		item.size, item.isContinuation, s.followingSize = item.message.GetSize(), s.followingSize > 0, item.followingSize
		if !s.HasOwnLimits && !s.connection.tryChargeResponse(&item) {
			item = outputItem{isLast: true, err: errResponseDropped}
		}
	}
	if len(s.queue) == 0 {
		s.progressTime = s.connection.worker.now
		if cap(s.queue) == 0 {
			s.queue = s.firstItem[:0]
		}
	}
	s.queue = append(s.queue, item)
	s.isFinishing = s.isFinishing || item.isLast
	if c := s.connection; item.isAbort && len(c.waitingStreams) > 0 {
		// The status needs no window, and the stream may be waiting for one.
		c.resumeWaitingStreams()
	}
	s.markReady()
}

// fail ends the call with err after the output that is already queued.
func (s *Stream) fail(err error) {
	s.setPartialInput(nil)
	s.addOutput(outputItem{isLast: true, err: err})
}

func (s *Stream) markReady() {
	if !s.isReady && len(s.queue) > 0 {
		s.isReady = true
		s.connection.readyStreams = append(s.connection.readyStreams, s)
		s.connection.markDirty()
	}
}

// releaseResponse ends the charge for the message of item, if it has one.
func (s *Stream) releaseResponse(item *outputItem) {
	if !s.HasOwnLimits {
		s.connection.releaseResponse(item)
	}
}

func (s *Stream) dropOutput() {
	s.releaseTransfer()
	for _, item := range s.queue {
		s.releaseResponse(&item)
		if item.callback != nil {
			item.callback()
		}
	}
	s.queue, s.firstItem = nil, [1]outputItem{}
}

// release forgets the stream and drops its output.
func (s *Stream) release() {
	if s.isClosed {
		return
	}
	s.isClosed, s.isFinishing = true, true
	c := s.connection
	c.streams.removeStream(s.id)
	c.budgets[kindOpenCalls].Add(-openCallBytes)
	s.setPartialInput(nil)
	s.dropOutput()
	if s.OnClose != nil {
		s.OnClose()
	}
	if c.phase == phaseDraining {
		c.markDirty()
	}
}
