package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/membership"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

// reconfigurer proposes the membership changes of a leader.
type reconfigurer struct {
	sender             *snapshot.Sender
	core               *raftCore
	peers              *peerSet
	isDisputed         func() bool
	transferLeadership func(domain.NodeID) bool

	// pendingChangeIndex is the last entry that reconfigure proposed in this term, or zero.
	pendingChangeIndex uint64
	// barrierIndex is an empty entry that was proposed after the last change had been applied. A
	// follower stores the commit index along with it. Until a majority has, the loss of the leader
	// would leave followers that still need the vote of a removed replica.
	barrierIndex uint64
	// requestedVersion is the highest catalog version of any ReconfigureRequest.
	requestedVersion uint64
}

func (s *Set) registerAdminHandlers() {
	eventloop.Handle(s.loop, s.handleLeaderRequest)
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request *wire.AppliedRequest) {
		if group := s.FindGroup(request.Shard); group != nil && !group.isStopped {
			s.loop.Reply(caller, &wire.AppliedReply{Replica: group.ID, Index: group.applied.Index})
		} else {
			s.refuseAsNotLeader(caller, nil)
		}
	})
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request *wire.GroupRequest) {
		if group := s.FindLeadingGroup(caller, request.Shard); group != nil {
			s.loop.Reply(caller, group.reconfigurer.buildGroupReply())
		}
	})
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request *wire.TransferRequest) {
		if group := s.FindLeadingGroup(caller, request.Shard); group != nil {
			reply := group.reconfigurer.buildGroupReply()
			if reply.IsComplete = request.Node == s.loop.ID; !reply.IsComplete && !group.latencies.IsSlowSuccessor(request.Node) {
				group.transferrer.transferLeadership(request.Node)
			}
			s.loop.Reply(caller, reply)
		}
	})
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request *wire.ReconfigureRequest) {
		if group := s.FindLeadingGroup(caller, request.Shard); group != nil {
			reply := group.reconfigurer.buildGroupReply()
			reply.IsComplete = group.reconfigurer.reconfigure(request, reply.Replicas)
			s.loop.Reply(caller, reply)
		}
	})
}

func (r *reconfigurer) buildGroupReply() *wire.GroupReply {
	reply := &wire.GroupReply{Header: r.core.GetHeader(wire.StatusOK)}
	r.core.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		replica := domain.ReplicaID(id)
		reply.Replicas = append(reply.Replicas, wire.ReplicaStatus{
			ID: replica, IsVoter: kind == raft.ProgressTypePeer,
			IsActive: r.peers.isPeerActive(replica), IsCaughtUp: r.peers.isCaughtUp(replica, &progress),
			SnapshotBytes: r.sender.GetProgress(replica).AcknowledgedBytes, MatchIndex: progress.Match,
		})
	})
	return reply
}

// reconfigure starts the next change toward request.Voters, and reports whether the group has
// reached them and no longer needs any other replica. Raft may turn a change into a no-op; the next
// request repeats it.
func (r *reconfigurer) reconfigure(request *wire.ReconfigureRequest, members membership.Members) bool {
	r.requestedVersion = max(r.requestedVersion, r.core.applied.ConfigurationVersion, request.Version)
	if request.Version < r.requestedVersion || r.pendingChangeIndex > r.core.applied.Index || len(request.Voters) == 0 {
		return false
	}
	change, context := members.PlanChange(request.Voters, r.core.ID), binary.AppendUvarint(nil, request.Version)
	proposal := change.EncodeChange(context)
	if r.core.applied.Predecessor != 0 {
		change.ID, proposal = r.core.applied.Predecessor, &raftpb.ConfChangeV2{Context: context}
	}
	switch {
	case r.wouldRemoveDisputedVoter(request.Voters):
	case change.ID == r.core.ID:
		r.transferLeadership(0)
	case change.ID != 0:
		r.pendingChangeIndex, _ = r.core.appendEntry(func() error { return r.core.raft.ProposeConfChange(proposal) })
	case !members.HasExactVoters(request.Voters):
	case r.barrierIndex == 0 || r.barrierIndex != r.pendingChangeIndex:
		r.barrierIndex, _ = r.core.appendEntry(func() error { return r.core.raft.Propose(nil) })
		r.pendingChangeIndex = r.barrierIndex
	default:
		return true
	}
	return false
}

// wouldRemoveDisputedVoter reports whether a change to voters would replace a party to a dispute with a copy of
// the leader, although the group needs no repair.
func (r *reconfigurer) wouldRemoveDisputedVoter(voters []domain.ReplicaID) bool {
	return r.isDisputed() && r.core.applied.Predecessor == 0 && r.peers.areAllVotersActive() && len(r.core.applied.Voters) >= len(voters) &&
		slices.ContainsFunc(r.core.applied.Voters, func(id domain.ReplicaID) bool { return !slices.Contains(voters, id) })
}

// forgetPendingChange runs at each change of leadership.
func (r *reconfigurer) forgetPendingChange() { r.pendingChangeIndex = 0 }
