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

// voteGuard keeps a suspect replica from contradicting the votes and acknowledgements that it may have lost.
//
//  1. The replica accepts no message until it has the term and the log position of all other voters, or of
//     a leader that has since committed an entry without it. Their maximum bounds everything that it has lost.
//  2. It then acts as if it had voted in that term and had a log up to that position.
//  3. It has caught up once its own log implies both, and needs no guard any more.
type voteGuard struct {
	answered []domain.ReplicaID
	// voters is the newest configuration among the answers, that of appliedIndex.
	voters       []domain.ReplicaID
	appliedIndex uint64
	// term and last are the maximum of the answers. They are final once hasBounds is true.
	term      uint64
	last      wal.Position
	hasBounds bool
	// confirmedTerms holds, in format 3, the last term of which each peer has said that it knows no later one.
	confirmedTerms map[domain.ReplicaID]uint64
}

func newVoteGuard() *voteGuard { return &voteGuard{confirmedTerms: map[domain.ReplicaID]uint64{}} }

// isAsRecent is Raft's order of logs.
func isAsRecent(position, other wal.Position) bool {
	return position.Term > other.Term || position.Term == other.Term && position.Index >= other.Index
}

func (v *voteGuard) addAnswer(from domain.ReplicaID, reply *positionReply) {
	if v.hasBounds {
		return
	}
	if reply.IsConfirmedLeader {
		v.term, v.last, v.hasBounds = reply.Term, reply.Last, true
		return
	}
	if !slices.Contains(v.answered, from) {
		v.answered = append(v.answered, from)
	}
	if reply.AppliedIndex > v.appliedIndex {
		v.appliedIndex, v.voters = reply.AppliedIndex, reply.Voters
	}
	if v.term = max(v.term, reply.Term); isAsRecent(reply.Last, v.last) {
		v.last = reply.Last
	}
	v.hasBounds = len(v.voters) > 0 && len(v.listAbsentVoters()) == 0
}

func (v *voteGuard) listAbsentVoters() []domain.ReplicaID {
	return slices.DeleteFunc(slices.Clone(v.voters), func(id domain.ReplicaID) bool { return slices.Contains(v.answered, id) })
}

// allowsTerm reports whether the replica may follow or confirm a leader of term.
func (v *voteGuard) allowsTerm(term uint64) bool { return v.hasBounds && term >= v.term }

// allowsMessage reports whether a replica whose log ends at own may receive message.
func (v *voteGuard) allowsMessage(message *raftMessage, own wal.Position) bool {
	candidate, kind := own, raftpb.MessageType(message.Type)
	switch kind {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidate = wal.Position{Index: message.Index, Term: message.LogTerm}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if message.Reject {
			return v.allowsTerm(message.Term)
		}
	case raftpb.MsgTimeoutNow:
		return false
	default:
		return v.allowsTerm(message.Term)
	}
	// A pre-vote binds no one, and the other voters may need it to get past v.term.
	return v.hasBounds && (kind == raftpb.MsgPreVote || message.Term > v.term) && isAsRecent(candidate, v.last)
}

// isCaughtUp reports whether Raft itself enforces the bounds for a log that ends at own. With an entry of
// v.term, it refuses every candidate of that term.
func (v *voteGuard) isCaughtUp(own wal.Position) bool {
	return v.hasBounds && own.Term >= v.term && isAsRecent(own, v.last)
}

// getVoteGuard returns nil unless the replica is suspect.
func (g *Group) getVoteGuard() *voteGuard { return g.host.suspicion.guards[g.ID] }

// checkVoteGuard reports whether the replica may receive message.
func (g *Group) checkVoteGuard(message *raftMessage) bool {
	guard := g.getVoteGuard()
	if guard == nil {
		return true
	}
	if !g.loop.IsVersionActive(codec.Version4) {
		g.inferAnswer(guard, message)
	}
	// Raft refuses an earlier term itself, and its answer ends that term.
	return message.Term < g.GetTerm() || guard.allowsMessage(message, g.getStoredPosition())
}

// inferAnswer replaces positionQuery, which format 3 lacks. A heartbeat may come from a deposed leader, so
// the replica has its term confirmed by a majority without itself. An empty replica knows no voter to ask.
func (g *Group) inferAnswer(guard *voteGuard, message *raftMessage) {
	kind := raftpb.MessageType(message.Type)
	// A learner's log may exceed that of every candidate, and the bounds need only the voters.
	if kind == raftpb.MsgPreVote && !slices.Contains(g.applied.Learners, message.From) {
		guard.addAnswer(message.From, &positionReply{Term: message.Term - 1, Last: wal.Position{Index: message.Index, Term: message.LogTerm}})
	}
	if kind != raftpb.MsgHeartbeat || guard.hasBounds {
		return
	}
	if len(g.applied.Voters) == 0 || g.hasQuorum(func(id domain.ReplicaID) bool { return guard.confirmedTerms[id] == message.Term }) {
		last := wal.Position{Index: message.SenderCommit, Term: message.Term}
		guard.addAnswer(message.From, &positionReply{Term: message.Term, Last: last, IsConfirmedLeader: true})
	} else {
		g.confirmer.requestConfirmation(message.Term, 0)
	}
}

// announcePosition gives inferAnswer the pre-votes that no campaign sends: those from and to a learner, which may
// already be a voter in the configuration of others. Raft counts no answer to them.
func (g *Group) announcePosition() {
	if g.loop.IsVersionActive(codec.Version4) || g.isStopped || g.leader != 0 || !g.hasFinalPosition() || !slices.Contains(g.applied.listMembers(), g.ID) {
		return
	}
	last := g.getStoredPosition()
	for _, id := range g.applied.listMembers() {
		if id != g.ID && (slices.Contains(g.applied.Learners, id) || slices.Contains(g.applied.Learners, g.ID)) {
			g.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), To: new(uint64(id)), Term: new(g.GetTerm() + 1), Index: &last.Index, LogTerm: &last.Term})
		}
	}
}

// hasFinalPosition reports whether the replica's log is durable, and its committed entries are applied.
func (g *Group) hasFinalPosition() bool {
	return g.unwrittenCount == 0 && g.applied.Index >= g.hardState.GetCommit()
}

// checkConfirmation reports whether the replica may receive message. A nil guard allows all.
func (v *voteGuard) checkConfirmation(message *confirmMessage) bool {
	if v != nil && message.IsReply {
		v.confirmedTerms[message.From] = message.Term
	}
	return v == nil || v.allowsTerm(message.Term)
}

// advanceVoteGuard runs at each tick. It asks for the missing answers, or removes the guard of a replica that has caught up.
func (g *Group) advanceVoteGuard() {
	g.announcePosition()
	guard := g.getVoteGuard()
	if guard == nil || g.isStopped {
		return
	}
	if guard.addAnswer(g.ID, g.buildPositionReply()); guard.isCaughtUp(g.getStoredPosition()) {
		g.host.suspicion.clearReplica(g.ID)
	}
	if guard.hasBounds {
		if g.GetTerm() < guard.term {
			// The replica enters that term as after a rejection, so that it can campaign for the next one.
			g.step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(g.ID)), Term: new(guard.term), Reject: new(true)})
		}
		return
	}
	// A leader that the replica's own configuration lacks is among g.peers.
	members := slices.AppendSeq(slices.Clone(guard.voters), maps.Keys(g.peers))
	slices.Sort(members)
	for _, id := range slices.Compact(members) {
		if id == g.ID || !g.loop.IsVersionActive(codec.Version4) {
			continue
		}
		g.loop.Call(id.GetNode(), &positionQuery{g.newPeerHeader(id, 0)}, witnessCallTimeout, func(message wire.Message, _ error) {
			if reply, ok := message.(*positionReply); ok {
				guard.addAnswer(id, reply)
			}
		})
	}
}

func (g *Group) getStoredPosition() wal.Position {
	_, index := g.host.log.GetBounds(g.ID)
	term, _ := g.host.log.GetTerm(g.ID, index) // zero if a concurrent write has removed that entry
	return wal.Position{Index: index, Term: term}
}

func (g *Group) buildPositionReply() *positionReply {
	return &positionReply{Term: g.GetTerm(), Last: g.getStoredPosition(), AppliedIndex: g.applied.Index, Voters: g.applied.Voters}
}

// handlePositionQuery answers only for the addressed replica: the successor of a wiped one knows nothing of its log.
func (h *Host) handlePositionQuery(caller eventloop.Caller, query *positionQuery) {
	g := h.acceptPeerMessage(&query.peerHeader)
	if g == nil {
		return
	}
	if reply := g.buildPositionReply(); g.isLeader {
		reply.Last, reply.IsConfirmedLeader = wal.Position{Index: g.lastIndex, Term: reply.Term}, true
		g.Confirm(func() { g.commitEmptyEntry(func() { h.loop.Reply(caller, reply) }) })
	} else if g.hasFinalPosition() {
		// A log with one membership change knows that the previous one is committed. So if the asker's
		// configuration has ended, one of its voters names a successor.
		h.loop.Reply(caller, reply)
	}
}

// commitEmptyEntry calls done once a new entry of the current term is committed. A majority then refuses
// each earlier candidate, which may hold a vote that a suspect replica has lost.
func (g *Group) commitEmptyEntry(done func()) {
	term := g.GetTerm()
	index, isProposed := g.appendEntry(func() error { return g.raft.Propose(nil) })
	g.loop.StartTask(func(task *eventloop.Task) {
		for ; isProposed && g.isLeader && g.GetTerm() == term; task.Sleep(markInterval) {
			if g.hardState.GetCommit() >= index {
				done()
				return
			}
		}
	})
}

// ListWaitingShards returns the shards whose suspect replicas accept no message until more peers have answered.
func (h *Host) ListWaitingShards() (shards []domain.ShardID) {
	for _, group := range h.listActiveGroups() {
		if guard := group.getVoteGuard(); guard != nil && !guard.hasBounds {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}

// warnOfSuspectReplicas names the nodes whose answers a suspect replica still needs.
func (c diskCheck) warnOfSuspectReplicas() {
	var absent []domain.NodeID
	for _, shard := range c.host.ListWaitingShards() {
		for _, id := range c.host.FindGroup(shard).getVoteGuard().listAbsentVoters() {
			absent = append(absent, id.GetNode())
		}
	}
	if slices.Sort(absent); len(absent) > 0 {
		c.warnOfAbsentNodes(slices.Compact(absent))
	}
}
