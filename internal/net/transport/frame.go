package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// After the handshake, a connection carries frames: a little-endian 32-bit length and an encoded
// wire.Envelope. An empty frame is an acknowledgement, which only proves that the peer is alive.
const (
	frameHeaderSize = 4
	maxFrameSize    = 128 << 20
	// The buffer of an incomplete frame has at most frameGrowthFactor times the received bytes, or times minFrameCapacity.
	frameGrowthFactor = 8
	minFrameCapacity  = 32 << 10
)

var acknowledgementFrame = make([]byte, frameHeaderSize)

// frameReader splits a stream into runs of whole frames.
type frameReader struct {
	source io.Reader
	// partial is the start of an incomplete frame. Its capacity never exceeds the frame's size.
	partial []byte
}

// growPartial returns a copy of partial with spare capacity for more of its frame, which has frameSize bytes.
// All capacities are fractions of frameSize, so a frame is copied for a seventh of its size at most.
func growPartial(partial []byte, frameSize int) []byte {
	capacity := frameSize
	for capacity/frameGrowthFactor > max(len(partial), minFrameCapacity) {
		capacity /= frameGrowthFactor
	}
	return append(make([]byte, 0, capacity), partial...)
}

// readFrames reads once, by way of scratch. It returns the frames that this completes, if any: a part of
// scratch, or one frame in a new slice.
func (r *frameReader) readFrames(scratch []byte) (frames []byte, err error) {
	if length := len(r.partial); length >= frameHeaderSize {
		count, err := r.source.Read(r.partial[length:cap(r.partial)])
		if count == 0 {
			return nil, err
		}
		r.partial = r.partial[:length+count]
		if frameSize := frameHeaderSize + int(binary.LittleEndian.Uint32(r.partial)); len(r.partial) == frameSize {
			frames, r.partial = r.partial, nil
		} else if len(r.partial) == cap(r.partial) {
			r.partial = growPartial(r.partial, frameSize)
		}
		return frames, nil
	}
	length := copy(scratch, r.partial)
	count, err := r.source.Read(scratch[length:])
	if count == 0 {
		return nil, err
	}
	data, end, partialFrameSize := scratch[:length+count], 0, 0
	for len(data)-end >= frameHeaderSize {
		size := binary.LittleEndian.Uint32(data[end:])
		if size > maxFrameSize {
			return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxFrameSize)
		}
		if frameHeaderSize+int(size) > len(data)-end {
			partialFrameSize = frameHeaderSize + int(size)
			break
		}
		end += frameHeaderSize + int(size)
	}
	r.partial = growPartial(data[end:], partialFrameSize)
	return data[:end], nil
}

// decodeFrames appends the messages of whole frames to events. Each aliases at most a copy of its own frame, so that it
// retains no other. With isOwnBuffer, frames is a single one that needs no copy.
func decodeFrames(events []event, source *connection, frames []byte, isOwnBuffer bool) ([]event, error) {
	decode := codec.DecodeBorrowed
	if isOwnBuffer {
		decode = codec.Decode
	}
	for len(frames) > 0 {
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(frames))
		if end > frameHeaderSize {
			events = append(events, event{source: source})
			if err := decode(frames[frameHeaderSize:end], &events[len(events)-1].envelope); err != nil {
				return nil, err
			}
		}
		frames = frames[end:]
	}
	return events, nil
}
