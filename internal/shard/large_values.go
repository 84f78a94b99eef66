package shard

import (
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/tuning"
)

// A request of a few bytes can need a value of 1.5 MiB: a read, a failed compare, or a delete that a feed
// reports. Limits on the size of requests do not bound these values. Beyond tuning.LargeValues, a request
// that has changed nothing gets StatusBusy, which its client retries, and feeds read the events from history.

// previousValueMeter counts the previous values that the result of one entry holds. It affects only that
// result, so replicas may differ in it.
type previousValueMeter struct {
	tuning.LargeValues
	largeBytes int
}

// tryAddValue reports whether the result may hold another value of size bytes.
func (m *previousValueMeter) tryAddValue(size int) bool {
	if size <= m.MinBytes {
		return true
	}
	if m.isFull() {
		return false
	}
	m.largeBytes += size
	return true
}

func (m *previousValueMeter) isFull() bool { return m.largeBytes >= m.BacklogBytes }

// canSendValue reports whether a reply with a value of size bytes would leave the connection to caller
// usable for other messages.
func (r *replica) canSendValue(caller eventloop.Caller, size int) bool {
	limits := r.loop.Tuning.LargeValues
	return size <= limits.MinBytes || r.loop.GetUnsentBytes(caller.Node) < limits.BacklogBytes
}
