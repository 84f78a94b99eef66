package frontend

import (
	"cmp"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// call is the state that all calls but watches share. A worker creates it; its methods belong to
// the loop.
type call struct {
	frontend *Frontend
	stream   *grpcserver.Stream
	method   string
	typeName string
	flow     flowID
	cost     int64
	// large is set if the request has been admitted before it was received.
	large     *largeRequest
	charge    charge
	startTime time.Duration
	trace     callTrace
}

// classifyCall returns the flow of a call and the type of its key. An empty key means no shard. It is safe
// on any goroutine.
func (f *Frontend) classifyCall(stream *grpcserver.Stream, kind callKind, method, key string) (flow flowID, typeName string) {
	flow = flowID{pool: poolID{kind: kind}, group: cmp.Or(key, method), connection: stream.GetConnectionID()}
	state := f.getState()
	layout := keyspace.Layout{Prefix: cmp.Or(state.KeyPrefix, f.options.KeyPrefix)}
	switch {
	case key == "" || layout.IsProbeKey(key):
		return flow, ""
	case len(state.Routing) == 0:
		flow.pool.isUnrouted = true
	default:
		flow.pool.shard = state.Routing.FindRoute(key).Shard
	}
	flow.group, flow.namespace = layout.GetTypeName(key), layout.ParseScope(key).Namespace
	return flow, flow.group
}

func (h *handler) newCall(stream *grpcserver.Stream, kind callKind, method, key string, message []byte) call {
	c := call{frontend: h.frontend, stream: stream, method: method, cost: getRequestCost(len(message))}
	c.flow, c.typeName = h.frontend.classifyCall(stream, kind, method, key)
	c.trace.key, c.trace.counts.Bytes, c.trace.receiveTime = key, float64(len(message)), h.getBatchTime()
	c.trace.clientName = stream.GetClient().Name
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
	if c.large != nil {
		c.charge, c.large.charge = c.large.charge, charge{}
	} else {
		c.charge = f.pending.tryAcquire(&c.flow, c.cost)
	}
	if c.charge.budget != nil {
		return true
	}
	c.finish(nil, rpctypes.ErrGRPCRequestTooManyRequests)
	return false
}

// release ends the accounting of the call, whose status is err.
func (c *call) release(err error) {
	f := c.frontend
	f.pending.release(&c.charge)
	now := f.dependencies.Loop.GetTime()
	c.finishTrace(now, err)
	if f.options.ObserveCall != nil {
		f.options.ObserveCall(c.method, c.typeName, status.Code(err), now-c.startTime)
	}
}

// finish answers the call with either response or err, and releases it.
func (c *call) finish(response grpcserver.Message, err error) {
	err = convertError(err)
	c.stream.Finish(response, err)
	c.frontend.scheduleFlush()
	c.release(err)
}
