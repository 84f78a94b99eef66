package sharedwatch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/apiserver/pkg/util/flowcontrol"

	"github.com/rovana-cloud/kshard/apiserver/internal/memorybudget"
	"github.com/rovana-cloud/kshard/apiserver/internal/metrics"
	"github.com/rovana-cloud/kshard/apiserver/internal/storeclient"
	"github.com/rovana-cloud/kshard/apiserver/internal/storedobject"
)

const (
	// resultCapacity lets the HTTP handler write several events with one flush.
	resultCapacity = 16
	// bulkBufferBytes covers a response of the store, its copy in gRPC, and the handler's compressor.
	bulkBufferBytes = 3 * storeclient.BulkReadBytes
	// maxSmallGroupBytes is the memory of a group without an object above maxGroupBytes.
	maxSmallGroupBytes = (2 + expansionFactor) * maxGroupBytes

	stallCheckInterval = 250 * time.Millisecond
	// A client that reads nothing is aborted after stallTimeout if any watcher waits for memory. It is aborted after
	// overloadStallTimeout if overloadWaiterCount do, or if the budget has no room for its events. One that has shown that
	// it reads has readerStallTimeout in each case, since its receive window may open in large steps.
	stallTimeout, overloadStallTimeout, readerStallTimeout = 10 * time.Second, 3 * time.Second, 30 * time.Second
	overloadWaiterCount                                    = 64
	// maxBlockedTurnTime is the time for which a client may block one response of the store before it yields its turn.
	maxBlockedTurnTime = time.Second

	// Upstream's encoder keeps buffers of encoderFactor times the largest object that it has encoded, until the watch
	// ends. Those for objects up to maxUnreservedObjectBytes count as part of the watch itself.
	encoderFactor, maxUnreservedObjectBytes = 4, 32 << 10

	slowClientFlow, encoderFlow = "slow clients", "encoders"
)

// decoratedResources have registries that modify the objects of watch events.
var decoratedResources = sets.New(schema.GroupResource{Resource: "services"}, schema.GroupResource{Resource: "persistentvolumeclaims"})

// Client is the response to which the reader of a watch writes. clientstream.Stream documents its methods.
type Client interface {
	SetFlushHandler(handle func())
	GetBlockedTime() time.Duration
	GetWriteTime() time.Duration
	HasResumed() bool
	Abort()
	GetFinished() <-chan struct{}
}

// delivery is the part of a watcher that bounds the memory between it and its client.
type delivery struct {
	results chan watch.Event
	// flushed has a signal if the client has got all events since the last one was sent. It is nil without a Client.
	flushed chan struct{}
	// reservation covers a private read, or else the groupBytes of a slow client.
	reservation, encoderReservation *memorybudget.Reservation
	groupBytes                      int
	// largestObjectBytes is the stored size of the largest object that was sent from a private read.
	largestObjectBytes int
	// earlierWriteTime is the write time of the client before the current response of the store.
	earlierWriteTime time.Duration
	isAborted        bool
}

func newDelivery(budget *memorybudget.Budget, userName string, client Client) delivery {
	d := delivery{results: make(chan watch.Event, resultCapacity), reservation: budget.NewReservation(userName), encoderReservation: budget.NewReservation(userName)}
	if client == nil {
		return d
	}
	results, flushed := d.results, make(chan struct{}, 1)
	client.SetFlushHandler(func() {
		if len(results) == 0 && len(flushed) == 0 {
			flushed <- struct{}{}
		}
	})
	d.flushed = flushed
	return d
}

// reserveMemory waits for the memory of a private read. A holder keeps it while the store scans, so only reads of a
// similar cost share a flow: small ones, or those whose selectors name the same attributes and whose keys are of the same
// depth, a type or a namespace.
func (w *watcher) reserveMemory(byteCount int) error {
	flowName := w.hub.objectType.Resource.String() + " small"
	if byteCount >= bulkBufferBytes {
		fieldNames, labelNames := w.selector.GetAttributeNames()
		groupName := fmt.Sprint(w.hub.objectType.Resource, w.state, w.request.Predicate.Empty(), len(fieldNames) > 0)
		flowName = w.hub.budget.SelectFlow(groupName, fmt.Sprint(fieldNames, labelNames, strings.Count(w.request.Keys.Start, "/")))
	}
	return w.reservation.Acquire(w.ctx, flowName, byteCount)
}

// reserveEncoderMemory covers the buffers that outlast a private read. Only the end of the watch frees them.
func (w *watcher) reserveEncoderMemory(flowName string) (isReserved bool) {
	return w.request.Client == nil || w.largestObjectBytes <= maxUnreservedObjectBytes ||
		w.encoderReservation.TryAcquire(flowName, encoderFactor*w.largestObjectBytes)
}

// shouldYieldTurn reports whether a slow client should pass its reservation to a waiting watcher. Fast ones keep it, so
// that they finish in order.
func (w *watcher) shouldYieldTurn() bool {
	return w.getWriteTime()-w.earlierWriteTime >= maxBlockedTurnTime && w.hub.budget.GetWaiterCount() > 0 && w.reserveEncoderMemory(slowClientFlow)
}

func (w *watcher) getWriteTime() time.Duration {
	if w.request.Client == nil {
		return 0
	}
	return w.request.Client.GetWriteTime()
}

// sendGroups sends the selected ones of changes, and clears the slice.
func (w *watcher) sendGroups(changes []*change) error {
	defer func() { w.groupBytes = 0 }()
	for len(changes) > 0 {
		group := changes[:countGroup(changes)]
		if w.groupBytes = estimateMemory(group...); w.isReadingPrivately() {
			byteCount := w.groupBytes
			if byteCount > maxSmallGroupBytes {
				byteCount += bulkBufferBytes
			}
			if err := w.reserveMemory(byteCount); err != nil {
				return err
			}
			if err := w.decodeGroup(slices.Clone(group)); err != nil {
				return err
			}
		}
		if err := w.sendGroup(group); err != nil {
			return err
		}
		if !w.isReadingPrivately() {
			w.reservation.Release()
		}
		changes = changes[len(group):]
		clear(group)
	}
	return nil
}

func (w *watcher) sendGroup(group []*change) error {
	hasSent := false
	for _, c := range group {
		eventType, decoded, err := c.selectEvent(w.selector)
		if err == nil && decoded != nil {
			if hasSent = true; w.isReadingPrivately() {
				w.largestObjectBytes = max(w.largestObjectBytes, c.objectBytes)
			}
			err = w.sendEvent(eventType, w.getEventObject(decoded))
		}
		if err != nil {
			return err
		}
	}
	if !hasSent || w.flushed == nil {
		return nil
	}
	return w.waitForClient(nil, watch.Event{}, w.flushed)
}

func (w *watcher) getEventObject(decoded *storedobject.Decoded) runtime.Object {
	switch {
	case w.isReadingPrivately():
		return decoded.Object
	case decoratedResources.Has(w.hub.objectType.Resource):
		return decoded.GetObject()
	default:
		return decoded
	}
}

func (w *watcher) sendEvent(eventType watch.EventType, object runtime.Object) error {
	event := watch.Event{Type: eventType, Object: object}
	select {
	case <-w.flushed:
	default:
	}
	select {
	case w.results <- event:
		return nil
	default:
		return w.waitForClient(w.results, event, nil)
	}
}

// waitForClient returns once results has taken event or flushed has a signal. One of the two channels is nil.
func (w *watcher) waitForClient(results chan<- watch.Event, event watch.Event, flushed <-chan struct{}) error {
	startTime, ticker := time.Now(), time.NewTicker(stallCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case results <- event:
			return nil
		case <-flushed:
			return nil
		case <-w.ctx.Done():
			return w.ctx.Err()
		case <-ticker.C:
		}
		blockedTime := time.Since(startTime)
		if w.request.Client != nil {
			blockedTime = w.request.Client.GetBlockedTime()
		}
		if blockedTime >= maxBlockedTurnTime {
			flowcontrol.WatchInitialized(w.ctx)
		}
		if w.shouldAbort(blockedTime) {
			metrics.StalledWatches.WithLabelValues(w.hub.objectType.Resource.String()).Inc()
			w.isAborted = true
			w.cancel()
			return w.ctx.Err()
		}
	}
}

// shouldAbort first reserves the memory of shared changes that the history no longer accounts for.
func (w *watcher) shouldAbort(blockedTime time.Duration) bool {
	isReserved := w.reservation.IsHeld() || w.groupBytes == 0 || w.feed.hasHistory(w.revision) ||
		w.reservation.TryAcquire(slowClientFlow, w.groupBytes)
	waiterCount := w.hub.budget.GetWaiterCount()
	switch {
	case isReserved && waiterCount == 0:
		return false
	case w.request.Client != nil && w.request.Client.HasResumed():
		return blockedTime >= readerStallTimeout
	case !isReserved || waiterCount >= overloadWaiterCount:
		return blockedTime >= overloadStallTimeout
	default:
		return blockedTime >= stallTimeout
	}
}

// finishDelivery keeps the reservations until the handler has dropped its events, which a stalled client would prevent.
func (w *watcher) finishDelivery() {
	defer w.reservation.Release()
	defer w.encoderReservation.Release()
	w.cancel()
	close(w.results)
	client := w.request.Client
	for client != nil && !w.isAborted {
		select {
		case <-client.GetFinished():
			return
		case <-time.After(stallCheckInterval):
			w.isAborted = client.GetBlockedTime() >= stallTimeout
		}
	}
	if client != nil {
		client.Abort()
	}
}
