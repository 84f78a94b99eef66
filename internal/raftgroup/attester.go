package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxUnansweredQueries limits the queries for one disk that a silent witness gets in each witnessRetryInterval.
const maxUnansweredQueries = 4

// attester makes witnesses store marks. A mark is attested once a write quorum of its owner's witnesses has stored
// it. The disk then passes no check without the writes that the mark covers; see Witnesses.
type attester struct {
	loop               *eventloop.Loop
	getWitnesses       func() Witnesses
	recordCoordinators func(coordinatorList)
	// progress belongs to the incarnation of each node that was last passed to requestAttestation.
	progress map[domain.NodeID]*attestationProgress
	// replacedShards holds the shards that a witness has reported as replaced by a recovery.
	replacedShards []domain.ShardID
	// waiters run once, after the next reply or after witnessRetryInterval.
	waiters    []attestationWaiter
	retryTimer *eventloop.Timer
	// isStalled is true if there were waiters at the last warnOfAbsentWitnesses, and no mark has been attested since.
	isStalled bool
	// triggerWaiters calls runWaiters after the current batch of events.
	triggerWaiters func()
}

type attestationWaiter interface{ releaseAttested() }

type attestationProgress struct {
	incarnation uint64
	// attestedSequence is the highest sequence number that a write quorum has stored.
	attestedSequence uint64
	witnesses        map[domain.NodeID]*witnessProgress
}

type witnessProgress struct {
	storedSequence, sentSequence uint64
	sendTime                     time.Duration
	// unansweredCount is the number of queries since the last reply.
	unansweredCount int
}

func (a *attester) isAttested(owner domain.NodeID, mark DurableLSN) bool {
	progress := a.progress[owner]
	return progress != nil && progress.incarnation == mark.Incarnation && progress.attestedSequence >= mark.Sequence
}

// requestAttestation sends mark to the witnesses of owner that lack it, and schedules waiter. The waiter must
// repeat the request until isAttested returns true.
func (a *attester) requestAttestation(owner domain.NodeID, mark DurableLSN, waiter attestationWaiter) {
	progress := a.progress[owner]
	if progress == nil || progress.incarnation != mark.Incarnation {
		progress = &attestationProgress{incarnation: mark.Incarnation, witnesses: map[domain.NodeID]*witnessProgress{}}
		a.progress[owner] = progress
	}
	if !slices.Contains(a.waiters, waiter) {
		a.waiters = append(a.waiters, waiter)
	}
	if !a.retryTimer.IsPending() {
		a.retryTimer = a.loop.RunAfter(witnessRetryInterval, a.triggerWaiters)
	}
	witnesses := a.getWitnesses()
	for _, node := range witnesses.listNodes(owner) {
		if progress.witnesses[node] == nil {
			progress.witnesses[node] = &witnessProgress{}
		}
		a.sendMark(node, progress.witnesses[node], mark, func() { a.countWitnesses(a.getWitnesses(), owner, progress, mark.Sequence) })
	}
	a.countWitnesses(witnesses, owner, progress, mark.Sequence) // The quorum may be empty, or may have changed.
}

func (a *attester) sendMark(node domain.NodeID, witness *witnessProgress, mark DurableLSN, onStored func()) {
	isNew := witness.sentSequence < mark.Sequence && witness.unansweredCount < maxUnansweredQueries
	if witness.storedSequence >= mark.Sequence || !isNew && a.loop.GetTime()-witness.sendTime < witnessRetryInterval {
		return
	}
	witness.sentSequence, witness.sendTime = mark.Sequence, a.loop.GetTime()
	witness.unansweredCount++
	if !a.loop.IsVersionActive(codec.Version5) {
		a.loop.NotifyOverPath(node, &witnessReport{Mark: mark})
	}
	a.loop.Call(node, &witnessQuery{Disk: mark.Disk, Mark: mark}, witnessCallTimeout, func(message wire.Message, _ error) {
		reply, ok := message.(*witnessReply)
		// A later incarnation may have passed its check without mark, which therefore never counts at this witness.
		if !ok || mark.isBehind(reply.Mark) {
			return
		}
		a.recordCoordinators(reply.Coordinators)
		if len(reply.ReplacedShards) > len(a.replacedShards) {
			a.replacedShards = reply.ReplacedShards
		}
		if witness.unansweredCount = 0; reply.Mark.Sequence >= mark.Sequence {
			witness.storedSequence = max(witness.storedSequence, mark.Sequence)
			onStored()
		} else if witness.sentSequence == mark.Sequence {
			witness.sentSequence = witness.storedSequence // The report was lost, or the query has overtaken it.
			a.triggerWaiters()
		}
	})
}

// countWitnesses raises progress.attestedSequence to sequence if a write quorum has stored that.
func (a *attester) countWitnesses(witnesses Witnesses, owner domain.NodeID, progress *attestationProgress, sequence uint64) {
	hasStored := func(node domain.NodeID) bool {
		return progress.witnesses[node] != nil && progress.witnesses[node].storedSequence >= sequence
	}
	if sequence > progress.attestedSequence && witnesses.hasWriteQuorum(owner, hasStored) {
		progress.attestedSequence, a.isStalled = sequence, false
		a.triggerWaiters()
	}
}

// warnOfAbsentWitnesses runs every witnessWarningInterval, and reports if waiters have got no attestation in that time.
func (a *attester) warnOfAbsentWitnesses() {
	if progress := a.progress[a.loop.ID]; a.isStalled && len(a.waiters) > 0 && progress != nil {
		absent := slices.DeleteFunc(a.getWitnesses().listNodes(a.loop.ID), func(node domain.NodeID) bool {
			return progress.witnesses[node] == nil || progress.witnesses[node].unansweredCount == 0
		})
		a.loop.Logger.Warn("votes and commits wait for witnesses; start the absent ones, with an empty disk if theirs is lost", "absent", absent)
	}
	a.isStalled = len(a.waiters) > 0
}

func (a *attester) runWaiters() {
	waiters := a.waiters
	a.waiters = nil
	for _, waiter := range waiters {
		waiter.releaseAttested()
	}
}
