package frontend

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// admissionTimeout bounds the wait of a large request. With shardclient.RequestTimeout, it stays below
// kube-apiserver's deadline of 34 s.
const admissionTimeout = 12 * time.Second

// A further request of an uploadKey waits while its incomplete ones hold 1/uploadDivisor of the memory for
// unanswered calls, so that a slow or paused client leaves most of its pool to others. The first request of
// a flow has twice that limit, so that it does not wait for the other users of its connection.
const uploadDivisor = 32

// Both limits are at least minUploadBytes, or 1/minUploadDivisor of that memory if that is less, so that a
// distant client sends several requests in each round trip.
const minUploadBytes, minUploadDivisor = 2 << 20, 10

// maxTimeoutRestarts is how often admissionTimeout restarts for a request that has memory, and waits only for
// the uploads of its own connection. The total is the minute that an incomplete request may take.
const maxTimeoutRestarts = 4

// uploadKey identifies the large requests of one connection to one shard.
type uploadKey struct{ pool, connection uint64 }

// largeRequest is a request whose client keeps most of it until the gateway has memory for it. Overload
// therefore delays it rather than refuses it. Its methods belong to the loop.
type largeRequest struct {
	frontend          *Frontend
	stream            *grpcserver.Stream
	flow, waitingFlow flowID
	key               string
	cost              int64
	item              *flowcontrol.Item[flowID, *largeRequest]
	timer             *eventloop.Timer
	restartCount      int
	receiveTime       time.Duration
	isFromProxy       bool
	// isUploading is true while cost is part of pendingLimiter.uploadBytes[upload].
	isUploading bool
	upload      uploadKey
	// charge covers the start of the request, and from the admission all of it. It is held until the call
	// takes it over, or the stream closes.
	charge charge
}

// newAdmitFunction returns a grpcserver.Method.AdmitMessage.
func (h *handler) newAdmitFunction(path string, findKey func(prefix []byte) []byte) func(*grpcserver.Stream, []byte, int) {
	return func(stream *grpcserver.Stream, prefix []byte, size int) {
		origin := callOrigin{kindLarge, path, convertKey(findKey(prefix)), stream.GetConnectionID()}
		r := &largeRequest{frontend: h.frontend, stream: stream, key: origin.key, flow: h.frontend.findFlow(&origin), cost: getRequestCost(size), receiveTime: h.getBatchTime()}
		origin.kind, r.isFromProxy = kindAwaitingMemory, stream.IsFromProxy()
		r.waitingFlow, r.upload = h.frontend.findFlow(&origin), uploadKey{r.flow.pool, origin.connection}
		stream.State, stream.OnClose = r, func() { h.runOnLoop(r.close) }
		h.runOnLoop(r.start)
	}
}

func (r *largeRequest) start() {
	f := r.frontend
	r.charge = f.pending.tryAcquire(r.waitingFlow, r.key, getRequestCost(grpcserver.MaxSmallMessageSize))
	if r.charge.cost == 0 {
		r.refuse()
		return
	}
	r.item = f.pending.waiting.Push(r.flow, r.cost, r)
	r.timer = f.dependencies.Loop.RunAfter(admissionTimeout, r.handleTimeout)
	f.pending.scheduleDispatch()
}

func (r *largeRequest) handleTimeout() {
	f := r.frontend
	if r.restartCount == maxTimeoutRestarts || !f.pending.hasHeadroom(r.flow, r.cost) {
		r.refuse()
		return
	}
	r.restartCount++
	r.timer = f.dependencies.Loop.RunAfter(admissionTimeout, r.handleTimeout)
	f.pending.scheduleDispatch()
}

func (r *largeRequest) refuse() {
	r.close()
	r.frontend.rejectedCount.Add(1)
	r.stream.Finish(nil, rpctypes.ErrGRPCRequestTooManyRequests)
	r.frontend.scheduleFlush()
}

func (r *largeRequest) close() {
	r.timer.Stop()
	r.frontend.pending.waiting.Remove(r.item)
	r.frontend.pending.release(&r.charge)
	r.finishUpload()
}

func (r *largeRequest) finishUpload() {
	l := &r.frontend.pending
	if r.isUploading {
		r.isUploading = false
		flowcontrol.AddUsage(l.uploadBytes, r.upload, -r.cost)
	}
	l.scheduleDispatch()
}

func (l *pendingLimiter) getMaxUploadBytes(isIdleFlow bool) int64 {
	size := l.root.GetLimit() / uploadDivisor
	if isIdleFlow {
		size *= 2
	}
	return max(size, min(minUploadBytes, l.root.GetLimit()/minUploadDivisor))
}

func (f *Frontend) admitLargeRequests() {
	l := &f.pending
	for {
		hasStarvedFlow := false
		item := l.waiting.FindFirst(func(r *largeRequest) bool {
			isIdleFlow := l.isIdle(r.flow.flow)
			// A proxy also sends the requests that wait, so the limit would save no memory.
			canUpload := r.isFromProxy || l.uploadBytes[r.upload] <= l.getMaxUploadBytes(isIdleFlow)
			// A client gains nothing if the uploads that it waits for end.
			hasStarvedFlow = hasStarvedFlow || isIdleFlow && canUpload
			return canUpload && l.hasHeadroom(r.flow, r.cost)
		})
		if item == nil {
			l.hasStarvedFlow.Store(hasStarvedFlow)
			return
		}
		r := l.waiting.Serve(item)
		r.timer.Stop()
		l.release(&r.charge)
		r.charge, r.isUploading = l.acquire(charge{flow: r.flow, cost: r.cost}), true
		flowcontrol.AddUsage(l.uploadBytes, r.upload, r.cost)
		r.stream.ResumeInput()
		f.scheduleFlush()
	}
}
