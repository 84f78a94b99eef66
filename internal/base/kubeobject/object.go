// Package kubeobject reads a few fields of Kubernetes objects as kube-apiserver stores them.
//
// It reads well-formed protobuf and JSON. Every other value is opaque: an encrypted, compressed or malformed one, CBOR,
// and any future encoding. An opaque value may have any owners and may be terminating, so the fields are reachable only
// through an Object, and Parse returns none for such a value. A View reads what selectors test, and reports Unknown instead.
//
// The package has no state. An Object is immutable, and shares the memory of its value.
package kubeobject

import (
	"bytes"
	"encoding/json"
	"errors"
)

// The field numbers of ObjectMeta, and of the UID in an OwnerReference.
const uidField, deletionTimestampField, ownerReferencesField, ownerUIDField = 5, 9, 13, 4

// ErrOpaque is the only error of this package.
var ErrOpaque = errors.New("the value is encrypted, compressed, malformed or in an encoding that kshard cannot read")

// Object is a readable value, with the fields of ObjectMeta that the garbage collector uses.
type Object struct {
	APIVersion, UID      string
	OwnerUIDs            []string
	HasDeletionTimestamp bool
	// A value in protobuf has envelope and fields. One in JSON has members.
	envelope, fields message
	members          map[string]json.RawMessage
}

// Parse returns nil and ErrOpaque unless the metadata of value is completely readable.
func Parse(value []byte) (*Object, error) {
	if envelope, isProtobuf := bytes.CutPrefix(value, []byte(protobufPrefix)); isProtobuf {
		return parseProtobuf(envelope)
	}
	return parseJSON(value)
}

// MayBeTerminating estimates Object.HasDeletionTimestamp without parsing all of value. It may only select a priority:
// it is usually false for an opaque value, and can be true for a JSON object that embeds another.
func MayBeTerminating(value []byte) bool {
	envelope, isProtobuf := bytes.CutPrefix(value, []byte(protobufPrefix))
	if !isProtobuf {
		return bytes.Contains(value, []byte(`"deletionTimestamp":"`))
	}
	return len(message(envelope).getBytes(rawField).getBytes(metadataField).getBytes(deletionTimestampField)) > 0
}

func parseProtobuf(envelope message) (*Object, error) {
	const apiVersionField = 1
	typeMeta, fields := envelope.getBytes(typeMetaField), envelope.getBytes(rawField)
	metadata := fields.getBytes(metadataField)
	// A content encoding or a content type states that the raw field is not plain protobuf.
	if len(fields) == 0 || len(envelope.getBytes(contentEncodingField))+len(envelope.getBytes(contentTypeField)) > 0 || !areWellFormed(envelope, typeMeta, fields, metadata) {
		return nil, ErrOpaque
	}
	object := &Object{
		APIVersion: string(typeMeta.getBytes(apiVersionField)), UID: string(metadata.getBytes(uidField)),
		HasDeletionTimestamp: len(metadata.getBytes(deletionTimestampField)) > 0, envelope: envelope, fields: fields,
	}
	for reference := range metadata.listBytes(ownerReferencesField) {
		if !areWellFormed(reference) {
			return nil, ErrOpaque
		}
		object.OwnerUIDs = append(object.OwnerUIDs, string(reference.getBytes(ownerUIDField)))
	}
	return object, nil
}

func parseJSON(value []byte) (*Object, error) {
	var metadata struct {
		UID, DeletionTimestamp string
		OwnerReferences        []struct{ UID string }
	}
	// Unlike a struct, the map distinguishes a custom resource's own field "Metadata".
	object := &Object{}
	if json.Unmarshal(value, &object.members) != nil || json.Unmarshal(object.members["metadata"], &metadata) != nil {
		return nil, ErrOpaque
	}
	if apiVersion, exists := object.members["apiVersion"]; exists && json.Unmarshal(apiVersion, &object.APIVersion) != nil {
		return nil, ErrOpaque
	}
	object.UID, object.HasDeletionTimestamp = metadata.UID, metadata.DeletionTimestamp != ""
	for _, reference := range metadata.OwnerReferences {
		object.OwnerUIDs = append(object.OwnerUIDs, reference.UID)
	}
	return object, nil
}
