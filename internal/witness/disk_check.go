package witness

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// GracePeriod is how long a check that has a quorum waits for the other witnesses and the Raft peers.
// Their answers can only fail the check, so no guarantee depends on it.
const GracePeriod = 1500 * time.Millisecond

const (
	unconfirmedDiskWarning = "too few nodes have confirmed that the disk is current"
	// SuspectDiskWarning is the log message of a node that waits with a suspect disk.
	SuspectDiskWarning = unconfirmedDiskWarning + "; the data directory is a copy, or its last log record was damaged, " +
		"so it may lack acknowledged writes; destroy the original before you accept a copy"
)

// checkPhase is the progress of the check of one disk. The phases follow in this order, and an answer that
// contradicts the disk ends it in any of them. The node's replicas send nothing before phasePassed.
type checkPhase int

const (
	// phaseComparing asks a quorum for its LSNs of the disk. Unless the disk is current, its sequence number
	// does not rise, or a node that kept crashing would count its way up to those LSNs.
	phaseComparing checkPhase = iota
	// phaseAnnouncing has a quorum store this start. That invalidates the acknowledgements of earlier starts that a leader still withholds.
	phaseAnnouncing
	phasePassed
)

// CompareDisk runs phaseComparing, which an empty disk skips. It returns false if the host is stopping.
func (s *Service) CompareDisk(task *eventloop.Task) bool {
	if s.acceptedID != "" && s.acceptedID == s.disk.AcceptanceID {
		s.acceptDisk(acceptance{kind: quorumOtherMajority})
	}
	for s.disk.Sequence > 0 && !s.host.IsStopping() {
		if s.runRound(task, query{Disk: s.own.Disk}, GracePeriod) != nil {
			break
		}
	}
	return !s.host.IsStopping()
}

// AnnounceStart runs phaseAnnouncing. It returns once the disk has passed or the host is stopping.
// Its first log write includes the records that the caller has just added. From the call of enableBootRecord, each log write must update the BootRecord.
func (s *Service) AnnounceStart(task *eventloop.Task, enableBootRecord func()) {
	s.phase = phaseAnnouncing
	s.host.StoreState()
	s.createLegacyRecord()
	if s.advanceSequence(); s.acceptance.isDiskAccepted {
		s.log.AddValue(startsKey, codec.Append(nil, &startHistory{})) // The operator has given up the writes that the history lacks.
	}
	task.Wait(s.log.AddCallback)
	for s.disk.Sequence > 0 && !s.host.IsStopping() {
		if s.announceLSN(task, query{Disk: s.own.Disk, LSN: s.own}) {
			break
		}
	}
	if s.host.IsStopping() {
		return
	}
	if !s.disk.IsCurrent {
		enableBootRecord()
		s.advanceSequence()
		task.Wait(s.log.AddCallback)
	}
	// The quorum that has just answered also verifies the witness, so a node that is ready counts as one.
	if s.disk.Sequence > 0 && !s.disk.IsCurrent || s.acceptance != (acceptance{}) {
		s.runMerges(task)
	}
	s.phase = phasePassed
	s.StartMerge()
}

// Wait describes why a disk check or the verification of a witness does not finish.
type Wait struct {
	// Reason also says how to end the wait.
	Reason string
	Absent []domain.NodeID
	// AcceptanceID, unless empty, is the value of --accept-copied-disk with which the node continues without Absent.
	AcceptanceID string
}

// Error implements error.
func (w *Wait) Error() string {
	text := fmt.Sprintf("nodes %v are absent: %s", w.Absent, w.Reason)
	if w.AcceptanceID != "" {
		text += " --accept-copied-disk=" + w.AcceptanceID
	}
	return text
}

// GetWait returns nil unless the disk check or the verification of the witness lacks a quorum.
func (s *Service) GetWait() *Wait {
	if s.round == nil || s.phase == phasePassed && s.state == StateVerified {
		return nil
	}
	e := s.getEvidence(s.round)
	result := e.evaluate()
	wait := &Wait{Reason: string(result), Absent: e.listAbsent(slices.Concat(e.members.Coordinators, e.members.listPredecessors(), e.members.UnlistedNodes))}
	switch {
	case result == verdictConfirmed:
		return nil
	case result != verdictNoIntactHolder && e.kind != quorumOtherMajority:
	case !e.members.isWitness(s.loop.ID):
		wait.Reason += ", or restart one waiting coordinator with the flag that its log names"
	default:
		if wait.AcceptanceID = s.computeAcceptanceID(e); wait.AcceptanceID != "" {
			wait.Reason += "; if they are lost for good, or no volume has gone back to a snapshot, restart one waiting coordinator with its flag"
		}
	}
	return wait
}

func (s *Service) warnOfWait() {
	wait := s.GetWait()
	if wait == nil || s.loop.GetTime()-s.round.startTime < WarningInterval/2 {
		return
	}
	message := unconfirmedDiskWarning
	switch {
	case s.phase == phasePassed:
		message = "the coordinator does not count as a witness yet"
	case s.disk.IsSuspect:
		message = SuspectDiskWarning
	case !s.disk.IsCurrent:
		message += "; the machine has restarted, so the volume may be an old snapshot that lacks acknowledged writes; if it is a clone, destroy the original before you accept it"
	}
	attributes := []any{"absent", wait.Absent, "reason", wait.Reason}
	if wait.AcceptanceID != "" {
		attributes = append(attributes, "flag", "--accept-copied-disk="+wait.AcceptanceID)
	} else if s.disk.IsSuspect && s.phase == phaseComparing {
		attributes = append(attributes, "flag", "--accept-copied-disk="+s.disk.AcceptanceID)
	}
	s.loop.Logger.Warn(message, attributes...)
}
