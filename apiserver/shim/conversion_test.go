package shim

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/value/encrypt/identity"
)

// slowDecoder stands for a conversion webhook.
type slowDecoder struct{}

func (slowDecoder) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	time.Sleep(time.Second)
	return unstructured.UnstructuredJSONScheme.Decode(data, defaults, into)
}

func TestSlowConversionEndsAPageBeforeTheTimeout(t *testing.T) {
	const keyCount = 1000
	objectType := &ObjectType{
		Transformer: identity.NewEncryptCheckTransformer(), Codec: slowDecoder{}, GetAttributes: storage.DefaultNamespaceScopedAttr,
		NewObject: func() runtime.Object {
			return &unstructured.Unstructured{Object: map[string]any{"apiVersion": "example.com/v2", "kind": "Widget"}}
		},
	}
	for limit, expectedLastKey := range map[int64]int{0: keyCount - 1, 500: 3*conversionBatchLength - 1} {
		synctest.Test(t, func(t *testing.T) {
			response := &pb.RangeResponse{Count: keyCount}
			for index := range keyCount {
				response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(strconv.Itoa(index)), ModRevision: 1, Value: fmt.Appendf(nil,
					`{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"x","labels":{"index":"%d"}}}`, index)})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			converter := newListConverter(ctx, objectType, storage.SelectionPredicate{Label: labels.SelectorFromSet(labels.Set{"index": "7"}), Limit: limit})
			converter.prepareResponse(ctx, response)
			require.EqualValues(t, 2, response.Count)
			require.Equal(t, []string{"7", strconv.Itoa(expectedLastKey)}, []string{string(response.Kvs[0].Key), string(response.Kvs[1].Key)})
			require.Equal(t, limit > 0, converter.lastKey != nil)
		})
	}
}

func TestShortPageOfTheStoreEndsASlowList(t *testing.T) {
	objectType := &ObjectType{NewObject: func() runtime.Object { return &corev1.Pod{} }}
	for _, example := range []struct {
		delay                       time.Duration
		limit, count, expectedCount int64
		expectedLastKey             string
	}{
		{delay: maxPageTime + 1, limit: 500, count: 2, expectedCount: 1, expectedLastKey: "key"},
		{delay: maxPageTime + 1, limit: 500, count: 1, expectedCount: 1},
		{delay: maxPageTime + 1, count: 2, expectedCount: 2},
		{delay: maxPageTime - 1, limit: 500, count: 2, expectedCount: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			converter := newListConverter(t.Context(), objectType, storage.SelectionPredicate{Label: labels.SelectorFromSet(labels.Set{"a": "b"}), Limit: example.limit})
			response := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("key")}}, Count: example.count}
			time.Sleep(example.delay)
			converter.prepareResponse(t.Context(), response)
			require.Len(t, response.Kvs, 1)
			require.Equal(t, example.expectedCount, response.Count)
			require.Equal(t, example.expectedLastKey, string(converter.lastKey))
		})
	}
}
