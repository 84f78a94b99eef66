package gateway

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// ticket is the right of one scan to run. Its owner calls either start or awaitAdmission, and then finish.
type ticket struct {
	account     *account
	key         flowKey
	slot        slotKind
	shard       *shardLoad
	requestTime time.Duration
	// reservation is set when the scan starts. It is zero for a count.
	reservation int64
	item        *flowcontrol.Item[flowKey, *ticket]
	resolve     func()
	// slowTimer is nil until the scan starts, and pending while it counts toward admission.slots.
	slowTimer *eventloop.Timer
}

// canStartAtOnce reports whether a first full-size scan would find a slot, spare memory and no queue.
func (c *account) canStartAtOnce(class scanClass, shard domain.ShardID) bool {
	a, slot, pageSlot := c.admission, c.selectSlot(class), c.selectSlot(classRunning)
	// Many lists at once keep the shards busy without reading ahead.
	if slot == slotReadAhead && a.slots[pageSlot] > a.options.ScanConcurrency/2 {
		return false
	}
	return a.hasGatewaySlot(slot) && a.hasShardSlot(slot, a.getShardLoad(shard)) && c.hasSpareMemory(a.getReservation(class)) &&
		a.queues[pageSlot].FindFirst((*ticket).hasMemory) == nil
}

func (c *account) selectSlot(class scanClass) slotKind {
	slot := classProperties[class].slot
	if slot == slotFullSize && c.list.isLong() {
		return slotLong
	}
	return slot
}

func (c *account) newTicket(class scanClass, shard domain.ShardID, readsKeys bool) *ticket {
	a, request := c.admission, &c.list.request
	t := &ticket{
		account: c, slot: c.selectSlot(class), shard: a.getShardLoad(shard), requestTime: a.loop.GetTime(),
		key: flowKey{class: class, client: request.Client, shard: shard, isCountOnly: request.IsCountOnly},
	}
	t.key.namespace = c.list.gateway.getState().GetLayout().FindSpanScope(request.Span).Namespace
	if readsKeys {
		t.key.memory, t.key.isGrowing = c.memory, c.bufferedBytes > 0
	}
	c.tickets = append(c.tickets, t)
	return t
}

// awaitAdmission queues the scan, and calls resolve once it has started.
func (t *ticket) awaitAdmission(resolve func()) {
	a := t.account.admission
	t.resolve, t.item = resolve, a.queues[t.slot].Push(t.key, t.computeCost(), t)
	a.scheduleDispatch()
}

// computeCost gives long lists turns in proportion to their remaining keys, so that they end together instead
// of leaving the longest one to run alone.
func (t *ticket) computeCost() int64 {
	const minCost, maxCost = 4, 256
	a, count := t.account.admission, t.account.list.spanCount
	if t.slot != slotLong {
		return classProperties[t.key.class].cost
	}
	if a.queues[slotLong].GetLength() == 0 || count > a.longestCount {
		a.longestCount = count
	}
	if t.key.isGrowing {
		return minCost
	}
	return min(minCost*a.longestCount/count, maxCost)
}

func (t *ticket) hasMemory() bool {
	a := t.account.admission
	var overdraft int64
	if t.key.isGrowing {
		// A partial response releases nothing until it is complete.
		overdraft = a.getMaxBufferedBytes()
	}
	return t.key.memory == nil || a.memory.canReserve(t.key.memory, t.account.getPageBytes(t.key.class), overdraft)
}

func (t *ticket) canStart() bool {
	a := t.account.admission
	if !a.hasShardSlot(t.slot, t.shard) {
		return false
	}
	hasMemory := t.hasMemory()
	if !hasMemory {
		a.reportShortage(t.key.memory)
	}
	return hasMemory
}

func (t *ticket) start() {
	c, a := t.account, t.account.admission
	a.slots[t.slot]++
	t.shard.slots[t.slot]++
	a.statistics.RunningScans++
	if t.key.memory != nil {
		t.reservation = c.getPageBytes(t.key.class)
		c.addHeld(t.reservation)
	}
	a.statistics.PeakListBytes = max(a.statistics.PeakListBytes, a.memory.root.GetUsed())
	t.slowTimer = a.loop.RunAfter(slowScanTimeout, func() {
		t.shard.slowCount++
		t.releaseGatewaySlot()
	})
	if t.resolve != nil {
		t.resolve()
	}
}

func (t *ticket) releaseGatewaySlot() {
	a := t.account.admission
	a.slots[t.slot]--
	a.scheduleDispatch()
}

func (t *ticket) recordReply() { t.shard.lastReplyTime = t.account.admission.loop.GetTime() }

// finish releases the slots and the reservation, or withdraws a ticket that has not started.
func (t *ticket) finish() {
	c, a := t.account, t.account.admission
	c.tickets = slices.DeleteFunc(c.tickets, func(other *ticket) bool { return other == t })
	switch {
	case t.slowTimer == nil:
		a.queues[t.slot].Remove(t.item)
		return
	case t.slowTimer.IsPending():
		t.slowTimer.Stop()
		t.releaseGatewaySlot()
	default:
		t.shard.slowCount--
	}
	t.shard.slots[t.slot]--
	a.statistics.RunningScans--
	c.addHeld(-t.reservation)
	a.scheduleDispatch()
}
