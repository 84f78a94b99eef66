package listers

import (
	"context"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/tools/cache"
)

// readTimeout bounds each read, because a lister gets no context. It outlasts the election of a shard's leader.
const readTimeout = 10 * time.Second

// indexer implements the methods that client-go's listers call. The others panic through the nil interface.
type indexer struct {
	cache.Indexer
	reader
}

func (i indexer) GetByKey(key string) (object any, exists bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	object, err = i.getObject(ctx, key)
	return object, object != nil, err
}

// Index implements cache.NamespaceIndex, with which PodSecurity lists the pods of a namespace.
func (i indexer) Index(_ string, example any) ([]any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	return i.listObjects(ctx, example.(metav1.Object).GetNamespace(), fields.Everything())
}

// List is the fallback of cache.ListAllByNamespace, which ignores an error of Index. An item without metadata makes
// that function fail, instead of returning an empty namespace.
func (i indexer) List() []any { return []any{nil} }
