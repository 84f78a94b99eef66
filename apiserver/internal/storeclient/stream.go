package storeclient

// A stream is one gRPC call that carries up to maxStreamWatchCount watches. A watch has these states:
//
//	unsent    It is in stream.unsent.      Next: creating, once fewer than maxCreatingCount are, or closed.
//	creating  It is in stream.creating.    Next: active, or failed if the store refuses it. The store answers in order.
//	active    It is in stream.active.      Next: failed or closed, each of which sends a cancel request.
//	failed    It has an error, which its reader gets after the queued batches.
//	closed    Its reader has returned. If it was creating, it is canceled after the store's answer.
//
// Invariants:
//   - The queue of a watch has its changes in order, and progress only after all changes that it covers.
//   - The stream receives only while its watches have at most maxQueuedBytes that their readers have not handled.
//   - The stream ends with its last reader. When it fails, all its watches fail.
//
// streamPool.mutex guards the pool, its streams and their watches.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

const (
	// maxStreamWatchCount spreads many watches over the gateways, and bounds the work of a progress response.
	maxStreamWatchCount = 512
	// maxCreatingCount stays below the number of unanswered requests at which a gateway ends a stream.
	maxCreatingCount = 32
	// refusalPause is the time for which a stream gets no new watch after a refusal.
	refusalPause = time.Second
	// allWatchesID is the watch ID of progress for a whole stream.
	allWatchesID = -1
)

type streamOptions struct {
	client                           *clientv3.Client
	supportsProgress                 func() bool
	progressInterval                 time.Duration
	maxResponseBytes, maxQueuedBytes int
	// hint is the value of hintKey for all watches, or nil.
	hint any
}

// streamPool opens streams as its watches need them.
type streamPool struct {
	options streamOptions
	mutex   sync.Mutex
	streams []*stream
}

type stream struct {
	pool   *streamPool
	cancel context.CancelFunc
	// sendWakeup and receiveWakeup signal the goroutines of sendRequests and receiveResponses.
	sendWakeup, receiveWakeup chan struct{}

	unsent, creating         []*storeWatch
	active                   map[int64]*storeWatch
	canceledIDs              []int64
	isProgressDue            bool
	readerCount, queuedBytes int
	refusalTime              time.Time
}

type storeWatch struct {
	request *pb.WatchCreateRequest
	wakeup  chan struct{}
	// id and creationRevision come from the store's answer.
	id, creationRevision int64
	wasCreated, isClosed bool
	queue                []Batch
	err                  error
}

func sendSignal(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

// readWatch passes the changes above revision to handle, until the watch fails or handle returns false.
func (p *streamPool) readWatch(ctx context.Context, keys Range, revision int64, handle func(Batch) bool) (wasCreated bool, _ error) {
	w := &storeWatch{wakeup: make(chan struct{}, 1), request: &pb.WatchCreateRequest{
		Key: []byte(keys.Start), RangeEnd: []byte(keys.End), StartRevision: min(revision, math.MaxInt64-1) + 1, PrevKv: true,
	}}
	s := p.addWatch(w)
	defer s.closeWatch(w)
	for {
		p.mutex.Lock()
		queue, wasCreated, err := w.queue, w.wasCreated, w.err
		p.mutex.Unlock()
		switch {
		case len(queue) > 0:
			if !handle(queue[0]) {
				return true, nil
			}
			p.mutex.Lock()
			s.dropBatches(w, 1)
			p.mutex.Unlock()
		case err != nil:
			return wasCreated, err
		default:
			select {
			case <-w.wakeup:
			case <-ctx.Done():
				return wasCreated, ctx.Err()
			}
		}
	}
}

func (p *streamPool) addWatch(w *storeWatch) *stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.streams, func(s *stream) bool {
		return s.readerCount < maxStreamWatchCount && time.Since(s.refusalTime) > refusalPause
	})
	if index < 0 {
		index, p.streams = len(p.streams), append(p.streams, p.startStream())
	}
	s := p.streams[index]
	s.readerCount++
	s.unsent = append(s.unsent, w)
	sendSignal(s.sendWakeup)
	return s
}

func (p *streamPool) startStream() *stream {
	ctx, cancel := context.WithCancel(context.WithValue(p.options.client.Ctx(), hintKey{}, p.options.hint))
	s := &stream{pool: p, cancel: cancel, sendWakeup: make(chan struct{}, 1), receiveWakeup: make(chan struct{}, 1), active: map[int64]*storeWatch{}}
	go func() {
		call, err := pb.NewWatchClient(p.options.client.ActiveConnection()).Watch(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(p.options.maxResponseBytes))
		if err == nil {
			go s.sendRequests(ctx, call)
			err = s.receiveResponses(ctx, call)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		s.endStream(convertSizeError(err))
	}()
	return s
}

func (s *stream) endStream(err error) {
	s.cancel()
	s.pool.streams = slices.DeleteFunc(s.pool.streams, func(other *stream) bool { return other == s })
	for _, w := range slices.Concat(s.unsent, s.creating) {
		s.failWatch(w, err)
	}
	for _, w := range s.active {
		s.failWatch(w, err)
	}
	s.unsent, s.creating = nil, nil
}

func (s *stream) failWatch(w *storeWatch, err error) {
	w.err = err
	sendSignal(w.wakeup)
	if s.active[w.id] == w {
		// etcd sends no progress for a stream until its compacted watches have been canceled.
		delete(s.active, w.id)
		s.canceledIDs = append(s.canceledIDs, w.id)
		sendSignal(s.sendWakeup)
	}
}

func (s *stream) closeWatch(w *storeWatch) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	w.isClosed = true
	s.failWatch(w, context.Canceled)
	s.dropBatches(w, len(w.queue))
	if s.readerCount--; s.readerCount == 0 {
		s.endStream(context.Canceled)
	}
}

func (s *stream) dropBatches(w *storeWatch, batchCount int) {
	for _, batch := range w.queue[:batchCount] {
		s.queuedBytes -= batch.GetByteCount()
	}
	clear(w.queue[:batchCount])
	w.queue = w.queue[batchCount:]
	sendSignal(s.receiveWakeup)
}

func (s *stream) sendRequests(ctx context.Context, call pb.Watch_WatchClient) {
	ticker := time.NewTicker(s.pool.options.progressInterval)
	defer ticker.Stop()
	for {
		isProgressDue := false
		select {
		case <-s.sendWakeup:
		case <-ticker.C:
			isProgressDue = true
		case <-ctx.Done():
			return
		}
		for _, request := range s.takeRequests(isProgressDue) {
			if call.Send(request) != nil {
				return // Recv reports the cause.
			}
		}
	}
}

func (s *stream) takeRequests(isProgressDue bool) (requests []*pb.WatchRequest) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	for _, id := range s.canceledIDs {
		requests = append(requests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	}
	for ; len(s.unsent) > 0 && len(s.creating) < maxCreatingCount; s.unsent = s.unsent[1:] {
		if w := s.unsent[0]; !w.isClosed {
			s.creating = append(s.creating, w)
			requests = append(requests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w.request}})
		}
	}
	if (isProgressDue || s.isProgressDue) && len(s.active) > 0 && s.pool.options.supportsProgress() {
		requests = append(requests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	}
	s.canceledIDs, s.isProgressDue = nil, false
	return requests
}

func (s *stream) receiveResponses(ctx context.Context, call pb.Watch_WatchClient) error {
	for {
		response, err := call.Recv()
		if err != nil {
			return err
		}
		s.pool.mutex.Lock()
		s.handleResponse(response)
		for s.queuedBytes > s.pool.options.maxQueuedBytes && ctx.Err() == nil {
			s.pool.mutex.Unlock()
			select {
			case <-s.receiveWakeup:
			case <-ctx.Done():
			}
			s.pool.mutex.Lock()
		}
		s.pool.mutex.Unlock()
	}
}

func (s *stream) handleResponse(response *pb.WatchResponse) {
	switch w := s.active[response.WatchId]; {
	case response.Created && len(s.creating) > 0:
		s.handleCreation(response)
	case response.WatchId == allWatchesID && !response.Canceled:
		for _, w := range s.active {
			// In etcd, the answer to a creation can overtake progress that was determined without that watch. Such
			// progress is not above the revision of the answer. The first watch of a stream precedes all progress.
			if w.id == 0 || response.Header.GetRevision() > w.creationRevision {
				s.enqueueResponse(w, response)
			}
		}
	case w == nil:
	case response.CompactRevision != 0:
		s.failWatch(w, ErrCompacted)
	case response.Canceled:
		s.failWatch(w, fmt.Errorf("%w: %s", ErrRefused, response.CancelReason))
	default:
		s.enqueueResponse(w, response)
	}
}

func (s *stream) handleCreation(response *pb.WatchResponse) {
	w := s.creating[0]
	s.creating = slices.Delete(s.creating, 0, 1)
	sendSignal(s.sendWakeup)
	if response.Canceled {
		s.refusalTime = time.Now()
		s.failWatch(w, fmt.Errorf("%w: %s", ErrRefused, response.CancelReason))
		return
	}
	w.id, w.creationRevision, w.wasCreated = response.WatchId, response.Header.GetRevision(), true
	s.active[w.id] = w
	if s.isProgressDue = s.isProgressDue || w.id == 0; w.isClosed {
		s.failWatch(w, context.Canceled)
	}
}

func (s *stream) enqueueResponse(w *storeWatch, response *pb.WatchResponse) {
	// The header of a response with events can be above changes that are still to come.
	batch := Batch{Events: response.Events, Revision: response.Header.GetRevision()}
	for _, event := range response.Events {
		if event.PrevKv == nil && (event.Type != mvccpb.PUT || event.Kv.CreateRevision != event.Kv.ModRevision) {
			s.failWatch(w, ErrCompacted)
			return
		}
		batch.Revision = event.Kv.ModRevision
	}
	if len(batch.Events) > 0 || s.pool.options.supportsProgress() {
		w.queue = append(w.queue, batch)
		s.queuedBytes += batch.GetByteCount()
		sendSignal(w.wakeup)
	}
}
