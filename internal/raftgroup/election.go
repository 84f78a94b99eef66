package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
)

// Only leaders tick raft. Followers time elections here instead, because raft draws its timeouts
// from a source that a seed cannot replay, and because a closed connection allows a faster failover.
// None of these durations affects safety.
const (
	TickInterval     = 100 * time.Millisecond
	quorumCheckTicks = 10
	// leaderTimeout is the silence after which a follower forgets its leader.
	leaderTimeout = 450 * time.Millisecond
	// steadyLeaderTimeout replaces it once the leader's messages have been at most maxSteadyGap apart for steadyDuration.
	// A leader that stalls often, or is behind a congested link, thus keeps the longer timeout.
	steadyLeaderTimeout = 230 * time.Millisecond
	maxSteadyGap        = TickInterval * 3 / 2
	steadyDuration      = 10 * time.Second
	// A group that has applied nothing for idleDelay sends every second heartbeat, and its timeout is one tick longer.
	idleDelay = 3 * time.Second
	// campaignStagger separates the first campaigns of the voters, in addition to one round trip.
	campaignStagger = 30 * time.Millisecond
	// Further campaigns are between one and two campaignIntervals apart.
	campaignInterval = 150 * time.Millisecond
	// voteRoundTripCount covers a vote request and its reply, and the attestation of each, which may follow one in progress.
	voteRoundTripCount = 4
	// maxCampaignExtension bounds the time that a candidate allows for its voters' disks, since its own
	// may have stalled only once.
	maxCampaignExtension = 5 * time.Second
	// After a slow election, the leader ticks raft once in slowTickCount ticks until its first commit, which
	// extends its quorum check. Its heartbeats stay within leaderTimeout.
	slowTickCount = 3
)

// elector times the heartbeats of a leader, and the campaigns of a replica that has none.
type elector struct {
	loop  *eventloop.Loop
	core  *raftCore
	peers *peerSet
	group interface {
		canCampaign() bool
		getApplyTime() time.Duration
	}
	// getCoordinatorLatency may be nil.
	getCoordinatorLatency func() time.Duration

	leaderContactTime time.Duration
	// Since steadyStartTime, the messages of the leader of steadyTerm have been at most maxSteadyGap apart.
	steadyStartTime time.Duration
	steadyTerm      uint64
	// runTime is the time of the last discountPause.
	runTime          time.Duration
	electionTimer    *eventloop.Timer
	silenceTimer     *eventloop.Timer
	skippedTickCount int
	voteWait         voteWait
	// extension is the time that extendElection has added to the election of extendedTerm.
	extension    time.Duration
	extendedTerm uint64
}

func (e *elector) advanceTimers() {
	if e.core.applied.Term == e.core.GetTerm() {
		e.voteWait.termCount = 0
	}
	if e.discountPause(); e.core.isRaftLeader {
		if e.skippedTickCount++; e.skippedTickCount >= e.getHeartbeatTickCount() {
			e.skippedTickCount = 0
			e.core.raft.Tick()
		}
	} else if e.core.leader != 0 {
		e.checkLeaderSilence()
	} else if !e.electionTimer.IsPending() {
		e.postponeElection()
	}
}

func (e *elector) getHeartbeatTickCount() int {
	switch {
	case e.core.isRaftLeader && (!e.core.isLeader && e.voteWait.backoff > 0 || e.getBurstInterval() > 0):
		return slowTickCount
	case e.core.applied.Term == e.core.GetTerm() && e.loop.GetTime()-e.group.getApplyTime() > idleDelay && (!e.core.isRaftLeader || e.core.applied.HasQuorum(e.peers.isPeerActive)):
		return 2
	}
	return 1
}

// getBurstInterval returns the round trip if all other voters are distant, or else zero. While a connection's
// congestion window is full, its messages arrive in bursts that are one round trip apart.
func (e *elector) getBurstInterval() time.Duration {
	if roundTrip := e.getNearestRoundTrip(); roundTrip >= leaderTimeout-TickInterval {
		return roundTrip
	}
	return 0
}

// discountPause excludes from the leader's silence the time in which this node did not run. The leader
// may share its overloaded machine, and its messages may be waiting in a socket.
func (e *elector) discountPause() {
	now := e.loop.GetTime()
	e.leaderContactTime, e.runTime = min(e.leaderContactTime+max(now-e.runTime-TickInterval, 0), now), now
}

// recordLeaderMessage runs for each heartbeat or append of term.
func (e *elector) recordLeaderMessage(term uint64) {
	if term < e.core.GetTerm() {
		return
	}
	now := e.loop.GetTime()
	if term != e.steadyTerm || now-e.leaderContactTime > maxSteadyGap {
		e.steadyTerm, e.steadyStartTime = term, now
	}
	e.leaderContactTime = now
}

// getLeaderTimeout returns the silence after which this follower forgets its leader.
func (e *elector) getLeaderTimeout() time.Duration {
	extension := time.Duration(e.getHeartbeatTickCount()-1)*TickInterval + e.getBurstInterval()
	if extension == 0 && e.leaderContactTime-e.steadyStartTime >= steadyDuration {
		// A lost packet delays the messages behind it by about two round trips more.
		return min(steadyLeaderTimeout+2*e.loop.GetPath(e.core.GetLeader()).RoundTrip, leaderTimeout)
	}
	return leaderTimeout + extension
}

// checkLeaderSilence forgets the leader at the timeout itself rather than at the next tick, so that
// all followers do so together. One that still knows the leader would refuse the first campaign.
func (e *elector) checkLeaderSilence() {
	if e.core.isStopped || e.core.isRaftLeader || e.core.leader == 0 {
		return
	}
	e.discountPause()
	if remaining := e.leaderContactTime + e.getLeaderTimeout() - e.loop.GetTime(); remaining <= 0 {
		e.forgetLeader()
	} else if remaining < TickInterval && !e.silenceTimer.IsPending() {
		e.silenceTimer = e.loop.RunAfter(remaining, e.checkLeaderSilence)
	}
}

// forgetLeader lets this replica grant votes, and schedules its own campaign. If the leader is
// alive, the other voters refuse the pre-vote and the term does not change.
func (e *elector) forgetLeader() {
	e.loop.GetPeer(e.core.GetLeader()).Direct.ExpectReply()
	_ = e.core.raft.ForgetLeader() // fails for no state
	e.scheduleFirstElection()
	e.core.scheduleReady()
}

// scheduleFirstElection orders the voters differently for each shard, which spreads the leaders.
func (e *elector) scheduleFirstElection() {
	candidates := slices.DeleteFunc(slices.Clone(e.core.applied.Voters), func(id domain.ReplicaID) bool { return id == e.core.leader })
	if index := slices.Index(candidates, e.core.ID); index >= 0 {
		rank := (index + int(e.core.Shard)) % len(candidates)
		if e.core.IsCatchingUp() { // It would serve only once it has applied its backlog.
			rank += len(candidates)
		}
		e.scheduleElection(5*time.Millisecond + time.Duration(rank)*(campaignStagger+e.getNearestRoundTrip()))
	}
}

func (e *elector) postponeElection() { e.scheduleElection(e.drawElectionDelay(e.loop.GetTime())) }

// drawElectionDelay returns how long after startTime the election of the current term may run.
func (e *elector) drawElectionDelay(startTime time.Duration) time.Duration {
	voterIndex := max(slices.Index(e.core.applied.Voters, e.core.ID), 0)
	wait := e.voteWait.getRemaining(startTime, e.core.GetTerm(), voterIndex)
	if e.voteWait.termCount > 0 {
		roundTrip := e.getNearestRoundTrip()
		voteDuration := voteRoundTripCount*max(roundTrip, e.getAttestationLatency()) + time.Duration(voterIndex)*roundTrip
		wait = max(wait, e.voteWait.start+voteDuration-startTime)
	}
	return max(wait, campaignInterval+e.getVoteRoundTrip()) + time.Duration(e.loop.Random.Int64N(int64(campaignInterval)))
}

// getAttestationLatency estimates the round trip to the witnesses of a vote. It is bounded because it includes silence.
func (e *elector) getAttestationLatency() time.Duration {
	if e.getCoordinatorLatency == nil {
		return 0
	}
	return min(e.getCoordinatorLatency(), latency.MinDistantLatency)
}

// resolveSplitVote runs after this replica has refused the vote request of otherCandidate in the current term. If this replica
// is a candidate too, and the voters that answer are no quorum without otherCandidate, neither can win. The lower ID then campaigns at once.
func (e *elector) resolveSplitVote(otherCandidate domain.ReplicaID) {
	canVote := func(id domain.ReplicaID) bool {
		return id != otherCandidate && !e.loop.GetPath(id.GetNode()).IsSilent()
	}
	if e.core.leader == 0 && e.core.hardState.GetVote() == uint64(e.core.ID) && e.core.ID < otherCandidate && !e.core.applied.HasQuorum(canVote) {
		e.scheduleElection(0)
	}
}

// getNearestRoundTrip returns the round trip to the nearest voter that answers, or zero.
func (e *elector) getNearestRoundTrip() time.Duration {
	return health.FindRoundTrip(e.loop, e.core.ListOtherVoterNodes(), 1)
}

// getVoteRoundTrip returns the round trip to the nearest voter or, if longer, to the candidate that has this replica's vote.
func (e *elector) getVoteRoundTrip() time.Duration {
	nearest := e.getNearestRoundTrip()
	if candidate := domain.ReplicaID(e.core.hardState.GetVote()); e.core.applied.Term != e.core.GetTerm() {
		nearest = max(nearest, min(e.loop.GetPath(candidate.GetNode()).RoundTrip, latency.MinDistantLatency))
	}
	return nearest
}

// extendCampaign restarts the timeout of a candidate whose vote requests have waited for its disk since
// startTime. The voters write next, each perhaps after a write in progress, and their disks may be as slow.
func (e *elector) extendCampaign(durableTerm uint64, startTime time.Duration) {
	if durableTerm == e.core.GetTerm() && e.core.hardState.GetVote() == uint64(e.core.ID) {
		e.extendElection(startTime)
	}
}

// extendElection restarts the election timeout after a step that began at startTime and that the other voters take too.
func (e *elector) extendElection(startTime time.Duration) {
	now := e.loop.GetTime()
	if e.extendedTerm != e.core.GetTerm() {
		e.extendedTerm, e.extension = e.core.GetTerm(), 0
	}
	e.extension += min(2*(now-startTime), maxCampaignExtension)
	e.scheduleElection(e.drawElectionDelay(startTime) + e.extension)
}

func (e *elector) scheduleElection(delay time.Duration) {
	e.electionTimer.Stop()
	e.electionTimer = e.loop.RunAfter(delay, func() {
		if e.core.leader == 0 && e.group.canCampaign() && e.core.isVoter() {
			_ = e.core.raft.Campaign() // fails for no state
			e.core.scheduleReady()
		}
		if e.core.leader == 0 {
			e.postponeElection()
		}
	})
}
