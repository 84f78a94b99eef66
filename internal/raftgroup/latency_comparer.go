package raftgroup

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// A leader transfers to a follower that has been far faster for transferDelay. The nodes notice the start and the
	// end of an outage that affects all of them within less than that.
	transferDelay = 2 * time.Second
	// A transfer suspends the writes, so one that has failed is repeated only after a further transferRetryDelay.
	transferRetryDelay = 3 * time.Second
	// A disk counts as stalled from one write of stalledDiskLatency until the end of its penalty.
	stalledDiskLatency = time.Second
	// A leader transfers once one log write has lasted maxLeaderStallAge. The controller, which also returns the
	// leadership after a recovery, usually acts before that.
	maxLeaderStallAge = 4500 * time.Millisecond
	// A follower ignores a leader that has been far slower, and at least minDistantLatency away, for ignoreDelay. It does so
	// for ignoreDuration, and then follows for as long, so that a leader which has kept its majority can transfer to it.
	minDistantLatency = 600 * time.Millisecond
	ignoreDelay       = 500 * time.Millisecond
	ignoreDuration    = 5 * time.Second
)

// latencyComparer replaces a leader whose quorum latency is far above that of a follower. The quorum latency of a replica
// is that of its direct links to a majority of the group or, if longer, of the coordinators.
//
// A follower reports its quorum latency with each heartbeat response, and the leader transfers. Where the path between them
// is too slow for that, it also proves the leader's quorum latency, so the followers elect another leader by themselves.
// Neither step needs the controller, whose own links may have failed.
type latencyComparer struct {
	loop                  *eventloop.Loop
	core                  *raftCore
	peers                 *peerSet
	getCoordinatorLatency func() time.Duration
	transferLeadership    func(domain.NodeID) bool

	// quorumLatency is that of this replica at the last tick. reportedLatency also covers a stalled disk, so that the
	// replica neither receives a leadership for its fast links, nor keeps one that the controller takes from it.
	quorumLatency, reportedLatency time.Duration
	diskPenalty                    backoff.Penalty
	// The leader of distantTerm has been distant since distantTime.
	distantTerm uint64
	distantTime time.Duration
}

func (c *latencyComparer) measureLatencies(diskStallAge time.Duration) {
	getLatency := func(id domain.ReplicaID) time.Duration { return c.loop.GetPeer(id.GetNode()).Direct.GetLatency() }
	c.quorumLatency = time.Hour
	for _, voter := range c.core.applied.Voters {
		if limit := getLatency(voter); limit < c.quorumLatency && c.core.applied.HasQuorum(func(id domain.ReplicaID) bool { return getLatency(id) <= limit }) {
			c.quorumLatency = limit
		}
	}
	if c.getCoordinatorLatency != nil {
		c.quorumLatency = max(c.quorumLatency, c.getCoordinatorLatency())
	}
	limits := backoff.NewLimits(c.loop.Tuning.Placement.MinRecoveryDelay, c.loop.Tuning.Health.MaxPenaltyDelay)
	c.diskPenalty = c.diskPenalty.Update(c.loop.GetTime(), diskStallAge >= stalledDiskLatency, limits)
	if c.reportedLatency = c.quorumLatency; c.diskPenalty.IsActive {
		c.reportedLatency = max(c.quorumLatency, stalledDiskLatency, diskStallAge)
	}
}

// recordReport stores latency, the quorum latency that follower has reported.
func (c *latencyComparer) recordReport(follower *peer, latency time.Duration) {
	if follower.quorumLatency = latency; !c.loop.Tuning.Health.IsFarSlower(c.quorumLatency, latency) {
		follower.fasterTerm = 0
	} else if follower.fasterTerm != c.core.GetTerm() {
		follower.fasterTerm, follower.fasterTime = c.core.GetTerm(), c.loop.GetTime()
	}
	// A follower whose disk has recovered reports exactly stalledDiskLatency until its penalty ends.
	if latency > stalledDiskLatency {
		follower.healthyTerm = 0
	} else if follower.healthyTerm != c.core.GetTerm() {
		follower.healthyTerm, follower.healthyTime = c.core.GetTerm(), c.loop.GetTime()
	}
}

func (c *latencyComparer) transferToFasterFollower() {
	var successor domain.ReplicaID
	minLatency := time.Duration(math.MaxInt64)
	for _, voter := range c.core.applied.Voters {
		follower, reportAge := c.peers.getPeer(voter), c.loop.GetPath(voter.GetNode()).RoundTrip
		if follower.fasterTerm == c.core.GetTerm() && c.loop.GetTime() >= follower.fasterTime+transferDelay+reportAge &&
			c.peers.isPeerActive(voter) && follower.quorumLatency < minLatency {
			successor, minLatency = voter, follower.quorumLatency
		}
	}
	if successor != 0 && c.core.raft.BasicStatus().LeadTransferee == 0 && c.transferLeadership(successor.GetNode()) {
		c.peers.getPeer(successor).fasterTime = c.loop.GetTime() + transferRetryDelay
		c.loop.Logger.Warn("transferring a leadership that makes no progress", "shard", c.core.Shard, "new_leader", successor.GetNode(),
			"quorum_latency", c.quorumLatency, "new_quorum_latency", minLatency)
	}
}

// transferIfDiskIsStalled replaces a stalled leader that the controller has kept, which judges nodes rather than groups and
// selects no draining successor. A vote needs a log write, so the healthy followers must be a quorum by themselves.
func (c *latencyComparer) transferIfDiskIsStalled(diskStallAge time.Duration) {
	isHealthyFollower := func(id domain.ReplicaID) bool {
		follower := c.peers.getPeer(id)
		return c.peers.isPeerActive(id) && follower.healthyTerm == c.core.GetTerm() && c.loop.GetTime()-follower.healthyTime >= maxLeaderStallAge
	}
	if diskStallAge < maxLeaderStallAge || c.core.raft.BasicStatus().LeadTransferee != 0 || !c.core.applied.HasQuorum(isHealthyFollower) {
		return
	}
	for _, voter := range c.core.applied.Voters {
		if follower := c.peers.getPeer(voter); isHealthyFollower(voter) && c.loop.GetTime() >= follower.transferRetryTime && c.transferLeadership(voter.GetNode()) {
			follower.transferRetryTime = c.loop.GetTime() + transferRetryDelay
			c.loop.Logger.Warn("transferring a leadership that makes no progress", "shard", c.core.Shard, "new_leader", voter.GetNode(), "disk_latency", diskStallAge)
			return
		}
	}
}

// isSlowSuccessor reports whether the voter on node would soon return a leadership that it received.
func (c *latencyComparer) isSlowSuccessor(node domain.NodeID) bool {
	for _, voter := range c.core.applied.Voters {
		if voter.GetNode() == node && c.loop.Tuning.Health.IsFarSlower(c.peers.getPeer(voter).quorumLatency, c.reportedLatency) {
			return true
		}
	}
	return false
}

// shouldIgnoreLeader reports whether a message of the leader of term counts as lost. Its majority shares a node with that
// of this replica, so the fastest path between the two is at most the sum of their quorum latencies.
func (c *latencyComparer) shouldIgnoreLeader(leader domain.NodeID, term uint64) bool {
	if term < c.core.GetTerm() {
		return false
	}
	peer := c.loop.GetPeer(leader)
	distance := peer.Direct.GetLatency()
	if peer.Relay != 0 {
		distance = min(distance, peer.Relayed.GetLatency())
	}
	if distance < minDistantLatency || !c.loop.Tuning.Health.IsFarSlower(distance-c.quorumLatency, c.quorumLatency) {
		c.distantTerm = 0
		return false
	}
	if c.distantTerm != term {
		c.distantTerm, c.distantTime = term, c.loop.GetTime()
	}
	age := c.loop.GetTime() - c.distantTime - ignoreDelay
	return age >= 0 && age%(2*ignoreDuration) < ignoreDuration
}
