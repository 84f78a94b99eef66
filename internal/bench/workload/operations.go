package workload

import (
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
	"github.com/rovana-cloud/kshard/internal/bench/history"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

var errInvalidResponse = errors.New("the response is a violation")

// learnState updates what the next write to slot compares. A state is a revision shifted
// left, plus 1 if the key exists, so that a later state is always a larger number.
func (r *runner) learnState(slot uint32, modRevision, revision int64) {
	state := revision << 1
	if modRevision != 0 {
		state = modRevision<<1 | 1
	}
	metrics.StoreMax(&r.states[slot], state)
}

// getModRevision returns the last known mod_revision of slot, or 0 if it is absent.
func (r *runner) getModRevision(slot uint32) int64 {
	state := r.states[slot].Load()
	return state >> 1 * (state & 1)
}

// recordObservation records a response that shows the state of one key.
func (r *runner) recordObservation(store *store, intended time.Duration, record history.Record, response *etcdconn.KeyResponse) error {
	record.Revision, record.Time = response.Revision, int64(r.getTime())
	if response.KeyValue.Key != nil {
		span := store.resource.Span
		span.Start, span.End = record.Slot, record.Slot+1
		object, isValid := r.collector.ValidateObject(span, &response.KeyValue, false)
		if !isValid {
			return errInvalidResponse
		}
		record.ModRevision, record.ObservedID = object.ModRevision, object.WriteID
	}
	r.recorder.AddRecord(record)
	r.learnState(record.Slot, record.ModRevision, record.Revision)
	store.cluster.observeHeader(intended, record.Revision)
	return nil
}

// checkDecoding turns a decoding error into a violation.
func (r *runner) checkDecoding(store *store, err error) error {
	if err != nil {
		r.collector.Report(checker.RuleInvalidResponse, "a request for %s: %v", store.resource.Name, err)
		return errInvalidResponse
	}
	return nil
}

// finishOperation accounts for a point request, and calls done unless it is nil.
func (r *runner) finishOperation(kind operation, usesClientv3 bool, store *store, intended time.Duration, err error, done func()) {
	now := r.getTime()
	r.statistics.recordOperation(kind, store.resource, intended, now, err)
	if usesClientv3 && err == nil {
		r.statistics.recordOperation(clientv3Operations[kind], store.resource, intended, now, nil)
	}
	if done != nil {
		done()
	}
	r.inFlight.Add(-1)
}

type readOperation struct {
	runner       *runner
	store        *store
	slot         uint32
	floor        int64
	intended     time.Duration
	request      []byte
	done         func()
	storage      [112]byte
	usesClientv3 bool
}

// startRead sends a point read. Like clientv3, it retries on Unavailable.
func (r *runner) startRead(store *store, slot uint32, intended time.Duration, done func()) {
	var key [128]byte
	o := &readOperation{runner: r, store: store, slot: slot, floor: store.cluster.floor.Load(), intended: intended, done: done}
	o.request = etcdconn.RangeRequest{Key: store.resource.AppendKey(key[:0], slot), Limit: 1}.Append(o.storage[:0])
	o.usesClientv3 = r.drawChance(r.config.Clientv3Fraction)
	r.inFlight.Add(1)
	o.sendRequest()
}

func (o *readOperation) sendRequest() {
	deadline := o.runner.epoch.Add(o.intended + o.runner.config.RequestTimeout)
	o.store.startPointCall(etcdconn.Call{Method: etcdconn.MethodRange, Request: o.request, Deadline: deadline, OnDone: o.handleResponse}, o.usesClientv3)
}

func (o *readOperation) handleResponse(message []byte, err error) {
	r := o.runner
	if err == nil {
		response, decodeErr := etcdconn.DecodeGet(message)
		if err = r.checkDecoding(o.store, decodeErr); err == nil {
			err = r.recordObservation(o.store, o.intended, history.Record{Kind: history.Read, Slot: o.slot, Floor: o.floor}, &response)
		}
	} else if etcdconn.GetCode(err) == codes.Unavailable && r.getTime()+retryDelay < o.intended+r.config.RequestTimeout {
		r.statistics.retryCount.Add(1)
		time.AfterFunc(retryDelay, o.sendRequest)
		return
	}
	r.finishOperation(operationRead, o.usesClientv3, o.store, o.intended, err, o.done)
}

// write is a conditional put or delete of a key that this process owns.
type write struct {
	store    *store
	slot     uint32
	expected int64
	isDelete bool
	intended time.Duration
	done     func()
}

type writeOperation struct {
	write
	runner              *runner
	record              history.Record
	key, value, request []byte
	usesClientv3        bool
}

var writeOperationPool = sync.Pool{New: func() any { return new(writeOperation) }}

// startWrite sends a write once.
func (r *runner) startWrite(parameters write) {
	o := writeOperationPool.Get().(*writeOperation)
	o.write, o.runner, o.usesClientv3 = parameters, r, r.drawChance(r.config.Clientv3Fraction)
	r.inFlight.Add(1)
	r.writing[o.slot].Store(true)
	if o.store.leases != nil && !o.isDelete {
		o.store.leases.acquireLease(o.sendRequest)
	} else {
		o.sendRequest(lease{}, nil)
	}
}

func (o *writeOperation) sendRequest(granted lease, err error) {
	r := o.runner
	if err != nil {
		o.finish(err)
		return
	}
	o.record = history.Record{Slot: o.slot, Expected: o.expected, Floor: o.store.cluster.floor.Load(), Time: int64(granted.attachTime)}
	o.key, o.value = o.store.resource.AppendKey(o.key[:0], o.slot), o.value[:0]
	if !o.isDelete {
		o.record.WriteID = r.lastWriteID.Add(1)
		o.value = r.data.AppendValue(o.value, dataset.Stamp{Slot: o.slot, WriteID: o.record.WriteID, SendTime: int64(o.intended)})
	}
	o.request = etcdconn.TxnRequest{
		Key: o.key, Value: o.value, Expected: o.expected, Lease: granted.id, Delete: o.isDelete, GetOnFailure: o.expected != 0,
	}.Append(o.request[:0])
	o.store.startPointCall(etcdconn.Call{
		Method: etcdconn.MethodTxn, Request: o.request, OnDone: o.handleResponse,
		Deadline: r.epoch.Add(o.intended + r.config.RequestTimeout),
	}, o.usesClientv3)
}

// isRefusal reports whether err proves that a write was not applied.
func isRefusal(err error) bool {
	var status *etcdconn.Error
	return errors.As(err, &status) && (status.NotSent || status.Message == rpctypes.ErrTooManyRequests.Error() || slices.Contains(
		[]codes.Code{codes.InvalidArgument, codes.NotFound, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented}, status.Code))
}

func (o *writeOperation) handleResponse(message []byte, err error) {
	r := o.runner
	var response etcdconn.KeyResponse
	if err == nil {
		response, err = etcdconn.DecodeTxn(message)
		if err == nil && !response.Succeeded && o.expected != 0 && !response.HasRange {
			err = errors.New("a failed Txn has no result for its failure branch")
		}
		err = r.checkDecoding(o.store, err)
	}
	switch {
	case err != nil && isRefusal(err):
	case err != nil:
		o.recordWrite(history.UnknownPut, history.UnknownDelete)
		r.statistics.unknownCount.Add(1)
	case response.Succeeded:
		o.record.Revision = response.Revision
		o.recordWrite(history.Put, history.Delete)
		modRevision := response.Revision
		if o.isDelete {
			modRevision = 0
		}
		r.learnState(o.slot, modRevision, response.Revision)
		o.store.cluster.observeHeader(o.intended, response.Revision)
	default:
		err = o.handleConflict(&response)
	}
	o.finish(err)
}

func (o *writeOperation) recordWrite(putKind, deleteKind history.Kind) {
	if o.record.Kind = putKind; o.isDelete {
		o.record.Kind = deleteKind
	}
	o.runner.recorder.AddRecord(o.record)
}

func (o *writeOperation) handleConflict(response *etcdconn.KeyResponse) error {
	r := o.runner
	if r.statistics.isMeasured(o.intended) {
		r.statistics.conflictCount.Add(1)
	}
	if o.expected != 0 {
		o.record.Kind = history.Conflict
		return r.recordObservation(o.store, o.intended, o.record, response)
	}
	o.record.Kind, o.record.Revision = history.CreateConflict, response.Revision
	r.recorder.AddRecord(o.record)
	o.store.cluster.observeHeader(o.intended, response.Revision)
	r.startRead(o.store, o.slot, r.getTime(), nil)
	return nil
}

func (o *writeOperation) finish(err error) {
	o.runner.writing[o.slot].Store(false)
	o.runner.finishOperation(operationWrite, o.usesClientv3, o.store, o.intended, err, o.done)
	if err == nil { // after an error the client may still refer to the request
		o.write, o.runner = write{}, nil
		writeOperationPool.Put(o)
	}
}
