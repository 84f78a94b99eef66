package replica

import (
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// A request of a few bytes can need a value of 1.5 MiB: a read, a failed compare, or a delete that a feed
// reports. Limits on the size of requests do not bound these values. Beyond tuning.LargeValues, a request
// gets a status that its client retries, and feeds read the events from history.

// previousValueMeter counts the previous values that the result of one entry holds. It affects only that
// result, so replicas may differ in it. Large values do not displace the others.
type previousValueMeter struct {
	tuning.LargeValues
	memory                 *raftstore.ResultMemory
	smallBytes, largeBytes int
}

// tryAddValue reports whether the result may hold another value of size bytes.
func (m *previousValueMeter) tryAddValue(size int) bool {
	usedBytes := &m.smallBytes
	if size > m.MinBytes {
		usedBytes = &m.largeBytes
	}
	if size > 0 && *usedBytes > m.BacklogBytes || !m.memory.TryAddBytes(size) {
		return false
	}
	*usedBytes += size
	return true
}

// newRetryReply replaces a reply whose previous value the replica cannot hold. If the write had an
// effect, the client's next attempt finds it by its request ID, and gets the value then.
func newRetryReply(hasEffect bool) wire.WriteReply {
	if hasEffect {
		return wire.WriteReply{Header: wire.Header{Status: wire.StatusAlteredValue}}
	}
	return wire.WriteReply{Header: wire.Header{Status: wire.StatusBusy}}
}

// turnTimeout is how long a session keeps its position in a largeWriteQueue without a retry.
const turnTimeout = 3 * time.Second

// largeWriteQueue orders the sessions whose large writes a leader has refused. Free space in its backlog goes
// to whoever retries first, which would starve a distant client. So the first session may exceed the backlog.
type largeWriteQueue struct {
	waiters []largeWriteWaiter
	// excess is the last attempt that has exceeded the backlog, or nil. At most one of those is unfinished.
	excess *attempt
}

type largeWriteWaiter struct {
	session     uint64
	attemptTime time.Duration
}

func (q *largeWriteQueue) admitAttempt(candidate *attempt, isBacklogFull bool, now time.Duration) bool {
	session := candidate.write.Request.Session
	q.waiters = slices.DeleteFunc(q.waiters, func(w largeWriteWaiter) bool { return now-w.attemptTime > turnTimeout })
	index := slices.IndexFunc(q.waiters, func(w largeWriteWaiter) bool { return w.session == session })
	switch {
	case index < 0 && isBacklogFull:
		q.waiters = append(q.waiters, largeWriteWaiter{session, now})
		return false
	case index < 0:
		return true
	case isBacklogFull && (index > 0 || (q.excess != nil && q.excess.reply == nil)):
		q.waiters[index].attemptTime = now
		return false
	case isBacklogFull:
		q.excess = candidate
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	return true
}

// maxBatchValueBytes bounds the large values that a node sends in one batch of events. A fast connection never has a
// backlog, and the reads of one round would stall the event loop for longer than an election timeout.
const maxBatchValueBytes = 8 << 20

// getMaxValueBytes returns the size up to which a value in a reply leaves the connection to caller, and the
// event loop, usable for other messages.
func (r *replica) getMaxValueBytes(caller eventloop.Caller) int {
	limits := r.loop.Tuning.LargeValues
	if r.service.batchValueBytes >= maxBatchValueBytes || r.loop.GetUnsentBytes(caller.GetNextHop()) >= limits.BacklogBytes {
		return limits.MinBytes
	}
	return math.MaxInt
}

// admitValue reports whether a reply to caller may have a value of size bytes, and then accounts for it.
func (r *replica) admitValue(caller eventloop.Caller, size int) bool {
	if size <= r.loop.Tuning.LargeValues.MinBytes {
		return true
	}
	if size > r.getMaxValueBytes(caller) {
		return false
	}
	if r.service.batchValueBytes == 0 {
		r.loop.Defer(func() { r.service.batchValueBytes = 0 })
	}
	r.service.batchValueBytes += size
	return true
}
