// Package wire defines the binary encoding of node-to-node messages and log entries, and the
// messages of the shard protocol.
//
// A type describes its fields once, in a Code method that both encodes and decodes. Decoded byte
// slices alias the input; a holder that keeps one for long should copy it.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/rovana-cloud/kshard/internal/keyspace"
)

// FormatVersion is the version of the node-to-node message format.
const FormatVersion = 2

var errMalformed = errors.New("truncated or malformed field")

// Coder is a value with a binary encoding.
type Coder interface {
	// Code passes a pointer to each field to c, in a fixed order. It must not modify the
	// receiver while encoding.
	Code(c *Codec)
}

// Codec appends fields to a buffer or consumes them from it. The first error is sticky.
type Codec struct {
	buffer     []byte
	isDecoding bool
	err        error
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Coder) []byte {
	buffer, _ = runCodec(Codec{buffer: buffer}, value)
	return buffer
}

// codecs avoids an allocation per message: a Codec escapes through the Coder interface.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

func runCodec(initial Codec, value Coder) (buffer []byte, err error) {
	c := codecs.Get().(*Codec)
	*c = initial
	value.Code(c)
	buffer, err, *c = c.buffer, c.err, Codec{}
	codecs.Put(c)
	return buffer, err
}

// Decode fills value from data, which must hold exactly one encoding.
func Decode(data []byte, value Coder) error {
	rest, err := runCodec(Codec{buffer: data, isDecoding: true}, value)
	if err == nil && len(rest) != 0 {
		err = fmt.Errorf("%d trailing bytes", len(rest))
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}

// IsDecoding reports whether Code is filling its receiver.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// SetError makes decoding fail with err, unless err is nil.
func (c *Codec) SetError(err error) {
	if err != nil && c.err == nil {
		c.err, c.buffer = err, nil
	}
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// CodeInt codes an integer as a varint. Negative values take 10 bytes.
func CodeInt[T integer](c *Codec, value *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(decoded)) != decoded {
		c.SetError(errMalformed)
		return
	}
	*value, c.buffer = T(decoded), c.buffer[size:]
}

// CodeBool codes a boolean as one byte.
func (c *Codec) CodeBool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	if CodeInt(c, &number); c.isDecoding {
		*value = number != 0
	}
}

// codeLength codes the length of a sequence whose elements each take at least one byte.
func (c *Codec) codeLength(length int) int {
	if CodeInt(c, &length); c.isDecoding && (c.err != nil || length < 0 || length > len(c.buffer)) {
		c.SetError(errMalformed)
		return 0
	}
	return length
}

// CodeBytes codes a byte slice. An empty slice decodes as nil.
func (c *Codec) CodeBytes(value *[]byte) {
	length := c.codeLength(len(*value))
	switch {
	case !c.isDecoding:
		c.buffer = append(c.buffer, *value...)
	case length == 0:
		*value = nil
	default:
		*value, c.buffer = c.buffer[:length:length], c.buffer[length:]
	}
}

// CodeString codes a string, which may hold any bytes.
func (c *Codec) CodeString(value *string) {
	length := c.codeLength(len(*value))
	if c.isDecoding {
		*value, c.buffer = string(c.buffer[:length]), c.buffer[length:]
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

// CodeSpan codes a key span.
func (c *Codec) CodeSpan(span *keyspace.Span) {
	c.CodeString(&span.Start)
	c.CodeString(&span.End)
}

// CodeJSON codes the value that pointer refers to as JSON, for messages off the request path.
// JSON replaces invalid UTF-8, so keys that come from clients need CodeString.
func (c *Codec) CodeJSON(pointer any) {
	var data []byte
	if !c.isDecoding {
		var err error
		if data, err = json.Marshal(pointer); err != nil {
			panic(fmt.Sprintf("encode %T: %v", pointer, err))
		}
	}
	if c.CodeBytes(&data); c.isDecoding && c.err == nil {
		c.SetError(json.Unmarshal(data, pointer))
	}
}

// CodeList codes a slice by calling codeElement, typically a method expression, on each element.
func CodeList[T any](c *Codec, list *[]T, codeElement func(*T, *Codec)) {
	const maxPreallocation = 4096
	length := c.codeLength(len(*list))
	if !c.isDecoding {
		for index := range *list {
			codeElement(&(*list)[index], c)
		}
		return
	}
	*list = nil
	if length > 0 {
		*list = make([]T, 0, min(length, maxPreallocation))
	}
	for index := 0; index < length && c.err == nil; index++ {
		*list = append(*list, *new(T))
		codeElement(&(*list)[index], c)
	}
}
