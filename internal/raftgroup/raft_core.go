package raftgroup

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// raftCore is the raft.RawNode of a Group, with the state that all parts of the group read.
// Only the Group and the methods below write its fields.
type raftCore struct {
	Shard domain.ShardID
	ID    domain.ReplicaID

	raft    *raft.RawNode
	getTime func() time.Duration
	// scheduleReady must follow each call that changes raft.
	scheduleReady func()
	database      *raftstore.Database
	applied       raftstore.AppliedState
	isStopped     bool

	// hardState, leader and isRaftLeader reflect the last Ready. A newer term inside raft has not
	// yet produced a vote, because votes leave only through a Ready.
	hardState    *raftpb.HardState
	leader       domain.ReplicaID
	isRaftLeader bool
	// isLeader additionally requires an applied entry of the current term.
	isLeader bool
	// lastIndex is the last index of the log while isLeader is true.
	lastIndex uint64
	// peerCommitIndex is the highest commit index of any member, which may be beyond the local log.
	peerCommitIndex uint64
	commitDelay     latency.CommitDelayMeter
}

// IsLeader reports whether the replica believes that it leads and has applied every earlier term.
func (c *raftCore) IsLeader() bool { return c.isLeader }

func (c *raftCore) isVoter() bool { return slices.Contains(c.applied.Voters, c.ID) }

func (c *raftCore) LeadsTerm(term uint64) bool { return c.isRaftLeader && c.GetTerm() == term }

// GetTerm returns the current Raft term.
func (c *raftCore) GetTerm() uint64 { return c.hardState.GetTerm() }

// GetLeader returns the leader's node, or zero if the replica has not heard from one recently.
func (c *raftCore) GetLeader() domain.NodeID { return c.leader.GetNode() }

// GetHeader returns a reply header with status and the replica's view of the leader.
func (c *raftCore) GetHeader(status wire.Status) wire.Header {
	return wire.Header{Status: status, Leader: c.GetLeader(), Term: c.GetTerm(), CommitDelay: c.commitDelay.GetDelay(c.getTime())}
}

// GetAppliedIndex returns the last index whose result the machine has received.
func (c *raftCore) GetAppliedIndex() uint64 { return c.applied.Index }

// GetUnappliedCount returns the number of entries that are known to be committed but not applied.
func (c *raftCore) GetUnappliedCount() uint64 {
	return max(c.hardState.GetCommit(), c.peerCommitIndex, c.applied.Index) - c.applied.Index
}

// IsCatchingUp reports whether the replica is a voter that has far from applied all committed entries.
func (c *raftCore) IsCatchingUp() bool { return c.GetUnappliedCount() > maxLagEntries && c.isVoter() }

// GetLastIndex returns the last index of the leader's log.
func (c *raftCore) GetLastIndex() uint64 { return c.lastIndex }

// ListOtherVoterNodes returns the nodes of the voters besides this replica.
func (c *raftCore) ListOtherVoterNodes() (nodes []domain.NodeID) {
	for _, id := range c.applied.Voters {
		if id != c.ID {
			nodes = append(nodes, id.GetNode())
		}
	}
	return nodes
}

// GetVoterCount returns the number of voters.
func (c *raftCore) GetVoterCount() int { return len(c.applied.Voters) }

func (c *raftCore) appendEntry(propose func() error) (index uint64, ok bool) {
	if !c.isLeader || propose() != nil {
		return 0, false
	}
	c.lastIndex++
	c.commitDelay.RecordProposal(c.lastIndex, c.getTime())
	c.scheduleReady()
	return c.lastIndex, true
}

// restartCommitDelay runs when the replica is elected, starts to serve or stops leading. Until an elected replica serves,
// its term's first entry is the open proposal, whose index it does not know.
func (c *raftCore) restartCommitDelay() {
	if c.commitDelay = (latency.CommitDelayMeter{}); c.isRaftLeader && !c.isLeader {
		c.commitDelay.RecordProposal(math.MaxUint64, c.getTime())
	}
}

func (c *raftCore) step(message *raftpb.Message) {
	// An error means that the sender has been removed from the group.
	_ = c.raft.Step(message)
	c.scheduleReady()
}

// GetDatabase returns the replica's database. Installing a snapshot replaces it.
func (c *raftCore) GetDatabase() *raftstore.Database { return c.database }

// GetAppliedState returns the state after the last applied entry. The caller must not modify it.
func (c *raftCore) GetAppliedState() *raftstore.AppliedState { return &c.applied }

// ReportSnapshotFailure implements snapshot.Source. Raft ignores it if the follower has acknowledged the snapshot.
func (c *raftCore) ReportSnapshotFailure(to domain.ReplicaID) {
	c.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
}
