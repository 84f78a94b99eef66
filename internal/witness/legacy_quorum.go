package witness

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// legacyQuorum is the progress of the storage witnesses for one incarnation of a disk. Until its owner has retired them,
// that node counts toward the attestation of its own disk only together with a write quorum of each list; see legacy_record.go.
type legacyQuorum struct {
	// owner is the node whose reply with the highest sequence number, listedSequence, has supplied lists and adoptedEpoch.
	owner          domain.NodeID
	listedSequence uint64
	lists          []legacyList
	adoptedEpoch   uint64
	// overrides is the union of those in all replies.
	overrides       legacyOverrideSet
	storedSequences map[domain.NodeID]uint64
}

// addReply adds the response of sender to a query with lsn, and reports whether sender is a storage witness that has stored lsn.
func (q *legacyQuorum) addReply(sender domain.NodeID, lsn DurableLSN, response *reply) bool {
	if lsn.IsBehind(response.LSN) || response.LSN.Sequence < lsn.Sequence {
		return false
	}
	if len(response.StorageLists) > 0 && response.LSN.Sequence >= q.listedSequence {
		q.owner, q.listedSequence, q.lists, q.adoptedEpoch = sender, response.LSN.Sequence, response.StorageLists, response.AdoptedEpoch
	}
	q.overrides.addOverrides(response.Overrides)
	if !slices.Contains(q.listNodes(), sender) {
		return false
	}
	if q.storedSequences == nil {
		q.storedSequences = map[domain.NodeID]uint64{}
	}
	q.storedSequences[sender] = max(q.storedSequences[sender], lsn.Sequence)
	return true
}

// getRequiredLists applies the overrides that the owner has not adopted. A final one replaces its lists, and a pending one extends them.
func (q *legacyQuorum) getRequiredLists() []legacyList {
	lists := q.lists
	for _, override := range q.overrides {
		switch {
		case q.owner == 0 || override.Epoch <= q.adoptedEpoch:
		case override.IsFinal:
			lists = []legacyList{override.List}
		default:
			lists = append(slices.Clip(lists), override.List)
		}
	}
	return lists
}

func (q *legacyQuorum) listNodes() (nodes []domain.NodeID) {
	for _, list := range q.getRequiredLists() {
		nodes = append(nodes, slices.Concat(list.Domains...)...)
	}
	return nodes
}

// hasWriteQuorum needs nodes of two failure domains of each list, but never of all its domains.
func (q *legacyQuorum) hasWriteQuorum(isCounted func(domain.NodeID) bool) bool {
	return !slices.ContainsFunc(q.getRequiredLists(), func(list legacyList) bool {
		missingCount := min(len(list.Domains)-1, 2)
		for _, nodes := range list.Domains {
			if slices.ContainsFunc(nodes, isCounted) {
				missingCount--
			}
		}
		return missingCount > 0
	})
}

// getExcludedNode returns the owner if it does not count for sequence, or zero.
func (q *legacyQuorum) getExcludedNode(sequence uint64) domain.NodeID {
	if q.hasWriteQuorum(func(node domain.NodeID) bool { return q.storedSequences[node] >= sequence }) {
		return 0
	}
	return q.owner
}
