package etcdwire

import (
	"unique"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// AttributeKey names a label or a field of the objects in APIVersion, or of all objects if that is empty.
type AttributeKey struct {
	APIVersion string
	Attribute  kubeobject.Attribute
}

// AttributeValue holds the results of kubeobject.View.GetAttribute.
type AttributeValue struct {
	Value    []byte
	Presence kubeobject.Presence
}

// EventAttribute is an attribute of the current and of the previous version of an Event.
type EventAttribute struct {
	Key    unique.Handle[AttributeKey]
	Values [2]AttributeValue
}
