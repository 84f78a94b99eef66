package replica

import (
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// sessionTimeout is far above the time for which a client repeats an attempt.
const sessionTimeout = time.Minute

// session makes the attempts of one client execute at most once within a term. Attempts of other
// terms are refused, so it needs no disk.
type session struct {
	// oldest is the lowest attempt that may still execute.
	oldest   uint64
	highest  uint64
	attempts map[uint64]*attempt
	useTime  time.Duration
}

// attempt is a write that waits for a round or its result, or the record of that result.
type attempt struct {
	write *wire.Write
	// caller is zero for an expiry.
	caller eventloop.Caller
	reply  *wire.WriteReply
	// arrivalTime and roundTime start the first two of the wire.WriteStages.
	arrivalTime, roundTime time.Duration
}

func (s *session) forgetAttempts(oldest uint64) {
	if oldest > s.oldest+uint64(len(s.attempts)) {
		maps.DeleteFunc(s.attempts, func(number uint64, _ *attempt) bool { return number < oldest })
		s.oldest = oldest
	}
	for ; s.oldest < oldest; s.oldest++ {
		delete(s.attempts, s.oldest)
	}
}

func (l *leader) expireSessions() {
	for _, s := range l.sessions {
		if len(s.attempts) > 0 && l.loop.GetTime()-s.useTime > sessionTimeout {
			s.forgetAttempts(s.highest + 1)
		}
	}
}

func (l *leader) handleWrite(caller eventloop.Caller, request *wire.WriteRequest) {
	if request.Term != l.term {
		l.refuse(caller, wire.StatusNotLeader)
		return
	}
	s := l.sessions[request.Request.Session]
	if s == nil {
		s = &session{attempts: map[uint64]*attempt{}}
		l.sessions[request.Request.Session] = s
	}
	s.useTime, s.highest = l.loop.GetTime(), max(s.highest, request.Attempt)
	if s.forgetAttempts(request.OldestAttempt); request.Attempt < s.oldest {
		l.refuse(caller, wire.StatusUnavailable)
		return
	}
	if known := s.attempts[request.Attempt]; known != nil {
		if known.caller = caller; known.reply != nil {
			l.loop.Reply(caller, known.reply)
		}
		return
	}
	accepted := &attempt{write: &request.Write, caller: caller, arrivalTime: s.useTime}
	s.attempts[request.Attempt] = accepted
	if status := l.admitWrite(accepted); status != wire.StatusOK {
		l.finishAttempt(accepted, &wire.WriteReply{Header: wire.Header{Status: status}})
		return
	}
	l.sampleRequest(request.Key, &request.Write)
	if l.needsReserve(accepted.write) {
		l.enqueueUnlessGrowing(accepted)
	} else {
		l.enqueueWrite(accepted)
	}
}

func (l *leader) admitWrite(candidate *attempt) wire.Status {
	switch write, large := candidate.write, l.loop.Tuning.LargeValues; {
	case !l.state.canAccessKey(write.Key, write.RoutingVersion):
		return wire.StatusNotOwner
	case l.queuedBytes > maxQueuedBytes,
		len(write.Value) > large.MinBytes && !l.largeWrites.admitAttempt(candidate, l.queuedBytes > large.BacklogBytes, l.loop.GetTime()):
		return wire.StatusBusy
	case l.needsReserve(write) && !l.service.reserve.chargeUpdate(l.group.Shard, write):
		return wire.StatusNoSpace
	case !l.source.admitWrite(write):
		return wire.StatusBusy
	default:
		return wire.StatusOK
	}
}

func (l *leader) finishAttempt(finished *attempt, reply *wire.WriteReply) {
	reply.Header = l.group.GetHeader(reply.Status)
	hasEffect := reply.Succeeded && finished.write.Mutation != wire.MutationNone
	finished.write, finished.reply = nil, reply
	if valueSize := len(reply.Previous.Value); !hasEffect && valueSize > l.loop.Tuning.LargeValues.MinBytes {
		// The session does not retain the value, not even through the entry's array of replies. A copy of
		// the attempt makes its client start another.
		sent := *reply
		*reply = wire.WriteReply{Header: l.group.GetHeader(wire.StatusBusy)}
		if l.canSendValue(finished.caller, valueSize) {
			reply = &sent
		}
	}
	if finished.isExpiry() {
		l.expirer.finishDelete()
	} else {
		l.loop.Reply(finished.caller, reply)
	}
}
