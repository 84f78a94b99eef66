package frontend

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

const (
	// callOverheadBytes approximates the memory of an unanswered call, apart from its request.
	callOverheadBytes = 4 << 10
	// A pool may hold poolShare of the memory that the other pools leave, so any number of dead shards
	// leaves the others usable. Each level within a pool may hold flowShare of what its siblings leave.
	poolShare = 0.25
	flowShare = 0.875
	// A flow is light while it holds less than 1/lightFlowDivisor of the free memory.
	lightFlowDivisor = 64
	// Calls are attributed to no pool while those without one hold less than 1/unattributedDivisor of the
	// limit. That spares a gateway without a backlog the map operations.
	unattributedDivisor = 32
)

func getRequestCost(size int) int64 { return int64(callOverheadBytes + size) }

// callKind separates the calls to one shard by their cost.
type callKind uint8

const (
	kindRead callKind = iota
	kindWrite
	kindList
	// kindLarge is any call whose request is above grpcserver.MaxSmallMessageSize.
	kindLarge
	// kindAwaitingMemory holds the start of such a request until its admission.
	kindAwaitingMemory
)

// poolID names the calls of one kind to one shard. shard is zero for calls that need none.
type poolID struct {
	shard domain.ShardID
	kind  callKind
	// isUnrouted marks a call that needs a shard but arrived before the routing table. It may wait
	// for a dead shard, so it must not share the pool of health checks.
	isUnrouted bool
}

// flowID is the finest origin of a call that the gateway can see. An API server sends the calls of all
// its users for one type on one connection, so the namespace stands for the user.
type flowID struct {
	pool poolID
	// group is the type of the call's key. For a call that needs no shard, it is the key or the method.
	group      string
	connection uint64
	namespace  string
}

// pendingLimiter bounds the memory of unanswered calls, in a tree with a level for each field of flowID.
// A call counts until the gateway has answered it, also if its client has cancelled it.
type pendingLimiter struct {
	// shared is the parent of root.
	shared            *flowcontrol.Budget
	root              flowcontrol.KeyedBudget[flowID]
	unattributedBytes int64
	// waiting holds the large requests that are still at their clients.
	waiting          flowcontrol.FairQueue[flowID, *largeRequest]
	scheduleDispatch func()
}

// charge is memory that a call holds. The zero value holds none.
type charge struct {
	budget *flowcontrol.KeyedBudget[flowID]
	cost   int64
}

// hasBacklog reports whether the next call must be attributed to its flow.
func (l *pendingLimiter) hasBacklog() bool {
	return l.unattributedBytes >= l.root.GetLimit()/unattributedDivisor
}

func (l *pendingLimiter) acquireUnattributed(cost int64) charge {
	l.unattributedBytes += cost
	l.root.Add(cost)
	return charge{&l.root, cost}
}

// tryAcquire returns the zero value if cost exceeds the share of flow.
func (l *pendingLimiter) tryAcquire(flow *flowID, cost int64) charge {
	if !l.hasBacklog() {
		return l.acquireUnattributed(cost)
	}
	if !l.hasHeadroom(flow, cost) {
		return charge{}
	}
	return l.acquire(flow, cost)
}

// getBudgets obliges the caller to call leaf.Release.
func (l *pendingLimiter) getBudgets(flow *flowID) (pool, leaf *flowcontrol.KeyedBudget[flowID]) {
	pool = l.root.GetChild(flowID{pool: flow.pool}, poolShare)
	return pool, pool.GetChild(flowID{group: flow.group}, flowShare).GetChild(flowID{connection: flow.connection}, flowShare).
		GetChild(flowID{namespace: flow.namespace}, flowShare)
}

// hasHeadroom is true for the first call of a pool, so that a waiting request always awaits a release. A light
// flow may exceed its shares: they leave nothing while a flood is above its own.
func (l *pendingLimiter) hasHeadroom(flow *flowID, cost int64) bool {
	pool, leaf := l.getBudgets(flow)
	defer leaf.Release(0)
	freeBytes := min(l.shared.GetHeadroom(), l.root.GetLimit()-l.root.GetUsed())
	isLight := leaf.GetUsed()+cost <= freeBytes/lightFlowDivisor
	return pool.GetUsed() == 0 || cost <= leaf.GetHeadroom() || (isLight && pool.GetUsed() < freeBytes)
}

func (l *pendingLimiter) acquire(flow *flowID, cost int64) charge {
	_, leaf := l.getBudgets(flow)
	leaf.Add(cost)
	return charge{leaf, cost}
}

// release ends held and sets it to zero.
func (l *pendingLimiter) release(held *charge) {
	if held.budget == nil {
		return
	}
	if held.budget == &l.root {
		l.unattributedBytes -= held.cost
	}
	held.budget.Release(held.cost)
	if held.cost > getRequestCost(grpcserver.MaxSmallMessageSize) {
		l.scheduleDispatch()
	}
	*held = charge{}
}
