package gateway

import (
	"container/list"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// client sums the accounts of one ClientID.
type client struct {
	id           ClientID
	accountCount int
	// holderCount is the number of accounts that hold memory.
	holderCount int
	unreadBytes int64
	// isStalled is true from the abort of a list until the client reads or cancels another.
	isStalled bool
	// hasShortage is true if isOverLimit has delayed a scan since the last reclaimMemory.
	hasShortage bool
}

// isOverLimit reports whether the client must read responses before it gets more.
func (c *client) isOverLimit(class scanClass, memoryBytes int64) bool {
	if c.isStalled {
		return c.holderCount > 0
	}
	if class == classSmall {
		return c.unreadBytes > memoryBytes/8
	}
	return c.unreadBytes > memoryBytes/16
}

// account tracks the memory of one list.
type account struct {
	admission *admission
	client    *client
	list      *List

	// heldBytes is the sum of the three sizes below and the reservations of running scans.
	heldBytes int64
	// readAheadBytes is the size of the segments that have been read but not consumed.
	readAheadBytes int64
	// bufferedBytes has been read from shards, and unreadBytes has been handed to the sink.
	bufferedBytes, unreadBytes int64
	// holderElement is set while heldBytes is positive.
	holderElement *list.Element
	// tickets are the scans that wait or run.
	tickets []*ticket
	// lastProgressTime is when the client last read, or was last found to have read everything.
	lastProgressTime time.Duration
	isClosed         bool
}

func (a *admission) openAccount(l *List) *account {
	id := l.request.Client
	owner := a.clients[id]
	if owner == nil {
		owner = &client{id: id}
		a.clients[id] = owner
	}
	owner.accountCount++
	return &account{admission: a, client: owner, list: l}
}

func (c *account) close() {
	c.releaseUnread(c.unreadBytes)
	c.addHeld(-c.heldBytes)
	c.isClosed = true
	if c.client.accountCount--; c.client.accountCount == 0 {
		delete(c.admission.clients, c.client.id)
	}
}

func (c *account) addHeld(size int64) {
	if c.isClosed || size == 0 {
		return
	}
	a := c.admission
	c.heldBytes += size
	a.statistics.ListBytes += size
	if a.oversized != c {
		a.sharedBytes += size
	} else if c.heldBytes == 0 {
		a.oversized = nil
	}
	if c.heldBytes == 0 {
		a.holders.Remove(c.holderElement)
		c.holderElement = nil
		c.client.holderCount--
	} else if c.holderElement == nil {
		c.holderElement = a.holders.PushBack(c)
		c.client.holderCount++
	}
	if size < 0 {
		a.scheduleDispatch()
	}
}

func (c *account) addBuffered(size int64) {
	c.bufferedBytes += size
	c.addHeld(size)
}

func (c *account) addReadAhead(size int64) {
	c.readAheadBytes += size
	c.addHeld(size)
}

func (c *account) releaseBuffered() { c.addBuffered(-c.bufferedBytes) }

// markBufferedUnread moves the buffered bytes to the client's side and returns their number.
func (c *account) markBufferedUnread() int64 {
	if c.unreadBytes == 0 {
		c.recordProgress()
	}
	size := c.bufferedBytes
	c.bufferedBytes = 0
	c.unreadBytes += size
	c.client.unreadBytes += size
	return size
}

func (c *account) releaseUnread(size int64) {
	c.client.isStalled = c.client.isStalled && size == 0
	c.unreadBytes -= size
	c.client.unreadBytes -= size
	c.addHeld(-size)
	c.recordProgress()
}

func (c *account) recordProgress() { c.lastProgressTime = c.admission.loop.GetTime() }

// isClientStalled reports whether the client has read nothing for Options.StallTimeout.
func (c *account) isClientStalled(now time.Duration) bool {
	return c.unreadBytes > 0 && now-c.lastProgressTime >= c.admission.options.StallTimeout
}

// isShardStalled reports whether a partial response waits for a shard that does not answer.
func (c *account) isShardStalled(now time.Duration) bool {
	return c.bufferedBytes+c.readAheadBytes > 0 && slices.ContainsFunc(c.tickets, func(t *ticket) bool { return t.flow.shard.isUnresponsive(now) })
}

// ticket is the right of one scan to run.
type ticket struct {
	account     *account
	flow        *flow
	reservation int64
	// element is set while the ticket waits in flow.tickets.
	element *list.Element
	resolve func()
	// slowTimer is pending while the scan counts toward admission.slots.
	slowTimer *eventloop.Timer
}

// canStartAtOnce reports whether a first full-size scan would find a slot, memory and no queue.
func (c *account) canStartAtOnce(class scanClass, shard wire.ShardID) bool {
	a := c.admission
	for other := classRunning; other <= class; other++ {
		if a.queues[other].Len() > 0 {
			return false
		}
	}
	return a.hasGatewaySlot(class) && a.hasShardSlot(class, a.getShardLoad(shard)) &&
		a.sharedBytes+a.getReservation(class) <= a.getSharedLimit(class) && !c.client.isOverLimit(class, a.options.ListMemoryBytes)
}

// requestScan queues a scan. The caller must call awaitAdmission at once, and finish in the end.
func (c *account) requestScan(class scanClass, shard wire.ShardID, reservation int64) *ticket {
	a, key := c.admission, flowKey{class, c.client.id, shard, c.list.request.IsCountOnly}
	f := a.flows[key]
	if f == nil {
		f = &flow{key: key, shard: a.getShardLoad(shard)}
		f.element = a.queues[class].PushBack(f)
		a.flows[key] = f
	}
	t := &ticket{account: c, flow: f, reservation: reservation}
	t.element = f.tickets.PushBack(t)
	c.tickets = append(c.tickets, t)
	a.statistics.QueuedScans++
	a.scheduleDispatch()
	return t
}

// startScan starts a scan for which canStartAtOnce holds. The caller must call finish in the end.
func (c *account) startScan(class scanClass, shard wire.ShardID, reservation int64) *ticket {
	t := c.requestScan(class, shard, reservation)
	t.resolve = func() {}
	t.start()
	return t
}

func (t *ticket) awaitAdmission(resolve func()) { t.resolve = resolve }

func (t *ticket) leaveQueue() {
	a, f := t.account.admission, t.flow
	f.tickets.Remove(t.element)
	t.element = nil
	a.statistics.QueuedScans--
	if f.tickets.Len() == 0 {
		a.queues[f.key.class].Remove(f.element)
		delete(a.flows, f.key)
	}
}

func (t *ticket) start() {
	c, class := t.account, t.flow.key.class
	a := c.admission
	t.leaveQueue()
	*a.slots.getCounter(class)++
	*t.flow.shard.slots.getCounter(class)++
	a.statistics.RunningScans++
	c.addHeld(t.reservation)
	a.statistics.PeakListBytes = max(a.statistics.PeakListBytes, a.statistics.ListBytes)
	t.slowTimer = a.loop.RunAfter(slowScanTimeout, func() {
		t.flow.shard.slowCount++
		t.releaseGatewaySlot()
	})
	t.resolve()
}

func (t *ticket) releaseGatewaySlot() {
	a := t.account.admission
	*a.slots.getCounter(t.flow.key.class)--
	a.scheduleDispatch()
}

func (t *ticket) recordReply() { t.flow.shard.lastReplyTime = t.account.admission.loop.GetTime() }

// finish releases the slots and the reservation, or withdraws a ticket that still waits.
func (t *ticket) finish() {
	t.account.tickets = slices.DeleteFunc(t.account.tickets, func(other *ticket) bool { return other == t })
	if t.element != nil {
		t.leaveQueue()
		return
	}
	a := t.account.admission
	if t.slowTimer.IsPending() {
		t.slowTimer.Stop()
		t.releaseGatewaySlot()
	} else {
		t.flow.shard.slowCount--
	}
	*t.flow.shard.slots.getCounter(t.flow.key.class)--
	a.statistics.RunningScans--
	t.account.addHeld(-t.reservation)
	a.scheduleDispatch()
}
