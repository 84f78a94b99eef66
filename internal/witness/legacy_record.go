package witness

import (
	"errors"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// The disk check of v0.5.0 lets a coordinator count itself once a read quorum of storage nodes has answered: those of the
// first list in its legacyRecord, or of an override that it has not adopted. Until format 6 is active, that program may
// start on any snapshot. An upgraded coordinator therefore retires its storage witnesses, in these states:
//
//	listed     The disk has the records of v0.5.0.
//	retiring   The disk has retiringLegacyRecord, has adopted all epochs, and keeps the former records under other keys.
//	retired    The disk has emptyLegacyRecord, and has adopted all epochs.
//
// Invariants:
//
//   - On a snapshot in one of the last two states, v0.5.0 needs a majority of the other coordinators. That meets every majority.
//   - Until it is retired, the node reports the former records, so attesters protect each snapshot in the first state.
//   - It is retired only once a majority of the other coordinators has stored an LSN of the retiring disk. Every check by
//     v0.5.0 includes one of them, and so refuses each snapshot in the first state.
//   - An earlier program that continues on a retiring disk never counts the node itself, since it lacks the former records.
//
// An override is final only after a majority without its owner has stored it. This program keeps and reports those that
// v0.5.0 has stored, and counts toward no further one.

const (
	// legacyRecordKey holds a legacyRecord, and legacyOverridesKey a legacyOverrideRecord.
	legacyRecordKey    = "replication/storage-witnesses"
	legacyOverridesKey = "replication/witness-overrides"
	// formerSuffix extends those keys for the former records of a retiring disk.
	formerSuffix = "/former"
	// lastEpoch, once adopted, makes v0.5.0 ignore every override of the disk.
	lastEpoch = math.MaxUint64
)

var (
	// emptyLegacyRecord has no read quorum, and needs no node for a write quorum.
	emptyLegacyRecord = legacyRecord{Lists: []legacyList{{}}}
	// retiringLegacyRecord has no quorum of either kind.
	retiringLegacyRecord = legacyRecord{Lists: []legacyList{{}, {Domains: [][]domain.NodeID{nil, nil}}}}
)

// legacyState holds the records that the node reports. They are the former ones while isRetiring is true.
type legacyState struct {
	record     legacyRecord
	overrides  legacyOverrideRecord
	isRetiring bool
}

func (m *legacyRecord) isEqual(other *legacyRecord) bool {
	return slices.Equal(codec.Append(nil, m), codec.Append(nil, other))
}

func (l *legacyState) loadRecords(log Log) error {
	if err := errors.Join(decodeRecord(log, legacyRecordKey, &l.record), decodeRecord(log, legacyOverridesKey, &l.overrides)); err != nil {
		return err
	}
	if l.isRetiring = l.record.isEqual(&retiringLegacyRecord); !l.isRetiring {
		return nil
	}
	var former legacyOverrideRecord
	l.record = legacyRecord{}
	err := errors.Join(decodeRecord(log, legacyRecordKey+formerSuffix, &l.record), decodeRecord(log, legacyOverridesKey+formerSuffix, &former))
	if l.overrides.AdoptedEpoch = 0; former.ClusterID == l.overrides.ClusterID {
		l.overrides.AdoptedEpoch = former.AdoptedEpoch
	}
	return err
}

// storeLegacyRecords adds the whole legacyState to the next log write.
func (s *Service) storeLegacyRecords() {
	record, overrides := s.legacy.record, s.getOverrideRecord()
	var formerRecord, formerOverrides []byte
	if s.legacy.isRetiring {
		formerRecord, formerOverrides = codec.Append(nil, &record), codec.Append(nil, &overrides)
		record, overrides.AdoptedEpoch = retiringLegacyRecord, lastEpoch
	}
	s.log.AddValue(legacyRecordKey, codec.Append(nil, &record))
	s.log.AddValue(legacyOverridesKey, codec.Append(nil, &overrides))
	s.log.AddValue(legacyRecordKey+formerSuffix, formerRecord)
	s.log.AddValue(legacyOverridesKey+formerSuffix, formerOverrides)
}

// HasRunInFormat5 reports whether the log has a record of format 5 or later, for which v0.4.0 refuses the disk.
func (s *Service) HasRunInFormat5() bool {
	return slices.ContainsFunc([]string{startsKey, coordinatorsKey, legacyRecordKey}, func(key string) bool { return s.log.GetValue(key) != nil })
}

// hasOwnStorageQuorum reports whether the nodes that have answered r are a write quorum of the node's own storage witnesses.
func (s *Service) hasOwnStorageQuorum(r *round) bool {
	quorum := legacyQuorum{lists: s.getLegacyOwnerFields().StorageLists}
	return quorum.hasWriteQuorum(func(node domain.NodeID) bool {
		_, hasAnswered := r.answers[node]
		return hasAnswered
	})
}

// createLegacyRecord keeps v0.5.0 from assuming all storage nodes for a disk without a record.
func (s *Service) createLegacyRecord() {
	if len(s.legacy.record.Lists) == 0 && !s.loop.IsVersionActive(codec.Version6) {
		s.legacy.record = emptyLegacyRecord
		s.log.AddValue(legacyRecordKey, codec.Append(nil, &emptyLegacyRecord))
	}
}

// getOverrideRecord ignores the record of a cluster that a recovery has replaced.
func (s *Service) getOverrideRecord() legacyOverrideRecord {
	if s.legacy.overrides.ClusterID != s.loop.GetClusterID() {
		return legacyOverrideRecord{ClusterID: s.loop.GetClusterID()}
	}
	return s.legacy.overrides
}

// listOverrides returns those of disk, or with zero all but those of the node's own disk, whose LSNs it lacks.
func (s *Service) listOverrides(disk domain.DiskID) (overrides []legacyOverride) {
	for _, override := range s.getOverrideRecord().Overrides {
		if !s.loop.IsVersionActive(codec.Version6) && (override.Disk == disk || disk == 0 && override.Disk != s.own.Disk) {
			overrides = append(overrides, override)
		}
	}
	return overrides
}

// mergeOverrides takes those of a reply to a merge, after its LSNs.
func (s *Service) mergeOverrides(overrides []legacyOverride) {
	if record := s.getOverrideRecord(); record.Overrides.addOverrides(overrides) && !s.host.IsStopping() {
		s.legacy.overrides = record
		s.writeChanges()
		s.storeLegacyRecords()
	}
}

// usesStorageWitnesses is false for fewer than three coordinators, since they tolerate no rollback of theirs.
func (s *Service) usesStorageWitnesses() bool {
	return !s.loop.IsVersionActive(codec.Version6) && len(s.getMembers().Coordinators) >= cluster.MinRedundantCount
}

// getLegacyOwnerFields returns the fields of a reply about the node's own disk.
func (s *Service) getLegacyOwnerFields() legacyReplyFields {
	if len(s.legacy.record.Lists) == 0 || !s.usesStorageWitnesses() {
		return legacyReplyFields{StorageLists: emptyLegacyRecord.Lists, AdoptedEpoch: lastEpoch}
	}
	return legacyReplyFields{StorageLists: s.legacy.record.Lists, AdoptedEpoch: s.getOverrideRecord().AdoptedEpoch}
}

// needsRetirement reports whether the node is a witness that is not retired, and has no more urgent merge to run.
func (s *Service) needsRetirement() bool {
	members := s.getMembers()
	return s.usesStorageWitnesses() && members.CatalogVersion > 0 && members.isWitness(s.loop.ID) && !s.NeedsMerge() &&
		(s.legacy.isRetiring || s.getOverrideRecord().AdoptedEpoch != lastEpoch || !s.legacy.record.isEqual(&emptyLegacyRecord))
}

// retireStorageWitnesses returns early if a round is aborted. The first round only keeps the retiring state short.
func (s *Service) retireStorageWitnesses(task *eventloop.Task) {
	if s.runRound(task, query{Disk: s.own.Disk}, 0) == nil {
		return
	}
	s.legacy.isRetiring = true
	s.storeLegacyRecords()
	s.advanceSequence()
	if task.Wait(s.log.AddCallback); !s.announceLSN(task, query{Disk: s.own.Disk, LSN: s.own}) {
		return
	}
	s.legacy = legacyState{record: emptyLegacyRecord, overrides: s.getOverrideRecord()}
	s.legacy.overrides.AdoptedEpoch = lastEpoch
	s.storeLegacyRecords()
	s.loop.Logger.Info("the coordinator needs no storage nodes as witnesses")
}

// legacyOwnerListsKey holds a record that v0.5.0 decodes at its start, and that no later release reads.
const legacyOwnerListsKey = "replication/owner-lists"

// SetRequiresFormat6 selects whether v0.5.0 refuses the disk, whichever format is active. It is for the store of a stopped node.
func (s *Service) SetRequiresFormat6(isRequired bool) {
	var value []byte
	if isRequired {
		value, _ = codec.AppendInVersion(nil, codec.Version6, &lsnList{}) // An empty list fits every version.
	}
	s.log.AddValue(legacyOwnerListsKey, value)
}
