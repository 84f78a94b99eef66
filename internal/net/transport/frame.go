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
)

var acknowledgementFrame = make([]byte, frameHeaderSize)

// frameReader splits a stream into runs of whole frames.
type frameReader struct {
	source io.Reader
	// partial is the start of an incomplete frame. Once that includes the header, its capacity is the frame's size.
	partial []byte
}

// readFrames reads once, by way of scratch. It returns the frames that this completes, if any, in a new
// slice, which decoded messages may alias.
func (r *frameReader) readFrames(scratch []byte) (frames []byte, err error) {
	if length := len(r.partial); length >= frameHeaderSize {
		count, err := r.source.Read(r.partial[length:cap(r.partial)])
		if count == 0 {
			return nil, err
		}
		if r.partial = r.partial[:length+count]; len(r.partial) == cap(r.partial) {
			frames, r.partial = r.partial, nil
		}
		return frames, nil
	}
	length := copy(scratch, r.partial)
	count, err := r.source.Read(scratch[length:])
	if count == 0 {
		return nil, err
	}
	data, end, partialCapacity := scratch[:length+count], 0, 0
	for len(data)-end >= frameHeaderSize {
		size := binary.LittleEndian.Uint32(data[end:])
		if size > maxFrameSize {
			return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxFrameSize)
		}
		if frameHeaderSize+int(size) > len(data)-end {
			partialCapacity = frameHeaderSize + int(size)
			break
		}
		end += frameHeaderSize + int(size)
	}
	r.partial = append(make([]byte, 0, partialCapacity), data[end:]...)
	return slices.Clone(data[:end]), nil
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
