package storedobject

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// protobufPrefix precedes the runtime.Unknown that wraps an object in protobuf.
var protobufPrefix = []byte("k8s\x00")

// These paths are field numbers that start at runtime.Unknown.
var (
	apiVersionPath = []protowire.Number{1, 1}
	kindPath       = []protowire.Number{1, 2}
	podPath        = []protowire.Number{2}
)

// nodeNamePath starts at a v1.Pod. Neither defaulting nor conversion changes that field.
var nodeNamePath = []protowire.Number{2, 10}

func parseNodeName(plaintext []byte) (nodeName string, isKnown bool) {
	envelope, isProtobuf := bytes.CutPrefix(plaintext, protobufPrefix)
	var apiVersion, kind, pod, name []byte
	isKnown = isProtobuf &&
		findField(envelope, apiVersionPath, &apiVersion) && string(apiVersion) == "v1" &&
		findField(envelope, kindPath, &kind) && string(kind) == "Pod" &&
		findField(envelope, podPath, &pod) && findField(pod, nodeNamePath, &name)
	return string(name), isKnown
}

// findField stores the last occurrence of path in content, as a decoder does. It returns false if message is malformed.
func findField(message []byte, path []protowire.Number, content *[]byte) bool {
	if len(path) == 0 {
		*content = message
		return true
	}
	for len(message) > 0 {
		number, fieldType, length := protowire.ConsumeField(message)
		if length < 0 {
			return false
		}
		if number == path[0] {
			_, _, tagLength := protowire.ConsumeTag(message)
			field, _ := protowire.ConsumeBytes(message[tagLength:])
			if fieldType != protowire.BytesType || !findField(field, path[1:], content) {
				return false
			}
		}
		message = message[length:]
	}
	return true
}
