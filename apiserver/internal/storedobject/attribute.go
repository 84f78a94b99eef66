package storedobject

import (
	"sync"

	"k8s.io/apimachinery/pkg/labels"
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

// parsedValue has the attributes that have been read from the stored bytes, so that each is parsed once.
type parsedValue struct {
	// view is empty if a conversion may change the object.
	view            kubeobject.View
	needsConversion bool
	labels          memo[labels.Set]
	mutex           sync.Mutex
	// fields is short, because a type has few selectable fields.
	fields []fieldValue
}

type fieldValue struct {
	name, value string
	isKnown     bool
}

func (o *Object) parseValue() (*parsedValue, error) {
	return o.parsed.getValue(func() (*parsedValue, error) {
		plaintext, err := o.decrypt()
		if err != nil {
			return nil, err
		}
		view := kubeobject.NewView(plaintext)
		if apiVersion := o.objectType.GetCustomAPIVersion(); apiVersion != "" && apiVersion != string(view.APIVersion) {
			return &parsedValue{needsConversion: true}, nil
		}
		return &parsedValue{view: view}, nil
	})
}

// GetUnconvertedValue returns the plaintext if decoding may call a conversion webhook, and otherwise nil.
func (o *Object) GetUnconvertedValue() []byte {
	if parsed, err := o.parseValue(); err != nil || !parsed.needsConversion {
		return nil
	}
	plaintext, _ := o.decrypt() // parseValue has decrypted it.
	return plaintext
}

// ReadLabels returns the labels without decoding. isKnown is false if the stored bytes do not determine them.
func (o *Object) ReadLabels() (_ labels.Set, isKnown bool) {
	parsed, err := o.parseValue()
	if err != nil {
		return nil, false
	}
	labelSet, _ := parsed.labels.getValue(func() (labels.Set, error) {
		labelSet, _ := parsed.view.ReadLabels()
		return labelSet, nil
	})
	return labelSet, labelSet != nil
}

// ReadField is ReadLabels for a selectable field. It returns "" for an absent one.
func (o *Object) ReadField(name string) (value string, isKnown bool) {
	parsed, err := o.parseValue()
	if err != nil {
		return "", false
	}
	parsed.mutex.Lock()
	defer parsed.mutex.Unlock()
	for _, field := range parsed.fields {
		if field.name == name {
			return field.value, field.isKnown
		}
	}
	content, presence := parsed.view.GetAttribute(kubeobject.Attribute{Name: name})
	mayHaveDefault := presence == kubeobject.Absent && o.objectType.GetCustomAPIVersion() != ""
	field := fieldValue{name: name, value: string(content), isKnown: presence != kubeobject.Unknown && !mayHaveDefault}
	parsed.fields = append(parsed.fields, field)
	return field.value, field.isKnown
}
