package raftgroup

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/catchup"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// maxLagEntries is the lag up to which a replica counts as current. A busy shard commits that many entries in about 250 ms.
const maxLagEntries = 64

// peer is what a replica knows about another member.
type peer struct {
	contactTime time.Duration
	isNearFull  bool
	// usage is zero unless the peer is near full.
	usage diskspace.Usage
	// areEntriesWithheld is the last result of Group.shouldWithholdEntries.
	areEntriesWithheld bool
	// catchUpPosition changes with each acknowledged chunk or entry. It last did at about catchUpTime.
	catchUpPosition uint64
	catchUpTime     time.Duration
	// sendCredit counts the bytes of stored entries.
	sendCredit catchup.Credit
	// isCatchingUp is the peer's last report.
	isCatchingUp bool
	// matchedTerm is the last term in which the peer accepted an append of this replica.
	matchedTerm uint64
	// acknowledgedIndex is the index in the last acknowledgement of an append that was sent to the peer.
	acknowledgedIndex uint64
	// hasExceededLogLimit is true from a truncation of entries that the peer needed after its snapshot, until it has caught up.
	hasExceededLogLimit bool
}

// peerSet is what a replica knows about the other members.
type peerSet struct {
	loop      *eventloop.Loop
	core      *raftCore
	peersByID map[domain.ReplicaID]*peer
	// appliedIndexes has the applied index at each of the last ticks, newest first.
	appliedIndexes [50]uint64
}

func (s *peerSet) recordAppliedIndex() {
	copy(s.appliedIndexes[1:], s.appliedIndexes[:])
	s.appliedIndexes[0] = s.core.applied.Index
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

// isCaughtUp allows for the entries that the other members commit during two round trips to a distant one.
func (s *peerSet) isCaughtUp(id domain.ReplicaID, progress *tracker.Progress) bool {
	requiredIndex := s.core.applied.Index
	if tickCount := min(int(2*s.loop.GetPath(id.GetNode()).RoundTrip/TickInterval), len(s.appliedIndexes)-1); tickCount > 0 {
		requiredIndex = cmp.Or(s.appliedIndexes[tickCount], requiredIndex)
	}
	return s.isPeerActive(id) && progress.State == tracker.StateReplicate && progress.Match+maxLagEntries >= requiredIndex
}
