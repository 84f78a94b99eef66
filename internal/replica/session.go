package replica

import (
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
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
	firstRevision failpoint.Value[domain.Revision]

	write *wire.Write
	// The leader's own delete has done instead of caller.
	caller eventloop.Caller
	done   func(*wire.WriteReply)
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

// sessionTable holds the sessions of one term by their ID.
type sessionTable map[uint64]*session

// recordAttempt returns the attempt that request is a copy of, or else a new one, or nil if it must not execute any more.
func (t sessionTable) recordAttempt(request *wire.WriteRequest, now time.Duration) (recorded *attempt, isNew bool) {
	s := t[request.Request.Session]
	if s == nil {
		s = &session{attempts: map[uint64]*attempt{}}
		t[request.Request.Session] = s
	}
	s.useTime, s.highest = now, max(s.highest, request.Attempt)
	if s.forgetAttempts(request.OldestAttempt); request.Attempt < s.oldest && !failpoint.IsEnabled("late-first-attempt") {
		return nil, false
	}
	if known := s.attempts[request.Attempt]; known != nil {
		return known, false
	}
	recorded = &attempt{write: &request.Write, arrivalTime: now}
	s.attempts[request.Attempt] = recorded
	return recorded, true
}

func (t sessionTable) expireSessions(now time.Duration) {
	for _, s := range t {
		if len(s.attempts) > 0 && now-s.useTime > sessionTimeout {
			s.forgetAttempts(s.highest + 1)
		}
	}
}

func (l *leader) handleWrite(caller eventloop.Caller, request *wire.WriteRequest) {
	if request.Term != l.term && !failpoint.IsEnabled("attempt-of-another-term") {
		l.refuse(caller, wire.StatusNotLeader)
		return
	}
	accepted, isNew := l.sessions.recordAttempt(request, l.loop.GetTime())
	if accepted == nil {
		l.refuse(caller, wire.StatusUnavailable)
		return
	}
	if accepted.caller = caller; !isNew {
		if accepted.reply != nil {
			l.loop.Reply(caller, accepted.reply)
		}
		return
	}
	if status := l.admitWrite(accepted); status != wire.StatusOK {
		l.finishAttempt(accepted, &wire.WriteReply{Header: wire.Header{Status: status}})
		return
	}
	l.sampleRequest(request.Key, &request.Write)
	if l.needsReserve(accepted.write) {
		l.enqueueUnlessGrowing(accepted)
	} else {
		l.rounds.enqueueWrite(accepted)
	}
}

func (l *leader) admitWrite(candidate *attempt) wire.Status {
	nodeBytes := l.loop.Tuning.Replication.LeaderBytes
	switch write, large := candidate.write, l.loop.Tuning.LargeValues; {
	case !l.state.canAccessKey(write.Key, write.RoutingVersion):
		return wire.StatusNotOwner
	case l.rounds.queuedBytes > maxQueuedBytes, l.exceedsShare(2 * nodeBytes),
		len(write.Value) > large.MinBytes && !l.largeWrites.admitAttempt(candidate, l.rounds.queuedBytes > large.BacklogBytes || l.exceedsShare(nodeBytes), l.loop.GetTime()):
		return wire.StatusBusy
	case l.needsReserve(write) && !l.service.reserve.chargeUpdate(l.group, write):
		return wire.StatusNoSpace
	case l.group.ShouldDelayWrites(false) && l.group.ShouldDelayWrites(l.service.reserve.isLease(write)), !l.source.admitWrite(write):
		return wire.StatusBusy
	default:
		return wire.StatusOK
	}
}

func (l *leader) getBacklogBytes() int { return l.rounds.queuedBytes + l.proposals.unappliedBytes }

// exceedsShare reports whether the node's leaders hold more than nodeBytes of writes, and this one more than an equal part.
func (l *leader) exceedsShare(nodeBytes int) bool {
	groups := l.service.host.ListGroups()
	if l.getBacklogBytes()*len(groups) <= nodeBytes {
		return false
	}
	for _, group := range groups {
		if r, ok := group.GetMachine().(*replica); ok && r.leader != nil {
			nodeBytes -= r.leader.getBacklogBytes()
		}
	}
	return nodeBytes < 0
}

func (l *leader) finishAttempt(finished *attempt, reply *wire.WriteReply) {
	reply.Header = l.group.GetHeader(reply.Status)
	hasEffect := reply.Succeeded && finished.write.Mutation != wire.MutationNone
	finished.write, finished.reply = nil, reply
	if valueSize := len(reply.Previous.Value); valueSize > 0 {
		// The session does not retain the value, not even through the entry's array of replies. A copy of
		// the attempt makes its client start another.
		sent := *reply
		*reply = wire.WriteReply{Header: l.group.GetHeader(newRetryReply(hasEffect).Status)}
		if l.admitValue(finished.caller, valueSize) {
			reply = &sent
		}
	}
	if finished.isInternal() {
		finished.done(reply)
	} else {
		l.loop.Reply(finished.caller, reply)
	}
}
