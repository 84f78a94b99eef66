package transport

import (
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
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
	// isOwned is set while a goroutine runs the loop or is about to.
	isOwned, isClosed bool
	// While pollInterval is positive, only poll starts a batch. deadline is that of the loop's first timer.
	pollInterval, deadline time.Duration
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
	m.events, m.size = append(m.events, events...), m.size+size
	return m.acquireLoop(len(events) > 0 && (m.pollInterval == 0 || m.size > m.sizeLimit))
}

// poll returns true, and the caller then owns the loop, if the loop is idle and has work.
func (m *mailbox) poll(now time.Duration) (isOwner bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.acquireLoop(len(m.events) > 0 || now >= m.deadline)
}

// getPollState returns the poll interval, and whether a poll would start a batch now.
func (m *mailbox) getPollState() (interval time.Duration, hasWork bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.pollInterval, len(m.events) > 0 && !m.isOwned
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
	events, m.events, m.size = m.events, spare, 0
	return events
}

// releaseLoop ends a batch. It returns false, and the caller still owns the loop, if the next batch must not
// wait for a poll.
func (m *mailbox) releaseLoop(pollInterval, deadline, batchDuration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pollInterval, m.deadline = pollInterval, deadline
	m.isOwned = m.isClosed || m.size > m.sizeLimit || (len(m.events) > 0 && batchDuration >= pollInterval)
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
