package workload

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// watch is a reflector: it resumes after an interruption and relists when it expires.
type watch struct {
	bounds      keyRange
	validator   *checker.WatchValidator
	isRelisting bool
	// skipsProgress is set if the watch was created while a progress request was
	// unanswered: in etcd, the created response can overtake that older answer.
	skipsProgress bool
	// recovery is not nil from a disruption until the watch is established and has reached targetRevision.
	recovery       *watchRecovery
	targetRevision int64
}

// watchStream multiplexes the watches of one store on one stream, as clientv3 does.
type watchStream struct {
	runner *runner
	store  *store
	// ctx ends the relists.
	ctx context.Context

	mutex   sync.Mutex
	watches []*watch
	stream  *etcdconn.Stream
	// generation changes when a stream is abandoned, which silences its callbacks and timers.
	generation     int
	isSuspended    bool
	awaitsProgress bool
	endpoint       string
	// pending[0] awaits its created response; the others have not been sent.
	pending  []*watch
	active   map[int64]*watch
	response etcdconn.WatchResponse
}

func (s *watchStream) encodeCreateLocked() []byte {
	w := s.pending[0]
	if w.recovery != nil && w.targetRevision == 0 {
		w.targetRevision = s.store.cluster.floor.Load()
	}
	return etcdconn.EncodeWatchCreate(w.bounds.key, w.bounds.end, w.validator.GetRevision()+1)
}

// establishLocked queues a create request for w, opening a stream if there is none.
func (s *watchStream) establishLocked(w *watch) {
	if s.isSuspended {
		return
	}
	if s.pending = append(s.pending, w); len(s.pending) > 1 {
		return
	}
	if s.stream != nil {
		s.stream.Send(s.encodeCreateLocked())
		return
	}
	generation := s.generation
	s.stream = s.store.client.Start(etcdconn.Call{
		Method: etcdconn.MethodWatch, Request: s.encodeCreateLocked(), AvoidEndpoint: s.endpoint,
		OnMessage: func(message []byte) { s.runIfCurrent(generation, func() { s.handleMessageLocked(message) }) },
		OnDone:    func(_ []byte, err error) { s.runIfCurrent(generation, func() { s.handleFailureLocked(err) }) },
	})
}

func (s *watchStream) runIfCurrent(generation int, action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generation == generation {
		action()
	}
}

func (s *watchStream) resumeLocked() {
	s.isSuspended, s.active = false, map[int64]*watch{}
	for _, w := range s.watches {
		if !w.isRelisting {
			s.establishLocked(w)
		}
	}
}

func (s *watchStream) suspendLocked() {
	if s.stream != nil {
		s.endpoint = s.stream.GetEndpoint()
		s.stream.Cancel()
	}
	s.generation++
	s.stream, s.pending, s.active, s.isSuspended = nil, nil, nil, true
}

// reconnectLocked drops the stream and resumes its watches after delay.
func (s *watchStream) reconnectLocked(delay time.Duration) {
	s.suspendLocked()
	generation := s.generation
	time.AfterFunc(delay, func() { s.runIfCurrent(generation, s.resumeLocked) })
}

func (s *watchStream) handleFailureLocked(err error) {
	if err == nil {
		err = &etcdconn.Error{Code: codes.Unavailable, Message: "the server ended the stream"}
	}
	s.runner.statistics.streamErrorCount.Add(1)
	s.runner.statistics.recordError("watch stream", err)
	s.reconnectLocked(retryDelay)
	if code := etcdconn.GetCode(err); code != codes.Unavailable && code != codes.Internal {
		s.relistAllLocked()
	}
}

func (s *watchStream) relistAllLocked() {
	for _, w := range s.watches {
		s.relistLocked(w)
	}
}

// relistLocked restarts a watch that is neither pending nor active from a new list.
func (s *watchStream) relistLocked(w *watch) {
	r := s.runner
	if w.isRelisting {
		return
	}
	w.isRelisting, w.targetRevision = true, 0
	s.recordClaimLocked(w)
	r.statistics.relistCount.Add(1)
	r.relists.Go(func() {
		for {
			result, err := r.listRange(s.ctx, operationRelist, s.store, w.bounds, r.getTime())
			if err == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				w.validator, w.isRelisting = checker.NewWatchValidator(&r.collector, w.bounds.Span, result.Revision), false
				if w.recovery != nil {
					w.recovery.list, w.recovery.listedAt = result, r.getTime()
				}
				s.establishLocked(w)
				return
			}
			if !etcdconn.WaitForDelay(s.ctx, time.Second) {
				return
			}
		}
	})
}

func (s *watchStream) handleMessageLocked(message []byte) {
	const broadcastID = -1
	response := &s.response
	if s.runner.checkDecoding(s.store, response.Decode(message)) != nil {
		return
	}
	w := s.active[response.WatchID]
	switch {
	case response.Created && len(s.pending) == 0:
		_ = s.runner.checkDecoding(s.store, errors.New("a created response has no request"))
	case response.Created && response.Canceled && response.CompactRevision == 0:
		s.handleFailureLocked(&etcdconn.Error{Code: codes.Unavailable, Message: "watch refused: " + string(response.CancelReason)})
	case response.Created:
		w, s.pending = s.pending[0], s.pending[1:]
		s.active[response.WatchID], w.skipsProgress = w, s.awaitsProgress
		if w.recovery != nil {
			w.recovery.createdAt = s.runner.getTime()
		}
		if len(s.pending) > 0 {
			s.stream.Send(s.encodeCreateLocked())
		}
		if s.checkRecovery(w); response.CompactRevision != 0 {
			s.handleCancelLocked(w)
		}
	case response.WatchID == broadcastID && len(response.Events) == 0 && !response.Canceled:
		s.awaitsProgress = false
		for _, w := range s.active {
			if !w.skipsProgress {
				s.handleUpdateLocked(w)
			}
		}
	case w == nil:
	case response.Canceled || response.CompactRevision != 0:
		s.handleCancelLocked(w)
	default:
		s.handleUpdateLocked(w)
	}
}

func (s *watchStream) handleCancelLocked(w *watch) {
	delete(s.active, s.response.WatchID)
	if s.response.CompactRevision == 0 {
		s.runner.statistics.canceledCount.Add(1)
		s.establishLocked(w)
		return
	}
	s.stream.Send(etcdconn.EncodeWatchCancel(s.response.WatchID))
	s.runner.statistics.expiredCount.Add(1)
	if w.recovery != nil {
		w.recovery.isExpired = true
	}
	s.runner.recordExpiry(s.store, w.bounds, w.validator.GetRevision()+1)
	s.relistLocked(w)
}

func (s *watchStream) handleUpdateLocked(w *watch) {
	r := s.runner
	if len(s.response.Events) == 0 {
		w.validator.ValidateProgress(s.response.Revision)
		s.checkRecovery(w)
		return
	}
	now := r.getTime()
	if r.statistics.isMeasured(now) {
		r.statistics.deliveryCount.Add(int64(len(s.response.Events)))
	}
	w.validator.ValidateEvents(s.response.Events, func(record history.Record, sendTime int64) {
		if !r.isOwned(record.Slot) {
			return
		}
		record.Time = int64(now)
		r.recorder.AddRecord(record)
		if record.Kind == history.DeleteEvent {
			r.learnState(record.Slot, 0, record.Revision)
			return
		}
		r.learnState(record.Slot, record.Revision, 0)
		r.statistics.recordOperation(operationWatch, s.store.resource, time.Duration(sendTime), now, nil)
		r.startReadAfterEvent(s.store, record.Slot)
	})
	metrics.StoreMax(&s.store.cluster.floor, w.validator.GetRevision())
	s.checkRecovery(w)
}

func (s *watchStream) checkRecovery(w *watch) {
	if w.recovery != nil && w.validator.GetRevision() >= w.targetRevision {
		s.runner.statistics.recordRecovery(w.bounds, w.recovery, s.runner.getTime())
		w.recovery = nil
	}
}

func (s *watchStream) recordClaimLocked(w *watch) {
	if claim, exists := w.validator.TakeClaim(); exists {
		s.runner.recorder.AddClaim(claim)
	}
}

func (s *watchStream) requestProgressLocked() {
	if s.stream != nil && len(s.pending) == 0 {
		s.stream.Send(etcdconn.EncodeWatchProgress())
		s.awaitsProgress = true
		for _, w := range s.watches {
			w.skipsProgress = false
		}
	}
}
