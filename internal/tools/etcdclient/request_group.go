package etcdclient

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// MaxRequestCount is the number of concurrent requests.
const MaxRequestCount = 128

// maxInFlightBytes lets concurrent requests finish within their timeouts on a slow link.
const maxInFlightBytes = 4 << 20

// RequestGroup is an errgroup.Group that limits both the number and the size of its concurrent requests.
type RequestGroup struct {
	*errgroup.Group
	bytes *semaphore.Weighted
}

// NewRequestGroup is errgroup.WithContext.
func NewRequestGroup(ctx context.Context) (RequestGroup, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxRequestCount)
	return RequestGroup{group, semaphore.NewWeighted(maxInFlightBytes)}, ctx
}

// StartRequest blocks until the limits allow a request that transfers byteCount bytes.
func (g RequestGroup) StartRequest(byteCount int, request func() error) {
	weight := int64(min(byteCount, maxInFlightBytes))
	_ = g.bytes.Acquire(context.Background(), weight) // It fails only when its context ends.
	g.Go(func() error {
		defer g.bytes.Release(weight)
		return request()
	})
}
