package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// journal/scale-overload.md and journal/overload-refusal.md have the measurements behind these limits.
const (
	// A shard's window starts at tuning.ShardClient.MinWindow, and grows up to maxWindowFactor times that. It returns to
	// its start if the leader is silent or 1/retryingDivisor as many operations are being retried.
	maxWindowFactor = 16
	retryingDivisor = 4
	// An outage that leaves 1/outageBacklogDivisor of the initial window in the queue makes that serve its newest operations.
	outageBacklogDivisor = 4
	// A reply is delayed if its latency exceeds targetLatency and, up to the initial window, twice the base latency. Each reply changes the window
	// by up to windowGain, in proportion to its distance from that limit. At congestedWindow, the backlog waits where it can be refused.
	// Without an overload, a window up to the initial one tolerates burstLatency instead, and more for a distant leader.
	targetLatency, burstLatency = 200 * time.Millisecond, time.Second
	congestedWindow             = 64
	windowGain                  = 0.75
	writeRoundTripCount         = 3
	// An operation beside loadedCount others shows whether the latency depends on their number. Its mean covers
	// loadedSampleCount replies, and so several batches of the leader.
	loadedCount, loadedSampleCount, baseSampleCount = 4 * congestedWindow, 1024, 16
	// The queue of many gateways looks like a slow disk to each. From maxUnqueuedLatency on, windows narrow in either case.
	maxUnqueuedLatency = RequestTimeout / 5
	// A window that stays at congestedWindow widens after loadedLatencyLifetime, to measure that mean again.
	loadedLatencyLifetime = 30 * time.Second
)

var overloadRefusal = &wire.Refusal{Header: wire.Header{Status: wire.StatusOverloaded}}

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
	key := groupKey{scope.Type, op.write != nil, op.getLargeBytes() > 0}
	if op.canShed() && !s.waiting.AdmitRequest(s.client.loop.GetTime(), key, scope.Namespace) {
		op.finish(overloadRefusal)
		return
	}
	s.waiting.Push(key, scope.Namespace, op, op.deadline-RequestTimeout)
	s.triggerAdmission()
}

// canShed reports whether an overload may refuse op. A recovery must end under any load, and the
// uploads of large values already wait at their clients.
func (op *operation) canShed() bool { return op.canRefuse() && !op.isFill && op.getLargeBytes() == 0 }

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
		s.window = min(s.window, float64(minWindow))
	}
	return s.operations.Len() >= int(s.window)
}

// adjustWindow accounts for op, which the leader has just answered. Its latency includes its retries and copies.
func (s *shardState) adjustWindow(op *operation) {
	if op.getLargeBytes() > 0 {
		return
	}
	now, initialWindow := s.client.loop.GetTime(), float64(s.client.loop.Tuning.ShardClient.MinWindow)
	latency, lowestWindow := now-op.admissionTime, min(congestedWindow, initialWindow)
	// A narrower window does not shorten the delay of a slow disk or a distant follower.
	if isQueued := s.recordLatency(op.admissionCount, latency); !isQueued && latency < maxUnqueuedLatency {
		lowestWindow = initialWindow
	}
	// The base latency is bounded, because the queue of other clients raises it too.
	target, maxBaseLatency := targetLatency, burstLatency/2+writeRoundTripCount*s.client.loop.GetPath(s.leader).RoundTrip
	if s.window <= initialWindow {
		if target = 2 * maxBaseLatency; s.waiting.IsOverloaded(now) {
			target = max(targetLatency, 2*min(s.baseLatency, maxBaseLatency))
		}
	}
	switch ratio, openCount := float64(latency)/float64(target), float64(s.operations.Len()); {
	case s.window < lowestWindow:
		s.window = min(s.window+1, lowestWindow)
	case ratio > 1:
		s.window = max(min(s.window, openCount+1)-(1-1/ratio)*windowGain, lowestWindow)
	case s.window < max(initialWindow, 2*openCount):
		s.window = min(s.window+(1-ratio)*windowGain, maxWindowFactor*initialWindow)
	}
}

// recordLatency reports whether the shard's latency grows with the number of open operations.
func (s *shardState) recordLatency(openCount int, latency time.Duration) (isQueued bool) {
	if now := s.client.loop.GetTime(); openCount <= congestedWindow {
		s.baseLatency += (latency - s.baseLatency) / baseSampleCount
		isOutdated := int(s.window) >= s.client.loop.Tuning.ShardClient.MinWindow || now-s.loadedTime > loadedLatencyLifetime
		if isOutdated || s.loadedLatency < s.baseLatency {
			s.loadedLatency = s.baseLatency
		}
	} else if openCount >= loadedCount {
		s.loadedLatency += (latency - s.loadedLatency) / loadedSampleCount
		s.loadedTime = now
	}
	if 3*s.loadedLatency < 2*s.baseLatency {
		s.baseLatency = 0 // It was that of a stall which has ended.
	}
	return 2*s.loadedLatency >= 3*s.baseLatency
}

// admitOperations fills the free part of the window, and ends the queued operations that have expired.
func (s *shardState) admitOperations() {
	loop := s.client.loop
	now := loop.GetTime()
	for _, op := range s.waiting.RemoveRefused(now, (*operation).canShed) {
		op.finish(overloadRefusal)
	}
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
