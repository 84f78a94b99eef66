package payload

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// deletionTimestampPath holds the field numbers of Unknown.raw, of the object's metadata, and of
// ObjectMeta.deletionTimestamp in Kubernetes' protobuf encoding.
var deletionTimestampPath = []protowire.Number{2, 1, 9}

// HasDeletionTimestamp reports whether stored looks like a Kubernetes object that is being deleted. It
// is false for an encrypted value and can be true for a JSON object that embeds another, so it may only
// select a priority.
func HasDeletionTimestamp(stored []byte) bool {
	value, _ := AppendDecoded(nil, stored) // A damaged value decodes as empty.
	message, isProtobuf := bytes.CutPrefix(value, []byte("k8s\x00"))
	if !isProtobuf {
		return bytes.Contains(value, []byte(`"deletionTimestamp":"`))
	}
	for _, number := range deletionTimestampPath {
		message = findField(message, number)
	}
	return len(message) > 0
}

// findField returns the content of a length-delimited field of message, or nil.
func findField(message []byte, expected protowire.Number) []byte {
	for {
		number, fieldType, fieldLength := protowire.ConsumeField(message)
		if fieldLength < 0 {
			return nil
		}
		if number == expected && fieldType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(message)
			content, _ := protowire.ConsumeBytes(message[tagLength:])
			return content
		}
		message = message[fieldLength:]
	}
}
