package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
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
// Replica reads (see readResponder) rely on one more property: no replica closes a revision between a round's base,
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
	compareSize        = 16
	proposalRetryDelay = 4 * time.Millisecond
)

// requests is the work of one round, or the work that waits for one.
type requests struct {
	writes []*attempt
	steps  []roundStep
	reads  []pendingRead
}

// roundStep is a step of a move or a range deletion that takes a revision.
type roundStep struct {
	// caller is zero for the leader's own step.
	caller eventloop.Caller
	// propose reports whether it has appended an entry.
	propose func(revision domain.Revision) bool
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

// roundLeader is what a roundPipeline sees of its leader: the handling of single requests.
type roundLeader interface {
	prefetchPreviousValue(key string)
	getLayout() keyspace.Layout
	refuseAlteredWrites(attempts []*attempt) []*attempt
	finishAttempt(finished *attempt, reply *wire.WriteReply)
	canServeRead(revision domain.Revision) bool
	serveReads(reads []pendingRead, revision domain.Revision) (waiting []pendingRead)
	refuse(caller eventloop.Caller, status wire.Status)
	handleProgress()
}

// roundPipeline owns the waiting requests and the open rounds of one term.
type roundPipeline struct {
	loop      *eventloop.Loop
	group     *raftgroup.Group
	sequencer *sequencer.Client
	term      uint64
	leader    roundLeader
	proposals *proposalQueue
	cleanup   *cleanup
	times     *RoundTimes
	// closed and precedingRevision are the replica's, which closeRounds raises.
	closed, precedingRevision *domain.Revision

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
	// stepIndex is the index of the last step, which may be a fence.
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

func getWriteSize(write *wire.Write) int {
	return len(write.Key) + len(write.Value) + len(write.Compares)*compareSize + writeOverhead
}

func (p *roundPipeline) enqueueWrite(accepted *attempt) {
	p.queued.writes = append(p.queued.writes, accepted)
	p.queuedBytes += getWriteSize(accepted.write)
	p.requestRound()
}

func (p *roundPipeline) enqueueRead(read pendingRead) {
	p.queued.reads = append(p.queued.reads, read)
	p.requestRound()
}

func (p *roundPipeline) enqueueStep(step roundStep) {
	p.queued.steps = append(p.queued.steps, step)
	p.requestRound()
}

func (p *roundPipeline) demandRound(revision domain.Revision) {
	p.demanded = max(p.demanded, revision)
	p.requestRound()
}

func (p *roundPipeline) canStartRound() bool {
	if p.proposals.hasResigned || p.retryTimer.IsPending() {
		return false
	}
	return (!failpoint.IsEnabled("first-round-writes") && !p.hasClaimedTerm) || len(p.queued.reads) > 0 || len(p.queued.steps) > 0 || p.cleanup.needsRound() ||
		p.demanded > max(p.allocated, *p.closed) || (len(p.queued.writes) > 0 && p.proposals.hasCapacity())
}

func (p *roundPipeline) requestRound() {
	if !p.isRequested && p.canStartRound() {
		p.isRequested, p.requestTime = true, p.loop.GetTime()
		p.triggerRound()
	}
}

func (p *roundPipeline) startRound() {
	if p.hasMissedTick = p.allocating != nil && !failpoint.IsEnabled("two-allocations-in-flight"); p.hasMissedTick {
		return
	}
	p.isRequested = false
	if !p.canStartRound() {
		return
	}
	started := &round{base: p.sequencer.GetKnownRevision(), stageTime: p.requestTime}
	p.times.Queue.FinishStage(&started.stageTime, p.loop.GetTime())
	if p.hasClaimedTerm || failpoint.IsEnabled("first-round-writes") {
		started.requests = p.dequeueRequests()
	}
	writtenKeys, writtenTypes := listDeclaredKeys(p.leader.getLayout(), started.writes)
	for _, pending := range started.writes {
		pending.roundTime = started.stageTime
		p.leader.prefetchPreviousValue(pending.write.Key)
	}
	if failpoint.IsEnabled("leader-declares-nothing") && p.loop.ID%2 == 0 {
		writtenKeys = nil
	}
	p.demanded, p.allocating = 0, started
	claim := sequencer.Claim{Shard: p.group.Shard, Term: p.term, HasTypeList: len(started.steps) == 0, Types: writtenTypes}
	p.sequencer.AllocateAsLeader(claim, writtenKeys, len(started.writes)+len(started.steps), func(revisions sequencer.Range) {
		if !p.proposals.hasResigned {
			p.proposeRound(started, revisions)
		}
	})
}

// listDeclaredKeys returns the keys of writes for point reads, and their namespaces and types for lists. types has
// each of those types once, for watches.
func listDeclaredKeys(layout keyspace.Layout, writes []*attempt) (hashes, types []sequencer.KeyHash) {
	hashes = make([]sequencer.KeyHash, 0, 3*len(writes))
	var previous keyspace.Scope
	for index, pending := range writes {
		scope := layout.ParseScope(pending.write.Key)
		hashes = append(hashes, sequencer.HashKey(pending.write.Key))
		if scope.Namespace != previous.Namespace && !failpoint.IsEnabled("leader-declares-no-namespace") {
			hashes = append(hashes, sequencer.HashKey(scope.Namespace))
		}
		if scope.Type != previous.Type && !failpoint.IsEnabled("leader-declares-no-type") {
			hashes = append(hashes, sequencer.HashKey(scope.Type))
		}
		if scope.Type != previous.Type || index == 0 {
			types = append(types, sequencer.HashKey(scope.Type))
		}
		previous = scope
	}
	slices.Sort(types)
	return hashes, slices.Compact(types)
}

// dequeueRequests takes as many of the waiting requests as one round may have.
func (p *roundPipeline) dequeueRequests() requests {
	writeCount, byteCount := 0, 0
	for writeCount < min(len(p.queued.writes), maxRoundWrites) && byteCount < maxRoundBytes && p.proposals.hasCapacity() {
		byteCount += getWriteSize(p.queued.writes[writeCount].write)
		writeCount++
	}
	taken := p.queued
	taken.writes = p.queued.writes[:writeCount:writeCount]
	p.queued = requests{writes: p.queued.writes[writeCount:], reads: make([]pendingRead, 0, len(taken.reads))}
	p.queuedBytes -= byteCount
	return taken
}

func (p *roundPipeline) proposeRound(current *round, revisions sequencer.Range) {
	p.times.Allocation.FinishStage(&current.stageTime, p.loop.GetTime())
	lastIndex := p.group.GetLastIndex()
	current.writes = p.leader.refuseAlteredWrites(current.writes)
	// Revisions of dropped proposals are never used: their requests join a later round.
	if !p.proposeWrites(current.writes, current.base, revisions) {
		for _, dropped := range current.writes {
			p.queuedBytes += getWriteSize(dropped.write)
		}
		p.queued.writes = slices.Concat(current.writes, p.queued.writes)
		p.delayNextRound()
	}
	for index, step := range current.steps {
		if step.propose(revisions.GetRevision(len(current.writes) + index)) {
			p.stepIndex = p.group.GetLastIndex()
		}
	}
	current.revision, current.index = revisions.Last, p.group.GetLastIndex()
	p.rounds, p.allocating, p.allocated, p.hasClaimedTerm = append(p.rounds, current), nil, revisions.Last, true

	p.cleanup.continueCleanup(current.writes)
	if len(current.writes) > 0 && p.trust.ConfirmsLeadership(revisions) {
		current.precedingRevision, current.precedingIndex = revisions.GetRevision(0)-1, lastIndex
	}
	if failpoint.IsEnabled("feed-passes-unapplied-round") && current.precedingRevision > 0 {
		current.precedingRevision++
	}
	current.writes, current.steps = nil, nil

	hasProposed := current.index > lastIndex
	if hasProposed && len(current.reads) == 0 {
		current.isConfirmed = true // by the time that current.index is applied
		if !p.trust.ConfirmsLeadership(revisions) {
			p.group.Confirm(func() { p.trust.AddMembers(revisions) })
		}
	} else {
		for index := range current.reads {
			read := &current.reads[index]
			read.index = max(p.unappliedKeys[read.key], p.stepIndex)
		}
		p.confirmRound(current, revisions)
	}
	if p.hasMissedTick {
		p.startRound()
	}
	p.requestRound()
}

func (p *roundPipeline) confirmRound(current *round, revisions sequencer.Range) {
	finish := func() {
		current.isConfirmed = true
		current.reads = p.leader.serveReads(current.reads, current.revision)
		p.leader.handleProgress()
	}
	if p.trust.ConfirmsLeadership(revisions) {
		finish()
		return
	}
	p.group.Confirm(func() {
		p.trust.AddMembers(revisions)
		finish()
	})
}

func (p *roundPipeline) delayNextRound() {
	p.retryTimer.Stop()
	p.retryTimer = p.loop.RunAfter(proposalRetryDelay, p.requestRound)
}

func (p *roundPipeline) proposeWrites(attempts []*attempt, base domain.Revision, revisions sequencer.Range) bool {
	if len(attempts) == 0 {
		return true
	}
	// The seal of an ingest closes a revision outside any round, which must not be above base.
	if !p.leader.canServeRead(base) {
		for _, refused := range attempts {
			p.leader.finishAttempt(refused, &wire.WriteReply{Header: wire.Header{Status: wire.StatusBusy}})
		}
		return true
	}
	body := &writesCommand{Writes: make([]orderedWrite, len(attempts))}
	for index, pending := range attempts {
		body.Writes[index] = orderedWrite{Revision: revisions.GetRevision(index), Write: *pending.write}
		if failpoint.IsEnabled("re-proposed-revision") {
			body.Writes[index].Revision = cmp.Or(pending.firstRevision.GetValue(), body.Writes[index].Revision)
			pending.firstRevision.SetValue(body.Writes[index].Revision)
		}
	}
	entryIndex, proposalTime := p.group.GetLastIndex()+1, p.loop.GetTime()
	if !p.proposals.propose(body, func(result *applyResult) { p.finishWrites(attempts, entryIndex, proposalTime, result) }) {
		return false
	}
	for _, pending := range attempts {
		p.unappliedKeys[pending.write.Key] = entryIndex
	}
	return true
}

func (p *roundPipeline) finishWrites(attempts []*attempt, entryIndex uint64, proposalTime time.Duration, result *applyResult) {
	if result == nil {
		p.abandonRequests(requests{writes: attempts})
		return
	}
	commitDuration := p.loop.GetTime() - proposalTime
	for index, finished := range attempts {
		result.replies[index].Stages = wire.WriteStages{
			Queue: finished.roundTime - finished.arrivalTime, Sequencer: proposalTime - finished.roundTime, Commit: commitDuration,
		}
		if key := finished.write.Key; p.unappliedKeys[key] == entryIndex {
			delete(p.unappliedKeys, key)
		}
		p.leader.finishAttempt(finished, &result.replies[index])
	}
}

func (p *roundPipeline) closeRounds() {
	for len(p.rounds) > 0 && p.rounds[0].isConfirmed && (p.rounds[0].index <= p.group.GetAppliedIndex() || failpoint.IsEnabled("close-before-apply")) {
		finished := p.rounds[0]
		p.rounds[0], p.rounds = nil, p.rounds[1:]
		*p.closed = max(*p.closed, finished.revision)
		p.times.Commit.FinishStage(&finished.stageTime, p.loop.GetTime())
		p.leader.serveReads(finished.reads, finished.revision)
	}
	if len(p.rounds) > 0 && p.rounds[0].precedingIndex <= p.group.GetAppliedIndex() {
		*p.precedingRevision = max(*p.precedingRevision, p.rounds[0].precedingRevision)
	}
}

func (p *roundPipeline) abandonRounds() {
	for _, open := range append(p.rounds, p.allocating, &round{requests: p.queued}) {
		if open != nil {
			p.abandonRequests(open.requests)
		}
	}
}

func (p *roundPipeline) abandonRequests(abandoned requests) {
	for _, write := range abandoned.writes {
		p.leader.refuse(write.caller, wire.StatusNotLeader)
	}
	for _, step := range abandoned.steps {
		p.leader.refuse(step.caller, wire.StatusNotLeader)
	}
	for _, read := range abandoned.reads {
		p.leader.refuse(read.caller, wire.StatusNotLeader)
	}
}
