package gateway

import (
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// permit is the right of one scan to run. Its owner calls either start or awaitAdmission, and then finish.
type permit struct {
	account     *account
	key         flowKey
	slot        slotKind
	shard       *shardLoad
	requestTime time.Duration
	// reservation is set when the scan starts. It is zero for a count.
	reservation int64
	// heldBytes is reservation, or zero once the scan has given that up because its shard is unresponsive.
	heldBytes    int64
	shardElement *list.Element
	item         *flowcontrol.Item[flowKey, *permit]
	resolve      func()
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
		a.queues[pageSlot].FindFirst((*permit).hasMemory) == nil
}

func (c *account) selectSlot(class scanClass) slotKind {
	slot := classProperties[class].slot
	if slot == slotFullSize && c.list.hasPriority {
		return slotLong
	}
	return slot
}

func (c *account) newPermit(class scanClass, shard domain.ShardID, readsKeys bool) *permit {
	a, request := c.admission, &c.list.request
	p := &permit{
		account: c, slot: c.selectSlot(class), shard: a.getShardLoad(shard), requestTime: a.loop.GetTime(),
		key: flowKey{class: class, client: request.Client, shard: shard, isCountOnly: request.IsCountOnly},
	}
	p.key.namespace = c.list.getNamespace()
	if readsKeys {
		p.key.memory, p.key.isGrowing = c.memory, c.bufferedBytes > 0
	}
	c.permits, p.shardElement = append(c.permits, p), p.shard.permits.PushBack(p)
	return p
}

// awaitAdmission queues the scan, and calls resolve once it has started.
func (p *permit) awaitAdmission(resolve func()) {
	a := p.account.admission
	p.resolve, p.item = resolve, a.queues[p.slot].Push(p.key, classProperties[p.key.class].cost, p)
	a.scheduleDispatch()
}

func (p *permit) hasMemory() bool { return p.canReserve(p.account.getPageBytes(p.key.class)) }

func (p *permit) canReserve(size int64) bool {
	a := p.account.admission
	var overcommitBytes int64
	if p.key.isGrowing {
		// A partial response releases nothing until it is complete.
		overcommitBytes = a.getMaxBufferedBytes()
	}
	return p.key.memory == nil || a.memory.canReserve(p.key.memory, size, overcommitBytes)
}

func (p *permit) canStart() bool {
	a := p.account.admission
	if !a.hasShardSlot(p.slot, p.shard) {
		return false
	}
	hasMemory := p.hasMemory()
	if !hasMemory {
		a.reportShortage(p.key.memory)
	}
	return hasMemory
}

func (p *permit) start() {
	c, a := p.account, p.account.admission
	a.slots[p.slot]++
	p.shard.slots[p.slot]++
	if a.statistics.RunningScans++; c.list.isLong() {
		a.statistics.AdmissionTimes.AddDuration(a.loop.GetTime() - p.requestTime)
	}
	if p.key.memory != nil {
		p.reservation = c.getPageBytes(p.key.class)
		if !p.shard.isUnresponsive(a.loop.GetTime()) {
			p.heldBytes = p.reservation
			c.addHeld(p.heldBytes)
		}
	}
	a.statistics.PeakListBytes = max(a.statistics.PeakListBytes, a.memory.root.GetUsed())
	p.slowTimer = a.loop.RunAfter(slowScanTimeout, func() {
		p.shard.slowCount++
		p.releaseGatewaySlot()
	})
	if p.resolve != nil {
		p.resolve()
	}
}

func (p *permit) releaseGatewaySlot() {
	a := p.account.admission
	a.slots[p.slot]--
	a.scheduleDispatch()
}

func (p *permit) releaseReservation() {
	p.account.addHeld(-p.heldBytes)
	p.heldBytes = 0
}

// canKeepReply reports whether the list has memory for the size bytes that the scan has returned. Only one
// large object can exceed its reservation and the list memory. The next is read again once that memory is free.
func (p *permit) canKeepReply(size int64) bool {
	if size > p.reservation && p.account.admission.memory.root.GetHeadroom() < 0 {
		return false
	}
	return p.heldBytes == p.reservation || p.canReserve(p.reservation)
}

func (p *permit) recordReply() { p.shard.lastReplyTime = p.account.admission.loop.GetTime() }

// finish releases the slots and the reservation, or withdraws a permit that has not started.
func (p *permit) finish() {
	c, a := p.account, p.account.admission
	c.permits = slices.DeleteFunc(c.permits, func(other *permit) bool { return other == p })
	p.shard.permits.Remove(p.shardElement)
	switch {
	case p.slowTimer == nil:
		a.queues[p.slot].Remove(p.item)
		return
	case p.slowTimer.IsPending():
		p.slowTimer.Stop()
		p.releaseGatewaySlot()
	default:
		p.shard.slowCount--
	}
	p.shard.slots[p.slot]--
	a.statistics.RunningScans--
	p.releaseReservation()
	a.scheduleDispatch()
}
