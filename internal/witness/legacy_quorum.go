package witness

import (
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The disk check of v0.5.0 lets a coordinator count itself once a read quorum of the storage nodes in its legacyRecord
// has answered. Until format 6 is active, that program may start on any snapshot. So a coordinator counts toward the
// attestation of its own disk only together with a write quorum of each list in that record.
//
// This program never changes a record. It stores no override of one either, and so lets none become final.

// legacyRecordKey holds a legacyRecord.
const legacyRecordKey = "replication/storage-witnesses"

// emptyLegacyRecord has no read quorum, and needs no node for a write quorum.
var emptyLegacyRecord = legacyRecord{Lists: []legacyList{{}}}

// createLegacyRecord keeps v0.5.0 from assuming all storage nodes for a disk without a record.
func (s *Service) createLegacyRecord() {
	if len(s.legacyRecord.Lists) == 0 && !s.loop.IsVersionActive(codec.Version6) {
		s.log.AddValue(legacyRecordKey, codec.Append(nil, &emptyLegacyRecord))
	}
}

// getLegacyOwnerFields returns the fields of a reply about the node's own disk. Fewer than three coordinators tolerate no rollback of theirs.
func (s *Service) getLegacyOwnerFields() legacyReplyFields {
	record := s.legacyRecord
	if len(record.Lists) == 0 || s.loop.IsVersionActive(codec.Version6) || len(s.getMembers().Coordinators) < cluster.MinRedundantCount {
		record = emptyLegacyRecord
	}
	return legacyReplyFields{StorageLists: record.Lists, AdoptedEpoch: math.MaxUint64}
}

// legacyQuorum is the progress of the storage witnesses for one incarnation of a disk.
type legacyQuorum struct {
	// owner is the node whose reply with the highest sequence number, listedSequence, has supplied lists and adoptedEpoch.
	owner          domain.NodeID
	listedSequence uint64
	lists          []legacyList
	adoptedEpoch   uint64
	// finalEpoch is the highest of the final overrides in all replies.
	finalEpoch      uint64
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
	for _, override := range response.Overrides {
		if override.IsFinal {
			q.finalEpoch = max(q.finalEpoch, override.Epoch)
		}
	}
	if !slices.Contains(q.listNodes(), sender) {
		return false
	}
	if q.storedSequences == nil {
		q.storedSequences = map[domain.NodeID]uint64{}
	}
	q.storedSequences[sender] = max(q.storedSequences[sender], lsn.Sequence)
	return true
}

func (q *legacyQuorum) listNodes() (nodes []domain.NodeID) {
	for _, list := range q.lists {
		nodes = append(nodes, slices.Concat(list.Domains...)...)
	}
	return nodes
}

// getExcludedNode returns the owner if it does not count for sequence, or zero. A write quorum
// has nodes of two failure domains, but never needs all domains.
func (q *legacyQuorum) getExcludedNode(sequence uint64) domain.NodeID {
	hasStored := func(node domain.NodeID) bool { return q.storedSequences[node] >= sequence }
	for _, list := range q.lists {
		missingCount := min(len(list.Domains)-1, 2)
		for _, nodes := range list.Domains {
			if slices.ContainsFunc(nodes, hasStored) {
				missingCount--
			}
		}
		if missingCount > 0 || q.finalEpoch > q.adoptedEpoch {
			return q.owner
		}
	}
	return 0
}
