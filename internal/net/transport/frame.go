package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// After the handshake, a connection carries frames: a little-endian 32-bit length and an encoded
// wire.Envelope. An empty frame is an acknowledgement, which only proves that the peer is alive.
const (
	frameHeaderSize = 4
	maxFrameSize    = 128 << 20

	minReadBufferSize = 4 << 10
	maxReadBufferSize = 256 << 10
)

var acknowledgementFrame = make([]byte, frameHeaderSize)

// frameReader splits a stream into runs of whole frames.
type frameReader struct {
	source io.Reader
	// onPartialFrame is called after each read that ends inside a frame.
	onPartialFrame func()
	// buffer holds the start of an incomplete frame. Its capacity grows with the traffic.
	buffer []byte
}

// readFrames returns one or more whole frames in a new slice, which decoded messages may alias.
func (r *frameReader) readFrames() ([]byte, error) {
	if r.buffer == nil {
		r.buffer = make([]byte, 0, minReadBufferSize)
	}
	for {
		count, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		if count == 0 && err != nil {
			return nil, err
		}
		data, end, nextSize := r.buffer[:len(r.buffer)+count], 0, 0
		for len(data)-end >= frameHeaderSize {
			size := binary.LittleEndian.Uint32(data[end:])
			if size > maxFrameSize {
				return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxFrameSize)
			}
			if nextSize = frameHeaderSize + int(size); nextSize > len(data)-end {
				break
			}
			end += nextSize
		}
		if len(data) == cap(data) && cap(data) < maxReadBufferSize {
			r.buffer = make([]byte, 0, 2*cap(data))
		}
		if end == 0 && nextSize > cap(r.buffer) {
			r.buffer = r.buffer[:0]
			return r.readLargeFrame(data, nextSize)
		}
		frames := slices.Clone(data[:end])
		if r.buffer = append(r.buffer[:0], data[end:]...); end > 0 {
			return frames, nil
		}
		r.onPartialFrame()
	}
}

// readLargeFrame reads the rest of a frame of size bytes directly into its final slice.
func (r *frameReader) readLargeFrame(prefix []byte, size int) ([]byte, error) {
	frame := make([]byte, size)
	for length := copy(frame, prefix); length < size; {
		r.onPartialFrame()
		count, err := r.source.Read(frame[length:])
		if length += count; err != nil && length < size {
			return nil, err
		}
	}
	return frame, nil
}

// decodeFrames appends the messages of whole frames to events.
func decodeFrames(events []event, source *connection, frames []byte) ([]event, error) {
	for len(frames) > 0 {
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(frames))
		if end > frameHeaderSize {
			events = append(events, event{source: source})
			if err := codec.Decode(frames[frameHeaderSize:end], &events[len(events)-1].envelope); err != nil {
				return nil, err
			}
		}
		frames = frames[end:]
	}
	return events, nil
}
