package raftgroup

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (h *Host) registerPeerHandlers() {
	eventloop.Handle(h.loop, h.handleDeletionQuery)
	eventloop.Handle(h.loop, func(caller eventloop.Caller, message *raftMessage) {
		if group := h.acceptPeerMessage(&message.peerHeader); group == nil {
			if h.isVerified {
				h.rebuilder.offerRebuildSource(message)
			}
		} else if group.acceptsRoute(caller, raftpb.MessageType(message.Type)) && group.checkVoteGuard(message) {
			group.receiveRaftMessage(caller, message)
		}
	})
	eventloop.Handle(h.loop, func(_ eventloop.Caller, message *confirmMessage) {
		if group := h.acceptPeerMessage(&message.peerHeader); group != nil && group.getVoteGuard().checkConfirmation(message) {
			group.confirmer.receiveConfirmation(message)
		}
	})
	eventloop.Handle(h.loop, func(caller eventloop.Caller, request *chunkRequest) {
		if group := h.acceptPeerMessage(&request.peerHeader); group != nil {
			group.sender.serveChunk(caller, request, group.database)
		} else {
			h.loop.Reply(caller, &chunkReply{IsRefused: true})
		}
	})
}

// acceptPeerMessage returns the addressed replica, or nil if the message must be dropped.
func (h *Host) acceptPeerMessage(header *peerHeader) *Group {
	if !h.witness.acceptMark(header.From.GetNode(), header.Mark) {
		return nil
	}
	h.witness.hasVerifiedPeer = true
	group := h.FindGroup(header.Shard)
	if group == nil || group.ID != header.To || group.isStopped || group.isForked {
		return nil
	}
	sender := group.getPeer(header.From)
	sender.contactTime, sender.disk = h.loop.GetTime(), header.Mark.Disk
	return group
}

func (g *Group) getPeer(id domain.ReplicaID) *peer {
	known := g.peers[id]
	if known == nil {
		known = &peer{}
		g.peers[id] = known
	}
	return known
}

func (g *Group) isPeerActive(id domain.ReplicaID) bool {
	contactTime := g.getPeer(id).contactTime
	return id == g.ID || (contactTime != 0 && g.loop.GetTime()-contactTime < leaderTimeout)
}

func (g *Group) newPeerHeader(to domain.ReplicaID, term uint64) peerHeader {
	return peerHeader{Shard: g.Shard, From: g.ID, To: to, Term: term, Mark: g.host.witness.own}
}

// sendRaftMessage is the only way out for a Raft message, whether raft has created it or not.
func (g *Group) sendRaftMessage(message *raftpb.Message) {
	if g.deferUntilTermIsDurable(message) {
		return
	}
	to := domain.ReplicaID(message.GetTo())
	if message.GetType() == raftpb.MsgSnap {
		g.sender.offerSnapshot(to)
	}
	g.transmitRaftMessage(to, message)
}

func (g *Group) transmitRaftMessage(to domain.ReplicaID, message *raftpb.Message) {
	if !g.host.isVerified {
		return
	}
	encoded := newRaftMessage(g.newPeerHeader(to, message.GetTerm()), message)
	encoded.IsNearFull, encoded.SenderCommit = g.host.IsNearFull(), g.hardState.GetCommit()
	if message.GetType() == raftpb.MsgApp && g.getPeer(to).matchedTerm != message.GetTerm() {
		encoded.LogChecksum = g.forkDetector.readEntryChecksum(encoded.Index, encoded.LogTerm)
	}
	encoded.deferral = g.getPeer(to).selectDeferral(message)
	g.reportToObserver(message)
	if g.hidesDistantQuorum(g.loop.GetPeer(to.GetNode())) {
		g.loop.Notify(to.GetNode(), encoded)
	} else {
		g.loop.NotifyOverPath(to.GetNode(), encoded)
	}
}

// hidesDistantQuorum reports whether the relay to a follower is far faster than the leader's direct links to any majority.
// Clients may have only those links, and the follower would see no reason to elect another leader. A transfer does that anyway.
func (g *Group) hidesDistantQuorum(follower *eventloop.Peer) bool {
	return follower.IsRelayed && g.isRaftLeader && g.raft.BasicStatus().LeadTransferee == 0 &&
		!g.hasQuorumWithin(follower.Relayed.RoundTrip+minDistantRoundTrip)
}

func (g *Group) hasQuorumWithin(latency time.Duration) bool {
	return g.hasQuorum(func(id domain.ReplicaID) bool { return g.loop.GetPeer(id.GetNode()).Direct.GetLatency() < latency })
}

// acceptsRoute keeps a replica without direct links to a majority from leading. Any node that reaches a
// majority therefore reaches the leader through one relay.
func (g *Group) acceptsRoute(caller eventloop.Caller, kind raftpb.MessageType) bool {
	if isRelayed := caller.IsRelayed() || g.loop.GetPeer(caller.Node).IsRelayed; !isRelayed || (!raft.IsResponseMsg(kind) && kind != raftpb.MsgTimeoutNow) {
		return true
	}
	return g.hasQuorum(func(id domain.ReplicaID) bool { return !g.loop.GetPeer(id.GetNode()).Direct.IsSilent() })
}

func (g *Group) receiveRaftMessage(caller eventloop.Caller, message *raftMessage) {
	g.getPeer(message.From).isNearFull = message.IsNearFull
	g.peerCommitIndex = max(g.peerCommitIndex, message.SenderCommit)
	if raftpb.MessageType(message.Type) == raftpb.MsgPreVote && g.loop.GetTime() >= g.distantEnd+distantLeaderTimeout {
		g.distantTerm = 0 // The sender may have found the leader distant only after this replica's period.
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat:
		// A leader sends a commit index only up to what this replica has acknowledged.
		if _, lastIndex := g.host.log.GetBounds(g.ID); message.Commit > lastIndex {
			g.host.reportDamage(fmt.Errorf("log of shard %d ends at %d, but its leader has an acknowledgement of %d", g.Shard, lastIndex, message.Commit))
			return
		}
		fallthrough
	case raftpb.MsgApp:
		if g.isLeaderTooDistant(caller) {
			return
		}
		if message.Term >= g.GetTerm() {
			g.leaderContactTime = g.loop.GetTime()
		}
		if g.host.writer.unwrittenBytes >= g.loop.Tuning.Replication.UnwrittenBytes {
			message.Entries = nil // The next append is rejected, and the leader sends them again.
		}
	case raftpb.MsgSnap:
		g.startFetch(message.From, message.Term)
		return
	case raftpb.MsgTimeoutNow:
		if g.host.isDraining {
			return
		}
	case raftpb.MsgAppResp:
		g.host.catchUpWindows.getWindow(message.From.GetNode()).recordResponse(message)
		if g.isLeader && message.Index == g.lastIndex && g.unwrittenCount > 0 {
			g.host.writer.requestWrite() // See scheduleAppend.
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
	default:
		// Raft would forward proposals and read indexes to a leader other than the one that asked.
		return
	}
	if g.checkHistory(message) {
		g.step(message.convertToProtobuf())
	}
}

// IsNearFull reports whether fewer than a majority of the voters have free disk space.
func (g *Group) IsNearFull() bool {
	g.getPeer(g.ID).isNearFull = g.host.IsNearFull()
	return !g.hasQuorum(func(id domain.ReplicaID) bool { return !g.getPeer(id).isNearFull })
}

func (g *Group) hasQuorum(isCounted func(domain.ReplicaID) bool) bool {
	return g.applied.hasMajorityWithout(g.applied.Predecessor, isCounted) && (g.applied.Successor == 0 || g.applied.hasMajorityWithout(g.applied.Successor, isCounted))
}

// selectDeferral defers the messages that no commit waits for: under load, the next entry or its
// acknowledgement follows within a tick.
func (p *peer) selectDeferral(message *raftpb.Message) wire.Deferral {
	isDeferrable := false
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		isDeferrable = true
	case raftpb.MsgApp:
		isDeferrable = len(message.Entries) == 0
	case raftpb.MsgAppResp:
		if !message.GetReject() {
			isDeferrable, p.acknowledgedIndex = message.GetIndex() == p.acknowledgedIndex, message.GetIndex()
		}
	default:
	}
	if isDeferrable {
		return wire.DeferTwoTicks
	}
	return wire.DeferNever
}
