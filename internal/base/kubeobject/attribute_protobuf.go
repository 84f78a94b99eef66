package kubeobject

import "google.golang.org/protobuf/encoding/protowire"

// labelsField is a field number of ObjectMeta.
const labelsField = 11

func newProtobufView(envelope message) View {
	var parts [contentTypeField]message
	var typeMeta [2]message
	// A content encoding or a content type states that the raw field is not plain protobuf.
	if !envelope.splitFields(parts[:]) || len(parts[contentEncodingField-1])+len(parts[contentTypeField-1]) > 0 ||
		!parts[typeMetaField-1].splitFields(typeMeta[:]) {
		return View{}
	}
	object := parts[rawField-1]
	metadata, _ := findProtobufPath(object, fieldNumbers{metadataField}, protowire.BytesType)
	return View{APIVersion: typeMeta[0], kind: typeMeta[1], object: object, metadata: metadata}
}

// splitFields stores field N in contents[N-1], which must be nil. It returns false if m is malformed, or if one of
// those fields is repeated or has no length prefix.
func (m message) splitFields(contents []message) bool {
	for len(m) > 0 {
		number, fieldType, content, length := ConsumeField(m)
		if length < 0 {
			return false
		}
		if int(number) <= len(contents) {
			if fieldType != protowire.BytesType || contents[number-1] != nil {
				return false
			}
			contents[number-1] = content
		}
		m = m[length:]
	}
	return true
}

// findProtobufPath returns Unknown if a message on path is malformed, or a field of path is repeated or has another type.
func findProtobufPath(parent message, path fieldNumbers, leafType protowire.Type) ([]byte, Presence) {
	for depth, expectedNumber := range path {
		expectedType := protowire.BytesType
		if depth == len(path)-1 {
			expectedType = leafType
		}
		var child message
		for len(parent) > 0 {
			number, fieldType, content, length := ConsumeField(parent)
			if length < 0 || number == expectedNumber && (fieldType != expectedType || child != nil) {
				return nil, Unknown
			}
			if number == expectedNumber {
				child = content
			}
			parent = parent[length:]
		}
		if child == nil {
			return nil, Absent
		}
		parent = child
	}
	return parent, Present
}

// getProtobufBool returns Absent for false.
func getProtobufBool(parent message, path fieldNumbers) ([]byte, Presence) {
	content, presence := findProtobufPath(parent, path, protowire.VarintType)
	if presence != Present {
		return nil, presence
	}
	if value, _ := protowire.ConsumeVarint(content); value == 0 {
		return nil, Absent
	}
	return trueValue, Present
}

func getProtobufLabel(metadata message, name string) (value []byte, presence Presence, hasLabels bool) {
	for presence = Absent; len(metadata) > 0; {
		number, fieldType, content, length := ConsumeField(metadata)
		if length < 0 {
			return nil, Unknown, false
		}
		if metadata = metadata[length:]; number != labelsField {
			continue
		}
		var entry [2]message
		if fieldType != protowire.BytesType || !message(content).splitFields(entry[:]) {
			return nil, Unknown, false
		}
		if hasLabels = true; string(entry[0]) == name {
			if presence == Present {
				return nil, Unknown, false
			}
			value, presence = entry[1], Present
		}
	}
	return value, presence, hasLabels
}
