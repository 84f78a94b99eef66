package frontend

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/grpcserver"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// callOverheadBytes approximates the memory of an unanswered call, apart from its request.
	callOverheadBytes = 4 << 10
	// reservedPoolBytes is what a pool may hold even when the total is at its limit, so that any
	// number of dead shards leaves the others usable.
	reservedPoolBytes = 4 << 20
)

func getRequestCost(message []byte) int { return callOverheadBytes + len(message) }

// poolID names an allowance for unanswered calls. Calls that need no shard use the zero value.
type poolID struct {
	shard  wire.ShardID
	isList bool
	// isUnrouted marks a call that needs a shard but arrived before the routing table. It may wait
	// for a dead shard, so it must not share the allowance of health checks.
	isUnrouted bool
}

// pendingLimiter bounds the memory of unanswered calls. A call counts until the gateway has
// answered it, also if its client has cancelled it.
type pendingLimiter struct {
	maxPoolBytes, maxTotalBytes int
	// totalBytes is the sum of poolBytes.
	totalBytes int
	poolBytes  map[poolID]int
}

func (l *pendingLimiter) tryAcquire(pool poolID, cost int) bool {
	usedBytes := l.poolBytes[pool]
	if usedBytes >= l.maxPoolBytes || (usedBytes >= reservedPoolBytes && l.totalBytes >= l.maxTotalBytes) {
		return false
	}
	l.poolBytes[pool] = usedBytes + cost
	l.totalBytes += cost
	return true
}

func (l *pendingLimiter) release(pool poolID, cost int) {
	l.poolBytes[pool] -= cost
	l.totalBytes -= cost
}

// call is the state that all calls but watches share. A worker creates it; its methods belong to
// the loop.
type call struct {
	frontend  *Frontend
	stream    *grpcserver.Stream
	method    string
	typeName  string
	pool      poolID
	cost      int
	startTime time.Duration
}

// newCall returns a call that is charged to the shard of key. An empty key means no shard.
func (h *handler) newCall(stream *grpcserver.Stream, method, key string, message []byte) call {
	c := call{frontend: h.frontend, stream: stream, method: method, cost: getRequestCost(message)}
	switch state := h.frontend.getState(); {
	case key == "":
	case len(state.Routing) == 0:
		c.pool.isUnrouted = !keyspace.Layout{Prefix: h.frontend.options.KeyPrefix}.IsProbeKey(key)
	case !state.GetLayout().IsProbeKey(key):
		c.pool.shard, c.typeName = state.Routing.FindRoute(key).Shard, state.GetLayout().GetTypeName(key)
	}
	return c
}

// tryAdmit either refuses the call or obliges the caller to release it.
func (c *call) tryAdmit() bool {
	f := c.frontend
	if f.options.ObserveCall != nil {
		c.startTime = f.dependencies.Loop.GetTime()
	}
	if f.pending.tryAcquire(c.pool, c.cost) {
		return true
	}
	c.cost = 0
	c.finish(nil, rpctypes.ErrGRPCRequestTooManyRequests)
	return false
}

// release ends the accounting of the call, whose status is err.
func (c *call) release(err error) {
	f := c.frontend
	f.pending.release(c.pool, c.cost)
	if f.options.ObserveCall != nil {
		f.options.ObserveCall(c.method, c.typeName, status.Code(err), f.dependencies.Loop.GetTime()-c.startTime)
	}
}

// finish answers the call with either response or err, and releases it.
func (c *call) finish(response grpcserver.Message, err error) {
	err = convertError(err)
	c.stream.Finish(response, err)
	c.frontend.scheduleFlush()
	c.release(err)
}
