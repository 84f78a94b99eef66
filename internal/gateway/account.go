package gateway

import (
	"container/list"
	"slices"
	"time"
)

// account tracks the memory of one list.
type account struct {
	admission *admission
	list      *List
	// memory is charged with heldBytes.
	memory *quota

	// heldBytes is the sum of the three sizes below and the reservations of running scans.
	heldBytes int64
	// readAheadBytes is the size of the segments that have been read but not consumed.
	readAheadBytes int64
	// releaseReadAhead, if set, discards those that the list does not need next.
	releaseReadAhead func()
	// bufferedBytes has been read from shards, and unreadBytes has been handed to the sink.
	bufferedBytes, unreadBytes int64
	// holderElement is set while heldBytes is positive.
	holderElement *list.Element
	// permits are the scans that wait or run.
	permits []*permit
	// lastProgressTime is when the client last read, or was last found to have read everything.
	lastProgressTime time.Duration
	isClosed         bool
}

func (a *admission) openAccount(l *List) *account {
	return &account{admission: a, list: l, memory: a.memory.openQuota(quotaKey{l.request.Client, memoryPage})}
}

func (c *account) close() {
	c.releaseUnread(c.unreadBytes)
	c.addHeld(-c.heldBytes)
	c.isClosed = true
	c.admission.memory.closeQuota(c.memory)
}

// setMemoryKind moves the account, with all that it holds, to its client's quota of kind.
func (c *account) setMemoryKind(kind memoryKind) {
	if previous, key := c.memory, (quotaKey{c.list.request.Client, kind}); key != previous.key && !c.isClosed {
		c.memory = c.admission.memory.openQuota(key)
		previous.Add(-c.heldBytes)
		c.memory.Add(c.heldBytes)
		c.admission.memory.closeQuota(previous)
		c.admission.scheduleDispatch()
	}
}

// hasSpareMemory reports whether the client would use at most half of its share with size more bytes.
// Only then may a list read more than its client is waiting for.
func (c *account) hasSpareMemory(size int64) bool {
	return !c.memory.isStalled && c.memory.GetUsed()+size <= c.memory.GetHeadroom()-size
}

// getPageBytes returns the reservation for the next page of class. Bulk pages shrink with the client's
// headroom, so that any number of slow readers leave some.
func (c *account) getPageBytes(class scanClass) int64 {
	size := c.admission.getReservation(class)
	if c.memory.key.kind == memoryBulk {
		return max(min(size, c.memory.GetHeadroom()/maxSegmentCount), c.admission.getReservation(classSmall)/smallScanFactor, 1)
	}
	return size
}

func (c *account) addHeld(size int64) {
	if c.isClosed || size == 0 {
		return
	}
	a := c.admission
	c.heldBytes += size
	c.memory.Add(size)
	if c.heldBytes == 0 {
		a.holders.Remove(c.holderElement)
		c.holderElement = nil
	} else if c.holderElement == nil {
		c.holderElement = a.holders.PushBack(c)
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
	return size
}

func (c *account) releaseUnread(size int64) {
	c.memory.isStalled = c.memory.isStalled && size == 0
	c.unreadBytes -= size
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
	return c.bufferedBytes+c.readAheadBytes > 0 && c.awaitsUnresponsiveShard(now)
}

func (c *account) awaitsUnresponsiveShard(now time.Duration) bool {
	return slices.ContainsFunc(c.permits, func(p *permit) bool { return p.shard.isUnresponsive(now) })
}

// isGrowthStalled reports whether a partial response has waited for reclaimInterval and still lacks the
// memory for its next page.
func (c *account) isGrowthStalled(now time.Duration) bool {
	return slices.ContainsFunc(c.permits, func(p *permit) bool {
		return p.key.isGrowing && p.item.IsQueued() && now-p.requestTime >= reclaimInterval && !p.hasMemory()
	})
}
