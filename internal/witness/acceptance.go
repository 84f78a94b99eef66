package witness

import (
	"fmt"
	"hash/crc32"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// acceptance is the effect of --accept-copied-disk on one disk check and the merge that follows it. The zero value has none.
//
// The flag's ID names one state of the disk, which a snapshot of that state matches too. So an ID that lets a coordinator
// count itself also names one other witness, which must store the accepted start. That one refuses the snapshot at any later use of the ID.
//
// Such a coordinator passes the operator's decision on to the coordinators that wait with it. Once they are verified, all other nodes pass by themselves.
type acceptance struct {
	kind quorumKind
	// namedWitness, unless zero, has answered and is named by the ID.
	namedWitness domain.NodeID
	// isDiskAccepted is true if the operator has given up the writes that this disk lacks.
	isDiskAccepted bool
}

// ComputeID returns a short name for values, as --accept-copied-disk takes it.
func ComputeID(values ...any) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, values...)))
}

// computeAcceptanceID returns the ID that would end the wait of e after a restart, or "" if no other coordinator has answered.
func (s *Service) computeAcceptanceID(e evidence) string {
	for _, node := range e.members.Coordinators {
		switch {
		case node == s.loop.ID || e.isAbsent(node):
		case s.phase == phaseComparing:
			return ComputeID(s.disk.AcceptanceID, node)
		default:
			return s.computeWitnessID(node)
		}
	}
	return ""
}

// computeWitnessID returns the ID that accepts only the next merge, for a disk that has been compared.
func (s *Service) computeWitnessID(namedWitness domain.NodeID) string {
	return ComputeID(s.own.Disk, s.store.getIncarnation(s.loop.ID), namedWitness)
}

// matchAcceptedID applies the flag if it names node, which has answered in phaseComparing.
func (s *Service) matchAcceptedID(node domain.NodeID) {
	switch accepted := (acceptance{kind: quorumMajority, namedWitness: node}); {
	case s.acceptedID == "" || s.acceptance.namedWitness != 0:
	case s.acceptedID == ComputeID(s.disk.AcceptanceID, node):
		s.acceptDisk(accepted)
	case s.disk.IsCurrent && s.state != StateVerified && s.acceptedID == s.computeWitnessID(node):
		s.acceptance = accepted
	}
}

func (s *Service) acceptDisk(accepted acceptance) {
	s.acceptance = accepted
	s.acceptance.isDiskAccepted = true
	if s.disk.IsSuspect {
		s.disk.IsSuspect = false
		s.host.LiftSuspicion()
	}
}

// adoptAcceptance applies the operator's decision that the coordinator sender has passed on. A suspect disk needs its own flag.
func (s *Service) adoptAcceptance(sender domain.NodeID) {
	if s.state != StateVerified && !s.disk.IsSuspect && s.acceptance == (acceptance{}) && s.getMembers().isWitness(s.loop.ID) {
		s.loop.Logger.Warn("continuing without the absent coordinators, because another coordinator was started with --accept-copied-disk", "coordinator", sender)
		s.acceptance.kind = quorumMajority
	}
}
