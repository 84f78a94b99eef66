package raftgroup

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
)

func (s *Set) registerPeerHandlers() {
	eventloop.Handle(s.loop, s.handleDeletionQuery)
	eventloop.Handle(s.loop, s.handleChecksumRequest)
	eventloop.Handle(s.loop, s.handleRecordRequest)
	eventloop.Handle(s.loop, func(_ eventloop.Caller, message *raftMessage) {
		if message.DataChecksum != 0 && message.DataChecksum != message.computeDataChecksum() {
			s.loop.Logger.Error("entries were altered on their way from the leader; it will send them again", "shard", message.Shard, "peer", message.From.GetNode())
			return
		}
		if group := s.acceptPeerMessage(&message.PeerHeader); group == nil {
			s.offerRebuildSource(message)
		} else if group.learnCommitIndex(message); group.guardDriver.checkVoteGuard(message) && group.checkRequiredLog(message) {
			group.receiveRaftMessage(message)
		}
	})
	eventloop.Handle(s.loop, func(_ eventloop.Caller, message *confirmMessage) {
		if group := s.acceptPeerMessage(&message.PeerHeader); group != nil && group.guardDriver.getVoteGuard().AllowsTerm(message.Term) {
			group.confirmer.receiveConfirmation(message)
		}
	})
	eventloop.Handle(s.loop, func(caller eventloop.Caller, query *positionQuery) {
		s.handlePositionQuery(query, func(reply *rollback.PositionReply) { s.loop.Reply(caller, reply) })
	})
	eventloop.Handle(s.loop, func(caller eventloop.Caller, request *snapshot.ChunkRequest) {
		if request.To == 0 {
			s.handleWrappedPositionQuery(caller, request)
		} else if group := s.acceptPeerMessage(&request.PeerHeader); group != nil {
			group.sender.ServeChunk(caller, request)
		} else {
			s.loop.Reply(caller, &snapshot.ChunkReply{IsRefused: true})
		}
	})
}

// findRecipient returns the addressed replica, or nil if the message must be dropped.
func (s *Set) findRecipient(header *raftstore.PeerHeader) *Group {
	if !s.witness.AcceptLSN(header.From.GetNode(), header.LSN) {
		return nil
	}
	group := s.FindGroup(header.Shard)
	if group == nil || group.ID != header.To || group.isStopped || group.forkDetector.isForked {
		return nil
	}
	return group
}

// acceptPeerMessage is findRecipient, and records the contact.
func (s *Set) acceptPeerMessage(header *raftstore.PeerHeader) *Group {
	group := s.findRecipient(header)
	if group != nil {
		group.peers.getPeer(header.From).contactTime = s.loop.GetTime()
	}
	return group
}

// learnCommitIndex lets a membership change take effect without a leader. A replica that is no voter in its own
// configuration does not campaign, yet refuses shorter logs, and the voters of another configuration may need it.
// So a learner learns of its promotion from a candidate, and a candidate of a removal from the removed replica.
func (g *Group) learnCommitIndex(message *raftMessage) {
	kind := raftpb.MessageType(message.Type)
	isNeeded := kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgPreVote && !g.isVoter()
	if !isNeeded || g.leader != 0 || message.Applied.Index <= g.hardState.GetCommit() {
		return
	}
	if term, err := g.store.GetLog().GetTerm(g.ID, message.Applied.Index); err == nil && term == message.Applied.Term {
		g.step(newCommitMessage(uint64(g.ID), g.GetTerm(), message.Applied))
		_ = g.raft.ForgetLeader() // fails for no state
	}
}

func (g *Group) receiveRaftMessage(message *raftMessage) {
	sender := g.peers.getPeer(message.From)
	sender.isNearFull, sender.usage = message.IsNearFull, message.Usage
	g.peerCommitIndex = max(g.peerCommitIndex, message.SenderCommit)
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		// A leader sends a commit index only up to what this replica has acknowledged.
		if _, lastIndex := g.store.GetLog().GetBounds(g.ID); message.Commit > lastIndex {
			g.set.owner.ReportDamage(fmt.Errorf("log of shard %d ends at %d, but its leader has an acknowledgement of %d", g.Shard, lastIndex, message.Commit))
			return
		}
		fallthrough
	case raftpb.MsgApp:
		if g.latencies.ShouldIgnoreLeader(message.From.GetNode(), message.Term) {
			return
		}
		g.elector.recordLeaderMessage(message.Term)
		if g.store.GetUnwrittenBytes() >= g.loop.Tuning.Replication.UnwrittenBytes {
			message.Entries = nil // The next append is rejected, and the leader sends them again.
		} else if g.Shard != domain.CatalogShard && !g.admitEntries(message) && !g.refuseEntries(message) {
			return
		}
	case raftpb.MsgSnap:
		g.receiver.startFetch(message.From, message.Term)
		return
	case raftpb.MsgTimeoutNow:
		if g.set.isDraining {
			return
		}
	case raftpb.MsgAppResp:
		if !message.Reject {
			g.sender.RecordAcceptedAppend(message.From)
		}
		g.set.catchUpWindows.RecordResponse(message.From.GetNode(), message.Shard, message.Index, message.Reject)
		if g.isLeader && message.Index == g.lastIndex && g.appender.unwrittenCount > 0 {
			g.store.RequestWrite() // See scheduleAppend.
		}
	case raftpb.MsgHeartbeatResp:
		sender.isCatchingUp = message.IsCatchingUp
		g.latencies.RecordReport(message.From, message.FollowerReport)
	case raftpb.MsgPreVote:
		if g.isRaftLeader {
			g.peers.getPeer(message.From).contactTime = 0 // The sender does not follow this leader.
		}
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
	default:
		// Raft would forward proposals and read indexes to a leader other than the one that asked.
		return
	}
	if g.forkDetector.checkHistory(message) {
		g.commitGate.stepMessage(message.convertToProtobuf(), message.LSN)
	}
}

func (g *Group) handleDisconnect(node domain.NodeID) {
	for _, member := range g.applied.ListMembers() {
		if member.GetNode() != node || member == g.ID {
			continue
		}
		g.peers.getPeer(member).contactTime = 0
		if g.isRaftLeader {
			g.raft.ReportUnreachable(uint64(member))
		} else if member == g.leader {
			g.elector.forgetLeader()
		}
	}
}

func (s *Set) handleChecksumRequest(caller eventloop.Caller, request *integrity.ChecksumRequest) {
	reply := &integrity.ChecksumReply{}
	if g := s.acceptPeerMessage(&request.PeerHeader); g != nil {
		g.comparer.HandleRequest(request, reply)
	}
	s.loop.Reply(caller, reply)
}

func (s *Set) handleRecordRequest(caller eventloop.Caller, request *integrity.RecordRequest) {
	g := s.acceptPeerMessage(&request.PeerHeader)
	if !s.owner.IsDiskVerified() {
		return // The disk may hold the record.
	} else if g == nil || len(request.Key) == 0 {
		s.loop.Reply(caller, &integrity.RecordReply{})
		return
	}
	integrity.ServeRecord(s.loop, g.store, g, caller, request)
}

// offerRebuildSource passes on a message whose recipient does not run.
func (s *Set) offerRebuildSource(message *raftMessage) {
	switch kind := raftpb.MessageType(message.Type); {
	case !s.owner.IsDiskVerified():
	case kind == raftpb.MsgHeartbeat:
		s.rebuilder.OfferLeader(message.PeerHeader)
	case kind == raftpb.MsgPreVote:
		s.rebuilder.OfferPeer(message.PeerHeader, message.LogTerm)
	}
}
