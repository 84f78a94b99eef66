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

// areWellFormed reports whether each message consists of complete fields. It does not check nested messages.
func areWellFormed(messages ...message) bool {
	for _, rest := range messages {
		for len(rest) > 0 {
			_, _, length := protowire.ConsumeField(rest)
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
			number, fieldType, length := protowire.ConsumeField(rest)
			if length < 0 {
				return
			}
			_, _, tagLength := protowire.ConsumeTag(rest)
			content := rest[tagLength:length]
			if fieldType == protowire.BytesType {
				content, _ = protowire.ConsumeBytes(content)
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
		number, _, length := protowire.ConsumeField(m)
		if length < 0 {
			return protowire.AppendBytes(protowire.AppendTag(result, replacedNumber, protowire.BytesType), content)
		}
		if number != replacedNumber {
			result = append(result, m[:length]...)
		}
		m = m[length:]
	}
}
