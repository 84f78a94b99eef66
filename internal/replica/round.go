package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// A leader works in pipelined rounds. A round takes the waiting requests and then:
//
//  1. allocates one revision for each write and move step, ending at R;
//  2. proposes them, and confirms leadership, unless the allocation has done that too;
//  3. once confirmed, answers its reads at R, unless an unapplied entry covers their key;
//  4. once every entry up to its proposals is applied too, closes R and answers the other reads.
//
// Only step 1 is exclusive, which keeps log order equal to revision order. A confirmation shows
// that every later leader allocates above R. Usually the sequencer gives it; see sequencer.Trust.
// Otherwise the leader contacts a quorum after the allocation, so that any election follows both.
// Committing the round's own entry does that too, so a round without reads may need no message.
//
// Copies (see copyResponder) rely on one more property: no replica closes a revision between a round's base,
// the node's known revision at its start, and its last write. So a round's writes are one entry, and a
// term's first round is empty, because its base may be below what earlier leaders have closed.
const (
	maxRoundBytes  = 1 << 20
	maxRoundWrites = 2048
	// Above maxUnappliedBytes writes wait in the queue, and above maxQueuedBytes they are refused.
	maxUnappliedBytes = 8 << 20
	maxQueuedBytes    = 32 << 20
	maxQueuedReads    = 1 << 16
	// writeOverhead is the memory charged for a write besides its key and value.
	writeOverhead      = 256
	proposalRetryDelay = 4 * time.Millisecond
)

// requests is the work of one round, or the work that waits for one.
type requests struct {
	writes []*attempt
	steps  []moveStep
	reads  []pendingRead
}

type round struct {
	requests
	base, revision domain.Revision
	// index is the last index of the log after the round's proposals.
	index       uint64
	isConfirmed bool
	// If the sequencer has confirmed the round, precedingRevision is not zero. The shard then commits
	// nothing at or below it after the log index precedingIndex.
	precedingRevision domain.Revision
	precedingIndex    uint64
	// stageTime is the start of the round's current stage.
	stageTime time.Duration
}

type roundState struct {
	queued      requests
	queuedBytes int
	// demanded is the highest revision demanded since the last round started.
	demanded   domain.Revision
	allocating *round
	allocated  domain.Revision
	// hasClaimedTerm is true once an allocation has told the sequencer of this term, which keeps it
	// from confirming earlier leaders.
	hasClaimedTerm bool
	trust          sequencer.Trust
	// rounds have been allocated and are not closed yet, in order.
	rounds []*round
	// unappliedKeys maps each key with an unapplied write to the index of its last one.
	unappliedKeys map[string]uint64
	// stepIndex is the index of the last move step, which may be a fence.
	stepIndex uint64
	// isRequested is true from requestTime until triggerRound starts a round, in a tick.
	isRequested  bool
	requestTime  time.Duration
	triggerRound func()
	// hasMissedTick makes the requested round start as soon as the current allocation ends.
	hasMissedTick bool
	// retryTimer delays the next round after Raft has dropped a proposal.
	retryTimer *eventloop.Timer
}

func getWriteSize(write *wire.Write) int { return len(write.Key) + len(write.Value) + writeOverhead }

func (l *leader) enqueueWrite(accepted *attempt) {
	l.queued.writes = append(l.queued.writes, accepted)
	l.queuedBytes += getWriteSize(accepted.write)
	l.requestRound()
}

func (l *leader) demandRound(revision domain.Revision) {
	l.demanded = max(l.demanded, revision)
	l.requestRound()
}

func (l *leader) canStartRound() bool {
	if l.hasResigned || l.retryTimer.IsPending() {
		return false
	}
	return !l.hasClaimedTerm || len(l.queued.reads) > 0 || len(l.queued.steps) > 0 || l.discarder.isStepDue ||
		l.demanded > max(l.allocated, l.closed) ||
		(len(l.queued.writes) > 0 && l.unappliedBytes < maxUnappliedBytes)
}

func (l *leader) requestRound() {
	if !l.isRequested && l.canStartRound() {
		l.isRequested, l.requestTime = true, l.loop.GetTime()
		l.triggerRound()
	}
}

func (l *leader) startRound() {
	if l.hasMissedTick = l.allocating != nil; l.hasMissedTick {
		return
	}
	l.isRequested = false
	if !l.canStartRound() {
		return
	}
	started := &round{base: l.service.sequencer.GetKnownRevision(), stageTime: l.requestTime}
	l.service.roundTimes.Queue.FinishStage(&started.stageTime, l.loop.GetTime())
	if l.hasClaimedTerm {
		started.requests = l.dequeueRequests()
	}
	writtenKeys := make([]sequencer.KeyHash, len(started.writes))
	for index, pending := range started.writes {
		writtenKeys[index], pending.roundTime = sequencer.HashKey(pending.write.Key), started.stageTime
		if len(l.feeds) > 0 {
			// The event needs the previous value. Apply would read one at a time, after the commit.
			l.keys.prefetchKey(pending.write.Key)
		}
	}
	l.demanded, l.allocating = 0, started
	claim := sequencer.Claim{Shard: l.group.Shard, Term: l.term}
	l.service.sequencer.AllocateAsLeader(claim, writtenKeys, len(started.writes)+len(started.steps), func(revisions sequencer.Range) {
		if !l.hasResigned {
			l.proposeRound(started, revisions)
		}
	})
}

// dequeueRequests takes as many of the waiting requests as one round may have.
func (l *leader) dequeueRequests() requests {
	writeCount, byteCount := 0, 0
	for writeCount < min(len(l.queued.writes), maxRoundWrites) && byteCount < maxRoundBytes && l.unappliedBytes < maxUnappliedBytes {
		byteCount += getWriteSize(l.queued.writes[writeCount].write)
		writeCount++
	}
	taken := l.queued
	taken.writes = l.queued.writes[:writeCount:writeCount]
	l.queued = requests{writes: l.queued.writes[writeCount:], reads: make([]pendingRead, 0, len(taken.reads))}
	l.queuedBytes -= byteCount
	return taken
}

func (l *leader) proposeRound(current *round, revisions sequencer.Range) {
	l.service.roundTimes.Allocation.FinishStage(&current.stageTime, l.loop.GetTime())
	lastIndex := l.group.GetLastIndex()
	current.writes = l.refuseAlteredWrites(current.writes)
	// Revisions of dropped proposals are never used: their requests join a later round.
	if !l.proposeWrites(current.writes, current.base, revisions) {
		for _, dropped := range current.writes {
			l.queuedBytes += getWriteSize(dropped.write)
		}
		l.queued.writes = slices.Concat(current.writes, l.queued.writes)
		l.delayNextRound()
	}
	for index, step := range current.steps {
		l.proposeStep(step, revisions.GetRevision(len(current.writes)+index))
	}
	current.revision, current.index = revisions.Last, l.group.GetLastIndex()
	l.rounds, l.allocating, l.allocated, l.hasClaimedTerm = append(l.rounds, current), nil, revisions.Last, true

	l.continueCleanup(current.writes)
	if len(current.writes) > 0 && l.trust.ConfirmsLeadership(revisions) {
		current.precedingRevision, current.precedingIndex = revisions.GetRevision(0)-1, lastIndex
	}
	current.writes, current.steps = nil, nil

	hasProposed := current.index > lastIndex
	if hasProposed && len(current.reads) == 0 {
		current.isConfirmed = true // by the time that current.index is applied
		if !l.trust.ConfirmsLeadership(revisions) {
			l.group.Confirm(func() { l.trust.AddMembers(revisions) })
		}
	} else {
		for index := range current.reads {
			read := &current.reads[index]
			read.index = max(l.unappliedKeys[read.key], l.stepIndex)
		}
		l.confirmRound(current, revisions)
	}
	if l.hasMissedTick {
		l.startRound()
	}
	l.requestRound()
}

func (l *leader) confirmRound(current *round, revisions sequencer.Range) {
	finish := func() {
		current.isConfirmed = true
		current.reads = l.serveReads(current.reads, current.revision)
		l.handleProgress()
	}
	if l.trust.ConfirmsLeadership(revisions) {
		finish()
		return
	}
	l.group.Confirm(func() {
		l.trust.AddMembers(revisions)
		finish()
	})
}

func (l *leader) delayNextRound() {
	l.retryTimer.Stop()
	l.retryTimer = l.loop.RunAfter(proposalRetryDelay, l.requestRound)
}

func (l *leader) proposeWrites(attempts []*attempt, base domain.Revision, revisions sequencer.Range) bool {
	if len(attempts) == 0 {
		return true
	}
	// The seal of an ingest closes a revision outside any round, which must not be above base.
	if !l.canServeRead(base) {
		for _, refused := range attempts {
			l.finishAttempt(refused, &wire.WriteReply{Header: wire.Header{Status: wire.StatusBusy}})
		}
		return true
	}
	body := &writesCommand{Writes: make([]orderedWrite, len(attempts))}
	for index, pending := range attempts {
		body.Writes[index] = orderedWrite{Revision: revisions.GetRevision(index), Write: *pending.write}
	}
	entryIndex, proposalTime := l.group.GetLastIndex()+1, l.loop.GetTime()
	if !l.propose(body, func(result *applyResult) { l.finishWrites(attempts, entryIndex, proposalTime, result) }) {
		return false
	}
	for _, pending := range attempts {
		l.unappliedKeys[pending.write.Key] = entryIndex
	}
	return true
}

func (l *leader) finishWrites(attempts []*attempt, entryIndex uint64, proposalTime time.Duration, result *applyResult) {
	if result == nil {
		l.abandonRequests(requests{writes: attempts})
		return
	}
	commitDuration := l.loop.GetTime() - proposalTime
	for index, finished := range attempts {
		result.replies[index].Stages = wire.WriteStages{
			Queue: finished.roundTime - finished.arrivalTime, Sequencer: proposalTime - finished.roundTime, Commit: commitDuration,
		}
		if key := finished.write.Key; l.unappliedKeys[key] == entryIndex {
			delete(l.unappliedKeys, key)
		}
		l.finishAttempt(finished, &result.replies[index])
	}
}

func (l *leader) closeRounds() {
	for len(l.rounds) > 0 && l.rounds[0].isConfirmed && l.rounds[0].index <= l.group.GetAppliedIndex() {
		finished := l.rounds[0]
		l.rounds[0], l.rounds = nil, l.rounds[1:]
		l.closed = max(l.closed, finished.revision)
		l.service.roundTimes.Commit.FinishStage(&finished.stageTime, l.loop.GetTime())
		l.serveReads(finished.reads, finished.revision)
	}
	if len(l.rounds) > 0 && l.rounds[0].precedingIndex <= l.group.GetAppliedIndex() {
		l.precedingRevision = max(l.precedingRevision, l.rounds[0].precedingRevision)
	}
	l.notifyFollowers()
}

func (l *leader) abandonRounds() {
	for _, open := range append(l.rounds, l.allocating, &round{requests: l.queued}) {
		if open != nil {
			l.abandonRequests(open.requests)
		}
	}
}

func (l *leader) abandonRequests(abandoned requests) {
	for _, write := range abandoned.writes {
		l.refuse(write.caller, wire.StatusNotLeader)
	}
	for _, step := range abandoned.steps {
		l.refuse(step.caller, wire.StatusNotLeader)
	}
	for _, read := range abandoned.reads {
		l.refuse(read.caller, wire.StatusNotLeader)
	}
}
