package gateway

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// scanClass is the priority of a scan. Lower values go first.
type scanClass uint8

const (
	// classSmall is a count, or a read of a few keys. It has concurrency slots of its own.
	classSmall scanClass = iota
	// classRunning continues a response that has started.
	classRunning
	// classContinuation starts a later page of a list, or its only page.
	classContinuation
	// classNew starts a list.
	classNew
	// classReadAhead is a segment. It has concurrency slots of its own, and never queues.
	classReadAhead
	classCount
)

const (
	// smallScanFactor is the number of classSmall slots for each full-size slot.
	smallScanFactor = 8
	// slowScanTimeout is when a scan stops counting toward the gateway's concurrency. It keeps its
	// shard's slot, so a dead shard holds a bounded amount and delays no other shard.
	slowScanTimeout = 250 * time.Millisecond
	// unresponsiveTimeout is how long a shard with slow scans may send no reply. It outlasts a
	// usual failover.
	unresponsiveTimeout = time.Second
	reclaimInterval     = 100 * time.Millisecond
	// newListInterval is how often a classNew scan goes ahead of lists under way, so that a few
	// long lists cannot starve all others.
	newListInterval = 100 * time.Millisecond
)

// admission decides when each scan runs, and bounds the memory of lists.
//
// Half of the memory is shared. A scan reserves its page before it is sent, and is admitted only
// while the shared use stays under a limit for its class, so the classes that finish lists always
// have room that new lists cannot take. Responses that grow page by page could still fill the
// shared half and wait for each other. Therefore one of them at a time moves to the other half,
// where the largest response fits. reclaimMemory deals with lists that make no progress.
type admission struct {
	loop    *eventloop.Loop
	options Options

	// queues holds, for each class, the *flow values that have tickets, in round-robin order.
	queues [classCount]list.List
	flows  map[flowKey]*flow
	// slots counts the scans that run and are not slow.
	slots   slotCounts
	shards  map[wire.ShardID]*shardLoad
	clients map[ClientID]*client
	// holders has the *account values that hold memory.
	holders list.List

	// sharedBytes is the memory of all accounts except oversized.
	sharedBytes int64
	// oversized is the account that uses the reserved half, or nil.
	oversized *account
	// hasShortage is true if a scan has lacked shared memory since the last reclaimMemory.
	hasShortage bool

	lastNewListTime  time.Duration
	scheduleDispatch func()
	reclaimTimer     *eventloop.Timer
	statistics       Statistics
}

// slotCounts holds the number of running scans by kind.
type slotCounts struct{ small, fullSize, readAhead int }

func (c *slotCounts) getCounter(class scanClass) *int {
	switch class {
	case classSmall:
		return &c.small
	case classReadAhead:
		return &c.readAhead
	default:
		return &c.fullSize
	}
}

// shardLoad describes the gateway's scans on one shard.
type shardLoad struct {
	// slots counts all scans that run, and slowCount those that have passed slowScanTimeout.
	slots     slotCounts
	slowCount int
	// lastReplyTime is when a scan last succeeded.
	lastReplyTime time.Duration
}

func (s *shardLoad) isUnresponsive(now time.Duration) bool {
	return s.slowCount > 0 && now-s.lastReplyTime >= unresponsiveTimeout
}

type flowKey struct {
	class  scanClass
	client ClientID
	shard  wire.ShardID
	// isCountOnly keeps a client's count polls from queuing behind its own relists.
	isCountOnly bool
}

// flow holds the waiting scans of one class from one client to one shard, oldest first.
type flow struct {
	key     flowKey
	shard   *shardLoad
	element *list.Element
	tickets list.List
}

func newAdmission(loop *eventloop.Loop, options Options) *admission {
	a := &admission{
		loop: loop, options: options,
		flows: map[flowKey]*flow{}, shards: map[wire.ShardID]*shardLoad{}, clients: map[ClientID]*client{},
	}
	a.scheduleDispatch = loop.NewTrigger(a.dispatch)
	return a
}

func (a *admission) getStatistics() Statistics { return a.statistics }

func (a *admission) getMaxResponseBytes() int64 {
	// gRPC clients accept less than 2 GiB.
	return min(a.options.ListMemoryBytes/2, math.MaxInt32)
}

// getReservation returns the most decoded bytes of one page. A page has at least one key.
func (a *admission) getReservation(class scanClass) int64 {
	if class == classSmall {
		return min(512<<10, a.options.ListMemoryBytes/512)
	}
	return min(4<<20, a.options.ListMemoryBytes/64)
}

// getSharedLimit returns the value of sharedBytes that a scan of class must not exceed.
func (a *admission) getSharedLimit(class scanClass) int64 {
	sixteenths := [classCount]int64{classSmall: 8, classRunning: 7, classContinuation: 5, classNew: 4, classReadAhead: 4}
	return a.options.ListMemoryBytes / 16 * sixteenths[class]
}

func (a *admission) getSlotLimit(class scanClass) int {
	if class == classSmall {
		return a.options.ScanConcurrency * smallScanFactor
	}
	return a.options.ScanConcurrency
}

func (a *admission) hasGatewaySlot(class scanClass) bool {
	// Many lists at once keep the shards busy without reading ahead.
	if class == classReadAhead && a.slots.fullSize > a.options.ScanConcurrency/2 {
		return false
	}
	return *a.slots.getCounter(class) < a.getSlotLimit(class)
}

func (a *admission) hasShardSlot(class scanClass, shard *shardLoad) bool {
	limit := a.getSlotLimit(class)
	if class != classReadAhead {
		limit = max(limit/2, 1)
	}
	return *shard.slots.getCounter(class) < limit
}

func (a *admission) getShardLoad(shard wire.ShardID) *shardLoad {
	if a.shards[shard] == nil {
		a.shards[shard] = &shardLoad{}
	}
	return a.shards[shard]
}

func (a *admission) isUnresponsive(shard wire.ShardID) bool {
	return a.getShardLoad(shard).isUnresponsive(a.loop.GetTime())
}

func (a *admission) dispatch() {
	if a.loop.GetTime()-a.lastNewListTime >= newListInterval {
		a.admitNext(classNew)
	}
	for class := range classCount {
		for isAdmitted := true; isAdmitted; {
			isAdmitted = a.admitNext(class)
		}
	}
}

// admitNext starts the first scan of class that has a slot and memory, and reports if one did.
func (a *admission) admitNext(class scanClass) bool {
	if !a.hasGatewaySlot(class) {
		return false
	}
	queue := &a.queues[class]
	for element := queue.Front(); element != nil; element = element.Next() {
		f := element.Value.(*flow)
		if !a.hasShardSlot(class, f.shard) {
			continue
		}
		if t := a.selectTicket(f); t != nil {
			queue.MoveToBack(element)
			if class == classNew {
				a.lastNewListTime = a.loop.GetTime()
			}
			t.start()
			return true
		}
	}
	return false
}

// selectTicket returns a ticket of f that has memory, or nil.
func (a *admission) selectTicket(f *flow) *ticket {
	// Later tickets need the same reservation as the first, except for counts, which need none,
	// and for responses that may use the reserved half.
	for element := f.tickets.Front(); element != nil; element = element.Next() {
		if t := element.Value.(*ticket); a.hasMemoryFor(t) {
			return t
		}
		if !a.reclaimTimer.IsPending() {
			a.reclaimTimer = a.loop.RunAfter(reclaimInterval, a.reclaimMemory)
		}
		if f.key.class > classRunning {
			break
		}
	}
	return nil
}

func (a *admission) hasMemoryFor(t *ticket) bool {
	c, class := t.account, t.flow.key.class
	switch {
	case t.reservation == 0 || c == a.oversized:
		return true
	case c.bufferedBytes == 0 && c.client.isOverLimit(class, a.options.ListMemoryBytes):
		c.client.hasShortage = true
		return false
	case a.sharedBytes+t.reservation <= a.getSharedLimit(class):
		return true
	case c.bufferedBytes > 0 && a.oversized == nil:
		a.oversized = c
		a.sharedBytes -= c.heldBytes
		a.scheduleDispatch()
		return true
	}
	a.hasShortage = true
	return false
}

// reclaimMemory runs periodically while a scan waits for memory. It aborts the lists whose clients
// do not read, restarts those whose shard does not answer, and closes speculative ones. It spares
// memory that no list needs.
func (a *admission) reclaimMemory() {
	now := a.loop.GetTime()
	var holders []*account
	for element := a.holders.Front(); element != nil; element = element.Next() {
		if c := element.Value.(*account); a.hasShortage || c.client.hasShortage {
			holders = append(holders, c)
		}
	}
	a.hasShortage = false
	for _, c := range holders {
		c.client.hasShortage = false
	}
	isSpared := func(c *account) bool {
		return !c.isClientStalled(now) && !c.isShardStalled(now) && !c.list.isSpeculative()
	}
	for _, c := range slices.DeleteFunc(holders, isSpared) {
		if c.isClientStalled(now) {
			a.statistics.AbortedLists++
			c.list.abort()
			c.client.isStalled = true
		} else {
			c.list.restart()
		}
	}
	a.scheduleDispatch()
}
