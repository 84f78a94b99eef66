package witness

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// acknowledgement states that a verified witness has stored the LSN with sequence.
type acknowledgement struct {
	sequence uint64
	// incarnations is reply.LSNs. It is empty from a node of v0.5.0.
	incarnations []DurableLSN
}

func (a acknowledgement) findIncarnation(node domain.NodeID) (number uint64, found bool) {
	for _, lsn := range a.incarnations {
		if lsn.Disk == getIncarnationDisk(node) {
			return lsn.Sequence, true
		}
	}
	return 0, false
}

// supersedes reports whether a names a later incarnation of sender than the one that has sent other.
func (a acknowledgement) supersedes(sender domain.NodeID, other acknowledgement) bool {
	known, _ := a.findIncarnation(sender)
	sent, found := other.findIncarnation(sender)
	return found && known > sent
}

// acknowledgementSet holds the highest acknowledgement of each witness for one incarnation of a disk. None supersedes another.
type acknowledgementSet map[domain.NodeID]acknowledgement

// addReply adds the response of sender to a query with lsn, and reports whether it is a valid acknowledgement.
func (s acknowledgementSet) addReply(sender domain.NodeID, lsn DurableLSN, response *reply) bool {
	// A later incarnation of the disk may have passed its check without lsn, which therefore never counts at this witness.
	if response.MayLackLSNs || lsn.IsBehind(response.LSN) || response.LSN.Sequence < lsn.Sequence {
		return false
	}
	return s.addAcknowledgement(sender, acknowledgement{sequence: lsn.Sequence, incarnations: response.LSNs})
}

// addAcknowledgement reports whether no other acknowledgement supersedes added.
func (s acknowledgementSet) addAcknowledgement(sender domain.NodeID, added acknowledgement) bool {
	for _, other := range s {
		if other.supersedes(sender, added) {
			return false
		}
	}
	for node, other := range s {
		if added.supersedes(node, other) {
			delete(s, node)
		}
	}
	if added.sequence > s[sender].sequence {
		s[sender] = added
	}
	return true
}

func (s acknowledgementSet) hasMajority(members Members, sequence uint64, excludedNode domain.NodeID) bool {
	count := 0
	for _, node := range members.Coordinators {
		if node != excludedNode && s[node].sequence >= sequence {
			count++
		}
	}
	return count >= members.getMajority() && !members.IsIncomplete
}
