package shardclient

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

const (
	// A page is slow if it takes slowPageDelay more than two round trips.
	slowPageDelay = 500 * time.Millisecond
	// A node works on several calls at once, so it may reorder those that were sent less than reorderMargin apart.
	reorderMargin = 250 * time.Millisecond
)

// pageQueue tracks the pages that one node has yet to deliver. They share a connection, so on a saturated link further
// calls, and above all retries, only delay them. While the node has such a backlog, calls wait here instead.
type pageQueue struct {
	loop *eventloop.Loop
	node domain.NodeID
	// open holds the unanswered calls that no later one has overtaken, oldest first. It includes those that have timed out.
	open []*bulkCall
	// slowPageTime is when the last slow page arrived.
	slowPageTime time.Duration
	// While waiting is not empty, timer is pending.
	waiting flowcontrol.FairQueue[bulkFlow, func()]
	timer   *eventloop.Timer
}

// pageQueueKey keeps urgent calls from waiting for others.
type pageQueueKey struct {
	node     domain.NodeID
	isUrgent bool
}

func (c *bulkCall) getPageQueue(node domain.NodeID) *pageQueue {
	w, key := c.window, pageQueueKey{node, c.class == classUrgent}
	if w.pageQueues[key] == nil {
		w.pageQueues[key] = &pageQueue{loop: w.loop, node: node}
	}
	return w.pageQueues[key]
}

func (q *pageQueue) getAge(call *bulkCall) time.Duration { return q.loop.GetTime() - call.sendTime }

func (q *pageQueue) isSlow(call *bulkCall) bool {
	return q.getAge(call) > slowPageDelay+2*q.loop.GetPath(q.node).RoundTrip
}

// hasBacklog needs a delivered page as evidence. Calls that are lost, or wait for a dead shard, delay no others.
func (q *pageQueue) hasBacklog() bool {
	return len(q.open) > 0 && q.isSlow(q.open[0]) && q.slowPageTime > q.open[0].sendTime
}

// tryEnqueue returns nil if call may be sent at once. Otherwise it runs resume later, unless the item is removed from waiting.
func (q *pageQueue) tryEnqueue(call *bulkCall, resume func()) *flowcontrol.Item[bulkFlow, func()] {
	if q.waiting.GetLength() == 0 && !q.hasBacklog() {
		return nil
	}
	if !q.timer.IsPending() {
		q.timer = q.loop.RunAfter(eventloop.PeerTickInterval, q.checkProgress)
	}
	return q.waiting.Push(call.flow, call.maxBytes, resume)
}

// checkProgress resumes calls without a reply. The open ones may have been lost, which the reply to a later one shows.
func (q *pageQueue) checkProgress() {
	switch last := len(q.open) - 1; {
	case q.loop.GetPath(q.node).Silence > 2*slowPageDelay && q.loop.GetPath(q.node).IsSilent():
		q.open = nil
		q.resumeCalls(q.waiting.GetLength())
	case last < 0 || (q.isSlow(q.open[last]) && 2*q.getAge(q.open[last]) >= q.getAge(q.open[0])):
		q.resumeCalls(1)
	}
	if q.waiting.GetLength() > 0 {
		q.timer = q.loop.RunAfter(eventloop.PeerTickInterval, q.checkProgress)
	}
}

func (q *pageQueue) resumeCalls(callCount int) {
	for range min(callCount, q.waiting.GetLength()) {
		q.waiting.Pop()()
	}
}

func (q *pageQueue) recordSend(call *bulkCall) {
	call.sendTime, q.open = q.loop.GetTime(), append(q.open, call)
}

// recordEnd accounts for the last result of call. Without a backlog, the open calls double in each round trip.
func (q *pageQueue) recordEnd(call *bulkCall, hasData bool) {
	if hasData && q.isSlow(call) {
		q.slowPageTime = q.loop.GetTime()
	}
	q.open = slices.DeleteFunc(q.open, func(other *bulkCall) bool {
		return other == call || (hasData && other.sendTime < call.sendTime-reorderMargin)
	})
	if !q.hasBacklog() {
		q.resumeCalls(2)
	}
}
