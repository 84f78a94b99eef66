package raftgroup

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// voteGuardDriver exchanges the messages that the voteGuards of a group need, and applies the replica's own guard.
type voteGuardDriver struct {
	loop      *eventloop.Loop
	core      *raftCore
	peers     *peerSet
	outbox    *outbox
	confirmer *confirmer
	// suspicion owns the guard, which outlasts a rebuild of the replica.
	suspicion *suspicion
	appender  interface {
		getStoredPosition() wal.Position
		hasFinalPosition() bool
	}
}

// getVoteGuard returns nil unless the replica is suspect.
func (d *voteGuardDriver) getVoteGuard() *voteGuard { return d.suspicion.guards[d.core.ID] }

// checkVoteGuard reports whether the replica may receive message.
func (d *voteGuardDriver) checkVoteGuard(message *raftMessage) bool {
	guard := d.getVoteGuard()
	if guard == nil {
		return true
	}
	if !d.loop.IsVersionActive(codec.Version4) {
		d.inferAnswer(guard, message)
	}
	// Raft refuses an earlier term itself, and its answer ends that term.
	return message.Term < d.core.GetTerm() || guard.allowsMessage(message, d.appender.getStoredPosition())
}

// inferAnswer replaces positionQuery, which format 3 lacks. A heartbeat may come from a deposed leader, so
// the replica has its term confirmed by a majority without itself. An empty replica knows no voter to ask.
func (d *voteGuardDriver) inferAnswer(guard *voteGuard, message *raftMessage) {
	kind := raftpb.MessageType(message.Type)
	// A learner's log may exceed that of every candidate, and the bounds need only the voters.
	if kind == raftpb.MsgPreVote && !slices.Contains(d.core.applied.Learners, message.From) {
		guard.addAnswer(message.From, &positionReply{Term: message.Term - 1, Last: wal.Position{Index: message.Index, Term: message.LogTerm}})
	}
	if kind != raftpb.MsgHeartbeat || guard.hasBounds {
		return
	}
	if len(d.core.applied.Voters) == 0 || d.core.applied.hasQuorum(func(id domain.ReplicaID) bool { return guard.confirmedTerms[id] == message.Term }) {
		last := wal.Position{Index: message.SenderCommit, Term: message.Term}
		guard.addAnswer(message.From, &positionReply{Term: message.Term, Last: last, IsConfirmedLeader: true})
	} else {
		d.confirmer.requestConfirmation(message.Term, 0)
	}
}

// announcePosition gives inferAnswer the pre-votes that no campaign sends: those from and to a learner, which may
// already be a voter in the configuration of others. Raft counts no answer to them.
func (d *voteGuardDriver) announcePosition() {
	if d.loop.IsVersionActive(codec.Version4) || d.core.isStopped || d.core.leader != 0 || !d.appender.hasFinalPosition() || !slices.Contains(d.core.applied.listMembers(), d.core.ID) {
		return
	}
	last := d.appender.getStoredPosition()
	for _, id := range d.core.applied.listMembers() {
		if id != d.core.ID && (slices.Contains(d.core.applied.Learners, id) || slices.Contains(d.core.applied.Learners, d.core.ID)) {
			d.outbox.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), To: new(uint64(id)), Term: new(d.core.GetTerm() + 1), Index: &last.Index, LogTerm: &last.Term})
		}
	}
}

// advanceVoteGuard runs at each tick. It asks for the missing answers, or removes the guard of a replica that has caught up.
func (d *voteGuardDriver) advanceVoteGuard() {
	d.announcePosition()
	guard := d.getVoteGuard()
	if guard == nil || d.core.isStopped {
		return
	}
	if guard.addAnswer(d.core.ID, d.buildPositionReply()); guard.isCaughtUp(d.appender.getStoredPosition()) {
		d.suspicion.clearReplica(d.core.ID)
	}
	if guard.hasBounds {
		if d.core.GetTerm() < guard.term {
			// The replica enters that term as after a rejection, so that it can campaign for the next one.
			d.core.step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(d.core.ID)), Term: new(guard.term), Reject: new(true)})
		}
		return
	}
	// A leader that the replica's own configuration lacks is among d.peers.
	members := slices.AppendSeq(slices.Clone(guard.voters), maps.Keys(d.peers.peersByID))
	slices.Sort(members)
	for _, id := range slices.Compact(members) {
		if id == d.core.ID || !d.loop.IsVersionActive(codec.Version4) {
			continue
		}
		d.loop.Call(id.GetNode(), &positionQuery{d.outbox.newPeerHeader(id, 0)}, witnessCallTimeout, func(message wire.Message, _ error) {
			if reply, ok := message.(*positionReply); ok {
				guard.addAnswer(id, reply)
			}
		})
	}
}

func (d *voteGuardDriver) buildPositionReply() *positionReply {
	return &positionReply{Term: d.core.GetTerm(), Last: d.appender.getStoredPosition(), AppliedIndex: d.core.applied.Index, Voters: d.core.applied.Voters}
}

// handlePositionQuery answers only for the addressed replica: the successor of a wiped one knows nothing of its log.
func (h *Host) handlePositionQuery(caller eventloop.Caller, query *positionQuery) {
	if group := h.acceptPeerMessage(&query.peerHeader); group != nil {
		group.guardDriver.answerPositionQuery(caller)
	}
}

func (d *voteGuardDriver) answerPositionQuery(caller eventloop.Caller) {
	if reply := d.buildPositionReply(); d.core.isLeader {
		reply.Last, reply.IsConfirmedLeader = wal.Position{Index: d.core.lastIndex, Term: reply.Term}, true
		d.confirmer.startConfirmation(func() { d.commitEmptyEntry(func() { d.loop.Reply(caller, reply) }) })
	} else if d.appender.hasFinalPosition() {
		// A log with one membership change knows that the previous one is committed. So if the asker's
		// configuration has ended, one of its voters names a successor.
		d.loop.Reply(caller, reply)
	}
}

// commitEmptyEntry calls done once a new entry of the current term is committed. A majority then refuses
// each earlier candidate, which may hold a vote that a suspect replica has lost.
func (d *voteGuardDriver) commitEmptyEntry(done func()) {
	term := d.core.GetTerm()
	index, isProposed := d.core.appendEntry(func() error { return d.core.raft.Propose(nil) })
	d.loop.StartTask(func(task *eventloop.Task) {
		for ; isProposed && d.core.isLeader && d.core.GetTerm() == term; task.Sleep(markInterval) {
			if d.core.hardState.GetCommit() >= index {
				done()
				return
			}
		}
	})
}
