package listers

import (
	"context"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/api/validate/content"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/kubernetes/pkg/api/legacyscheme"

	"github.com/rovana-cloud/kshard/apiserver/shim"
)

// maxListLength bounds the memory of a list. A longer one fails.
const maxListLength = 10000

// StoreFinder returns the store of a built-in resource.
type StoreFinder func(schema.GroupResource) (*shim.Store, error)

// reader reads a resource of the core group, and returns its objects in version v1.
type reader struct {
	findStore StoreFinder
	resource  string
}

// getObject returns nil if key, which is NAMESPACE/NAME or NAME, has no object.
func (r reader) getObject(ctx context.Context, key string) (any, error) {
	// Names come from requests. No object has one that the store would reject.
	if slices.ContainsFunc(strings.Split(key, "/"), func(name string) bool { return name == "" || len(content.IsPathSegmentName(name)) > 0 }) {
		return nil, nil
	}
	store, err := r.findStore(corev1.Resource(r.resource))
	if err != nil {
		return nil, err
	}
	object := store.Config.ObjectType.NewObject()
	if err := store.Get(ctx, store.Config.ResourcePrefix+"/"+key, storage.GetOptions{}, object); storage.IsNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w the %s %q: %w", errReadFailed, r.resource, key, err)
	}
	return convertObject(object)
}

// listObjects lists all namespaces if namespace is empty.
func (r reader) listObjects(ctx context.Context, namespace string, selector fields.Selector) ([]any, error) {
	store, err := r.findStore(corev1.Resource(r.resource))
	if err != nil {
		return nil, err
	}
	var objects []any
	for options := newListOptions(store, selector); ; {
		list := store.Config.NewList()
		options.Predicate.Limit = int64(maxListLength + 1 - len(objects))
		if err := store.GetList(ctx, store.Config.ResourcePrefix+"/"+namespace, options, list); err != nil {
			return nil, fmt.Errorf("%w the %s of namespace %q: %w", errReadFailed, r.resource, namespace, err)
		}
		if len(objects)+meta.LenList(list) > maxListLength {
			return nil, fmt.Errorf("namespace %q has more than %d %s", namespace, maxListLength, r.resource)
		}
		err = meta.EachListItem(list, func(item runtime.Object) error {
			object, err := convertObject(item)
			objects = append(objects, object)
			return err
		})
		// A slow page ends below its limit.
		if options.Predicate.Continue = list.(metav1.ListInterface).GetContinue(); err != nil || options.Predicate.Continue == "" {
			return objects, err
		}
	}
}

func newListOptions(store *shim.Store, selector fields.Selector) storage.ListOptions {
	return storage.ListOptions{
		Recursive: true,
		Predicate: storage.SelectionPredicate{Label: labels.Everything(), Field: selector, GetAttrs: store.Config.ObjectType.GetAttributes},
	}
}

// convertObject may modify object, and returns a result that shares its memory.
func convertObject(object runtime.Object) (runtime.Object, error) {
	if shared, isShared := object.(runtime.CacheableObject); isShared {
		object = shared.GetObject()
	}
	return legacyscheme.Scheme.UnsafeConvertToVersion(object, corev1.SchemeGroupVersion)
}
