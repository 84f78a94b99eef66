package conformance

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/storage/etcd3"
	"k8s.io/apiserver/pkg/storage/value"
)

var errInjected = errors.New("bits flipped")

// replaceableTransformer delegates to a transformer that tests replace while the store runs.
type replaceableTransformer struct {
	delegate atomic.Pointer[value.Transformer]
}

// replaceDelegate installs next and returns a function that restores the previous delegate.
func (r *replaceableTransformer) replaceDelegate(next value.Transformer) func() {
	previous := r.delegate.Swap(&next)
	return func() { r.delegate.Store(previous) }
}

func (r *replaceableTransformer) getDelegate() value.Transformer {
	return *r.delegate.Load()
}

func (r *replaceableTransformer) TransformFromStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, bool, error) {
	return r.getDelegate().TransformFromStorage(ctx, data, dataContext)
}

func (r *replaceableTransformer) TransformToStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, error) {
	return r.getDelegate().TransformToStorage(ctx, data, dataContext)
}

// unreadableTransformer fails every read and delegates writes.
type unreadableTransformer struct {
	value.Transformer
}

func (unreadableTransformer) TransformFromStorage(context.Context, []byte, value.Context) ([]byte, bool, error) {
	return nil, false, errInjected
}

// faultyCodec fails to decode while isFailing is set.
type faultyCodec struct {
	runtime.Codec
	isFailing atomic.Bool
}

func (f *faultyCodec) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if f.isFailing.Load() {
		return nil, nil, errInjected
	}
	return f.Codec.Decode(data, defaults, into)
}

// newCorruptObjectError returns a value of the unexported error type with which package etcd3
// marks an object as corrupt.
func newCorruptObjectError(t *testing.T) error {
	_, _, err := etcd3.WithCorruptObjErrorHandlingTransformer(unreadableTransformer{}).TransformFromStorage(t.Context(), nil, nil)
	require.Error(t, err)
	return err
}
