package frontend

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

const (
	// callOverheadBytes approximates the memory of an unanswered call, apart from its request.
	callOverheadBytes = 4 << 10
	// A pool may hold poolShare of the memory that the other pools leave, so any number of dead shards
	// leaves the others usable. A flow may hold flowShare of what the others leave of that.
	poolShare = 0.25
	flowShare = 2.0 / 3
	// A flow is light while it holds less than 1/lightFlowDivisor of the amount by which the free memory exceeds its pool.
	lightFlowDivisor = 64
	// A group is light by the same rule, with its pool weighted by lightGroupPoolWeight, while it also holds at most
	// 1/lightGroupDivisor of the mean of that pool's groups.
	lightGroupPoolWeight = 0.75
	lightGroupDivisor    = 4
	// A key is light while it holds at most 1/lightKeyDivisor of the headroom of its flow.
	lightKeyDivisor = 4
	// Calls are attributed to no pool while those without one hold less than 1/unattributedDivisor of the
	// limit. That spares a gateway without a backlog the map operations.
	unattributedDivisor = 32
	// Beyond all quotas, a connection may have one call of up to maxReservedCost. No share can leave that much to each of
	// thousands of connections. The reserve is additional to Options.Memory, so that it takes nothing from other pools.
	maxReservedCost = 2 * callOverheadBytes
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

// flowID is the finest origin of a call that the gateway can see. Its fields are hashes. The zero value
// stands for all unattributed calls.
type flowID struct {
	// pool identifies the calls of one kind to one shard.
	pool uint64
	// group identifies the connection and the type too.
	group uint64
	// flow identifies the group and the namespace. An API server sends the calls of all its
	// users for one type on one connection, so the namespace stands for the user.
	flow uint64
	// connection is an ID, not a hash.
	connection uint64
}

// pendingLimiter bounds the memory of unanswered calls. A call counts until the gateway has answered it,
// also if its client has cancelled it.
type pendingLimiter struct {
	// shared is the parent of root.
	shared, root    *flowcontrol.Budget
	attributedBytes atomic.Int64
	// hasStarvedFlow is true if the last dispatch has left a request in waiting whose flow holds nothing,
	// and which does not wait for the uploads of its own client.
	hasStarvedFlow atomic.Bool

	// mutex guards usedBytes, which has the positive usage of each field of a flowID and of each charge.key, and
	// groupCounts, which has the number of each pool's groups in usedBytes.
	mutex       sync.Mutex
	usedBytes   map[uint64]int64
	groupCounts map[uint64]int64
	// reservedBytes, also under mutex, has the cost of each connection's reserved call. A call can outlast its
	// connection, so maxReservedCount bounds their number.
	reservedBytes    map[uint64]int64
	maxReservedCount int

	// The remaining fields belong to the loop. waiting holds the large requests that are still at their clients.
	waiting          flowcontrol.FairQueue[flowID, *largeRequest]
	scheduleDispatch func()
	// uploadBytes is the cost of the admitted requests that have not arrived yet.
	uploadBytes map[uploadKey]int64
}

// charge is memory that a call holds. The zero value holds none.
type charge struct {
	flow flowID
	// key is the hash of the call's flow and key, or 0 if the call does not count for its key.
	key  uint64
	cost int64
	// isReserved marks the reserved call of flow.connection.
	isReserved bool
}

// getUnattributedHeadroom returns the cost of the further calls that need no flow.
func (l *pendingLimiter) getUnattributedHeadroom() int64 {
	return l.root.GetLimit()/unattributedDivisor - l.root.GetUsed() + l.attributedBytes.Load()
}

// tryAcquire returns the zero value if cost exceeds the share of flow and the reserve of its connection. The calls whose key already has one in
// flow form a second flow, so that a flood of few keys leaves memory for the other keys. While that flow is full,
// the calls of a light key stay in flow. It is safe on any goroutine.
func (l *pendingLimiter) tryAcquire(flow flowID, key string, cost int64) charge {
	if l.getUnattributedHeadroom() > 0 {
		return l.acquire(charge{cost: cost})
	}
	keyHash := flow.flow ^ maphash.String(flowSeed, key)
	requiredBytes := cost
	if keyBytes := l.getUsedBytes(keyHash); keyBytes > 0 {
		if repeated := (flowID{pool: flow.pool, group: flow.group, flow: ^flow.flow}); l.hasHeadroom(repeated, cost) {
			return l.acquire(charge{flow: repeated, key: keyHash, cost: cost})
		}
		requiredBytes = lightKeyDivisor * (keyBytes + cost)
	}
	if !l.hasHeadroom(flow, requiredBytes) && !l.isLightGroup(flow, cost) {
		return l.tryAcquireReserve(flow, cost)
	}
	return l.acquire(charge{flow: flow, key: keyHash, cost: cost})
}

func (l *pendingLimiter) tryAcquireReserve(flow flowID, cost int64) charge {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cost > maxReservedCost || l.reservedBytes[flow.connection] > 0 || len(l.reservedBytes) >= l.maxReservedCount {
		return charge{}
	}
	l.reservedBytes[flow.connection] = cost
	return charge{flow: flow, cost: cost, isReserved: true}
}

// hasHeadroom is true for the first call of a pool, so that a waiting request always awaits a release. A light
// flow may exceed its shares: they leave nothing while a flood is above its own.
func (l *pendingLimiter) hasHeadroom(flow flowID, cost int64) bool {
	l.mutex.Lock()
	poolBytes, flowBytes := l.usedBytes[flow.pool], l.usedBytes[flow.flow]
	l.mutex.Unlock()
	poolHeadroom := poolShare*float64(poolBytes+l.root.GetHeadroom()) - float64(poolBytes)
	return poolBytes == 0 || flowBytes+cost <= max(int64(flowShare*(float64(flowBytes)+poolHeadroom)), (l.getFreeBytes()-poolBytes)/lightFlowDivisor)
}

// isLightGroup reports whether the group of flow stays light with cost. Such a group is admitted even if the light
// flows of other groups have filled its pool.
func (l *pendingLimiter) isLightGroup(flow flowID, cost int64) bool {
	l.mutex.Lock()
	poolBytes, groupBytes, groupCount := l.usedBytes[flow.pool], l.usedBytes[flow.group]+cost, l.groupCounts[flow.pool]
	l.mutex.Unlock()
	return groupBytes*groupCount <= poolBytes/lightGroupDivisor &&
		groupBytes <= (l.getFreeBytes()-int64(lightGroupPoolWeight*float64(poolBytes)))/lightFlowDivisor
}

func (l *pendingLimiter) getFreeBytes() int64 {
	return min(l.shared.GetHeadroom(), l.root.GetLimit()-l.root.GetUsed())
}

// isIdle reports whether usedBytes has no entry for hash.
func (l *pendingLimiter) isIdle(hash uint64) bool { return l.getUsedBytes(hash) == 0 }

func (l *pendingLimiter) getUsedBytes(hash uint64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.usedBytes[hash]
}

func (l *pendingLimiter) acquire(held charge) charge {
	l.addUsage(held, held.cost)
	return held
}

func (l *pendingLimiter) addUsage(held charge, cost int64) {
	if held.isReserved {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		flowcontrol.AddUsage(l.reservedBytes, held.flow.connection, cost)
		return
	}
	if l.root.Add(cost); held.flow == (flowID{}) {
		return
	}
	l.attributedBytes.Add(cost)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flowcontrol.AddUsage(l.usedBytes, held.flow.pool, cost)
	flowcontrol.AddUsage(l.usedBytes, held.flow.flow, cost)
	switch flowcontrol.AddUsage(l.usedBytes, held.flow.group, cost); l.usedBytes[held.flow.group] {
	case cost:
		flowcontrol.AddUsage(l.groupCounts, held.flow.pool, 1)
	case 0:
		flowcontrol.AddUsage(l.groupCounts, held.flow.pool, -1)
	}
	if held.key != 0 {
		flowcontrol.AddUsage(l.usedBytes, held.key, cost)
	}
}

// release ends held and sets it to zero. It belongs to the loop.
func (l *pendingLimiter) release(held *charge) {
	if held.cost == 0 {
		return
	}
	l.addUsage(*held, -held.cost)
	if held.cost > getRequestCost(grpcserver.MaxSmallMessageSize) {
		l.scheduleDispatch()
	}
	*held = charge{}
}
