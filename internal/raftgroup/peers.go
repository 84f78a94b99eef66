package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// peer is what a replica knows about another member.
type peer struct {
	contactTime time.Duration
	disk        domain.DiskID
	isNearFull  bool
	// matchedTerm is the last term in which the peer accepted an append of this replica.
	matchedTerm uint64
	// acknowledgedIndex is the index in the last acknowledgement of an append that was sent to the peer.
	acknowledgedIndex uint64
	// snapshotIndex is zero except from the start of the peer's snapshot until it has caught up.
	snapshotIndex uint64
}

// peerSet is what a replica knows about the other members and its paths to them.
type peerSet struct {
	loop      *eventloop.Loop
	core      *raftCore
	peersByID map[domain.ReplicaID]*peer
}

func (s *peerSet) getPeer(id domain.ReplicaID) *peer {
	known := s.peersByID[id]
	if known == nil {
		known = &peer{}
		s.peersByID[id] = known
	}
	return known
}

func (s *peerSet) isPeerActive(id domain.ReplicaID) bool {
	contactTime := s.getPeer(id).contactTime
	return id == s.core.ID || (contactTime != 0 && s.loop.GetTime()-contactTime < leaderTimeout)
}

// hidesDistantQuorum reports whether the relay to a follower is far faster than the leader's direct links to any majority.
// Clients may have only those links, and the follower would see no reason to elect another leader. A transfer does that anyway.
func (s *peerSet) hidesDistantQuorum(follower *eventloop.Peer) bool {
	return follower.IsRelayed && s.core.isRaftLeader && s.core.raft.BasicStatus().LeadTransferee == 0 &&
		!s.hasQuorumWithin(follower.Relayed.RoundTrip+minDistantRoundTrip)
}

func (s *peerSet) hasQuorumWithin(latency time.Duration) bool {
	return s.core.applied.hasQuorum(func(id domain.ReplicaID) bool { return s.loop.GetPeer(id.GetNode()).Direct.GetLatency() < latency })
}

// acceptsRoute keeps a replica without direct links to a majority from leading. Any node that reaches a
// majority therefore reaches the leader through one relay.
func (s *peerSet) acceptsRoute(caller eventloop.Caller, kind raftpb.MessageType) bool {
	if isRelayed := caller.IsRelayed() || s.loop.GetPeer(caller.Node).IsRelayed; !isRelayed || (!raft.IsResponseMsg(kind) && kind != raftpb.MsgTimeoutNow) {
		return true
	}
	return s.core.applied.hasQuorum(func(id domain.ReplicaID) bool { return !s.loop.GetPeer(id.GetNode()).Direct.IsSilent() })
}

// IsNearFull reports whether fewer than a majority of the voters have free disk space.
func (g *Group) IsNearFull() bool {
	g.peers.getPeer(g.ID).isNearFull = g.host.IsNearFull()
	return !g.applied.hasQuorum(func(id domain.ReplicaID) bool { return !g.peers.getPeer(id).isNearFull })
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

func (s *peerSet) areAllVotersActive() bool {
	return !slices.ContainsFunc(s.core.applied.Voters, func(id domain.ReplicaID) bool { return !s.isPeerActive(id) })
}

func (s *peerSet) isCaughtUp(id domain.ReplicaID, progress *tracker.Progress) bool {
	const maxLagEntries = 64
	return s.isPeerActive(id) && progress.State == tracker.StateReplicate && progress.Match+maxLagEntries >= s.core.applied.Index
}
