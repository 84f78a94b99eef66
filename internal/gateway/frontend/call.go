package frontend

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// call is the state that all calls but watches share. A worker creates it; its methods belong to
// the loop.
type call struct {
	frontend  *Frontend
	stream    *grpcserver.Stream
	responder grpcserver.Responder
	origin    callOrigin
	typeName  string
	cost      int64
	// large is set if the request has been admitted before it was received.
	large     *largeRequest
	charge    charge
	startTime time.Duration
	trace     callTrace
}

// getLayout is safe on any goroutine.
func (f *Frontend) getLayout() keyspace.Layout {
	return keyspace.Layout{Prefix: cmp.Or(f.getState().KeyPrefix, f.options.KeyPrefix)}
}

func (h *handler) newCall(stream *grpcserver.Stream, kind callKind, method, key string, message []byte) call {
	c := call{
		frontend: h.frontend, stream: stream, responder: stream.GetResponder(), cost: getRequestCost(len(message)),
		origin: callOrigin{kind, method, key, stream.GetConnectionID()}, typeName: h.frontend.getLayout().GetTypeName(key),
	}
	c.trace.key, c.trace.counts.Bytes, c.trace.receiveTime = key, float64(len(message)), h.getBatchTime()
	c.trace.clientName = stream.GetClient().Name
	c.charge, h.earlyCharge = h.earlyCharge, charge{}
	c.large, _ = stream.State.(*largeRequest)
	if c.large != nil {
		c.trace.receiveTime = c.large.receiveTime
	}
	return c
}

// tryAdmit either refuses the call or obliges the caller to release it.
func (c *call) tryAdmit() bool {
	f := c.frontend
	c.startTime, c.trace.queueDelay = f.dependencies.Loop.GetTime(), f.diagnostics.batchRunTime-c.trace.receiveTime
	switch {
	case c.large != nil:
		c.large.finishUpload()
		c.charge, c.large.charge = c.large.charge, charge{}
	case c.charge.cost > 0: // The worker has admitted it.
	case f.pending.getUnattributedHeadroom() <= 0:
		c.charge = f.pending.tryAcquire(f.findFlow(&c.origin), c.origin.key, c.cost)
	default:
		c.charge = f.pending.acquire(charge{cost: c.cost})
	}
	if c.charge.cost > 0 {
		return true
	}
	c.finish(nil, &overloadRefusal)
	return false
}

// release ends the accounting of the call, whose status is err.
func (c *call) release(err error) {
	f := c.frontend
	f.pending.release(&c.charge)
	now := f.dependencies.Loop.GetTime()
	c.finishTrace(now, err)
	f.options.ObserveCall(c.origin.method, c.typeName, status.Code(err), now-c.startTime)
}

// finish answers the call with either response or err, and releases it. A worker may reuse a readCall or a
// writeCall at once, so the caller must not use it afterwards.
func (c *call) finish(response grpcserver.Message, err error) {
	f := c.frontend
	if err != nil && errors.Is(err, gateway.ErrOverloaded) {
		f.refusedFlows.recordRefusal(hashShardFlow(f.findFlow(&c.origin), f.getLayout().ParseScope(c.origin.key)), f.diagnostics.batchRunTime)
	}
	err = convertError(err)
	c.release(err)
	c.responder.Finish(response, err)
	f.scheduleFlush()
}
