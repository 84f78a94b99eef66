// Package storedobject decrypts, decodes and encodes a stored value on demand, each successfully at most once.
// All methods are safe for concurrent use.
package storedobject

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/value"

	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
)

// Type describes the stored values of a resource, or of one version of a custom resource.
type Type struct {
	Resource    schema.GroupResource
	Transformer value.Transformer
	Codec       runtime.Decoder
	NewObject   func() runtime.Object
	// GetAttributes returns the labels and selectable fields of an object.
	GetAttributes storage.AttrFunc

	apiVersionOnce   sync.Once
	customAPIVersion string
}

// Object is one version of a stored object.
type Object struct {
	ctx              context.Context
	objectType       *Type
	key, storedValue []byte
	revision         int64

	plaintext memo[[]byte]
	parsed    memo[*parsedValue]
	decoded   memo[*Decoded]
}

// New returns the object that key holds, with revision as its resourceVersion. ctx bounds the call of the transformer,
// so it must outlive all users of the object.
func New(ctx context.Context, objectType *Type, key, storedValue []byte, revision int64) *Object {
	return &Object{ctx: ctx, objectType: objectType, key: key, storedValue: storedValue, revision: revision}
}

func (o *Object) decrypt() ([]byte, error) {
	return o.plaintext.getValue(func() ([]byte, error) {
		plaintext, _, err := o.objectType.Transformer.TransformFromStorage(o.ctx, o.storedValue, value.DefaultContext(o.key))
		if err != nil {
			return nil, DecryptionError{err}
		}
		return plaintext, nil
	})
}

// DecryptionError is a failure of the transformer.
type DecryptionError struct{ error }

func (e DecryptionError) Unwrap() error { return e.error }

// Decode returns the object after defaulting and conversion.
func (o *Object) Decode() (*Decoded, error) { return o.decoded.getValue(o.decodePlaintext) }

func (o *Object) decodePlaintext() (*Decoded, error) {
	plaintext, err := o.decrypt()
	if err != nil {
		return nil, err
	}
	metrics.WatchDecodes.WithLabelValues(o.objectType.Resource.String()).Inc()
	object, err := runtime.Decode(o.objectType.Codec, plaintext)
	if err != nil {
		return nil, err
	}
	return &Decoded{Object: object, objectType: o.objectType}, storage.APIObjectVersioner{}.UpdateObject(object, uint64(o.revision))
}

// Decoded is a decoded object. It implements runtime.CacheableObject, so all watches with one encoder share an encoding.
type Decoded struct {
	// Object must not be modified if it has several users. Encoders modify their argument.
	Object     runtime.Object
	objectType *Type

	attributesOnce  sync.Once
	labels          labels.Set
	fields          fields.Set
	attributesError error

	mutex     sync.Mutex
	encodings map[runtime.Identifier][]byte
}

var _ runtime.CacheableObject = (*Decoded)(nil)

// GetAttributes returns the labels and selectable fields, which must not be modified.
func (d *Decoded) GetAttributes() (labels.Set, fields.Set, error) {
	d.attributesOnce.Do(func() { d.labels, d.fields, d.attributesError = d.objectType.GetAttributes(d.Object) })
	return d.labels, d.fields, d.attributesError
}

// GetObjectKind implements runtime.Object.
func (d *Decoded) GetObjectKind() schema.ObjectKind { return schema.EmptyObjectKind }

// DeepCopyObject implements runtime.Object.
func (d *Decoded) DeepCopyObject() runtime.Object { return d.GetObject() }

// GetObjectMeta implements metav1.ObjectMetaAccessor. It returns a copy.
func (d *Decoded) GetObjectMeta() metav1.Object {
	metadata, _ := meta.Accessor(d.GetObject()) // Decode has set the resourceVersion through this accessor.
	return metadata
}

// GetObject implements runtime.CacheableObject. It returns a copy.
func (d *Decoded) GetObject() runtime.Object { return d.Object.DeepCopyObject() }

// CacheEncode implements runtime.CacheableObject.
func (d *Decoded) CacheEncode(identifier runtime.Identifier, encode func(runtime.Object, io.Writer) error, writer io.Writer) error {
	encoded, err := d.getEncoding(identifier, encode)
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}

func (d *Decoded) getEncoding(identifier runtime.Identifier, encode func(runtime.Object, io.Writer) error) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if encoded, isCached := d.encodings[identifier]; isCached {
		return encoded, nil
	}
	metrics.WatchEncodes.WithLabelValues(d.objectType.Resource.String()).Inc()
	var buffer bytes.Buffer
	if err := encode(d.GetObject(), &buffer); err != nil {
		return nil, err
	}
	// Each watch must run its own encoder of tables, which omits the column definitions after its first call.
	if !strings.Contains(string(identifier), "Kind=Table") {
		if d.encodings == nil {
			d.encodings = map[runtime.Identifier][]byte{}
		}
		d.encodings[identifier] = buffer.Bytes()
	}
	return buffer.Bytes(), nil
}
