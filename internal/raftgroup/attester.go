package raftgroup

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// maxUnansweredQueries limits the queries for one disk that a silent witness gets in each witnessRetryInterval.
const maxUnansweredQueries = 4

// attester makes witnesses store marks. A mark is attested once a write quorum of its owner's witnesses has stored
// it. The disk then passes no check without the writes that the mark covers; see Witnesses.
type attester struct {
	loop               *eventloop.Loop
	getWitnesses       func() Witnesses
	recordCoordinators func(coordinatorList)
	getOwnStorageLists func() (lists []storageWitnessList, adoptedEpoch uint64)
	// progress can have several incarnations of a node, since a group withholds the acknowledgement of a former one until it gets the next.
	progress map[attestationKey]*attestationProgress
	// replacedShards holds the shards that a witness has reported as replaced by a recovery.
	replacedShards []domain.ShardID
	// waiters run once, after the next reply or after witnessRetryInterval.
	waiters    []attestationWaiter
	retryTimer *eventloop.Timer
	// isStalled is true if there were waiters at the last warnOfAbsentWitnesses, and no mark has been attested since.
	isStalled bool
	// absentWitnesses is from the last warning, unless a mark has been attested since.
	absentWitnesses []domain.NodeID
	// triggerWaiters calls runWaiters after the current batch of events.
	triggerWaiters func()
}

type attestationWaiter interface {
	releaseAttested()
	// needsRecoveries reports whether a reply counts only if it would name a replaced shard.
	needsRecoveries() bool
}

type attestationKey struct {
	owner           domain.NodeID
	incarnation     uint64
	needsRecoveries bool
}

type attestationProgress struct {
	// isIdle is true if there was no request since the last deleteIdleProgress.
	isIdle bool
	// attestedSequence is the highest sequence number that a write quorum has stored.
	attestedSequence uint64
	witnesses        map[domain.NodeID]*witnessProgress
	// storageLists is from the owner's latest reply, and valid for the marks through listedSequence.
	storageLists                 []storageWitnessList
	listedSequence, listsVersion uint64
	adoptedEpoch                 uint64
	// overrides is the union of those in all replies.
	overrides overrideSet
}

type witnessProgress struct {
	storedSequence, sentSequence uint64
	sendTime                     time.Duration
	// unansweredCount is the number of queries since the last reply.
	unansweredCount int
}

func (a *attester) isAttested(owner domain.NodeID, mark witness.DurableLSN, waiter attestationWaiter) bool {
	progress := a.progress[attestationKey{owner, mark.Incarnation, waiter.needsRecoveries()}]
	return progress != nil && progress.attestedSequence >= mark.Sequence
}

// requestAttestation sends mark to the witnesses of owner that lack it, and schedules waiter. The waiter must
// repeat the request until isAttested returns true.
func (a *attester) requestAttestation(owner domain.NodeID, mark witness.DurableLSN, waiter attestationWaiter) {
	key := attestationKey{owner, mark.Incarnation, waiter.needsRecoveries()}
	if a.progress[key] == nil {
		a.progress[key] = &attestationProgress{witnesses: map[domain.NodeID]*witnessProgress{}}
	}
	progress := a.progress[key]
	progress.isIdle = false
	if !slices.Contains(a.waiters, waiter) {
		a.waiters = append(a.waiters, waiter)
	}
	if !a.retryTimer.IsPending() {
		a.retryTimer = a.loop.RunAfter(witnessRetryInterval, a.triggerWaiters)
	}
	witnesses := a.getDiskWitnesses(owner, progress)
	nodes := witnesses.listNodes(owner)
	if progress.listedSequence < mark.Sequence && a.needsOwnerReply(witnesses, owner) {
		nodes = append(nodes, owner)
	}
	for _, node := range nodes {
		if progress.witnesses[node] == nil {
			progress.witnesses[node] = &witnessProgress{}
		}
		a.sendMark(node, progress.witnesses[node], mark, key.needsRecoveries, func(reply *witnessReply) {
			if len(reply.StorageLists) > 0 && reply.Mark.Sequence >= progress.listedSequence {
				progress.storageLists, progress.listedSequence, progress.listsVersion = reply.StorageLists, reply.Mark.Sequence, reply.StorageListsVersion
				progress.adoptedEpoch = reply.AdoptedEpoch
			}
			var isChanged bool
			if progress.overrides, isChanged = progress.overrides.mergeSet(reply.Overrides); isChanged {
				a.triggerWaiters() // The overrides may name further witnesses.
			}
			a.countWitnesses(owner, progress, mark.Sequence)
		})
	}
	a.countWitnesses(owner, progress, mark.Sequence) // The quorum may be empty, or may have changed.
}

// confirmStorageLists saves waiter a round trip to the sender of message, if its storage witnesses are unchanged.
func (a *attester) confirmStorageLists(message *raftMessage, waiter attestationWaiter) {
	progress := a.progress[attestationKey{message.From.GetNode(), message.Mark.Incarnation, waiter.needsRecoveries()}]
	if progress != nil && progress.listsVersion != 0 && progress.listsVersion == message.StorageListsVersion {
		progress.listedSequence = max(progress.listedSequence, message.Mark.Sequence)
	}
}

// getDiskWitnesses returns the witnesses of the disk of owner.
func (a *attester) getDiskWitnesses(owner domain.NodeID, progress *attestationProgress) Witnesses {
	witnesses, adoptedEpoch := a.getWitnesses(), progress.adoptedEpoch
	if witnesses.storageLists = progress.storageLists; owner == a.loop.ID {
		witnesses.storageLists, adoptedEpoch = a.getOwnStorageLists()
	}
	return witnesses.applyOverrides(progress.overrides, adoptedEpoch)
}

// needsOwnerReply reports whether only owner knows which storage nodes count for its disk.
func (a *attester) needsOwnerReply(witnesses Witnesses, owner domain.NodeID) bool {
	return owner != a.loop.ID && a.loop.IsVersionActive(codec.Version5) && slices.Contains(witnesses.Coordinators, owner)
}

func (a *attester) sendMark(node domain.NodeID, witness *witnessProgress, mark witness.DurableLSN, needsRecoveries bool, onStored func(*witnessReply)) {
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
		if !ok || mark.IsBehind(reply.Mark) || needsRecoveries && reply.MayLackRecoveries {
			return
		}
		a.recordCoordinators(reply.Coordinators)
		if len(reply.ReplacedShards) > len(a.replacedShards) {
			a.replacedShards = reply.ReplacedShards
		}
		if witness.unansweredCount = 0; reply.Mark.Sequence >= mark.Sequence {
			witness.storedSequence = max(witness.storedSequence, mark.Sequence)
			onStored(reply)
		} else if witness.sentSequence == mark.Sequence {
			witness.sentSequence = witness.storedSequence // The report was lost, or the query has overtaken it.
			a.triggerWaiters()
		}
	})
}

// countWitnesses raises progress.attestedSequence to sequence if a write quorum has stored that.
func (a *attester) countWitnesses(owner domain.NodeID, progress *attestationProgress, sequence uint64) {
	hasStored := func(node domain.NodeID) bool {
		return node != owner && progress.witnesses[node] != nil && progress.witnesses[node].storedSequence >= sequence
	}
	if sequence <= progress.attestedSequence {
		return
	}
	witnesses := a.getDiskWitnesses(owner, progress)
	hasLists := progress.listedSequence >= sequence || !a.needsOwnerReply(witnesses, owner)
	if witnesses.hasMajority(owner, hasLists, hasStored) && witnesses.hasWriteQuorum(owner, hasStored) {
		progress.attestedSequence, a.isStalled, a.absentWitnesses = sequence, false, nil
		a.triggerWaiters()
	}
}

// warnOfAbsentWitnesses runs every witnessWarningInterval, and reports if waiters have got no attestation in that time.
func (a *attester) warnOfAbsentWitnesses() {
	if a.absentWitnesses = nil; a.isStalled && len(a.waiters) > 0 {
		a.absentWitnesses = a.listSilentWitnesses()
		a.loop.Logger.Warn("votes and commits wait for witnesses; start the absent ones, with an empty disk if theirs is lost", "absent", a.absentWitnesses)
	}
	a.isStalled = len(a.waiters) > 0
}

func (a *attester) listSilentWitnesses() []domain.NodeID {
	isSilent := map[domain.NodeID]bool{}
	for _, progress := range a.progress {
		for node, witness := range progress.witnesses {
			if witness.unansweredCount > 0 {
				isSilent[node] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isSilent))
}

// ListAbsentWitnesses returns the nodes without which this node's votes and commits have waited for witnessWarningInterval.
func (h *Host) ListAbsentWitnesses() []domain.NodeID { return h.attester.absentWitnesses }

// deleteIdleProgress runs periodically. A later request for a deleted incarnation asks the witnesses again.
func (a *attester) deleteIdleProgress() {
	maps.DeleteFunc(a.progress, func(_ attestationKey, progress *attestationProgress) bool {
		wasIdle := progress.isIdle
		progress.isIdle = true
		return wasIdle
	})
}

func (a *attester) runWaiters() {
	waiters := a.waiters
	a.waiters = nil
	for _, waiter := range waiters {
		waiter.releaseAttested()
	}
}
