package gateway

import (
	"container/list"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// scanClass selects the concurrency slots of a scan, and its weight in their queue.
type scanClass uint8

const (
	// classSmall is a count, or a read of a few keys.
	classSmall scanClass = iota
	// classShort reads a list that ends with one short response.
	classShort
	// classRunning continues a response that has started.
	classRunning
	// classContinuation starts a later page of a list, or its only page.
	classContinuation
	// classNew starts a list.
	classNew
	// classReadAhead is a segment. It never queues.
	classReadAhead
	classCount
)

// slotKind names a set of concurrency slots.
type slotKind uint8

const (
	slotSmall slotKind = iota
	slotFullSize
	// slotLong replaces slotFullSize for the lists with priority.
	slotLong
	slotReadAhead
	slotKindCount
)

// classProperties gives lists under way the lower costs, because a list is of no use until it has ended.
var classProperties = [classCount]struct {
	slot slotKind
	cost int64
}{
	classSmall: {slotSmall, 1}, classReadAhead: {slotReadAhead, 1}, classShort: {slotFullSize, 1},
	classRunning: {slotFullSize, 4}, classContinuation: {slotFullSize, 16}, classNew: {slotFullSize, 64},
}

const (
	// smallScanFactor is the most slots of slotSmall for each of slotFullSize.
	smallScanFactor = 8
	// readAheadFactor is the same for slotReadAhead.
	readAheadFactor = 3
	// maxKeyValueBytes bounds one key with its value, by which a page can exceed its reservation.
	maxKeyValueBytes = 2 << 20
	// slowScanTimeout is when a scan stops counting toward the gateway's concurrency. It keeps its
	// shard's slot, so a dead shard holds a bounded amount and delays no other shard.
	slowScanTimeout = 250 * time.Millisecond
	// unresponsiveTimeout is how long a shard with slow scans may send no reply. It outlasts a
	// usual failover.
	unresponsiveTimeout = time.Second
	// taskBytes is about the stack of a task. The extra tasks of all lists may take 1/taskMemoryDivisor of the list memory again.
	taskBytes, taskMemoryDivisor = 16 << 10, 8
	reclaimInterval              = 100 * time.Millisecond
)

// admission decides when each scan runs. A scan waits in a fair queue until the gateway and its shard
// have a slot and its account has memory. It holds none of these while it waits.
type admission struct {
	loop    *eventloop.Loop
	options Options
	client  ShardClient

	queues   [slotKindCount]flowcontrol.FairQueue[flowKey, *permit]
	nextSlot slotKind
	// slots counts the scans that run and are not slow.
	slots  [slotKindCount]int
	shards map[domain.ShardID]*shardLoad
	memory *listMemory
	// holders has the *account values that hold memory.
	holders list.List
	// extraTaskCount is the number of tasks that count the parts of lists, besides one for each list.
	extraTaskCount int

	scheduleDispatch func()
	reclaimTimer     *eventloop.Timer
	statistics       Statistics
}

// flowKey groups the scans that share one turn.
type flowKey struct {
	class  scanClass
	client ClientID
	// namespace stands for the user, since an API server shares one connection among all.
	namespace string
	shard     domain.ShardID
	// memory is nil for counts, which therefore never wait behind a page that lacks memory.
	memory *quota
	// isCountOnly keeps a client's count polls from queuing behind its own relists.
	isCountOnly bool
	// isGrowing separates the responses that may overdraw the quota.
	isGrowing bool
}

// shardLoad describes the gateway's scans on one shard.
type shardLoad struct {
	// slots counts all scans that run, and slowCount those that have passed slowScanTimeout.
	slots     [slotKindCount]int
	slowCount int
	// lastReplyTime is when a scan last succeeded.
	lastReplyTime time.Duration
	// permits has a *permit for each scan that waits or runs.
	permits           list.List
	getOutageDuration func() time.Duration
}

func (s *shardLoad) isUnresponsive(now time.Duration) bool {
	return s.slowCount > 0 && now-s.lastReplyTime >= unresponsiveTimeout || s.getOutageDuration() >= unresponsiveTimeout
}

func newAdmission(loop *eventloop.Loop, options Options, client ShardClient) *admission {
	a := &admission{loop: loop, options: options, client: client, shards: map[domain.ShardID]*shardLoad{}, memory: newListMemory(options.ListMemoryBytes)}
	a.scheduleDispatch = loop.NewTrigger(a.dispatch)
	return a
}

func (a *admission) getStatistics() Statistics {
	statistics := a.statistics
	statistics.ListBytes = a.memory.root.GetUsed()
	for slot := range a.queues {
		statistics.QueuedScans += a.queues[slot].GetLength()
	}
	return statistics
}

// getMaxBufferedBytes returns the size above which a response is measured and then sent in parts.
func (a *admission) getMaxBufferedBytes() int64 {
	return int64(float64(a.options.ListMemoryBytes) * a.loop.Tuning.Lists.BufferedResponseShare)
}

// getReservation returns the most decoded bytes of one page. A page has at least one key.
func (a *admission) getReservation(class scanClass) int64 {
	fullSize := min(a.loop.Tuning.Lists.MaxPageBytes, a.options.ListMemoryBytes/48)
	if class == classSmall {
		return fullSize / smallScanFactor
	}
	return fullSize
}

func (a *admission) getSlotLimit(slot slotKind) int {
	limit := a.options.ScanConcurrency
	if slot == slotSmall {
		return max(min(limit*smallScanFactor, int(a.options.ListMemoryBytes/maxKeyValueBytes)), limit)
	}
	if slot == slotReadAhead {
		return limit * readAheadFactor
	}
	return limit
}

func (a *admission) hasGatewaySlot(slot slotKind) bool { return a.slots[slot] < a.getSlotLimit(slot) }

func (a *admission) hasShardSlot(slot slotKind, shard *shardLoad) bool {
	limit := a.getSlotLimit(slot)
	if slot != slotReadAhead && slot != slotLong {
		limit = max(limit/2, 1)
	}
	return shard.slots[slot] < limit
}

func (a *admission) getShardLoad(shard domain.ShardID) *shardLoad {
	if a.shards[shard] == nil {
		a.shards[shard] = &shardLoad{getOutageDuration: func() time.Duration { return a.client.GetOutageDuration(shard) }}
	}
	return a.shards[shard]
}

func (a *admission) isUnresponsive(shard domain.ShardID) bool {
	return a.getShardLoad(shard).isUnresponsive(a.loop.GetTime())
}

// dispatch lets the queues take turns, since they compete for memory.
func (a *admission) dispatch() {
	for idleCount := slotKind(0); idleCount < slotKindCount; a.nextSlot = (a.nextSlot + 1) % slotKindCount {
		idleCount++
		if a.tryStartScan(a.nextSlot) {
			idleCount = 0
		}
	}
}

func (a *admission) tryStartScan(slot slotKind) bool {
	if !a.hasGatewaySlot(slot) {
		return false
	}
	queue := &a.queues[slot]
	item := queue.FindFirst((*permit).canStart)
	if item == nil {
		return false
	}
	if memory := item.Value.key.memory; memory != nil && memory.isStalled {
		// The older lists of a client that has stopped reading are probably abandoned too.
		item = item.GetNewestOfFlow()
	}
	queue.Serve(item).start()
	return true
}

// reportShortage records that a scan waits for the memory of owner.
func (a *admission) reportShortage(owner *quota) {
	a.memory.recordShortage(owner)
	if !a.reclaimTimer.IsPending() {
		a.reclaimTimer = a.loop.RunAfter(reclaimInterval, a.reclaimMemory)
	}
}

// reclaimMemory runs periodically while a scan waits for memory. Of the lists that hold that memory, it
// aborts those whose clients do not read. It restarts those that cannot finish their response, so no
// two lists wait for each other.
func (a *admission) reclaimMemory() {
	now := a.loop.GetTime()
	var holders []*account
	for element := a.holders.Front(); element != nil; element = element.Next() {
		if c := element.Value.(*account); c.list.isSpeculative() || a.memory.isContended(c.memory) || c.awaitsUnresponsiveShard(now) {
			holders = append(holders, c)
		}
	}
	a.memory.clearShortages()
	for _, c := range holders {
		for _, p := range c.permits {
			if p.shard.isUnresponsive(now) {
				p.releaseReservation()
			}
		}
		if c.releaseReadAhead != nil {
			c.releaseReadAhead()
		}
		switch {
		case c.isClientStalled(now):
			a.statistics.AbortedLists++
			c.list.abort()
			c.memory.isStalled = true
		case c.isGrowthStalled(now):
			c.list.isSentInParts = true
			c.list.restart()
		case c.isShardStalled(now) || c.list.isSpeculative():
			c.list.restart()
		}
	}
	a.scheduleDispatch()
}
