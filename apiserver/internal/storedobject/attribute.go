package storedobject

import (
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// GetCustomAPIVersion returns the apiVersion in which a custom resource is served, and "" for a built-in type.
// Only values that are stored in that version are free of changes by a conversion webhook.
func (t *Type) GetCustomAPIVersion() string {
	t.apiVersionOnce.Do(func() {
		if object, isCustom := t.NewObject().(runtime.Unstructured); isCustom {
			t.customAPIVersion = object.GetObjectKind().GroupVersionKind().GroupVersion().String()
		}
	})
	return t.customAPIVersion
}

type attributeValue struct {
	attribute kubeobject.Attribute
	value     string
	isKnown   bool
}

// ReadAttribute returns a label or field without decoding, and "" if it is absent. isKnown is false if the stored bytes
// do not determine it.
func (o *Object) ReadAttribute(attribute kubeobject.Attribute) (value string, isKnown bool) {
	// Each watcher that joins a feed asks for the same attribute of the objects in its history.
	last := o.lastAttribute.Load()
	if last == nil || last.attribute != attribute {
		last = &attributeValue{attribute: attribute}
		last.value, last.isKnown = o.parseAttribute(attribute)
		o.lastAttribute.Store(last)
	}
	return last.value, last.isKnown
}

func (o *Object) parseAttribute(attribute kubeobject.Attribute) (value string, isKnown bool) {
	plaintext, err := o.decrypt()
	if err != nil {
		return "", false
	}
	view := kubeobject.NewView(plaintext)
	content, presence := view.GetAttribute(attribute)
	if apiVersion := o.objectType.GetCustomAPIVersion(); apiVersion != "" {
		mayHaveDefault := presence == kubeobject.Absent && !attribute.IsLabel
		if mayHaveDefault || apiVersion != string(view.APIVersion) {
			return "", false
		}
	}
	return string(content), presence != kubeobject.Unknown
}
