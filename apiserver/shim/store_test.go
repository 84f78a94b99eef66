package shim

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/apiserver/pkg/storage"
	flowcontrolrequest "k8s.io/apiserver/pkg/util/flowcontrol/request"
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
