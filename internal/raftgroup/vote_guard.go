package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// voteGuard keeps a suspect replica from contradicting the votes and acknowledgements that it may have lost.
//
//  1. The replica accepts no message until it has the term and the log position of all other voters, or of
//     a leader that has since committed an entry without it. Their maximum bounds everything that it has lost.
//  2. It then acts as if it had voted in that term and had a log up to that position.
//  3. It has caught up once its own log implies both, and needs no guard any more.
type voteGuard struct {
	// answers holds the last reply of each replica.
	answers map[domain.ReplicaID]*positionReply
	// voters is the newest configuration among the answers, that of appliedIndex.
	voters       []domain.ReplicaID
	appliedIndex uint64
	// term is final once hasBounds is true, and last can then only decrease.
	term      uint64
	last      wal.Position
	hasBounds bool
}

// positionReply answers a positionQuery. See voteGuard.
type positionReply struct {
	Term uint64
	// Last is the end of the sender's log.
	Last wal.Position
	// Voters is the configuration at AppliedIndex.
	AppliedIndex uint64
	Voters       []domain.ReplicaID
	// IsConfirmedLeader reports that the sender leads, and that a majority knew no later term after the query arrived.
	IsConfirmedLeader bool
}

// Code implements codec.Coder.
func (m *positionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	codec.CodeInt(c, &m.Term)
	codec.CodeInt(c, &m.Last.Index)
	codec.CodeInt(c, &m.Last.Term)
	codec.CodeInt(c, &m.AppliedIndex)
	codec.CodeList(c, &m.Voters, (*domain.ReplicaID).Code)
	c.CodeBool(&m.IsConfirmedLeader)
}

func newVoteGuard() *voteGuard { return &voteGuard{answers: map[domain.ReplicaID]*positionReply{}} }

// isAsRecent is Raft's order of logs.
func isAsRecent(position, other wal.Position) bool {
	return position.Term > other.Term || position.Term == other.Term && position.Index >= other.Index
}

// addAnswer takes the position only from the logs of the voters. Another replica cannot campaign, and may have
// entries that their leader never stored. Each complete set of answers is a valid bound, so the lowest one counts.
func (v *voteGuard) addAnswer(from domain.ReplicaID, reply *positionReply) {
	if reply.IsConfirmedLeader && !v.hasBounds {
		v.term, v.last, v.hasBounds = reply.Term, reply.Last, true
	}
	if v.answers[from] = reply; reply.AppliedIndex > v.appliedIndex {
		v.appliedIndex, v.voters = reply.AppliedIndex, reply.Voters
	}
	if !v.hasBounds {
		v.term = max(v.term, reply.Term)
	}
	if len(v.voters) == 0 || (len(v.listAbsentVoters()) > 0 && !failpoint.IsEnabled("copy-ignores-absent-voters")) {
		return
	}
	var last wal.Position
	for id, answer := range v.answers {
		if slices.Contains(v.voters, id) && isAsRecent(answer.Last, last) && !failpoint.IsEnabled("copy-votes-for-a-shorter-log") {
			last = answer.Last
		}
	}
	if !v.hasBounds || isAsRecent(v.last, last) {
		v.last, v.hasBounds = last, true
	}
}

func (v *voteGuard) listAbsentVoters() []domain.ReplicaID {
	return slices.DeleteFunc(slices.Clone(v.voters), func(id domain.ReplicaID) bool { return v.answers[id] != nil })
}

// isWaiting reports whether the guard, which may be nil, still lacks its bounds.
func (v *voteGuard) isWaiting() bool { return v != nil && !v.hasBounds }

// allowsTerm reports whether the replica may follow or confirm a leader of term. A nil guard allows all.
func (v *voteGuard) allowsTerm(term uint64) bool { return v == nil || v.hasBounds && term >= v.term }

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
