package payload

import "github.com/rovana-cloud/kshard/internal/base/kubeobject"

// HasDeletionTimestamp is kubeobject.MayBeTerminating for a stored form. It may only select a priority.
func HasDeletionTimestamp(stored []byte) bool {
	value, _ := AppendDecoded(nil, stored) // A damaged value decodes as empty.
	return kubeobject.MayBeTerminating(value)
}
