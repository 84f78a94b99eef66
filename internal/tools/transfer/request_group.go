package transfer

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// maxInFlightBytes lets concurrent requests finish within their timeouts on a slow link.
const maxInFlightBytes = 4 << 20

// requestGroup is an errgroup.Group that limits both the number and the size of its concurrent requests.
type requestGroup struct {
	*errgroup.Group
	bytes *semaphore.Weighted
}

func newRequestGroup(ctx context.Context) (requestGroup, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPutCount)
	return requestGroup{group, semaphore.NewWeighted(maxInFlightBytes)}, ctx
}

// startRequest blocks until the limits allow a request that transfers byteCount bytes.
func (g requestGroup) startRequest(byteCount int, request func() error) {
	weight := int64(min(byteCount, maxInFlightBytes))
	_ = g.bytes.Acquire(context.Background(), weight) // It fails only when its context ends.
	g.Go(func() error {
		defer g.bytes.Release(weight)
		return request()
	})
}
