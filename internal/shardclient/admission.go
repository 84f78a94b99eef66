package shardclient

import "time"

// journal/scale-overload.md has the measurements behind these limits.
const (
	// Each operation that succeeds within targetLatency widens a shard's window by one, up to
	// maxWindowFactor times tuning.ShardClient.MinWindow, and each slower one narrows it. It returns to
	// that minimum if the leader is silent or 1/retryingDivisor as many operations are being retried.
	targetLatency   = 100 * time.Millisecond
	maxWindowFactor = 16
	retryingDivisor = 4
	// Once a queued operation has waited for backlogAge, which exceeds a failover, the newest are
	// admitted first. A shard with little spare capacity would otherwise delay every request by the
	// whole backlog for a multiple of the outage's duration.
	backlogAge = time.Second
	// One in oldestAdmissionPeriod admissions still takes the oldest operation. Closed-loop clients
	// leave no spare capacity, and would starve the backlog.
	oldestAdmissionPeriod = 16
)

// start dispatches a new operation, or queues it behind those of its shard.
func (op *operation) start() {
	if shard := op.client.findOwner(op.key); shard != nil && (len(shard.waiting) > 0 || shard.isWindowFull()) {
		shard.waiting = append(shard.waiting, op)
	} else {
		op.dispatch()
	}
}

func (s *shardState) isWindowFull() bool {
	minWindow := s.client.loop.Tuning.ShardClient.MinWindow
	if s.operations.Len() >= minWindow && (s.leader == 0 || s.isLeaderSilent() || s.retryingCount >= minWindow/retryingDivisor) {
		s.window = minWindow
	}
	return s.operations.Len() >= s.window
}

// adjustWindow accounts for an operation that the leader has just answered.
func (s *shardState) adjustWindow() {
	minWindow := s.client.loop.Tuning.ShardClient.MinWindow
	if s.latency <= targetLatency {
		s.window = min(s.window+1, maxWindowFactor*minWindow)
	} else {
		s.window = max(s.window-1, minWindow)
	}
}

// admitOperations fills the free part of the window, and ends the queued operations that have expired.
func (s *shardState) admitOperations() {
	for now := s.client.loop.GetTime(); len(s.waiting) > 0; {
		var op *operation
		switch age := now - (s.waiting[0].deadline - RequestTimeout); {
		case age >= RequestTimeout:
			s.popOldest().dispatch()
			continue
		case s.isWindowFull():
			return
		case age < backlogAge || s.admissionCount%oldestAdmissionPeriod == 0:
			op = s.popOldest()
		default:
			op = s.popNewest()
		}
		if s.admissionCount++; s.client.findOwner(op.key) == s {
			op.dispatch()
		} else {
			op.start()
		}
	}
}

func (s *shardState) popOldest() (op *operation) {
	op, s.waiting[0], s.waiting = s.waiting[0], nil, s.waiting[1:]
	return op
}

func (s *shardState) popNewest() (op *operation) {
	last := len(s.waiting) - 1
	op, s.waiting[last], s.waiting = s.waiting[last], nil, s.waiting[:last]
	return op
}
