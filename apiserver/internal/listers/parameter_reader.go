package listers

import (
	"context"
	"fmt"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
)

// parameterInformer reads the parameters of a policy through the loopback client until its informer is synchronized,
// which needs all shards of the type.
type parameterInformer struct {
	informers.GenericInformer
	reader parameterReader
}

type synchronizedInformer struct{ cache.SharedIndexInformer }

func (synchronizedInformer) HasSynced() bool { return true }

func (i parameterInformer) Informer() cache.SharedIndexInformer {
	return synchronizedInformer{i.GenericInformer.Informer()}
}

func (i parameterInformer) Lister() cache.GenericLister {
	if i.GenericInformer.Informer().HasSynced() {
		return i.GenericInformer.Lister()
	}
	return i.reader
}

// parameterReader implements cache.GenericLister. Its methods may only be called below WrapAdmission.
type parameterReader struct {
	client              rest.Interface
	resource, namespace string
}

func (r parameterReader) ByNamespace(namespace string) cache.GenericNamespaceLister {
	r.namespace = namespace
	return r
}

func (r parameterReader) Get(name string) (runtime.Object, error) {
	return r.sendRequest(r.client.Get().Name(name))
}

func (r parameterReader) List(selector labels.Selector) ([]runtime.Object, error) {
	list, err := r.sendRequest(r.client.Get().Param("labelSelector", selector.String()))
	if err != nil {
		return nil, err
	}
	objects, err := meta.ExtractList(list)
	for _, object := range objects {
		_, _ = dropManagedFields(object)
	}
	return objects, err
}

func (r parameterReader) sendRequest(request *rest.Request) (runtime.Object, error) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	object, err := request.NamespaceIfScoped(r.namespace, r.namespace != "").Resource(r.resource).Do(ctx).Get()
	if apierrors.IsNotFound(err) {
		return nil, err
	} else if err != nil {
		panic(admissionAbort{fmt.Errorf("%w the %s of namespace %q, which are parameters of an admission policy: %w", errReadFailed, r.resource, r.namespace, err)})
	}
	_, _ = dropManagedFields(object)
	return object, nil
}
