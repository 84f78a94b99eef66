package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

// leader is the state of one term of leadership. Nothing in it outlives the term.
type leader struct {
	*replica
	term        uint64
	hasResigned bool
	// elapsedOffset converts the loop's time to the shard's elapsed time.
	elapsedOffset time.Duration
	proposalTime  time.Duration
	// proposals are the unapplied entries of this term, in log order.
	proposals      []proposal
	unappliedBytes int

	sessions        map[uint64]*session
	largeWrites     largeWriteQueue
	followerDemands []followerDemand
	tasks           []*eventloop.Task
	// stateChanges is broadcast after each entry that changes ownership.
	stateChanges eventloop.Signal
	source       moveSource
	destination  moveDestination

	roundState
	expirer   *expirer
	discarder *discarder
	usage     usageSampler
}

type proposal struct {
	index     uint64
	byteCount int
	// done receives nil if leadership ends first.
	done func(*applyResult)
}

func newLeader(r *replica) *leader {
	l := &leader{
		replica: r, term: r.group.GetTerm(), elapsedOffset: r.state.Elapsed - r.loop.GetTime(),
		sessions: map[uint64]*session{},
	}
	l.unappliedKeys, l.triggerRound = map[string]uint64{}, r.loop.NewTickTrigger(l.startRound)
	l.usage.startWindow(r.loop.GetTime(), r.group.GetApplyDuration())
	l.expirer, l.discarder = newExpirer(l), &discarder{leader: l}
	l.startMoves()
	l.requestRound()
	return l
}

// resign answers every waiting request with StatusNotLeader.
func (l *leader) resign() {
	l.hasResigned = true
	for _, task := range l.tasks {
		task.Cancel()
	}
	for _, pending := range l.proposals {
		pending.done(nil)
	}
	l.abandonRounds()
	l.stateChanges.Broadcast()
}

func (l *leader) tick() {
	l.expireSessions()
	l.usage.finishWindow(l.loop.GetTime(), l.group.GetApplyDuration())
	l.sealIngest()
	l.expirer.tick()
	l.discarder.requestPeriodicStep()
}

func (l *leader) getElapsed() time.Duration { return l.loop.GetTime() + l.elapsedOffset }

// propose appends a command to the log. If it returns false, the command is in no log and done is
// never called.
func (l *leader) propose(body command, done func(*applyResult)) bool {
	if l.hasResigned || l.hasAlteredVersion(body) {
		return false
	}
	entry := &logEntry{elapsed: l.getElapsed(), command: body, countsRecreations: true}
	// codec.Append would encode the entry twice to find its version.
	data, err := codec.AppendInVersion(l.service.entryBuffer[:0], l.loop.GetActiveVersion(), entry)
	if err != nil {
		l.loop.Halt(err)
		return false
	}
	l.service.entryBuffer = data
	index, ok := l.group.Propose(data)
	if ok {
		l.proposals = append(l.proposals, proposal{index: index, byteCount: len(data), done: done})
		l.unappliedBytes, l.proposalTime = l.unappliedBytes+len(data), l.loop.GetTime()
	}
	return ok
}

func (l *leader) finishProposal(entry raftgroup.Entry, result *applyResult) {
	if len(l.proposals) == 0 || l.proposals[0].index != entry.Index || entry.Term != l.term {
		return
	}
	finished := l.proposals[0]
	l.proposals[0], l.proposals = proposal{}, l.proposals[1:]
	l.unappliedBytes -= finished.byteCount
	finished.done(result)
	if result.hasNewOwnership {
		l.stateChanges.Broadcast()
	}
	l.requestRound()
}

func getResultStatus(result *applyResult) wire.Status {
	if result == nil {
		return wire.StatusNotLeader
	}
	return result.status
}
