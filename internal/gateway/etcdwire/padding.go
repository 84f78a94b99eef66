package etcdwire

import "slices"

const (
	// paddingFieldNumber is unused in every response, so clients skip the field.
	paddingFieldNumber = 15
	// paddingHeaderSize is the tag and a length of three bytes.
	paddingHeaderSize = 4
	paddingFieldSize  = 64 << 10
)

// Padding completes a message whose length has been sent and whose content has become unavailable. A
// client reads the status of a call only after a complete message.
type Padding struct {
	// Size is at least 4, as is the encoding of any key.
	Size        int
	encodedSize int
}

// GetSize returns the encoded size.
func (p *Padding) GetSize() int { return p.Size }

// AppendTo appends the encoding to buffer.
func (p *Padding) AppendTo(buffer []byte) ([]byte, error) {
	p.encodedSize = 0
	return p.AppendChunk(buffer, p.Size)
}

// AppendChunk is like RangeResponse.AppendChunk.
func (p *Padding) AppendChunk(buffer []byte, minSize int) ([]byte, error) {
	for end := min(p.encodedSize+minSize, p.Size); p.encodedSize < end; {
		fieldSize := p.Size - p.encodedSize
		if fieldSize >= paddingFieldSize+paddingHeaderSize {
			fieldSize = paddingFieldSize
		}
		length := fieldSize - paddingHeaderSize
		buffer = append(slices.Grow(buffer, fieldSize), paddingFieldNumber<<3|bytesType, byte(length)|0x80, byte(length>>7)|0x80, byte(length>>14))
		buffer = append(buffer, make([]byte, length)...)
		p.encodedSize += fieldSize
	}
	return buffer, nil
}
