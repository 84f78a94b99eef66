package frontend

import (
	"cmp"
	"hash/maphash"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

var (
	overloadRefusal = grpcserver.NewRefusal(rpctypes.ErrGRPCRequestTooManyRequests)
	flowSeed        = maphash.MakeSeed()
)

// callOrigin determines the flow of a call. An empty key means no shard.
type callOrigin struct {
	kind        callKind
	method, key string
	connection  uint64
}

// findFlow is safe on any goroutine.
func (f *Frontend) findFlow(origin *callOrigin) flowID {
	// A call that arrives before the routing table may wait for a dead shard, so it must not share the
	// pool of health checks.
	const noShard, unknownShard = 0, 1 << 40
	routing, layout := f.getState().Routing, f.getLayout()
	scope := layout.ParseScope(origin.key)
	shard, name := uint64(unknownShard), cmp.Or(scope.Namespace, scope.Type)
	if name == "" && (origin.key == "" || layout.IsProbeKey(origin.key)) {
		shard, name = noShard, cmp.Or(origin.key, origin.method)
	} else if len(routing) > 0 {
		shard = uint64(routing.FindRoute(origin.key).Shard)
	}
	pool := shard<<8 | uint64(origin.kind)
	group := maphash.Comparable(flowSeed, [...]uint64{pool, origin.connection, maphash.String(flowSeed, scope.Type)})
	return flowID{pool: pool, group: group, flow: maphash.Comparable(flowSeed, [...]uint64{group, maphash.String(flowSeed, name)}), connection: origin.connection}
}

// admitEarly admits a point call on the worker while the gateway has a backlog, so that a refused one is
// not compressed, and does not reach the loop. Otherwise it leaves the decision to
// call.tryAdmit. It refuses the excess of an overloaded shard too. If it returns false, it has answered the call.
func (h *handler) admitEarly(stream *grpcserver.Stream, kind callKind, method string, key, message []byte) bool {
	f := h.frontend
	now := h.getBatchTime()
	if stream.State != nil || len(key) == 0 || h.actionBytes < h.unattributedHeadroom && f.refusedFlows.isEmpty(now) {
		return true
	}
	origin := callOrigin{kind, method, h.keys.copyKey(key), stream.GetConnectionID()}
	flow, cost := f.findFlow(&origin), getRequestCost(len(message))
	h.actionBytes -= cost
	if f.refusedFlows.isEmpty(now) || !f.refusedFlows.isRefused(hashShardFlow(flow, f.getLayout().ParseScope(origin.key)), now) {
		if h.earlyCharge = f.pending.tryAcquire(flow, origin.key, cost); h.earlyCharge.cost > 0 {
			return true
		}
	}
	stream.Refuse(overloadRefusal)
	h.refusalCounts[callLabels{method, f.getLayout().GetTypeName(origin.key)}]++
	return false
}

// callLabels are arguments of Options.ObserveCall.
type callLabels struct{ method, typeName string }

func (h *handler) reportRefusals() {
	counts, observeCall := h.refusalCounts, h.frontend.options.ObserveCall
	if len(counts) == 0 {
		return
	}
	h.refusalCounts = make(map[callLabels]int, len(counts))
	h.runOnLoop(func() {
		for labels, count := range counts {
			for range count {
				observeCall(labels.method, labels.typeName, codes.ResourceExhausted, 0)
			}
		}
	})
}
