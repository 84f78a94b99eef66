package shim

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/apiserver/pkg/storage"
	flowcontrolrequest "k8s.io/apiserver/pkg/util/flowcontrol/request"

	"github.com/rovana-cloud/kshard/apiserver/internal/selector"
)

func TestNewWatchGetsNoUsedAllocator(t *testing.T) {
	const attemptCount = 100
	usedCount := 0
	for range attemptCount {
		used := runtime.AllocatorPool.Get().(*runtime.Allocator)
		used.Allocate(1)
		runtime.AllocatorPool.Put(used)
		replacePooledAllocator()
		usedCount += min(cap(runtime.AllocatorPool.Get().(*runtime.Allocator).Allocate(0)), 1)
	}
	// A goroutine can move to another processor's part of the pool.
	require.Less(t, usedCount, attemptCount/2)
}

type countingStore struct{ storage.Interface }

func (countingStore) Stats(context.Context) (storage.Stats, error) {
	return storage.Stats{ObjectCount: 1000}, nil
}

func TestListOfOneObjectCostsOneSeat(t *testing.T) {
	estimateWork := flowcontrolrequest.NewWorkEstimator(func(string) (storage.Stats, error) { return splitStore{Interface: countingStore{}}.Stats(t.Context()) },
		nil, flowcontrolrequest.DefaultWorkEstimatorConfig(), func(string) uint64 { return 10 })
	for name, expected := range map[string]uint64{"example": 1, "": 10} {
		ctx := request.WithRequestInfo(t.Context(), &request.RequestInfo{Verb: "list", Resource: "secrets", Name: name})
		require.Equal(t, expected, estimateWork(httptest.NewRequestWithContext(ctx, "GET", "/", nil), "", "").InitialSeats)
	}
}

// listObserver passes the context of each list to observe.
type listObserver struct {
	storage.Interface
	observe func(context.Context)
}

func (s listObserver) GetList(ctx context.Context, _ string, _ storage.ListOptions, _ runtime.Object) error {
	s.observe(ctx)
	return nil
}

func TestPagedListWithASelectorButNoHintHasADeadline(t *testing.T) {
	objectType := &ObjectType{Resource: corev1.Resource("events"), NewObject: func() runtime.Object { return &corev1.Event{} }}
	for _, limit := range []int64{0, 500} {
		predicate := storage.SelectionPredicate{Label: labels.Everything(), Field: fields.OneTermEqualSelector("source", "kubelet"), Limit: limit}
		require.Nil(t, selector.NewHint(objectType, predicate))
		var converter *listConverter
		store := &Store{Config: Config{ObjectType: objectType}, Interface: listObserver{observe: func(ctx context.Context) {
			converter, _ = ctx.Value(converterKey{}).(*listConverter)
		}}}
		require.NoError(t, store.GetList(t.Context(), "/events", storage.ListOptions{Recursive: true, Predicate: predicate}, &corev1.EventList{}))
		require.Equal(t, limit > 0, converter != nil && converter.keyLimit == limit)
	}
}
