package raftgroup

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

type configurationState struct {
	// pendingChangeIndex is the last entry that reconfigure proposed in this term, or zero.
	pendingChangeIndex uint64
	// barrierIndex is an empty entry that was proposed after the last change had been applied. A
	// follower stores the commit index along with it. Until a majority has, the loss of the leader
	// would leave followers that still need the vote of a removed replica.
	barrierIndex uint64
	// requestedVersion is the highest catalog version of any ReconfigureRequest.
	requestedVersion uint64
}

// FindLeadingGroup returns the replica of shard if it leads. Otherwise it answers caller with
// StatusNotLeader and returns nil.
func (h *Host) FindLeadingGroup(caller eventloop.Caller, shard domain.ShardID) *Group {
	group := h.FindGroup(shard)
	if group != nil && group.isLeader {
		return group
	}
	h.refuseAsNotLeader(caller, group)
	return nil
}

func (h *Host) refuseAsNotLeader(caller eventloop.Caller, group *Group) {
	header := wire.Header{Status: wire.StatusNotLeader}
	if group != nil {
		header = group.GetHeader(wire.StatusNotLeader)
	}
	h.loop.Reply(caller, &wire.Refusal{Header: header})
}

func (h *Host) registerAdminHandlers() {
	eventloop.Handle(h.loop, h.handleLeaderRequest)
	eventloop.Handle(h.loop, func(caller eventloop.Caller, request *wire.AppliedRequest) {
		if group := h.FindGroup(request.Shard); group != nil && !group.isStopped {
			h.loop.Reply(caller, &wire.AppliedReply{Replica: group.ID, Index: group.applied.Index})
		} else {
			h.refuseAsNotLeader(caller, nil)
		}
	})
	eventloop.Handle(h.loop, func(caller eventloop.Caller, request *wire.GroupRequest) {
		if group := h.FindLeadingGroup(caller, request.Shard); group != nil {
			h.loop.Reply(caller, group.buildGroupReply())
		}
	})
	eventloop.Handle(h.loop, func(caller eventloop.Caller, request *wire.TransferRequest) {
		if group := h.FindLeadingGroup(caller, request.Shard); group != nil {
			reply := group.buildGroupReply()
			if reply.IsComplete = request.Node == h.loop.ID; !reply.IsComplete {
				group.transferLeadership(request.Node)
			}
			h.loop.Reply(caller, reply)
		}
	})
	eventloop.Handle(h.loop, func(caller eventloop.Caller, request *wire.ReconfigureRequest) {
		if group := h.FindLeadingGroup(caller, request.Shard); group != nil {
			reply := group.buildGroupReply()
			reply.IsComplete = group.reconfigure(request, reply.Replicas)
			h.loop.Reply(caller, reply)
		}
	})
}

func (g *Group) buildGroupReply() *wire.GroupReply {
	reply := &wire.GroupReply{Header: g.GetHeader(wire.StatusOK)}
	g.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		replica := domain.ReplicaID(id)
		reply.Replicas = append(reply.Replicas, wire.ReplicaStatus{
			ID: replica, IsVoter: kind == raft.ProgressTypePeer,
			IsActive: g.isPeerActive(replica), IsCaughtUp: g.isCaughtUp(replica, &progress),
		})
	})
	return reply
}

// reconfigure starts the next change toward request.Voters, and reports whether the group has
// reached them and no longer needs any other replica. Raft may turn a change into a no-op; the next
// request repeats it.
func (g *Group) reconfigure(request *wire.ReconfigureRequest, members membership) bool {
	g.requestedVersion = max(g.requestedVersion, g.applied.ConfigurationVersion, request.Version)
	if request.Version < g.requestedVersion || g.pendingChangeIndex > g.applied.Index || len(request.Voters) == 0 {
		return false
	}
	change, context := members.planChange(request.Voters, g.ID), binary.AppendUvarint(nil, request.Version)
	proposal := change.encodeChange(context)
	if g.applied.Predecessor != 0 {
		change.id, proposal = g.applied.Predecessor, &raftpb.ConfChangeV2{Context: context}
	}
	switch {
	case g.wouldRemoveDisputedVoter(request.Voters):
	case change.id == g.ID:
		g.transferLeadership(0)
	case change.id != 0:
		g.pendingChangeIndex, _ = g.appendEntry(func() error { return g.raft.ProposeConfChange(proposal) })
	case !members.hasExactVoters(request.Voters):
	case g.barrierIndex == 0 || g.barrierIndex != g.pendingChangeIndex:
		g.barrierIndex, _ = g.appendEntry(func() error { return g.raft.Propose(nil) })
		g.pendingChangeIndex = g.barrierIndex
	default:
		return true
	}
	return false
}
