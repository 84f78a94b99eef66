// Package kubecheck checks what Kubernetes would do with objects that a command writes without the API servers: whether
// those can read them, and whether the garbage collector deletes them.
package kubecheck

import (
	"bytes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// DeletionState tells whether an object has a deletionTimestamp.
type DeletionState int

// The values of DeletionState.
const (
	DeletionNone DeletionState = iota
	DeletionStarted
	// DeletionUnknown is the state of an opaque value.
	DeletionUnknown
)

// GetDeletionState returns DeletionNone for an absent object.
func GetDeletionState(object *domain.KeyValue) DeletionState {
	switch parsed, err := kubeobject.Parse(object.Value); {
	case !object.IsLive() || object.Key == keyspace.CompactionKey:
	case err != nil:
		return DeletionUnknown
	case parsed.HasDeletionTimestamp:
		return DeletionStarted
	}
	return DeletionNone
}

// MayHaveOwnership reports whether object can be an owner or a dependent. One with a TTL, such as an Event, is neither.
func MayHaveOwnership(object *domain.KeyValue) bool {
	return object.Deadline == 0 && object.Key != keyspace.CompactionKey
}

// HasSameUID reports whether current, which may be absent, is known to be a version of the object saved.
func HasSameUID(current, saved *domain.KeyValue) bool {
	if !current.IsLive() || bytes.Equal(current.Value, saved.Value) {
		return current.IsLive()
	}
	currentObject, currentErr := kubeobject.Parse(current.Value)
	savedObject, savedErr := kubeobject.Parse(saved.Value)
	if currentErr != nil || savedErr != nil {
		return current.CreateRevision == saved.CreateRevision
	}
	return currentObject.UID == savedObject.UID
}

// ParseField applies a method of kubeobject.Object to value.
func ParseField[Field any](value []byte, parse func(*kubeobject.Object) (Field, error)) (field Field, err error) {
	object, err := kubeobject.Parse(value)
	if err != nil {
		return field, err
	}
	return parse(object)
}

// These follow key_prefix in the keys of Namespaces, Services and IPAddresses.
const (
	NamespaceType = "/namespaces/"
	ServiceType   = "/services/specs/"
	IPAddressType = "/ipaddresses/"
)
