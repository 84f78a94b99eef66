package witness

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// State tells what a witness knows of the attested LSNs. It is durable.
//
//	StateVerified -> StateUnverified   a start without a matching BootRecord
//	any           -> StateWiped        a start on an empty or suspect disk, or another node knows a higher incarnation of this one
//	any           -> StateNew          the node gets a catalog replica before it is a witness
//	any           -> StateVerified     a merge finishes, or the node founds the cluster
//
// Only a witness in StateVerified attests. It has every LSN that it has acknowledged in its current incarnation or
// that was attested before its last merge, and a quorum has stored that incarnation.
type State uint8

// The values are part of format 6.
const (
	// stateUnknown is that of a node that is absent, is no witness, or has not said why it may lack LSNs.
	stateUnknown State = iota
	StateVerified
	// StateUnverified means that the disk may have been rolled back, unless f other witnesses have lost state.
	StateUnverified
	// StateWiped means that the witness is one of the f that have lost state.
	StateWiped
	// StateNew means that the witness has lost nothing, but lacks the LSNs from before it became one.
	StateNew
	stateCount
)

type verification struct {
	state State
	// mergedCoordinators is the list under which this process has last finished a merge.
	mergedCoordinators []domain.NodeID
	// highestIncarnation is the highest incarnation number of this witness that another node has named.
	highestIncarnation uint64
	// mergeTask is nil unless StartMerge has a merge in progress.
	mergeTask *eventloop.Task
}

func newVerification(disk Disk) verification {
	if disk.State == StateVerified && !disk.IsCurrent {
		return verification{state: StateUnverified}
	}
	return verification{state: disk.State}
}

// GetState returns the state to store. It has no meaning while the node is no coordinator.
func (s *Service) GetState() State { return s.state }

func (s *Service) setState(state State) {
	// The write that ends phaseComparing stores the state.
	if s.state = state; s.phase != phaseComparing && !s.host.IsStopping() {
		s.host.StoreState()
	}
}

// getReportedState returns the state with which the node counts toward a quorum. A coordinator without a catalog replica
// has been wiped, or has been removed and has a stale view after a restart.
func (s *Service) getReportedState() State {
	members := s.getMembers()
	if !members.isWitness(s.loop.ID) && !slices.Contains(members.LeavingCoordinators, s.loop.ID) || s.state != StateWiped && s.host.LacksCatalogReplica() {
		return stateUnknown
	}
	return s.state
}

// NoteCatalogReplica must precede the log write that creates the node's replica of the catalog.
func (s *Service) NoteCatalogReplica(isFounder bool) {
	switch {
	case isFounder && !s.disk.IsSuspect && (s.disk.Sequence == 0 || s.disk.IsCurrent):
		s.setState(StateVerified)
	case !s.getMembers().isWitness(s.loop.ID):
		s.setState(StateNew)
	}
}

// NeedsMerge reports whether the node is a witness that is not verified, or has not merged under the current list of coordinators.
func (s *Service) NeedsMerge() bool {
	members := s.getMembers()
	return members.isWitness(s.loop.ID) && (s.state != StateVerified || !slices.Equal(s.mergedCoordinators, members.Coordinators))
}

// StartMerge starts a merge if the node needs one, or else the retirement of its storage witnesses. It should run after each change of the view.
func (s *Service) StartMerge() {
	if s.phase == phasePassed && s.mergeTask == nil && (s.NeedsMerge() || s.needsRetirement()) {
		s.mergeTask = s.loop.StartTask(func(task *eventloop.Task) {
			for s.runMerges(task); s.needsRetirement() && !s.host.IsStopping(); s.runMerges(task) {
				s.retireStorageWitnesses(task)
			}
			s.mergeTask = nil
		})
	}
}

// runMerges returns once the node needs no merge, or is stopping. Each reply to its queries passes through mergeLSN.
func (s *Service) runMerges(task *eventloop.Task) {
	for s.NeedsMerge() && !s.host.IsStopping() {
		if s.state != StateVerified && !s.raiseIncarnation(task) {
			continue
		}
		state, incarnation, coordinators := s.state, s.store.getIncarnation(s.loop.ID), s.getMembers().Coordinators
		if !s.announceLSN(task, query{LSN: incarnation}) {
			continue
		}
		s.advanceSequence()
		if task.Wait(s.log.AddCallback); s.state == state && s.highestIncarnation <= incarnation.Sequence {
			s.mergedCoordinators = coordinators
			s.setState(StateVerified)
		}
	}
	s.acceptance = acceptance{}
}

// raiseIncarnation stores an incarnation number above all that a quorum knows. It returns false if the round was aborted.
func (s *Service) raiseIncarnation(task *eventloop.Task) bool {
	if s.runRound(task, query{}, 0) == nil {
		return false
	}
	incarnation := s.store.getIncarnation(s.loop.ID)
	incarnation.Sequence = max(incarnation.Sequence, s.highestIncarnation) + 1
	s.store.raiseLSN(incarnation)
	s.advanceSequence()
	task.Wait(s.log.AddCallback)
	return true
}

// mergeLSN raises the stored LSN of lsn.Disk. The node's own incarnation rises only in raiseIncarnation, since a quorum must store it.
func (s *Service) mergeLSN(lsn DurableLSN) {
	if lsn.Disk != getIncarnationDisk(s.loop.ID) {
		s.store.raiseLSN(lsn)
	} else if lsn.Sequence > s.store.lsns[lsn.Disk].Sequence {
		s.highestIncarnation = max(s.highestIncarnation, lsn.Sequence)
		s.setState(StateWiped)
	}
}

func (s *Service) mergeReply(response *reply) {
	for _, lsn := range response.LSNs {
		if lsn.Disk != s.own.Disk && (!failpoint.IsEnabled("merge-ignores-lsns") || lsn.Disk > firstIncarnationDisk) {
			s.mergeLSN(lsn)
		}
	}
	s.mergeOverrides(response.Overrides)
}
