package frontend

import "github.com/rovana-cloud/kshard/internal/base/flowcontrol"

// maxStartedBytes is the cost of the point calls that a worker starts before it has read its sockets again, and
// of those that may wait for the loop. It is about 4,000 calls.
const maxStartedBytes = 16 << 20

// callQueue holds the point calls that a worker has read, and that it or the loop has no time for yet. A backlog
// thus forms where flows take turns, a cancellation takes effect and an overload is refused, and not in the sockets.
// Each queued call holds a charge of the pendingLimiter.
type callQueue struct {
	waiting flowcontrol.RequestQueue[callGroup, action]
	// startedBytes is the cost of the calls since the last StartQueuedCalls, plus those that waited for the loop then.
	startedBytes int64
}

// callGroup omits the kind of a call, so that an overload does not replace reads with the more expensive writes.
type callGroup struct {
	connection uint64
	typePrefix string
}

func (q *callQueue) mustWait() bool { return q.startedBytes >= maxStartedBytes || !q.waiting.IsEmpty() }

// postPointCall starts or queues a call that admitEarly has accepted.
func (h *handler) postPointCall(next action) {
	if c := next.call; h.queue.mustWait() && c.charge.cost > 0 {
		scope := h.frontend.getLayout().ParseScope(c.origin.key)
		h.queue.waiting.Push(callGroup{c.origin.connection, scope.Type}, scope.Namespace, next, h.getBatchTime())
	} else {
		h.startPointCall(next)
	}
}

func (h *handler) startPointCall(next action) {
	h.actions = append(h.actions, next)
	h.queue.startedBytes += next.call.cost
	h.pointCallBytes += next.call.cost
}

// StartQueuedCalls implements grpcserver.Handler.
func (h *handler) StartQueuedCalls() (hasQueuedCalls bool) {
	q, f := &h.queue, h.frontend
	if !q.waiting.IsEmpty() {
		for _, refused := range q.waiting.RemoveRefused(h.getBatchTime(), func(action) bool { return true }) {
			c := refused.call
			f.pending.addUsage(c.charge, -c.charge.cost)
			h.refusalCounts[callLabels{c.origin.method, c.typeName}]++
			c.stream.Finish(nil, &overloadRefusal)
		}
	}
	for q.startedBytes = f.postedPointCallBytes.Load() + h.pointCallBytes; q.startedBytes < maxStartedBytes && !q.waiting.IsEmpty(); {
		next, _ := q.waiting.Pop(h.getBatchTime(), func(callGroup) bool { return true })
		if c := next.Value.call; c.stream.IsClosed() {
			f.pending.addUsage(c.charge, -c.charge.cost)
		} else {
			h.startPointCall(next.Value)
		}
	}
	return q.mustWait()
}
