package latency

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// The thresholds of a Comparer.
const (
	// A leader transfers to a follower that has been far faster for TransferDelay. The nodes notice the start and the
	// end of an outage that affects all of them within less than that.
	TransferDelay = 2 * time.Second
	// A transfer suspends the writes, so one that has failed is repeated only after a further transferRetryDelay.
	transferRetryDelay = 3 * time.Second
	// A disk counts as stalled while one write has lasted StalledDiskLatency.
	StalledDiskLatency = time.Second
	// A leader transfers once consecutive log writes of at least slowWriteDuration, or a single one, have lasted MaxLeaderStallAge.
	// The controller, which also returns the leadership after a recovery, usually acts before that.
	MaxLeaderStallAge = 4500 * time.Millisecond
	slowWriteDuration = 1500 * time.Millisecond
	// A follower ignores a leader that has been far slower, and at least MinDistantLatency away, for IgnoreDelay. It does so
	// for ignoreDuration, and then follows for as long, so that a leader which has kept its majority can transfer to it.
	MinDistantLatency = 600 * time.Millisecond
	IgnoreDelay       = 500 * time.Millisecond
	ignoreDuration    = 5 * time.Second
)

// FollowerReport is what a follower measures about itself.
type FollowerReport struct {
	QuorumLatency time.Duration
	// DiskLatency is the age of the current log write or stalled apply. Only format version 6 leaves it zero.
	DiskLatency time.Duration
	// HasDiskPenalty is true from a DiskLatency of StalledDiskLatency until the end of its penalty.
	HasDiskPenalty bool
}

// getEffectiveLatency also covers a penalized disk, so that the replica neither receives a leadership for its fast links, nor
// keeps one that the controller takes from it.
func (r FollowerReport) getEffectiveLatency() time.Duration {
	if r.HasDiskPenalty {
		return max(r.QuorumLatency, StalledDiskLatency, r.DiskLatency)
	}
	return r.QuorumLatency
}

// Group is the replica that a Comparer belongs to.
type Group interface {
	GetTerm() uint64
	GetAppliedState() *raftstore.AppliedState
	IsPeerActive(id domain.ReplicaID) bool
	IsTransferring() bool
	// TransferLeadership reports whether the voter on node is active and caught up, and then starts a transfer.
	TransferLeadership(node domain.NodeID) bool
}

type followerState struct {
	// The follower has reported no current stall to the leader of healthyTerm since healthyTime.
	healthyTerm uint64
	healthyTime time.Duration
	// Before transferRetryTime, a leader with a stalled disk starts no further transfer to the follower.
	transferRetryTime time.Duration
	// effectiveLatency is that of the follower's last FollowerReport. It has been far below that of the leader of fasterTerm since fasterTime.
	effectiveLatency, fasterTime time.Duration
	fasterTerm                   uint64
}

// Comparer replaces a leader whose disk or quorum latency is far slower than those of its followers. The quorum latency of a replica
// is that of its direct links to a majority of the group or, if longer, of the coordinators.
//
// A follower sends a FollowerReport with each heartbeat response, and the leader transfers. Where the path between them
// is too slow for that, it also proves the leader's quorum latency, so the followers elect another leader by themselves.
// Neither step needs the controller, whose own links may have failed.
type Comparer struct {
	loop  *eventloop.Loop
	shard domain.ShardID
	group Group
	// GetCoordinatorLatency, if set, returns the latency of the direct links to a majority of the coordinators.
	GetCoordinatorLatency func() time.Duration
	followers             map[domain.ReplicaID]*followerState

	// quorumLatency and diskLatency are those of this replica at the last tick.
	quorumLatency, diskLatency time.Duration
	diskPenalty                backoff.Penalty
	// slowWriteTime is the start of the first log write after the last one below slowWriteDuration.
	slowWriteTime time.Duration
	// The leader of distantTerm has been distant since distantTime.
	distantTerm uint64
	distantTime time.Duration
}

// NewComparer returns the comparer of group, a replica of shard.
func NewComparer(loop *eventloop.Loop, shard domain.ShardID, group Group, getCoordinatorLatency func() time.Duration) *Comparer {
	return &Comparer{loop: loop, shard: shard, group: group, GetCoordinatorLatency: getCoordinatorLatency, followers: map[domain.ReplicaID]*followerState{}}
}

func (c *Comparer) getFollower(id domain.ReplicaID) *followerState {
	if c.followers[id] == nil {
		c.followers[id] = &followerState{}
	}
	return c.followers[id]
}

// MeasureLatencies runs in each tick. diskLatency becomes FollowerReport.DiskLatency, and lastWriteDuration is that of the last finished log write.
func (c *Comparer) MeasureLatencies(diskLatency, lastWriteDuration time.Duration) {
	getLatency := func(id domain.ReplicaID) time.Duration { return c.loop.GetPeer(id.GetNode()).Direct.GetLatency() }
	c.quorumLatency = time.Hour
	for _, voter := range c.group.GetAppliedState().Voters {
		if limit := getLatency(voter); limit < c.quorumLatency && c.group.GetAppliedState().HasQuorum(func(id domain.ReplicaID) bool { return getLatency(id) <= limit }) {
			c.quorumLatency = limit
		}
	}
	if c.GetCoordinatorLatency != nil {
		c.quorumLatency = max(c.quorumLatency, c.GetCoordinatorLatency())
	}
	limits := backoff.NewLimits(c.loop.Tuning.Placement.MinRecoveryDelay, c.loop.Tuning.Health.MaxPenaltyDelay)
	c.diskPenalty = c.diskPenalty.Update(c.loop.GetTime(), diskLatency >= StalledDiskLatency, limits)
	if c.diskLatency = diskLatency; lastWriteDuration < slowWriteDuration {
		c.slowWriteTime = c.loop.GetTime() - diskLatency
	}
}

// GetReport returns the measurements of the last tick, in the active format version.
func (c *Comparer) GetReport() FollowerReport {
	report := FollowerReport{QuorumLatency: max(c.quorumLatency, 1), DiskLatency: max(c.diskLatency, 1), HasDiskPenalty: c.diskPenalty.IsActive}
	if !c.loop.IsVersionActive(codec.Version7) {
		return report.convertToFormat6()
	}
	return report
}

// RecordReport stores the report in a heartbeat response of the replica id.
func (c *Comparer) RecordReport(id domain.ReplicaID, report FollowerReport) {
	follower, report := c.getFollower(id), report.convertFromFormat6()
	if follower.effectiveLatency = report.getEffectiveLatency(); !c.loop.Tuning.Health.IsFarSlower(c.quorumLatency, follower.effectiveLatency) {
		follower.fasterTerm = 0
	} else if follower.fasterTerm != c.group.GetTerm() {
		follower.fasterTerm, follower.fasterTime = c.group.GetTerm(), c.loop.GetTime()
	}
	if report.DiskLatency > StalledDiskLatency {
		follower.healthyTerm = 0
	} else if follower.healthyTerm != c.group.GetTerm() {
		follower.healthyTerm, follower.healthyTime = c.group.GetTerm(), c.loop.GetTime()
	}
}

// TransferToFasterFollower replaces a leader whose quorum latency has been far above that of a follower for TransferDelay.
func (c *Comparer) TransferToFasterFollower() {
	var successor domain.ReplicaID
	minLatency := time.Duration(math.MaxInt64)
	for _, voter := range c.group.GetAppliedState().Voters {
		follower, reportAge := c.getFollower(voter), c.loop.GetPath(voter.GetNode()).RoundTrip
		if follower.fasterTerm == c.group.GetTerm() && c.loop.GetTime() >= follower.fasterTime+TransferDelay+reportAge &&
			c.group.IsPeerActive(voter) && follower.effectiveLatency < minLatency {
			successor, minLatency = voter, follower.effectiveLatency
		}
	}
	if successor != 0 && !c.group.IsTransferring() && c.group.TransferLeadership(successor.GetNode()) {
		c.getFollower(successor).fasterTime = c.loop.GetTime() + transferRetryDelay
		c.loop.Logger.Warn("transferring a leadership that makes no progress", "shard", c.shard, "new_leader", successor.GetNode(),
			"quorum_latency", c.quorumLatency, "new_quorum_latency", minLatency)
	}
}

// TransferIfDiskIsStalled replaces a stalled leader that the controller has kept, which judges nodes rather than groups and
// selects no draining successor. A vote needs a log write, so the healthy followers must be a quorum by themselves.
func (c *Comparer) TransferIfDiskIsStalled() {
	isHealthyFollower := func(id domain.ReplicaID) bool {
		follower := c.getFollower(id)
		return c.group.IsPeerActive(id) && follower.healthyTerm == c.group.GetTerm() && c.loop.GetTime()-follower.healthyTime >= MaxLeaderStallAge
	}
	isStalled := c.diskLatency >= slowWriteDuration && c.loop.GetTime()-c.slowWriteTime >= MaxLeaderStallAge
	if !isStalled || c.group.IsTransferring() || !c.group.GetAppliedState().HasQuorum(isHealthyFollower) {
		return
	}
	for _, voter := range c.group.GetAppliedState().Voters {
		if follower := c.getFollower(voter); isHealthyFollower(voter) && c.loop.GetTime() >= follower.transferRetryTime && c.group.TransferLeadership(voter.GetNode()) {
			follower.transferRetryTime = c.loop.GetTime() + transferRetryDelay
			c.loop.Logger.Warn("transferring a leadership that makes no progress", "shard", c.shard, "new_leader", voter.GetNode(), "disk_latency", c.diskLatency)
			return
		}
	}
}

// IsSlowSuccessor reports whether the voter on node would soon return a leadership that it received.
func (c *Comparer) IsSlowSuccessor(node domain.NodeID) bool {
	for _, voter := range c.group.GetAppliedState().Voters {
		if voter.GetNode() == node && c.loop.Tuning.Health.IsFarSlower(c.getFollower(voter).effectiveLatency, c.GetReport().getEffectiveLatency()) {
			return true
		}
	}
	return false
}

// ShouldIgnoreLeader reports whether a message of the leader of term counts as lost. Its majority shares a node with that
// of this replica, so the fastest path between the two is at most the sum of their quorum latencies.
func (c *Comparer) ShouldIgnoreLeader(leader domain.NodeID, term uint64) bool {
	if term < c.group.GetTerm() {
		return false
	}
	peer := c.loop.GetPeer(leader)
	distance := peer.Direct.GetLatency()
	if peer.Relay != 0 {
		distance = min(distance, peer.Relayed.GetLatency())
	}
	if distance < MinDistantLatency || !c.loop.Tuning.Health.IsFarSlower(distance-c.quorumLatency, c.quorumLatency) {
		c.distantTerm = 0
		return false
	}
	if c.distantTerm != term {
		c.distantTerm, c.distantTime = term, c.loop.GetTime()
	}
	age := c.loop.GetTime() - c.distantTime - IgnoreDelay
	return age >= 0 && age%(2*ignoreDuration) < ignoreDuration
}
