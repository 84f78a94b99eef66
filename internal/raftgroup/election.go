package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// Only leaders tick raft. Followers time elections here instead, because raft draws its timeouts
// from a source that a seed cannot replay, and because a closed connection allows a faster failover.
// None of these durations affects safety.
const (
	tickInterval     = 100 * time.Millisecond
	quorumCheckTicks = 10
	// leaderTimeout is the silence after which a follower forgets its leader.
	leaderTimeout = 450 * time.Millisecond
	// A group that has applied nothing for idleDelay sends every second heartbeat, and its timeout is one tick longer.
	idleDelay = 3 * time.Second
	// A follower ignores a leader with minDistantRoundTrip for distantLeaderTimeout if a majority is
	// less than half as far. A majority of such followers then elects one of them.
	minDistantRoundTrip  = 600 * time.Millisecond
	distantLeaderTimeout = 6 * time.Second
	// campaignStagger separates the first campaigns of the voters.
	campaignStagger = 30 * time.Millisecond
	// Further campaigns are between one and two campaignIntervals apart.
	campaignInterval = 150 * time.Millisecond
	// maxCampaignExtension bounds the time that a candidate allows for its voters' disks, since its own
	// may have stalled only once.
	maxCampaignExtension = 5 * time.Second
	// After a slow election, the leader ticks raft once in slowTickCount ticks until its first commit, which
	// extends its quorum check. Its heartbeats stay within leaderTimeout.
	slowTickCount = 3
)

type electionState struct {
	leaderContactTime time.Duration
	// runTime is the time of the last discountPause.
	runTime       time.Duration
	electionTimer *eventloop.Timer
	silenceTimer  *eventloop.Timer
	// The leader of distantTerm is ignored until distantEnd.
	distantTerm      uint64
	distantEnd       time.Duration
	skippedTickCount int
	voteWait         voteWait
	// wasDrained records that a draining host has asked this group to transfer leadership.
	wasDrained    bool
	leaderWaiters []leaderWaiter
}

func (g *Group) tick() {
	if g.applied.Term == g.GetTerm() {
		g.voteWait.termCount = 0
	}
	if g.discountPause(); g.isRaftLeader {
		if g.skippedTickCount++; g.skippedTickCount >= g.getHeartbeatTickCount() {
			g.skippedTickCount = 0
			g.raft.Tick()
		}
		g.confirmer.repeatConfirmation()
		g.transferToBypassedRelay()
		g.scheduleReady()
	} else if g.leader != 0 {
		g.checkLeaderSilence()
	} else if !g.electionTimer.IsPending() {
		g.postponeElection()
	}
	g.sender.expireTransfers()
	g.answerLeaderWaiters()
}

func (g *Group) getHeartbeatTickCount() int {
	switch {
	case g.isRaftLeader && !g.isLeader && g.voteWait.backoff > 0:
		return slowTickCount
	case g.applied.Term == g.GetTerm() && g.loop.GetTime()-g.applyTime > idleDelay && (!g.isRaftLeader || g.hasQuorum(g.isPeerActive)):
		return 2
	}
	return 1
}

// discountPause excludes from the leader's silence the time in which this node did not run. The leader
// may share its overloaded machine, and its messages may be waiting in a socket.
func (g *Group) discountPause() {
	now := g.loop.GetTime()
	g.leaderContactTime, g.runTime = min(g.leaderContactTime+max(now-g.runTime-tickInterval, 0), now), now
}

// isLeaderTooDistant reports whether a message of leader counts as lost.
func (g *Group) isLeaderTooDistant(leader eventloop.Caller) bool {
	roundTrip := g.loop.GetPath(leader.Node).RoundTrip
	if !leader.IsRelayed() { // See hidesDistantQuorum.
		roundTrip = g.loop.GetPeer(leader.Node).Direct.RoundTrip
	}
	if roundTrip < minDistantRoundTrip || !g.hasQuorumWithin(roundTrip/2) {
		g.distantTerm = 0
		return false
	}
	if g.distantTerm != g.GetTerm() {
		g.distantTerm, g.distantEnd = g.GetTerm(), g.loop.GetTime()+distantLeaderTimeout
	}
	return g.loop.GetTime() < g.distantEnd
}

// checkLeaderSilence forgets the leader at the timeout itself rather than at the next tick, so that
// all followers do so together. One that still knows the leader would refuse the first campaign.
func (g *Group) checkLeaderSilence() {
	if g.isStopped || g.isRaftLeader || g.leader == 0 {
		return
	}
	g.discountPause()
	timeout := leaderTimeout + time.Duration(g.getHeartbeatTickCount()-1)*tickInterval
	if remaining := g.leaderContactTime + timeout - g.loop.GetTime(); remaining <= 0 {
		g.forgetLeader()
	} else if remaining < tickInterval && !g.silenceTimer.IsPending() {
		g.silenceTimer = g.loop.RunAfter(remaining, g.checkLeaderSilence)
	}
}

func (g *Group) handleDisconnect(node domain.NodeID) {
	for _, member := range g.applied.listMembers() {
		if member.GetNode() != node || member == g.ID {
			continue
		}
		g.getPeer(member).contactTime = 0
		if g.isRaftLeader {
			g.raft.ReportUnreachable(uint64(member))
		} else if member == g.leader {
			g.forgetLeader()
		}
	}
}

// forgetLeader lets this replica grant votes, and schedules its own campaign. If the leader is
// alive, the other voters refuse the pre-vote and the term does not change.
func (g *Group) forgetLeader() {
	g.loop.GetPeer(g.GetLeader()).Direct.ExpectReply()
	_ = g.raft.ForgetLeader() // fails for no state
	g.scheduleFirstElection()
	g.scheduleReady()
}

// scheduleFirstElection orders the voters differently for each shard, which spreads the leaders.
func (g *Group) scheduleFirstElection() {
	candidates := slices.DeleteFunc(slices.Clone(g.applied.Voters), func(id domain.ReplicaID) bool { return id == g.leader })
	if index := slices.Index(candidates, g.ID); index >= 0 {
		rank := (index + int(g.Shard)) % len(candidates)
		g.scheduleElection(5*time.Millisecond + time.Duration(rank)*campaignStagger)
	}
}

func (g *Group) postponeElection() { g.scheduleElection(g.drawElectionDelay(g.loop.GetTime())) }

// drawElectionDelay returns how long after startTime the election of the current term may run.
func (g *Group) drawElectionDelay(startTime time.Duration) time.Duration {
	wait := g.voteWait.getRemaining(startTime, g.GetTerm(), max(slices.Index(g.applied.Voters, g.ID), 0))
	return max(wait, campaignInterval+g.getVoteRoundTrip()) + time.Duration(g.loop.Random.Int64N(int64(campaignInterval)))
}

// getVoteRoundTrip returns the round trip to the nearest voter or, if longer, to the candidate that has this replica's vote.
func (g *Group) getVoteRoundTrip() (nearest time.Duration) {
	for _, id := range g.applied.Voters {
		if path := g.loop.GetPath(id.GetNode()); id != g.ID && !path.IsSilent() && (nearest == 0 || path.RoundTrip < nearest) {
			nearest = path.RoundTrip
		}
	}
	if candidate := domain.ReplicaID(g.hardState.GetVote()); g.applied.Term != g.GetTerm() {
		nearest = max(nearest, min(g.loop.GetPath(candidate.GetNode()).RoundTrip, minDistantRoundTrip))
	}
	return nearest
}

// extendCampaign restarts the timeout of a candidate whose vote requests have waited for its disk since
// startTime. The voters write next, each perhaps after a write in progress, and their disks may be as slow.
func (g *Group) extendCampaign(startTime time.Duration) {
	if g.durableTerm == g.GetTerm() && g.hardState.GetVote() == uint64(g.ID) {
		g.scheduleElection(g.drawElectionDelay(startTime) + min(2*(g.loop.GetTime()-startTime), maxCampaignExtension))
	}
}

func (g *Group) scheduleElection(delay time.Duration) {
	g.electionTimer.Stop()
	g.electionTimer = g.loop.RunAfter(delay, func() {
		// A campaign that starts before the previous vote is durable would never be counted.
		if g.leader == 0 && g.unwrittenCount == 0 && !g.host.isDraining && slices.Contains(g.applied.Voters, g.ID) {
			_ = g.raft.Campaign() // fails for no state
			g.scheduleReady()
		}
		if g.leader == 0 {
			g.postponeElection()
		}
	})
}
