package raftgroup

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

const (
	// witnessGracePeriod is how long a check that has a quorum waits for the other witnesses and the
	// Raft peers. Their answers can only fail the check, so no guarantee depends on it.
	witnessGracePeriod     = 1500 * time.Millisecond
	witnessCallTimeout     = 10 * time.Second
	witnessRetryInterval   = 50 * time.Millisecond
	witnessWarningInterval = 10 * time.Second
)

// startWitness connects the witness, the reporter and the vote guards to the open disk and to other nodes.
func (h *Host) startWitness() {
	h.markReporter = &markReporter{host: h}
	h.witness.registerHandlers(witnessEnvironment{
		loop: h.loop, getWitnesses: h.options.GetWitnesses, view: &h.witnessView, storeValue: h.store.addValue, awaitWrite: h.store.addCallback,
		isVerified: func() bool { return h.isVerified }, isStopping: h.isStopping, advanceSequence: h.store.advanceSequence,
		lacksCatalogReplica: h.lacksCatalogReplica, selector: &h.witnessSelector, mayLackRecoveries: h.mayLackRecoveries,
		suspicion: &h.suspicion, listReplacedShards: h.reconciler.listReplacedShards, onRollback: h.reportRollback,
	})
	h.AddDiskListener(h.witness.fetchMarks)
	h.AddDiskListener(h.witnessSelector.probeWitnesses)
	h.loop.RunEvery(maintenanceInterval, h.witnessSelector.advanceSilences)
	h.loop.AddVersionListener(func() {
		if h.isVerified {
			h.storeSuspicion()
			h.storeStartHistory()
			h.witnessSelector.updateRecord()
		}
	})
	h.loop.RunEvery(witnessWarningInterval, diskCheck{h}.warnOfSuspectReplicas)
	h.loop.RunEvery(witnessWarningInterval, h.attester.warnOfAbsentWitnesses)
	h.loop.RunEvery(witnessCallTimeout, h.attester.deleteIdleProgress)
}

func (h *Host) isClusterFounded() bool {
	return h.loop.GetClusterID() != 0 || h.store.getCatalogVersion() != 0
}

// lacksCatalogReplica is false until the cluster has been founded.
func (h *Host) lacksCatalogReplica() bool {
	return h.isClusterFounded() && h.store.findReplica(domain.CatalogShard) == nil
}

// mayLackRecoveries reports whether the node is a coordinator that has no view yet, or still replays its catalog replica.
func (h *Host) mayLackRecoveries() bool {
	if !h.isClusterFounded() || !slices.Contains(h.options.GetWitnesses().Coordinators, h.loop.ID) {
		return false
	}
	index, hasCatalog := h.findGroupIndex(domain.CatalogShard)
	state := h.reconciler.desiredState
	return state == nil || state.Version == 0 || !h.isVerified && hasCatalog && h.groups[index].GetUnappliedCount() > 0
}

// diskCheck compares the disk of a starting host with the marks that other nodes have of it.
type diskCheck struct{ host *Host }

// checkDisk returns once a quorum of the witnesses knows no write that the disk lacks and has stored
// this start, or once the host is stopping. It has no timeout.
//
// The node acknowledges nothing before that, so a copy of the disk from before any start in which it
// did is below the mark of a quorum. The sequence number rises only after the first step, or a node
// that kept crashing would count its way up to that mark. A witness that has stored this start attests no
// further mark of an earlier one, so the second step also voids the acknowledgements that a leader still withholds.
func (c diskCheck) checkDisk(task *eventloop.Task) {
	h, isNew := c.host, c.host.witness.own.Start == 0
	if !isNew {
		c.replayCatalog(task)
		c.awaitQuorum(task, 0)
	}
	if h.isStopping() {
		return
	}
	if err := h.store.copyDetector.markAsOriginal(task, h.witness.own.Sequence); err != nil {
		h.reportError(err)
		return
	}
	h.store.bootRecord = h.options.BootRecord
	// One write replaces the evidence against the disk with the record of its consequences.
	h.suspicion.storeRecord()
	h.storeStartHistory()
	h.store.addValue(wal.LostTailKey, nil)
	h.store.advanceSequence()
	task.Wait(h.store.addCallback)
	if !isNew {
		c.awaitQuorum(task, h.witness.own.Sequence)
	}
}

// replayCatalog applies the committed entries of the node's catalog replica. After a power loss, the
// databases alone may name witnesses that were removed long ago. On an old disk they are committed too.
func (c diskCheck) replayCatalog(task *eventloop.Task) {
	index, found := c.host.findGroupIndex(domain.CatalogShard)
	if !found {
		return
	}
	group := c.host.groups[index]
	group.scheduleReady()
	for group.GetUnappliedCount() > 0 && !group.isStopped && !c.host.isStopping() {
		task.Sleep(time.Millisecond)
	}
}

// awaitQuorum compares the disk with what the witnesses and the Raft peers have stored, until a quorum
// has at least minSequence. If that is zero, the others then have a grace period to answer.
func (c diskCheck) awaitQuorum(task *eventloop.Task, minSequence uint64) {
	// hasVouched is hasAnswered without the nodes that may lack marks.
	h, hasAnswered, hasVouched := c.host, map[domain.NodeID]bool{}, map[domain.NodeID]bool{}
	needsMarks := func() bool {
		return minSequence == 0 && !h.acceptance.isAccepted && (!h.suspicion.isDiskCurrent || h.suspicion.isDiskSuspect)
	}
	// A late answer must not accept a disk whose suspicion has been stored.
	canAccept := minSequence == 0
	defer func() { canAccept = false }()
	var answers eventloop.Signal
	listUnlistedNodes := func() []domain.NodeID {
		if minSequence > 0 || h.suspicion.isDiskCurrent || h.acceptance.isAccepted {
			return nil
		}
		return h.options.GetWitnesses().UnlistedNodes
	}
	listOtherNodes := func(isExcluded map[domain.NodeID]bool) []domain.NodeID {
		return slices.DeleteFunc(append(c.listWitnessesAndPeers(), listUnlistedNodes()...), func(node domain.NodeID) bool { return isExcluded[node] || node == h.loop.ID })
	}
	sendQueries := func() {
		for _, node := range listOtherNodes(hasVouched) {
			query := &witnessQuery{Disk: h.witness.own.Disk}
			if minSequence > 0 {
				query.Mark = h.witness.own
				h.loop.NotifyOverPath(node, &witnessReport{Mark: h.witness.own})
			}
			h.loop.Call(node, query, witnessCallTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*witnessReply); ok && reply.Mark.Sequence >= minSequence {
					if canAccept {
						h.recordCheckAnswer(node)
					}
					hasAnswered[node], hasVouched[node] = true, hasVouched[node] || !reply.MayLackMarks || !needsMarks()
					h.witnessView.recordCoordinators(reply.Coordinators)
					h.witness.compareOwnMark(node, reply.Mark)
					h.witness.mergeOverrides(node, reply.Mark, reply.Overrides)
					answers.Broadcast()
				}
			})
		}
	}
	sendQueries()
	defer h.loop.RunEvery(witnessRetryInterval, sendQueries).Stop()
	defer h.loop.RunEvery(witnessWarningInterval, func() { c.warnOfAbsentNodes(listOtherNodes(hasAnswered)) }).Stop()
	for quorumTime := h.loop.GetTime(); !h.isStopping(); answers.Wait(task, witnessRetryInterval) {
		witnesses, unlisted := h.witnessSelector.getOwnWitnesses(), listUnlistedNodes()
		switch {
		case len(listOtherNodes(hasAnswered)) == 0 && !witnesses.IsIncomplete:
			return
		case !c.hasQuorum(witnesses, func(node domain.NodeID) bool { return hasVouched[node] }):
			quorumTime = h.loop.GetTime()
		case len(unlisted) > 0 && !slices.ContainsFunc(unlisted, func(node domain.NodeID) bool { return hasVouched[node] }):
			quorumTime = h.loop.GetTime()
		case minSequence > 0 || h.loop.GetTime()-quorumTime >= witnessGracePeriod:
			return
		}
	}
}

func (c diskCheck) hasQuorum(witnesses Witnesses, hasVouched func(domain.NodeID) bool) bool {
	if failpoint.IsEnabled("witness-check-times-out") {
		return countNodes(c.listWitnessesAndPeers(), hasVouched) > 0
	}
	switch owner, suspicion := c.host.loop.ID, &c.host.suspicion; {
	case suspicion.isDiskSuspect && suspicion.LacksMarks:
		return witnesses.hasMajority(owner, false, hasVouched)
	case suspicion.isDiskCurrent || hasVouched(c.host.acceptance.witness):
		return witnesses.hasWriteQuorum(owner, hasVouched)
	default:
		return witnesses.hasReadQuorum(owner, hasVouched)
	}
}

func (c diskCheck) warnOfAbsentNodes(absent []domain.NodeID) {
	logger := c.host.loop.Logger
	logger.Warn("too few nodes have confirmed that the disk is current; start the absent ones", "absent", absent)
	if suspicion, id := &c.host.suspicion, c.host.GetAcceptanceID(); suspicion.isDiskSuspect {
		logger.Warn("the data directory is a copy, or its last log record was damaged, so it may lack acknowledged writes; "+
			"nodes of v0.3.0 count as absent; if the absent nodes are lost for good, restart with the flag", "flag", "--accept-copied-disk="+cmp.Or(id, suspicion.ID))
	} else if id != "" {
		logger.Warn("the machine has restarted, so the volume may be an old snapshot that lacks acknowledged writes; "+
			"if it is not, or if the absent nodes are lost for good, restart with the flag", "flag", "--accept-copied-disk="+id)
	}
}

func (c diskCheck) listWitnessesAndPeers() []domain.NodeID {
	nodes := c.host.witnessSelector.getOwnWitnesses().listNodes(c.host.loop.ID)
	for _, group := range c.host.groups {
		for _, member := range group.applied.listMembers() {
			nodes = append(nodes, member.GetNode())
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
