package shardclient

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

const (
	// silenceTimeout is how long a leader may leave all requests unanswered before it counts as late. After
	// electionDelay and two round trips the client searches for another. Followers replace a steady
	// leader sooner, so the search begins after steadyElectionDelay if a fast leader's node alone answers nothing.
	silenceTimeout      = 100 * time.Millisecond
	electionDelay       = 300 * time.Millisecond
	steadyElectionDelay = 200 * time.Millisecond
	// Finished probes are repeated after an eighth of the silence, between minProbeInterval and silenceTimeout.
	minProbeInterval = 5 * time.Millisecond
)

// probeSilentLeader probes a late leader, and all replicas while the leader is unknown or its node is silent. It also
// probes those that are far nearer than a distant leader, whose refusal would take seconds. It returns the delay until the next call.
func (s *shardState) probeSilentLeader() time.Duration {
	loop := s.client.loop
	path := loop.GetPath(s.leader)
	isLate, isDistant := s.leader == 0 || s.getSilence() >= electionDelay+2*path.RoundTrip, path.GetLatency() >= health.LatencyStep
	isSuspect := s.latency > 0 && s.latency < silenceTimeout && s.getSilence() >= silenceTimeout
	isStalled := isSuspect && s.client.claimEarlySearch(s.leader, path)
	if !isLate && !isDistant && !isStalled {
		if isSuspect {
			return silenceTimeout / 2
		}
		return silenceTimeout
	}
	now, interval := loop.GetTime(), min(max(s.getSilence()/8, minProbeInterval), silenceTimeout)
	if shard := s.client.view.GetState().FindShard(s.id); shard != nil && (s.probeTime == 0 || now-s.probeTime >= interval) {
		s.probeTime = now
		for _, replica := range shard.Replicas {
			node := replica.ID.GetNode()
			if isStalled || isLate && (!shard.HasReplicaOn(s.leader) || node == s.leader || path.IsSilent()) ||
				isDistant && loop.Tuning.Health.IsFarSlower(path.GetLatency(), loop.GetPath(node).GetLatency()) {
				s.awaitElection(node)
			}
		}
	}
	return interval
}

// claimEarlySearch reports whether node may have answered nothing for steadyElectionDelay, and is the first to do so.
// If several nodes do, the cause is probably the client's own link, to which probes must not add.
func (c *Client) claimEarlySearch(node domain.NodeID, path *eventloop.Path) bool {
	// Path.Silence advances in ticks.
	if !path.IsOverdue(steadyElectionDelay - eventloop.PeerTickInterval) {
		return false
	}
	if now := c.loop.GetTime(); now >= c.stalledNodeExpiry {
		c.stalledNode, c.stalledNodeExpiry = node, now+wire.LeaderWaitTimeout
	}
	return c.stalledNode == node
}

// awaitElection asks node to report itself as the leader, or the leader of a later term. Probes must not add to
// congestion, so a node has one open probe at most, and a follower answers only after an election or wire.LeaderWaitTimeout.
func (s *shardState) awaitElection(node domain.NodeID) {
	if slices.Contains(s.probedNodes, node) {
		return
	}
	s.probedNodes = append(s.probedNodes, node)
	request, loop := &wire.LeaderRequest{Target: wire.Target{Shard: s.id}, MinTerm: s.term + 1}, s.client.loop
	path, sendTime, term := loop.GetPath(node), loop.GetTime(), s.term
	loop.Call(node, request, wire.LeaderWaitTimeout+eventloop.Retry{}.GetTimeout(path), func(message wire.Message, err error) {
		s.probedNodes = slices.DeleteFunc(s.probedNodes, func(probed domain.NodeID) bool { return probed == node })
		if s.observeResult(node, message, err) != nil && node == s.leader && term == s.term {
			path.RecordPing(sendTime, loop.GetTime()) // A leader answers at once.
		}
	})
}
