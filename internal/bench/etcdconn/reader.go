package etcdconn

import (
	"bufio"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// frameReader is the state of a connection's reader goroutine.
type frameReader struct {
	*connection
	decoder        *hpack.Decoder
	unacknowledged uint32
	sawSettings    bool
	// State of the header block being decoded.
	endsStream bool
	status     Error
}

// runReader processes frames until the connection fails.
func (c *connection) runReader() {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, c.client.pool.options.ReadBufferSize))
	framer.SetReuseFrames()
	framer.SetMaxReadFrameSize(maxFrameSize)
	reader := &frameReader{connection: c}
	reader.decoder = hpack.NewDecoder(4096, reader.handleHeaderField)
	for {
		frame, err := framer.ReadFrame()
		if err == nil {
			c.frameCount.Add(1)
			err = reader.handleFrame(frame)
		}
		if err != nil {
			c.client.pool.recordError(err)
			c.fail(formatCause(err))
			return
		}
	}
}

func (r *frameReader) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		r.handleData(frame)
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

func (r *frameReader) handleData(frame *http2.DataFrame) {
	r.mutex.Lock()
	pendingSize := len(r.output.data)
	stream := r.streams[frame.StreamID]
	r.acknowledgeLocked(0, &r.unacknowledged, frame.Length)
	if stream != nil {
		r.acknowledgeLocked(stream.id, &stream.unacknowledged, frame.Length)
	}
	r.unlockAndFlushIfGrown(pendingSize)
	if stream == nil {
		return
	}
	stream.consumeData(frame.Data())
	if frame.StreamEnded() && r.removeStream(frame.StreamID) != nil {
		stream.finish(nil, &Error{Code: codes.Internal, Message: "stream ended without trailers"})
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
	case stream.call.OnMessage == nil:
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
