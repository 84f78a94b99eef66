package grpcserver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/payload"
)

const (
	// streamQuantum is how much one stream sends before the next has its turn.
	streamQuantum = 64 << 10
	// maxIdleControlCapacity is the largest control-frame buffer that a connection keeps.
	maxIdleControlCapacity = 128
	// maxShiftedItemCount is the longest output queue that keeps its capacity, by moving its items forward.
	maxShiftedItemCount = 8
)

// transfer is a message that does not fit in one frame or in the send window.
type transfer struct {
	// buffer[offset:] is encoded and unsent.
	buffer []byte
	offset int
	// unencodedSize is the part of the message that follows buffer.
	unencodedSize int
	isPooled      bool
}

// transferPools is indexed by the bit length of a buffer's capacity, so that a stalled call holds no buffer
// that is much larger than its charge. Larger buffers are rare.
var transferPools [22]sync.Pool

func getPooledTransfer(size int) *transfer {
	if t, isReused := transferPools[min(bits.Len(uint(size)), len(transferPools)-1)].Get().(*transfer); isReused {
		return t
	}
	return new(transfer)
}

func (s *Stream) releaseTransfer() {
	if t := s.transfer; t != nil && t.isPooled {
		if index := bits.Len(uint(cap(t.buffer))); index < len(transferPools) {
			transferPools[index].Put(t)
		}
	}
	s.transfer = nil
}

// appendOutput appends the control frames, and then the output of the ready streams in
// round-robin order, until about Server.getWriteSize.
func (c *connection) appendOutput(buffer []byte) []byte {
	c.applyWindowSetting()
	buffer = c.appendHeadersPing(append(buffer, c.controlFrames...))
	if c.controlFrames = c.controlFrames[:0]; cap(c.controlFrames) > maxIdleControlCapacity {
		c.controlFrames = nil
	}
	index, writeSize := 0, c.worker.server.getWriteSize()
	for ; index < len(c.readyStreams) && len(buffer) < writeSize; index++ {
		stream := c.readyStreams[index]
		buffer = stream.appendOutput(buffer, writeSize/(maxWriteSize/streamQuantum))
		switch {
		case len(stream.queue) == 0 || stream.sendWindow <= 0:
			stream.isReady = false
			stream.tryRecycle()
		case c.sendWindow <= 0:
			c.waitingStreams = append(c.waitingStreams, stream)
		default:
			c.readyStreams = append(c.readyStreams, stream)
		}
	}
	if c.readyStreams = slices.Delete(c.readyStreams, 0, index); len(c.readyStreams) > 0 {
		c.markDirty()
	}
	c.waitingStreams = c.removeClosedStreams(c.waitingStreams)
	return c.appendProbeAcknowledgement(buffer)
}

// removeClosedStreams acts only once they are the majority, so its amortized cost is constant.
func (c *connection) removeClosedStreams(streams []*Stream) []*Stream {
	if len(streams) <= 2*c.streams.streamCount {
		return streams
	}
	return slices.DeleteFunc(streams, func(s *Stream) bool { return s.isClosed })
}

// appendOutput appends about quantum bytes at most. It stops earlier only if the queue is
// empty or its first item is a message that lacks a send window.
func (s *Stream) appendOutput(buffer []byte, quantum int) []byte {
	c, limit := s.connection, len(buffer)+quantum
	for len(s.queue) > 0 {
		item := &s.queue[0]
		if item.message != nil {
			window := int(min(s.sendWindow, c.sendWindow, maxFrameSize, int64(quantum)))
			if window <= 0 || len(buffer) >= limit {
				c.worker.tick.hasTransfer = c.worker.tick.hasTransfer || window <= 0
				return buffer
			}
			var err error
			if buffer, err = s.appendDataFrame(buffer, item, window); err != nil {
				return s.appendFailure(buffer, err)
			}
			if s.transfer != nil {
				continue
			}
			s.releaseResponse(item)
		}
		sent := *item
		if len(s.queue) <= maxShiftedItemCount {
			s.queue = slices.Delete(s.queue, 0, 1)
		} else {
			*item, s.queue = outputItem{}, s.queue[1:]
		}
		if sent.callback != nil {
			sent.callback()
		}
		if sent.isLast {
			return s.appendStatus(buffer, sent.err)
		}
	}
	return buffer
}

// appendPrefix appends the compression flag and the length, unless the item continues a message.
func (i *outputItem) appendPrefix(buffer []byte) []byte {
	if i.isContinuation {
		return buffer
	}
	return binary.BigEndian.AppendUint32(append(buffer, 0), uint32(i.size+i.followingSize))
}

// appendDataFrame appends up to window bytes of the item's message. It leaves s.transfer set if
// more remains. After an error it has appended no part of the message.
func (s *Stream) appendDataFrame(buffer []byte, item *outputItem, window int) ([]byte, error) {
	if size := item.size + item.followingSize; size > math.MaxInt32 {
		return buffer, fmt.Errorf("the response has %d bytes, the limit is %d", size, math.MaxInt32)
	}
	if !s.hasSentHeaders {
		buffer = s.appendHeadersFrame(buffer, nil)
	}
	length := item.size
	if !item.isContinuation {
		length += messagePrefixSize
	}
	if s.transfer == nil && length <= window {
		start := len(buffer)
		extended, err := item.message.AppendTo(item.appendPrefix(appendFrameHeader(buffer, length, http2.FrameData, 0, s.id)))
		if err == nil && len(extended)-start != frameHeaderSize+length {
			err = newSizeError(item)
		}
		if err != nil {
			return buffer, err
		}
		buffer = extended
	} else {
		if err := s.fillTransfer(item); err != nil {
			return buffer, err
		}
		t := s.transfer
		start := len(buffer)
		extended, err := t.appendFrame(buffer, item, s.id, window)
		if err != nil {
			return buffer, err
		}
		buffer, length = extended, len(extended)-start-frameHeaderSize
		if t.offset == len(t.buffer) && t.unencodedSize == 0 {
			s.releaseTransfer()
		}
	}
	s.addTransferredBytes(length)
	s.connection.recordTransfer()
	s.sendWindow -= int64(length)
	s.connection.sendWindow -= int64(length)
	s.progressTime, s.connection.dataTime = s.connection.worker.now, s.connection.worker.now
	return buffer, nil
}

// getDirectEncoder returns the method that continues the encoding of message in the write buffer, or nil. A message
// with large values uses t.buffer instead, which would otherwise receive most of each value in another copy.
func (t *transfer) getDirectEncoder(message Message) func(buffer []byte, minSize int) ([]byte, error) {
	switch message := message.(type) {
	case SplittableMessage:
		return message.AppendNext
	case ChunkedMessage:
		if cap(t.buffer) <= maxWriteSize {
			return message.AppendChunk
		}
	}
	return nil
}

// appendFrame appends a frame with up to window bytes from t.buffer, and then directly from the
// item's message if that can. The bytes of a chunk that exceed the frame move to t.buffer.
func (t *transfer) appendFrame(buffer []byte, item *outputItem, streamID uint32, window int) ([]byte, error) {
	bufferedSize, directSize := min(window, len(t.buffer)-t.offset), 0
	appendNext := t.getDirectEncoder(item.message)
	if appendNext != nil {
		directSize = min(window-bufferedSize, t.unencodedSize)
	}
	buffer = appendFrameHeader(buffer, bufferedSize+directSize, http2.FrameData, 0, streamID)
	buffer = append(buffer, t.buffer[t.offset:t.offset+bufferedSize]...)
	if t.offset += bufferedSize; directSize == 0 {
		return buffer, nil
	}
	extended, err := appendNext(buffer, directSize)
	if err != nil {
		return buffer, err
	}
	frameEnd := len(buffer) + directSize
	if t.unencodedSize -= len(extended) - len(buffer); len(extended) < frameEnd || t.unencodedSize < 0 {
		return buffer, newSizeError(item)
	}
	if t.buffer, t.offset = append(t.buffer[:0], extended[frameEnd:]...), 0; t.unencodedSize == 0 && len(t.buffer) > 0 {
		item.message = RawMessage(nil) // As in fillTransfer.
	}
	return extended[:frameEnd], nil
}

func newSizeError(item *outputItem) error {
	return fmt.Errorf("the encoding of %T differs from its declared size of %d bytes", item.message, item.size)
}

// fillTransfer makes sure that s.transfer exists and, unless it has a direct encoder, has unsent bytes. It encodes the
// first chunk of a ChunkedMessage, so that an error in a short message precedes its first byte.
func (s *Stream) fillTransfer(item *outputItem) error {
	t := s.transfer
	_, isSplittable := item.message.(SplittableMessage)
	message, isChunked := item.message.(ChunkedMessage)
	switch {
	case t == nil && isSplittable:
		// The message is not charged for a pooled buffer, which may be large.
		s.transfer = &transfer{buffer: item.appendPrefix(nil), unencodedSize: item.size}
	case t == nil:
		bufferSize := item.size
		if isChunked {
			bufferSize = min(bufferSize, streamQuantum)
		}
		t = getPooledTransfer(bufferSize)
		*t = transfer{buffer: item.appendPrefix(t.buffer[:0]), unencodedSize: item.size, isPooled: true}
		s.transfer = t
	case t.offset == len(t.buffer) && t.getDirectEncoder(item.message) == nil:
		t.buffer, t.offset = t.buffer[:0], 0
	default:
		return nil
	}
	if isSplittable {
		return nil
	}
	start := len(t.buffer)
	var err error
	if isChunked {
		t.buffer, err = message.AppendChunk(t.buffer, streamQuantum)
	} else {
		t.buffer, err = item.message.AppendTo(slices.Grow(t.buffer, item.size))
	}
	t.unencodedSize -= len(t.buffer) - start
	if err == nil && (t.unencodedSize < 0 || (t.unencodedSize > 0 && (!isChunked || len(t.buffer) == start))) {
		return newSizeError(item)
	}
	if err == nil && t.unencodedSize == 0 {
		item.message = RawMessage(nil) // A stalled transfer must not retain its data twice.
	}
	return err
}

// appendStatus ends the call.
func (s *Stream) appendStatus(buffer []byte, err error) []byte {
	return s.appendTrailers(buffer, encodeTrailers(err))
}

func (s *Stream) appendTrailers(buffer, trailers []byte) []byte {
	buffer = s.appendHeadersFrame(buffer, trailers)
	if !s.isInputClosed {
		buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, 4, http2.FrameRSTStream, 0, s.id), uint32(http2.ErrCodeNo))
	}
	s.release()
	return buffer
}

// appendFailure ends a call whose response cannot be encoded.
func (s *Stream) appendFailure(buffer []byte, err error) []byte {
	s.connection.worker.options.Logger.Error("cannot encode a response", "error", err)
	code := codes.Internal
	if errors.Is(err, payload.ErrAltered) {
		code = codes.Unavailable // Only this copy is altered, so the client should repeat the call.
	}
	return s.appendStatus(buffer, status.Errorf(code, "cannot encode the response: %v", err))
}
