package transport

import (
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// longBatchesPerTick is the number of batches that fill a tick, from which one counts as long.
	longBatchesPerTick = 8
	// maxWaitDuration is below the time after which the runtime preempts a goroutine.
	maxWaitDuration = 8 * time.Millisecond
)

// event is a callback or, if that is nil, a received message.
type event struct {
	callback func()
	// source is nil for a message from this node.
	source   *connection
	envelope wire.Envelope
}

// mailbox holds the events of the next batch, and decides which goroutine owns the loop. It is safe for
// concurrent use.
type mailbox struct {
	// sizeLimit is the number of received bytes above which readers wait.
	sizeLimit int

	mutex   sync.Mutex
	events  []event
	size    int
	drained sync.Cond
	// hasUrgentEvent is false if all events may wait for the next tick.
	hasUrgentEvent bool
	// isOwned is set while a goroutine runs the loop or is about to.
	isOwned, isClosed bool
	// While tickInterval is positive, the receiver runs the posted events and the timers. deadline is that of the
	// loop's first timer.
	tickInterval, deadline time.Duration
	// wakeReceiver is nil except from startWait until its first call or finishWait. That wait ends at waitEndTime.
	wakeReceiver func()
	waitEndTime  time.Duration
}

// newMailbox returns a mailbox whose loop belongs to the caller.
func newMailbox(sizeLimit int) *mailbox {
	m := &mailbox{sizeLimit: sizeLimit, isOwned: true}
	m.drained.L = &m.mutex
	return m
}

// acquireLoop requires the mutex.
func (m *mailbox) acquireLoop(hasWork bool) (isOwner bool) {
	isOwner = hasWork && !m.isOwned
	m.isOwned = m.isOwned || hasWork
	return isOwner
}

// addEvents appends events that hold size received bytes. If it returns true, the caller owns the loop.
func (m *mailbox) addEvents(size int, events ...event) (isOwner bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return false
	}
	m.events, m.size, m.hasUrgentEvent = append(m.events, events...), m.size+size, m.hasUrgentEvent || len(events) > 0
	return m.acquireLoop(len(events) > 0)
}

// postEvent is addEvents for a caller that cannot run the loop itself. It prefers to wake the receiver, which costs
// less than waking a goroutine.
func (m *mailbox) postEvent(posted event, isUrgent bool) (isOwner bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return false
	}
	m.events, m.hasUrgentEvent = append(m.events, posted), m.hasUrgentEvent || isUrgent || m.tickInterval == 0
	m.endOutdatedWait()
	return m.acquireLoop(m.tickInterval == 0)
}

// poll returns true, and the caller then owns the loop, if the loop is idle and has work.
func (m *mailbox) poll(now time.Duration) (isOwner bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.acquireLoop(m.hasUrgentEvent || now >= m.deadline)
}

// getPollState returns the tick interval, and whether posted events wait for the receiver.
func (m *mailbox) getPollState() (tickInterval time.Duration, hasWork bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.tickInterval, m.hasUrgentEvent && !m.isOwned
}

// startWait returns how long the receiver may wait. Until finishWait, wake runs if the loop needs it sooner.
func (m *mailbox) startWait(now time.Duration, wake func()) (timeout time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.wakeReceiver, m.waitEndTime = wake, now+min(m.tickInterval, maxWaitDuration)
	switch {
	case m.isOwned:
	case m.hasUrgentEvent:
		m.waitEndTime = now
	default:
		m.waitEndTime = min(m.waitEndTime, m.deadline)
	}
	return m.waitEndTime - now
}

func (m *mailbox) finishWait() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.wakeReceiver = nil
}

// endOutdatedWait requires the mutex.
func (m *mailbox) endOutdatedWait() {
	if m.wakeReceiver != nil && !m.isOwned && (m.hasUrgentEvent || m.deadline < m.waitEndTime) {
		m.wakeReceiver()
		m.wakeReceiver = nil
	}
}

// waitForSpace blocks while the loop is too far behind its readers.
func (m *mailbox) waitForSpace() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.size > m.sizeLimit && !m.isClosed {
		m.drained.Wait()
	}
}

// takeEvents exchanges the events for the empty slice spare. The caller owns the loop.
func (m *mailbox) takeEvents(spare []event) (events []event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.size > m.sizeLimit {
		m.drained.Broadcast()
	}
	events, m.events, m.size, m.hasUrgentEvent = m.events, spare, 0, false
	return events
}

// releaseLoop ends a batch. It returns false, and the caller still owns the loop, if the next batch must not
// be left to the receiver. After a long batch, that has sockets to read.
func (m *mailbox) releaseLoop(tickInterval, deadline, batchDuration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickInterval, m.deadline = tickInterval, deadline
	m.hasUrgentEvent = m.hasUrgentEvent || (len(m.events) > 0 && tickInterval == 0)
	m.isOwned = m.isClosed || m.size > m.sizeLimit || (m.hasUrgentEvent && batchDuration >= tickInterval/longBatchesPerTick)
	m.endOutdatedWait()
	return !m.isOwned
}

// close makes addEvents drop all later events. If it returns true, the caller owns the loop.
func (m *mailbox) close() (isOwner bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.drained.Broadcast()
	return m.acquireLoop(true)
}
