package kubeobject

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers that the built-in types share.
const metadataField, specField, statusField = 1, 2, 3

// The field numbers of the envelope, a runtime.Unknown. rawField holds the object.
const typeMetaField, rawField, contentEncodingField, contentTypeField = 1, 2, 3, 4

const protobufPrefix = "k8s\x00"

// message is an encoded protobuf message.
type message []byte

// ConsumeField returns the first field of m, without its tag and its length prefix, and the length of its encoding.
// That is negative if the field is malformed or is a group. content is otherwise not nil.
func ConsumeField(m []byte) (number protowire.Number, fieldType protowire.Type, content []byte, length int) {
	addSteps(1)
	// Most fields have one byte of tag and one of length.
	if len(m) >= 2 && m[0]&0x87 == byte(protowire.BytesType) && m[0] >= 8 && m[1] < 0x80 && int(m[1]) <= len(m)-2 {
		length = 2 + int(m[1])
		return protowire.Number(m[0] >> 3), protowire.BytesType, m[2:length], length
	}
	number, fieldType, tagLength := protowire.ConsumeTag(m)
	if tagLength < 0 || fieldType == protowire.StartGroupType {
		return 0, 0, nil, -1
	}
	if fieldType == protowire.BytesType {
		content, length = protowire.ConsumeBytes(m[tagLength:])
	} else {
		length = protowire.ConsumeFieldValue(number, fieldType, m[tagLength:])
		content = m[tagLength : tagLength+max(length, 0)]
	}
	if length < 0 {
		return 0, 0, nil, -1
	}
	return number, fieldType, content, tagLength + length
}

// areWellFormed reports whether each message consists of complete fields. It does not check nested messages.
func areWellFormed(messages ...message) bool {
	for _, rest := range messages {
		for len(rest) > 0 {
			_, _, _, length := ConsumeField(rest)
			if length < 0 {
				return false
			}
			rest = rest[length:]
		}
	}
	return true
}

// listFields yields each occurrence of a field, without its tag and its length prefix.
func (m message) listFields(expectedNumber protowire.Number, expectedType protowire.Type) iter.Seq[message] {
	return func(yield func(message) bool) {
		for rest := m; ; {
			number, fieldType, content, length := ConsumeField(rest)
			if length < 0 {
				return
			}
			if number == expectedNumber && fieldType == expectedType && !yield(content) {
				return
			}
			rest = rest[length:]
		}
	}
}

func (m message) listBytes(number protowire.Number) iter.Seq[message] {
	return m.listFields(number, protowire.BytesType)
}

func (m message) getBytes(number protowire.Number) message {
	for content := range m.listBytes(number) {
		return content
	}
	return nil
}

func (m message) getInt32(number protowire.Number) int32 {
	for content := range m.listFields(number, protowire.VarintType) {
		value, _ := protowire.ConsumeVarint(content)
		return int32(value)
	}
	return 0
}

// replaceBytes returns a copy of m in which content is the only value of a field. It omits a malformed remainder.
func (m message) replaceBytes(replacedNumber protowire.Number, content []byte) (result message) {
	for {
		number, _, _, length := ConsumeField(m)
		if length < 0 {
			return protowire.AppendBytes(protowire.AppendTag(result, replacedNumber, protowire.BytesType), content)
		}
		if number != replacedNumber {
			result = append(result, m[:length]...)
		}
		m = m[length:]
	}
}
