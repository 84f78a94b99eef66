// Package etcdwire decodes the frequent etcd v3 requests and encodes their responses without the
// generated protobuf types.
//
// Encoders append to a caller's buffer and take values in their stored form (package payload),
// which they decompress directly into that buffer. After an error the appended bytes are
// unspecified. An Event is safe for concurrent use; other values serve one goroutine at a time.
package etcdwire

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field number times 8 plus one of these wire types.
const (
	varintType = 0
	bytesType  = 2
)

// fieldReader iterates over the fields of one message. Callers switch on tag, so a known field
// with another wire type is skipped like an unknown field, as in the generated code.
type fieldReader struct {
	remaining []byte
	err       error

	tag uint64
	// number is the value of a varint field.
	number int64
	// bytes is the value of a length-delimited field. It aliases the message.
	bytes []byte
}

// readField advances to the next field. It returns false at the end and after an error.
func (r *fieldReader) readField() bool {
	if len(r.remaining) == 0 || r.err != nil {
		return false
	}
	fieldNumber, wireType, size := protowire.ConsumeTag(r.remaining)
	if size >= 0 {
		r.tag, r.remaining = protowire.EncodeTag(fieldNumber, wireType), r.remaining[size:]
		switch wireType {
		case varintType:
			var number uint64
			number, size = protowire.ConsumeVarint(r.remaining)
			r.number = int64(number)
		case bytesType:
			r.bytes, size = protowire.ConsumeBytes(r.remaining)
		default:
			size = protowire.ConsumeFieldValue(fieldNumber, wireType, r.remaining)
		}
	}
	if size < 0 {
		r.err = fmt.Errorf("malformed protobuf message: %w", protowire.ParseError(size))
		return false
	}
	r.remaining = r.remaining[size:]
	return true
}

// getIntSize returns the encoded size of a varint field. Zero is omitted.
func getIntSize[T ~int64 | ~uint64](value T) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(value))
}

// getFieldSize returns the encoded size of a length-delimited field.
func getFieldSize(length int) int { return 1 + protowire.SizeBytes(length) }

// appendInt appends a varint field unless value is zero. All field numbers here are below 16.
func appendInt[T ~int64 | ~uint64](buffer []byte, fieldNumber byte, value T) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, fieldNumber<<3|varintType), uint64(value))
}

func appendBool(buffer []byte, fieldNumber byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, fieldNumber<<3|varintType, 1)
}

// appendFieldStart appends the tag and length of a length-delimited field.
func appendFieldStart(buffer []byte, fieldNumber byte, length int) []byte {
	return binary.AppendUvarint(append(buffer, fieldNumber<<3|bytesType), uint64(length))
}

func appendString(buffer []byte, fieldNumber byte, value string) []byte {
	if value == "" {
		return buffer
	}
	return append(appendFieldStart(buffer, fieldNumber, len(value)), value...)
}
