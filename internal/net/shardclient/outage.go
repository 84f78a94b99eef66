package shardclient

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A request that waits for a dead shard occupies one of kube-apiserver's concurrency seats, which the requests
// for other shards need too. From OutageTimeout without a working leader, only MaxOutageWaiters requests may wait.
const (
	OutageTimeout    = 8 * time.Second
	MaxOutageWaiters = 8
)

// A leader does not count as working while its wire.Header.CommitDelay is at least stalledCommitDelay plus commitRoundTripCount
// round trips to it. The seats that a shard occupies grow with that delay, whether or not some of its writes succeed.
const (
	stalledCommitDelay   = OutageTimeout / 4
	commitRoundTripCount = 4
)

// GetOutageDuration returns for how long the client has searched for a leader of shard that replies and reports no stall.
func (c *Client) GetOutageDuration(shard domain.ShardID) time.Duration {
	return c.getShard(shard).getOutageDuration()
}

func (s *shardState) getOutageDuration() time.Duration {
	if s.isStalled {
		return s.searchTime
	}
	return min(s.searchTime, max(s.getSilence(), s.inferStallDuration()))
}

// recordCommitDelay stores a report of the leader. A new stall counts as stalledCommitDelay old, since the rest of delay may be a pause of all nodes.
func (s *shardState) recordCommitDelay(delay time.Duration) {
	s.isStalled = delay >= stalledCommitDelay && s.monitor.IsPending() &&
		delay >= stalledCommitDelay+commitRoundTripCount*s.client.loop.GetPath(s.leader).RoundTrip
	if s.isStalled {
		s.searchTime = max(s.searchTime, stalledCommitDelay)
	}
}

func (s *shardState) isDown() bool { return s.getOutageDuration() >= OutageTimeout }

// addSearchTime stops short of OutageTimeout while all other shards lack a leader too. A refusal would then help no request.
func (s *shardState) addSearchTime(interval time.Duration) {
	s.searchTime = s.getOutageDuration() + interval
	if s.searchTime > OutageTimeout/2 && !slices.ContainsFunc(s.client.view.GetState().Routing, func(route keyspace.Route) bool {
		return s.client.GetOutageDuration(route.Shard) < OutageTimeout/4
	}) {
		s.searchTime = OutageTimeout / 2
	}
}

// canRefuse reports whether op, which has no open attempt, is known to have had no effect.
func (op *operation) canRefuse() bool { return op.write == nil || !op.write.IsRetry }

// endExcessOperations refuses the queued operations, and ends the oldest of the others with an unknown outcome.
func (s *shardState) endExcessOperations() {
	var excess []*operation
	for !s.waiting.IsEmpty() {
		queued, _ := s.waiting.Pop(s.client.loop.GetTime(), func(groupKey) bool { return true })
		excess = append(excess, queued.Value)
	}
	queuedCount := len(excess)
	for element, count := s.operations.Front(), s.operations.Len(); count > MaxOutageWaiters; element, count = element.Next(), count-1 {
		excess = append(excess, element.Value.(*operation))
	}
	for index, op := range excess {
		status := wire.StatusUnavailable
		if index < queuedCount && op.canRefuse() {
			status = wire.StatusBusy
		}
		op.finish(&wire.Refusal{Header: wire.Header{Status: status}})
	}
}
