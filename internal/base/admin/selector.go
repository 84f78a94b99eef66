package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

const (
	// probeTimeout is how long a selection waits for the other endpoints once a gateway has reached the controller.
	probeTimeout = time.Second
	// degradedProbeTimeout applies once a gateway has only stated its cluster.
	degradedProbeTimeout = 3 * time.Second
)

// gatewaySelector keeps one gateway for all calls, until one of them finds it unavailable.
type gatewaySelector struct {
	endpoints   []string
	credentials credentials.TransportCredentials
	// current is nil while a selection is needed.
	current atomic.Pointer[connection]
	// byteCount is the traffic of all connections, without retryBytes for each refusal and probe.
	byteCount atomic.Int64

	// selectionLock guards the fields below.
	selectionLock *semaphore.Weighted
	// connections has an element for each endpoint, which is nil unless that has answered its last probe.
	connections []*connection
	// nextIndex is the index of the endpoint that the next selection prefers.
	nextIndex int
	// clusterID is that of the first answer, which came from clusterEndpoint.
	clusterID       uint64
	clusterEndpoint string
}

// probeResult has a zero clusterID if the gateway has not answered, and no error if it has reached the controller.
type probeResult struct {
	clusterID uint64
	err       error
}

// attemptCall runs call once, on a gateway of the cluster that has answered first.
func (s *gatewaySelector) attemptCall(ctx context.Context, call func(context.Context, *connection) error) error {
	selected, err := s.getConnection(ctx)
	if err != nil {
		return err
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		s.waitForIdleTime(attemptContext, attemptTimeout)
		cancel()
	}()
	if err = call(attemptContext, selected); errors.Is(err, ErrUnavailable) && !errors.Is(ctx.Err(), context.Canceled) {
		s.current.CompareAndSwap(selected, nil)
		s.byteCount.Add(-retryBytes)
		if attemptContext.Err() != nil {
			err = selected.convertError(status.FromContextError(context.DeadlineExceeded).Err())
		}
	}
	return err
}

func (s *gatewaySelector) getConnection(ctx context.Context) (*connection, error) {
	if err := s.selectionLock.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("%w through %v: %s", ErrUnavailable, s.endpoints, err.Error())
	}
	defer s.selectionLock.Release(1)
	if current := s.current.Load(); current != nil {
		return current, nil
	}
	results := s.probeEndpoints(ctx)
	if err := s.checkClusterIDs(results); err != nil {
		return nil, err
	}
	index := selectEndpoint(results, s.nextIndex)
	if results[index].clusterID == 0 {
		return nil, results[index].err
	}
	s.nextIndex = (index + 1) % len(s.endpoints)
	s.current.Store(s.connections[index])
	return s.connections[index], nil
}

func (s *gatewaySelector) probeEndpoints(ctx context.Context) []probeResult {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	// A silent endpoint must leave most of a short timeout to the call.
	deadline, _ := ctx.Deadline()
	maxDelay := time.Until(deadline) / 3
	results := make([]probeResult, len(s.endpoints))
	s.byteCount.Add(-retryBytes * int64(len(results)))
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			result := &results[index]
			if result.clusterID, result.err = s.identifyEndpoint(ctx, index); result.err != nil || len(results) == 1 {
				return
			}
			time.AfterFunc(min(degradedProbeTimeout, maxDelay), cancel)
			if result.err = s.connections[index].pingController(ctx); result.err == nil {
				time.AfterFunc(min(probeTimeout, maxDelay), cancel)
			}
		})
	}
	group.Wait()
	return results
}

// identifyEndpoint closes a connection that does not answer, so that its open calls go to another gateway.
func (s *gatewaySelector) identifyEndpoint(ctx context.Context, index int) (clusterID uint64, err error) {
	wasOpen := s.connections[index] != nil
	if !wasOpen {
		if s.connections[index], err = newConnection(s.endpoints[index], s.credentials, &s.byteCount); err != nil {
			return 0, err
		}
	}
	if clusterID, err = s.connections[index].fetchClusterID(ctx); err != nil {
		if s.closeConnection(index); wasOpen && ctx.Err() == nil {
			return s.identifyEndpoint(ctx, index)
		}
	}
	return clusterID, err
}

func (s *gatewaySelector) closeConnection(index int) {
	if opened := s.connections[index]; opened != nil {
		_ = opened.Close() // It fails only when called twice.
		s.connections[index] = nil
	}
}

func (s *gatewaySelector) closeConnections() {
	_ = s.selectionLock.Acquire(context.Background(), 1) // It fails only when its context ends.
	defer s.selectionLock.Release(1)
	for index := range s.connections {
		s.closeConnection(index)
	}
}

func (s *gatewaySelector) checkClusterIDs(results []probeResult) error {
	for index, result := range results {
		if result.clusterID == 0 {
			continue
		}
		s.clusterID, s.clusterEndpoint = cmp.Or(s.clusterID, result.clusterID), cmp.Or(s.clusterEndpoint, s.endpoints[index])
		if result.clusterID != s.clusterID {
			return fmt.Errorf("the command started on cluster %x at %s, but %s belongs to cluster %x; --endpoints must name one cluster",
				s.clusterID, s.clusterEndpoint, s.endpoints[index], result.clusterID)
		}
	}
	return nil
}

// selectEndpoint returns the index of the best result, and among equal ones the first from startIndex on.
func selectEndpoint(results []probeResult, startIndex int) int {
	bestIndex := startIndex
	for offset := range results {
		if index := (startIndex + offset) % len(results); results[index].getRank() > results[bestIndex].getRank() {
			bestIndex = index
		}
	}
	return bestIndex
}

func (r probeResult) getRank() int {
	switch {
	case r.err == nil:
		return 3
	case r.clusterID != 0:
		return 2
	case errors.Is(r.err, ErrUnavailable):
		return 1
	}
	return 0
}
