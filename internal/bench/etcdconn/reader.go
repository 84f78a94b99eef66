package etcdconn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

const frameHeaderSize = 9

// frameReader is the state of a connection's input.
type frameReader struct {
	*connection
	// partialFrame is the input that follows the last complete frame.
	partialFrame []byte
	// parser reads the current frame from parserInput.
	parser         *http2.Framer
	parserInput    bytes.Reader
	decoder        *hpack.Decoder
	unacknowledged uint32
	sawSettings    bool
	// State of the header block being decoded.
	endsStream bool
	status     Error
}

func (r *frameReader) initialize(c *connection) {
	r.connection, r.parser, r.decoder = c, http2.NewFramer(nil, &r.parserInput), hpack.NewDecoder(4096, r.handleHeaderField)
}

// receiveFrames serves a ready socket. It handles about as much input as fits in buffer, and returns its size.
func (c *connection) receiveFrames(buffer []byte) (byteCount int) {
	r, err := &c.reader, c.socket.flushUnsent()
	if c.socketState == socketBlocked && len(c.socket.unsent) == 0 {
		c.worker.scheduleConnection(c)
	}
	c.socket.readBudget = len(buffer) - len(r.partialFrame)
	for err == nil {
		start := copy(buffer, r.partialFrame)
		size, readErr := c.plaintext.Read(buffer[start:])
		byteCount += size
		err = cmp.Or(r.handleFrames(buffer[:start+size]), readErr)
	}
	if !isEndOfInput(err) {
		c.failOnError(err)
	}
	return byteCount
}

func (r *frameReader) handleFrames(data []byte) error {
	for len(data) >= frameHeaderSize {
		length := binary.BigEndian.Uint32(data) >> 8
		if length > maxFrameSize {
			return http2.ErrFrameTooLarge
		}
		if len(data) < frameHeaderSize+int(length) {
			break
		}
		encoded := data[:frameHeaderSize+length]
		data = data[len(encoded):]
		r.frameCount.Add(1)
		// The parser would copy the payload, so it gets only the DATA frames that have flags.
		if http2.FrameType(encoded[3]) == http2.FrameData && encoded[4] == 0 {
			r.handleData(binary.BigEndian.Uint32(encoded[5:])&math.MaxInt32, length, encoded[frameHeaderSize:])
			continue
		}
		r.parserInput.Reset(encoded)
		frame, err := r.parser.ReadFrame()
		if err == nil {
			err = r.handleFrame(frame)
		}
		if err != nil {
			return err
		}
	}
	r.partialFrame = append(r.partialFrame[:0], data...)
	return nil
}

func (r *frameReader) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		r.handleData(frame.StreamID, frame.Length, frame.Data())
		if frame.StreamEnded() {
			if stream := r.removeStream(frame.StreamID); stream != nil {
				stream.finish(nil, &Error{Code: codes.Internal, Message: "stream ended without trailers"})
			}
		}
	case *http2.HeadersFrame:
		r.endsStream, r.status = frame.StreamEnded(), Error{Code: codes.Unknown}
		return r.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.RSTStreamFrame:
		if stream := r.removeStream(frame.StreamID); stream != nil {
			stream.finish(nil, &Error{
				Code: codes.Unavailable, Message: "stream reset: " + frame.ErrCode.String(),
				NotSent: frame.ErrCode == http2.ErrCodeRefusedStream,
			})
		}
	case *http2.SettingsFrame:
		return r.handleSettings(frame)
	case *http2.WindowUpdateFrame:
		r.mutex.Lock()
		pendingSize := len(r.output.data)
		if frame.StreamID == 0 {
			r.sendWindow += int64(frame.Increment)
		} else if stream := r.streams[frame.StreamID]; stream != nil {
			stream.sendWindow += int64(frame.Increment)
		}
		r.resumeLocked()
		r.unlockAndFlushIfGrown(pendingSize)
	case *http2.PingFrame:
		if !frame.IsAck() {
			// grpc-go pings after each request to estimate bandwidth. The acknowledgement
			// leaves with the next frame or timeout check, which saves a system call.
			r.mutex.Lock()
			_ = r.framer.WritePing(true, frame.Data)
			r.mutex.Unlock()
		}
	case *http2.GoAwayFrame:
		r.drain(frame.LastStreamID)
	}
	return nil
}

// handleData handles a DATA frame whose length, with padding, is frameLength.
func (r *frameReader) handleData(streamID, frameLength uint32, payload []byte) {
	r.mutex.Lock()
	pendingSize := len(r.output.data)
	stream := r.streams[streamID]
	r.acknowledgeLocked(0, &r.unacknowledged, frameLength)
	if stream != nil {
		r.acknowledgeLocked(stream.id, &stream.unacknowledged, frameLength)
	}
	r.unlockAndFlushIfGrown(pendingSize)
	switch {
	case stream == nil:
	case stream.call.OnFields != nil:
		stream.consumeFields(payload)
	default:
		stream.consumeData(payload)
	}
}

func (r *frameReader) acknowledgeLocked(streamID uint32, unacknowledged *uint32, size uint32) {
	if *unacknowledged += size; *unacknowledged >= receiveWindow/4 {
		_ = r.framer.WriteWindowUpdate(streamID, *unacknowledged)
		*unacknowledged = 0
	}
}

func (r *frameReader) handleHeaderField(field hpack.HeaderField) {
	switch field.Name {
	case "grpc-status":
		if code, err := strconv.ParseUint(field.Value, 10, 32); err == nil {
			r.status.Code = codes.Code(code)
		}
	case "grpc-message":
		r.status.Message = field.Value
		if message, err := url.PathUnescape(field.Value); err == nil {
			r.status.Message = message
		}
	}
}

func (r *frameReader) decodeHeaders(streamID uint32, fragment []byte, isLast bool) error {
	if _, err := r.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	if err := r.decoder.Close(); err != nil || !r.endsStream {
		return err
	}
	stream := r.removeStream(streamID)
	switch {
	case stream == nil:
	case r.status.Code != codes.OK:
		status := r.status
		stream.finish(nil, &status)
	case stream.unreadSize > 0:
		stream.finish(nil, &Error{Code: codes.Internal, Message: "the call ended within a response"})
	case stream.call.OnMessage == nil && stream.call.Method != MethodRangeStream && !stream.hasFields:
		stream.finish(nil, errMissingResponse) // no effect after a response
	default:
		stream.finish(nil, nil)
	}
	return nil
}

var errMissingResponse = &Error{Code: codes.Internal, Message: "unary call ended without a response"}

func (r *frameReader) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	r.mutex.Lock()
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			for _, stream := range r.streams {
				stream.sendWindow += int64(setting.Val) - r.streamWindow
			}
			r.streamWindow = int64(setting.Val)
		case http2.SettingMaxConcurrentStreams:
			r.maxStreams = setting.Val
		case http2.SettingHeaderTableSize:
			r.encoder.SetMaxDynamicTableSizeLimit(setting.Val)
			r.headerBlocks = nil
		}
		return setting.Valid()
	})
	_ = r.framer.WriteSettingsAck()
	isFirst := !r.sawSettings && !r.closed
	if isFirst {
		r.sawSettings = true
		r.usable.Store(true)
	}
	r.resumeLocked()
	r.unlockAndFlush()
	if isFirst {
		r.client.dispatchWaiting()
	}
	return err
}
