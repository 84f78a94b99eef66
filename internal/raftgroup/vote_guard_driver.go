package raftgroup

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	positionQueryTimeout = 10 * time.Second
	commitPollInterval   = 25 * time.Millisecond
)

// voteGuardDriver exchanges the messages that the vote guards of a group need, and applies the replica's own guard.
type voteGuardDriver struct {
	loop      *eventloop.Loop
	core      *raftCore
	peers     *peerSet
	outbox    *outbox
	confirmer *confirmer
	// rollbackState owns the guard, which outlasts a rebuild of the replica.
	rollbackState *rollback.State
	appender      interface {
		getStoredPosition() wal.Position
		hasFinalPosition() bool
	}
}

// getVoteGuard returns nil unless the replica is suspect.
func (d *voteGuardDriver) getVoteGuard() *rollback.Guard { return d.rollbackState.FindGuard(d.core.ID) }

// checkVoteGuard reports whether the replica may receive message.
func (d *voteGuardDriver) checkVoteGuard(message *raftMessage) bool {
	guard := d.getVoteGuard()
	if guard == nil {
		return true
	}
	// Raft refuses an earlier term itself, and its answer ends that term.
	return message.Term < d.core.GetTerm() || guard.AllowsMessage(rollback.Message{
		Type: raftpb.MessageType(message.Type), Term: message.Term, IsRejection: message.Reject, Last: wal.Position{Index: message.Index, Term: message.LogTerm},
	}, d.appender.getStoredPosition())
}

// advanceVoteGuard runs at each tick. It asks for the missing answers, or removes the guard of a replica that has caught up.
func (d *voteGuardDriver) advanceVoteGuard() {
	guard := d.getVoteGuard()
	if guard == nil || d.core.isStopped {
		return
	}
	if guard.AddAnswer(d.core.ID, d.buildPositionReply()); guard.IsCaughtUp(d.appender.getStoredPosition()) {
		d.rollbackState.ClearReplica(d.core.ID)
	}
	if d.core.GetTerm() < guard.GetMinTerm() {
		// The replica enters that term, so that it can campaign for the next one.
		d.core.step(newTermMessage(uint64(d.core.ID), guard.GetMinTerm()))
	}
	if !guard.IsWaiting() && d.core.leader != 0 {
		return
	}
	// A leader that the replica's own configuration lacks is among d.peers.
	members := slices.AppendSeq(guard.ListVoters(), maps.Keys(d.peers.peersByID))
	slices.Sort(members)
	for _, id := range slices.Compact(members) {
		if id == d.core.ID {
			continue
		}
		query := positionQuery{d.outbox.newPeerHeader(id, 0)}
		var request wire.Message = &query
		if !d.loop.IsVersionActive(codec.Version6) {
			request = wrapPositionQuery(query)
		}
		d.loop.Call(id.GetNode(), request, positionQueryTimeout, func(message wire.Message, _ error) {
			if answer, ok := unwrapPositionReply(message).(*rollback.PositionReply); ok {
				guard.AddAnswer(id, answer)
			}
		})
	}
}

func (d *voteGuardDriver) buildPositionReply() *rollback.PositionReply {
	return &rollback.PositionReply{Term: d.core.GetTerm(), Last: d.appender.getStoredPosition(), AppliedIndex: d.core.applied.Index, Voters: d.core.applied.Voters}
}

// handlePositionQuery answers only for the addressed replica: the successor of a wiped one knows nothing of its log.
// A query is no contact, since its sender takes no part in the group yet.
func (s *Set) handlePositionQuery(query *positionQuery, sendReply func(*rollback.PositionReply)) {
	if group := s.findRecipient(&query.PeerHeader); group != nil {
		group.peers.getPeer(query.From) // This replica may need the sender's answer too.
		group.guardDriver.answerPositionQuery(sendReply)
	} else if s.owner.IsDiskVerified() {
		// All peers of a damaged replica may be waiting for its answer, and then send no pre-votes.
		s.rebuilder.OfferPeer(query.PeerHeader, 0)
	}
}

func (d *voteGuardDriver) answerPositionQuery(sendReply func(*rollback.PositionReply)) {
	if reply := d.buildPositionReply(); d.core.isLeader {
		reply.Last, reply.IsConfirmedLeader = wal.Position{Index: d.core.lastIndex, Term: reply.Term}, true
		d.confirmer.startConfirmation(func() { d.commitEmptyEntry(func() { sendReply(reply) }) })
	} else if d.appender.hasFinalPosition() {
		// A log with one membership change knows that the previous one is committed. So if the asker's
		// configuration has ended, one of its voters names a successor.
		sendReply(reply)
	}
}

// commitEmptyEntry calls done once a new entry of the current term is committed. A majority then refuses
// each earlier candidate, which may hold a vote that a suspect replica has lost.
func (d *voteGuardDriver) commitEmptyEntry(done func()) {
	term := d.core.GetTerm()
	index, isProposed := d.core.appendEntry(func() error { return d.core.raft.Propose(nil) })
	d.loop.StartTask(func(task *eventloop.Task) {
		for ; isProposed && d.core.isLeader && d.core.GetTerm() == term; task.Sleep(commitPollInterval) {
			if d.core.hardState.GetCommit() >= index {
				done()
				return
			}
		}
	})
}

// ListAwaitedVoters returns the voters whose answers the guard of a suspect replica lacks.
func (g *Group) ListAwaitedVoters() []domain.ReplicaID {
	return g.guardDriver.getVoteGuard().ListAbsentVoters()
}
