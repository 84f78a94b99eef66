// Package kubeobject reads a few fields of Kubernetes objects as kube-apiserver stores them, in protobuf
// or JSON. A malformed value yields the fields that precede the damage. The package has no state.
package kubeobject

import (
	"bytes"
	"encoding/json"
)

// The field numbers of ObjectMeta, and of the UID in an OwnerReference.
const uidField, deletionTimestampField, ownerReferencesField, ownerUIDField = 5, 9, 13, 4

// Metadata holds the fields of ObjectMeta that the garbage collector uses.
type Metadata struct {
	// UID is empty if the value is opaque or not a Kubernetes object.
	UID                  string
	OwnerUIDs            []string
	HasDeletionTimestamp bool
}

// IsOpaque reports whether value is a Kubernetes object that is encrypted or in CBOR.
func IsOpaque(value []byte) bool {
	return bytes.HasPrefix(value, []byte("k8s:enc:")) || bytes.HasPrefix(value, []byte("\xd9\xd9\xf7"))
}

// MayBeTerminating approximates Metadata.HasDeletionTimestamp without parsing JSON. It can be true for
// a JSON object that embeds another.
func MayBeTerminating(value []byte) bool {
	if !bytes.HasPrefix(value, []byte(protobufPrefix)) {
		return bytes.Contains(value, []byte(`"deletionTimestamp":"`))
	}
	return len(unwrapObject(value).getBytes(metadataField).getBytes(deletionTimestampField)) > 0
}

// ParseMetadata returns the metadata of value.
func ParseMetadata(value []byte) Metadata {
	if bytes.HasPrefix(value, []byte("{")) {
		return parseJSONMetadata(value)
	}
	fields := unwrapObject(value).getBytes(metadataField)
	metadata := Metadata{UID: string(fields.getBytes(uidField)), HasDeletionTimestamp: len(fields.getBytes(deletionTimestampField)) > 0}
	for reference := range fields.listBytes(ownerReferencesField) {
		metadata.OwnerUIDs = append(metadata.OwnerUIDs, string(reference.getBytes(ownerUIDField)))
	}
	return metadata
}

func parseJSONMetadata(value []byte) Metadata {
	var object struct {
		Metadata struct {
			UID, DeletionTimestamp string
			OwnerReferences        []struct{ UID string }
		}
	}
	if json.Unmarshal(value, &object) != nil {
		return Metadata{}
	}
	metadata := Metadata{UID: object.Metadata.UID, HasDeletionTimestamp: object.Metadata.DeletionTimestamp != ""}
	for _, reference := range object.Metadata.OwnerReferences {
		metadata.OwnerUIDs = append(metadata.OwnerUIDs, reference.UID)
	}
	return metadata
}
