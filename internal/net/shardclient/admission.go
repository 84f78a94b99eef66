package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// journal/scale-overload.md has the measurements behind these limits.
const (
	// Each operation that succeeds within targetLatency widens a shard's window by one, up to
	// maxWindowFactor times tuning.ShardClient.MinWindow, and each slower one narrows it. It returns to
	// that minimum if the leader is silent or 1/retryingDivisor as many operations are being retried.
	targetLatency   = 100 * time.Millisecond
	maxWindowFactor = 16
	retryingDivisor = 4
)

// groupKey names a group of shardState.waiting.
type groupKey struct {
	typePrefix       string
	isWrite, isLarge bool
}

// start dispatches a new or resumed operation, queues it behind those of its shard, or refuses it.
func (op *operation) start() {
	switch shard := op.client.findOwner(op.key); {
	case shard != nil && shard.operations.Len() >= MaxOutageWaiters && shard.isDown() && op.canRefuse():
		op.finish(&wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
	case shard != nil && (!shard.waiting.IsEmpty() || shard.isWindowFull() || op.getLargeBytes() > 0):
		shard.pushOperation(op)
	default:
		op.dispatch()
	}
}

func (s *shardState) pushOperation(op *operation) {
	scope := s.client.view.GetState().GetLayout().ParseScope(op.key)
	s.waiting.Push(groupKey{scope.Type, op.write != nil, op.getLargeBytes() > 0}, scope.Namespace, op, op.deadline-RequestTimeout)
	s.triggerAdmission()
}

// getLargeBytes returns the size of the operation's value if that is large, and otherwise zero.
func (op *operation) getLargeBytes() int {
	if op.write == nil || len(op.write.Value) <= op.client.loop.Tuning.LargeValues.MinBytes {
		return 0
	}
	return len(op.write.Value)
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
	loop := s.client.loop
	now := loop.GetTime()
	for _, op := range s.waiting.RemoveExpired(now, RequestTimeout) {
		op.dispatch()
	}
	for !s.isWindowFull() {
		next, isFound := s.waiting.Pop(now, func(key groupKey) bool { return !key.isLarge || s.largeBytes < loop.Tuning.LargeValues.BacklogBytes })
		switch op := next.Value; {
		case !isFound:
			return
		case s.client.findOwner(op.key) == s:
			op.dispatch()
		default:
			op.start()
		}
	}
}
