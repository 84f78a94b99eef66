package rollback

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// Guard keeps a suspect replica from contradicting the votes and acknowledgements that it may have lost.
//
//  1. The replica accepts no message until it has the term and the log position of all other voters, or of
//     a leader that has since committed an entry without it. Their maximum bounds everything that it has lost.
//  2. It then acts as if it had voted in that term and had a log up to that position.
//  3. It has caught up once its own log implies both, and needs no guard any more.
type Guard struct {
	// answers holds the last reply of each replica.
	answers map[domain.ReplicaID]*PositionReply
	// voters is the newest configuration among the answers, that of appliedIndex.
	voters       []domain.ReplicaID
	appliedIndex uint64
	phase        phase
	// In phaseBounded, term is final, and only State.RequireLogTerm raises last.
	term uint64
	last wal.Position
}

// phase is the step of a Guard. It never goes back, and step 3 removes the guard.
type phase uint8

const (
	phaseWaiting phase = iota
	phaseBounded
)

// PositionReply is a replica's answer to the query of a suspect one. See Guard.
type PositionReply struct {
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
func (m *PositionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	codec.CodeInt(c, &m.Term)
	codec.CodeInt(c, &m.Last.Index)
	codec.CodeInt(c, &m.Last.Term)
	codec.CodeInt(c, &m.AppliedIndex)
	codec.CodeList(c, &m.Voters, (*domain.ReplicaID).Code)
	c.CodeBool(&m.IsConfirmedLeader)
}

// GetKind implements wire.Message.
func (*PositionReply) GetKind() wire.Kind { return 50 }

func init() { wire.Register[PositionReply]() }

func newGuard() *Guard { return &Guard{answers: map[domain.ReplicaID]*PositionReply{}} }

// isAsRecent is Raft's order of logs.
func isAsRecent(position, other wal.Position) bool {
	return position.Term > other.Term || position.Term == other.Term && position.Index >= other.Index
}

// AddAnswer records reply, the answer of the replica from. Only the logs of the voters bound the position.
// Another replica cannot campaign, and may have
// entries that their leader never stored. Each complete set of answers is a valid bound, so the lowest one counts.
func (g *Guard) AddAnswer(from domain.ReplicaID, reply *PositionReply) {
	if reply.IsConfirmedLeader && g.phase == phaseWaiting {
		g.term, g.last, g.phase = reply.Term, reply.Last, phaseBounded
	}
	if g.answers[from] = reply; reply.AppliedIndex > g.appliedIndex {
		g.appliedIndex, g.voters = reply.AppliedIndex, reply.Voters
	}
	if g.phase == phaseWaiting {
		g.term = max(g.term, reply.Term)
	}
	if len(g.voters) == 0 || (len(g.ListAbsentVoters()) > 0 && !failpoint.IsEnabled("copy-ignores-absent-voters")) {
		return
	}
	var last wal.Position
	for id, answer := range g.answers {
		if slices.Contains(g.voters, id) && isAsRecent(answer.Last, last) && !failpoint.IsEnabled("copy-votes-for-a-shorter-log") {
			last = answer.Last
		}
	}
	if g.phase == phaseWaiting || isAsRecent(g.last, last) {
		g.last, g.phase = last, phaseBounded
	}
}

// GetMinTerm returns the term that the replica must enter, or zero while IsWaiting.
func (g *Guard) GetMinTerm() uint64 {
	if g.IsWaiting() {
		return 0
	}
	return g.term
}

// ListVoters returns a copy of the newest configuration among the answers.
func (g *Guard) ListVoters() []domain.ReplicaID { return slices.Clone(g.voters) }

// ListAbsentVoters returns those of ListVoters that have not answered.
func (g *Guard) ListAbsentVoters() []domain.ReplicaID {
	return slices.DeleteFunc(g.ListVoters(), func(id domain.ReplicaID) bool { return g.answers[id] != nil })
}

// IsWaiting reports whether the guard, which may be nil, still lacks its bounds.
func (g *Guard) IsWaiting() bool { return g != nil && g.phase == phaseWaiting }

// AllowsTerm reports whether the replica may follow or confirm a leader of term. A nil guard allows all.
func (g *Guard) AllowsTerm(term uint64) bool {
	return g == nil || g.phase == phaseBounded && term >= g.term
}

// Message holds the fields of a Raft message that a Guard examines.
type Message struct {
	Type        raftpb.MessageType
	Term        uint64
	IsRejection bool
	// Last is the end of the candidate's log, in a request for a vote or a pre-vote.
	Last wal.Position
}

// AllowsMessage reports whether a replica whose log ends at own may receive message.
func (g *Guard) AllowsMessage(message Message, own wal.Position) bool {
	candidate := own
	switch message.Type {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidate = message.Last
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if message.IsRejection {
			return g.AllowsTerm(message.Term)
		}
	case raftpb.MsgTimeoutNow:
		return false
	default:
		return g.AllowsTerm(message.Term)
	}
	// A pre-vote binds no one, and the other voters may need it to get past g.term.
	return g.phase == phaseBounded && (message.Type == raftpb.MsgPreVote || message.Term > g.term) && isAsRecent(candidate, g.last)
}

// IsCaughtUp reports whether Raft itself enforces the bounds for a log that ends at own. With an entry of
// g.term, it refuses every candidate of that term.
func (g *Guard) IsCaughtUp(own wal.Position) bool {
	return g.phase == phaseBounded && own.Term >= g.term && isAsRecent(own, g.last)
}
