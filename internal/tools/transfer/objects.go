package transfer

import (
	"bytes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// deletionState tells whether an object has a deletionTimestamp.
type deletionState int

const (
	deletionNone deletionState = iota
	deletionStarted
	// deletionUnknown is the state of an opaque value.
	deletionUnknown
)

// getDeletionState returns deletionNone for an absent object.
func getDeletionState(object *domain.KeyValue) deletionState {
	switch parsed, err := kubeobject.Parse(object.Value); {
	case !object.IsLive() || object.Key == keyspace.CompactionKey:
	case err != nil:
		return deletionUnknown
	case parsed.HasDeletionTimestamp:
		return deletionStarted
	}
	return deletionNone
}

// mayHaveOwnership reports whether object can be an owner or a dependent. One with a TTL, such as an Event, is neither.
func mayHaveOwnership(object *domain.KeyValue) bool {
	return object.Deadline == 0 && object.Key != keyspace.CompactionKey
}

// hasSameUID reports whether current, which may be absent, is known to be a version of the object saved.
func hasSameUID(current, saved *domain.KeyValue) bool {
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

// parseField applies a method of kubeobject.Object to value.
func parseField[Field any](value []byte, parse func(*kubeobject.Object) (Field, error)) (field Field, err error) {
	object, err := kubeobject.Parse(value)
	if err != nil {
		return field, err
	}
	return parse(object)
}
