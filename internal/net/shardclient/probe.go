package shardclient

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A client whose own machine or link is slow finds all leaders silent. Probes must not add to that
// congestion, so a replica has one open probe at most, and followers answer only after an election or
// wire.LeaderWaitTimeout. journal/congestion.md has the measurements.
const (
	// silenceTimeout is how long a leader may leave all requests unanswered before the client probes
	// it, unless the network is congested.
	silenceTimeout = 100 * time.Millisecond
	// followerProbeDelay is the further silence before the followers are probed. They cannot have
	// replaced the leader sooner.
	followerProbeDelay = 200 * time.Millisecond
	// Finished probes are repeated after an eighth of the silence, within these bounds. From
	// failoverDuration on they are repeated after silenceTimeout.
	minProbeInterval         = 5 * time.Millisecond
	maxFailoverProbeInterval = 20 * time.Millisecond
	failoverDuration         = 800 * time.Millisecond
	// probeTimeout is long because a late reply is still useful, and a lost connection ends a probe at once.
	probeTimeout = 2 * time.Second
	// After takeoverProbeCount consecutive probes during which a follower heard the leader and the
	// client did not, that follower is asked to take over. Counting probes rather than time keeps a
	// client that was itself paused from doing so.
	takeoverProbeCount = 2
	// Clients that each reach a majority of the replicas have one in common, at which the leadership comes
	// to rest. Others would take it from each other forever, so they wait for minorityProbeCount probes.
	// A gateway has withdrawn by then, unless no other is better.
	minorityProbeCount = 8
	// congestedProbeDelay follows such a probe instead while congestion is widespread.
	congestedProbeDelay = 2 * time.Second
)

// probeState is the part of shardState that searches for the leader.
type probeState struct {
	// probeTime is when all replicas were last probed. It is in the future during congestedProbeDelay.
	probeTime time.Duration
	// probedNodes are the replicas with an open probe.
	probedNodes []domain.NodeID
	// isLeaderProbed is true from a probe of a silent leader until a leader's next reply.
	isLeaderProbed bool
	// silentProbeCount counts toward takeoverProbeCount. The last counted probe ended at silentProbeTime.
	silentProbeCount int
	silentProbeTime  time.Duration
	// replyTimes holds when each replica last answered a probe.
	replyTimes map[domain.NodeID]time.Duration
	// takeoverNode is the follower that this client last asked to take over, or zero.
	takeoverNode domain.NodeID
	// roundTrip is the duration of the last probe of the leader, or of a faster call since. Timeouts
	// include it, so that a slow link makes calls slow rather than impossible.
	roundTrip time.Duration
}

func (s *shardState) getProbeInterval() time.Duration {
	if silence := s.getSilence(); silence < failoverDuration {
		return min(max(silence/8, minProbeInterval), maxFailoverProbeInterval)
	}
	return silenceTimeout
}

// probeSilentLeader probes the leader, and later its followers. It returns the delay until the next call.
func (s *shardState) probeSilentLeader() time.Duration {
	excess := s.getSilence() - s.client.congestion.getSilenceTimeout()
	if s.leader != 0 && excess < 0 {
		return silenceTimeout
	}
	if s.isLeaderProbed = s.leader != 0; s.leader == 0 || excess >= followerProbeDelay {
		s.probeReplicas()
	} else {
		s.awaitElection(s.leader)
	}
	return s.getProbeInterval()
}

// probeReplicas asks every replica for the leader, less often the longer the shard is silent.
func (s *shardState) probeReplicas() {
	now, shard := s.client.loop.GetTime(), s.client.view.GetState().FindShard(s.id)
	if shard == nil || (s.probeTime != 0 && now-s.probeTime < s.getProbeInterval()) {
		return
	}
	s.probeTime = now
	for _, replica := range shard.Replicas {
		s.awaitElection(replica.ID.GetNode())
	}
}

// awaitElection asks node to report itself as the leader, or the leader of a later term.
func (s *shardState) awaitElection(node domain.NodeID) {
	if slices.Contains(s.probedNodes, node) {
		return
	}
	s.probedNodes = append(s.probedNodes, node)
	c, term, sendTime := s.client, s.term, s.client.loop.GetTime()
	timeout := c.congestion.extendTimeout(probeTimeout)
	c.loop.Call(node, &wire.LeaderRequest{Target: wire.Target{Shard: s.id}, MinTerm: term + 1}, timeout, func(message wire.Message, err error) {
		s.probedNodes = slices.DeleteFunc(s.probedNodes, func(probed domain.NodeID) bool { return probed == node })
		// A leader answers a probe at once, so only the network or a busy node makes that reply late.
		reply := s.observeResult(node, message, err)
		if reply != nil && node == s.leader && s.term == term {
			s.roundTrip = c.loop.GetTime() - sendTime
			if s.roundTrip >= lateSilence {
				c.congestion.recordLateReply(node)
			}
		}
		if reply != nil {
			s.recordProbeReply(node)
		}
		if reply == nil || s.term != term || sendTime < max(s.contactTime, s.silentProbeTime) {
			return
		}
		if leader := reply.GetHeader().Leader; leader != 0 && leader != node {
			s.countSilentProbe(node)
		}
	})
}

func (s *shardState) recordProbeReply(node domain.NodeID) {
	if s.replyTimes == nil {
		s.replyTimes = map[domain.NodeID]time.Duration{}
	}
	s.replyTimes[node] = s.client.loop.GetTime()
}

// reachesMajority reports whether at least half of the replicas have answered since the leader became silent.
func (s *shardState) reachesMajority() bool {
	maps.DeleteFunc(s.replyTimes, func(_ domain.NodeID, replyTime time.Duration) bool { return replyTime <= s.contactTime })
	shard := s.client.view.GetState().FindShard(s.id)
	return shard != nil && 2*len(s.replyTimes) >= len(shard.ListVoters())
}

// countSilentProbe records that follower still hears the leader, which has not answered this client.
func (s *shardState) countSilentProbe(follower domain.NodeID) {
	c := s.client
	s.silentProbeTime = c.loop.GetTime()
	if s.silentProbeCount++; c.congestion.isWidespread() {
		// Another leader would be no easier to reach, and would cost all clients an election.
		s.silentProbeCount, s.probeTime = 0, s.silentProbeTime+congestedProbeDelay
	} else if s.silentProbeCount >= takeoverProbeCount && (s.reachesMajority() || (s.silentProbeCount >= minorityProbeCount && !c.isWithdrawn)) {
		s.silentProbeCount = 0
		s.requestTakeover(follower)
	}
}

// requestTakeover first asks follower, and later the reachable followers in the order of the shard's replicas,
// whichever answered first. A learner, a draining node or one with a slow disk ignores the request, and one
// with a slow link cannot take or keep the leadership.
func (s *shardState) requestTakeover(follower domain.NodeID) {
	if shard := s.client.view.GetState().FindShard(s.id); shard != nil && s.takeoverNode != 0 {
		nextIndex := 1 + slices.IndexFunc(shard.Replicas, func(replica cluster.Replica) bool { return replica.ID.GetNode() == s.takeoverNode })
		for _, replica := range slices.Concat(shard.Replicas[nextIndex:], shard.Replicas[:nextIndex]) {
			node := replica.ID.GetNode()
			if _, isSuspect := s.client.suspects[node]; !isSuspect && node != s.leader {
				follower = node
				break
			}
		}
	}
	s.takeoverNode = follower
	request := &wire.TransferRequest{Target: wire.Target{Shard: s.id}, Node: follower}
	s.client.loop.Call(follower, request, replyTimeout, func(wire.Message, error) {})
}
