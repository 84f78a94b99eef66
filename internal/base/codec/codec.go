// Package codec defines the versioned binary encoding of node-to-node messages, log entries and stored
// records. Its functions are safe for concurrent use on different values.
//
// A type describes its fields once, in a Code method that both encodes and decodes. Decoded byte
// slices alias the input; a holder that keeps one for long should copy it.
//
// The encoding of a released Version never changes. A Code method guards the fields of later versions
// with Codec.HasVersion or Codec.RequireVersion, and package wiretest pins the bytes of each version.
package codec

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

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
	version    Version
	// requiredVersion is the lowest version that can hold the fields encoded so far. It includes the
	// fields that HasVersion guards only if isLossless is set.
	requiredVersion Version
	isLossless      bool
	// isBorrowed is set while buffer is the input of DecodeBorrowed, which no field may alias.
	isBorrowed bool
}

// Append appends the encoding of value to buffer, in the lowest version that holds all its fields. The
// result depends on value alone, so all replicas store the same bytes.
func Append(buffer []byte, value Coder) []byte {
	for version := MinVersion; ; {
		result := runCodec(Codec{buffer: appendVersionPrefix(buffer, version), version: version, isLossless: true}, value)
		if result.requiredVersion <= version {
			return result.buffer
		}
		version = result.requiredVersion
	}
}

// AppendInVersion appends the encoding of value in version to buffer. If value requires a later version,
// it returns an error, and an encoding without the fields of that version.
func AppendInVersion(buffer []byte, version Version, value Coder) ([]byte, error) {
	result := runCodec(Codec{buffer: appendVersionPrefix(buffer, version), version: version}, value)
	if result.requiredVersion > version {
		return result.buffer, fmt.Errorf("the value requires format version %d, but version %d is active", result.requiredVersion, version)
	}
	return result.buffer, nil
}

// codecs avoids an allocation per message: a Codec escapes through the Coder interface.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

func runCodec(initial Codec, value Coder) (final Codec) {
	c := codecs.Get().(*Codec)
	*c = initial
	value.Code(c)
	final, *c = *c, Codec{}
	codecs.Put(c)
	return final
}

// Decode fills value from data, which must hold exactly one encoding. It leaves the fields of later
// versions unchanged.
func Decode(data []byte, value Coder) error { return decodeInput(data, value, false) }

// DecodeBorrowed is Decode for data that the caller overwrites afterwards. The first field that would alias data
// copies the rest of it, once for all later fields. A value without such a field copies nothing.
func DecodeBorrowed(data []byte, value Coder) error { return decodeInput(data, value, true) }

func decodeInput(data []byte, value Coder, isBorrowed bool) error {
	version, fields := splitVersionPrefix(data)
	if version < MinVersion || version > MaxVersion {
		return fmt.Errorf("decode %T: format version is %d, but this program reads versions %d to %d", value, version, MinVersion, MaxVersion)
	}
	result := runCodec(Codec{buffer: fields, isDecoding: true, version: version, isBorrowed: isBorrowed}, value)
	rest, err := result.buffer, result.err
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

// GetVersion returns the version of the encoding.
func (c *Codec) GetVersion() Version { return c.version }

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
		number := uint64(*value)
		for ; number >= 0x80; number >>= 7 {
			c.buffer = append(c.buffer, byte(number)|0x80)
		}
		c.buffer = append(c.buffer, byte(number))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 {
		*value, c.buffer = T(c.buffer[0]), c.buffer[1:]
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
		if c.isBorrowed {
			c.buffer, c.isBorrowed = slices.Clone(c.buffer), false
		}
		*value, c.buffer = c.buffer[:length:length], c.buffer[length:]
	}
}

// CodeCopiedBytes is CodeBytes, but a decoded slice has memory of its own, so that it retains no other field.
func (c *Codec) CodeCopiedBytes(value *[]byte) {
	isBorrowed := c.isBorrowed
	c.isBorrowed = false
	if c.CodeBytes(value); c.isDecoding {
		*value = slices.Clone(*value)
	}
	c.isBorrowed = isBorrowed
}

// CodeString codes a string, which may hold any bytes. Decoding allocates nothing if value is already equal.
func (c *Codec) CodeString(value *string) {
	length := c.codeLength(len(*value))
	if !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
		return
	}
	if *value != string(c.buffer[:length]) {
		*value = string(c.buffer[:length])
	}
	c.buffer = c.buffer[length:]
}

// CodeAliasedString is CodeString, but a decoded string aliases the input, which must never change.
func (c *Codec) CodeAliasedString(value *string) {
	data := unsafe.Slice(unsafe.StringData(*value), len(*value))
	if c.CodeBytes(&data); c.isDecoding {
		*value = unsafe.String(unsafe.SliceData(data), len(data))
	}
}

// CodeSpan codes a key span.
func (c *Codec) CodeSpan(span *keyspace.Span) {
	c.CodeString(&span.Start)
	c.CodeString(&span.End)
}

// CodeJSON codes the value that pointer refers to as JSON, for messages off the request path.
// JSON replaces invalid UTF-8, so keys that come from clients need CodeString. See GetFieldVersion
// for new fields.
func (c *Codec) CodeJSON(pointer any) {
	if !c.isDecoding {
		c.RequireVersion(FindJSONVersion(pointer), true)
	}
	c.CodeExtensibleJSON(pointer)
}

// CodeExtensibleJSON is CodeJSON for a value whose readers may safely ignore the fields of later versions.
func (c *Codec) CodeExtensibleJSON(pointer any) {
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

// CodeListInPlace is CodeList, but decodes into the existing array of list. codeElement must set every field,
// because an element may hold those of an earlier value.
func CodeListInPlace[T any](c *Codec, list *[]T, codeElement func(*T, *Codec)) {
	if !c.isDecoding {
		CodeList(c, list, codeElement)
		return
	}
	*list = (*list)[:0]
	for index, length := 0, c.codeLength(0); index < length && c.err == nil; index++ {
		*list = slices.Grow(*list, 1)[:index+1]
		codeElement(&(*list)[index], c)
	}
}
