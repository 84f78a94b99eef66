package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// leader is the state of one term of leadership. Nothing in it outlives the term.
type leader struct {
	*replica
	term uint64

	sessions        sessionTable
	largeWrites     largeWriteQueue
	followerDemands []followerDemand
	tasks           []*eventloop.Task
	// stateChanges is broadcast after each entry that changes ownership.
	stateChanges eventloop.Signal
	source       moveSource
	destination  moveDestination
	// deletedKeyCount counts the keys that range deletions have deleted in this term.
	deletedKeyCount int64

	proposals proposalQueue
	rounds    roundPipeline
	cleanup   cleanup
	usage     usageSampler
}

func newLeader(r *replica) *leader {
	l := &leader{replica: r, term: r.group.GetTerm(), sessions: sessionTable{}}
	l.proposals = proposalQueue{loop: r.loop, group: r.group, term: l.term, buffer: &r.service.entryBuffer, elapsedOffset: r.state.Elapsed - r.loop.GetTime()}
	l.rounds = roundPipeline{
		loop: r.loop, group: r.group, sequencer: r.service.sequencer, term: l.term, leader: l, proposals: &l.proposals, cleanup: &l.cleanup,
		times: &r.service.roundTimes, closed: &r.closed, precedingRevision: &r.precedingRevision, unappliedKeys: map[string]uint64{},
		triggerRound: r.loop.NewTickTrigger(l.rounds.startRound),
	}
	l.usage.startWindow(r.loop.GetTime(), r.group.GetApplyDuration())
	l.cleanup = newCleanup(l)
	l.startMoves()
	l.tasks = append(l.tasks, l.loop.StartTask(l.runDeleter), l.loop.StartTask(l.runIndexer))
	l.rounds.requestRound()
	return l
}

// resign answers every waiting request with StatusNotLeader.
func (l *leader) resign() {
	l.proposals.hasResigned = true
	for _, task := range l.tasks {
		task.Cancel()
	}
	l.proposals.abandonProposals()
	l.rounds.abandonRounds()
	l.stateChanges.Broadcast()
}

func (l *leader) tick() {
	l.sessions.expireSessions(l.loop.GetTime())
	l.usage.finishWindow(l.loop.GetTime(), l.group.GetApplyDuration())
	l.sealIngest()
	l.cleanup.tick()
}

func (l *leader) finishEntry(entry raftstore.Entry, result *applyResult) {
	l.source.recordEntry(result, len(entry.Data))
	if !l.proposals.finishProposal(entry, result) {
		return
	}
	if result.hasNewOwnership || result.hasNewDeletions {
		l.stateChanges.Broadcast()
	}
	l.rounds.requestRound()
}
