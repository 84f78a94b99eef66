package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// acceptance is the state of Options.AcceptedCopyID during one start.
//
// An accepted coordinator needs no read quorum, and a snapshot of the accepted disk matches the same ID. So that ID
// also names one witness, which must store the accepted start. It refuses the snapshot at any later use of the ID.
type acceptance struct {
	// diskID names the state of the disk alone. It lifts a suspicion, but does not let a coordinator count itself.
	diskID string
	// answeredNodes have answered the disk's check.
	answeredNodes map[domain.NodeID]bool
	// witness, unless zero, has answered and is named by Options.AcceptedCopyID.
	witness domain.NodeID
	// isAccepted is true if the operator has given up the writes that the disk lacks.
	isAccepted bool
}

// openAcceptance ends the opening of the disk.
func (h *Host) openAcceptance() {
	h.acceptance = acceptance{diskID: h.suspicion.startID, answeredNodes: map[domain.NodeID]bool{}}
	if h.suspicion.createGuards(); h.suspicion.isDiskSuspect {
		h.acceptance.diskID = h.suspicion.ID
	}
	if h.options.AcceptedCopyID != "" && h.options.AcceptedCopyID == h.acceptance.diskID {
		h.acceptDisk()
	}
}

// recordCheckAnswer accepts the disk if Options.AcceptedCopyID names node.
func (h *Host) recordCheckAnswer(node domain.NodeID) {
	a := &h.acceptance
	if a.answeredNodes[node] = true; a.witness == 0 && h.options.AcceptedCopyID == computeSuspicionID(a.diskID, node) {
		a.witness = node
		h.acceptDisk()
	}
}

func (h *Host) acceptDisk() {
	if h.suspicion.isDiskSuspect {
		h.suspicion.suspicionRecord = suspicionRecord{}
		h.suspicion.createGuards()
	}
	h.acceptance.isAccepted, h.witness.history.isAccepted = true, true
}

// GetAcceptanceID returns the Options.AcceptedCopyID with which a coordinator's disk needs no read quorum, or "" if
// that would change nothing.
func (h *Host) GetAcceptanceID() string {
	witnesses := h.witnessSelector.getOwnWitnesses()
	if h.isVerified || h.suspicion.isDiskCurrent || !slices.Contains(witnesses.Coordinators, h.loop.ID) {
		return ""
	}
	candidates := witnesses.Coordinators
	if len(candidates) == 1 {
		candidates = witnesses.listNodes(h.loop.ID)
	}
	for _, node := range candidates {
		if h.acceptance.answeredNodes[node] {
			return computeSuspicionID(h.acceptance.diskID, node)
		}
	}
	return ""
}
