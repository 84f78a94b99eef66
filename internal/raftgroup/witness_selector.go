package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	// storageWitnessesKey holds a storageWitnessRecord.
	storageWitnessesKey = "replication/storage-witnesses"
	// witnessProbeInterval is the time between a witness's reply and its next probe.
	witnessProbeInterval = 10 * time.Second
	// witnessSilenceTimeout is the time without a reply after which a storage node leaves the list. It affects only availability.
	witnessSilenceTimeout = time.Minute
)

// storageWitnessRecord names the storage nodes that witness a disk. A mark needs a write quorum of each list.
type storageWitnessRecord struct {
	// Lists starts with the current list. During a handover, the previous one follows.
	Lists []storageWitnessList
}

// Code implements codec.Coder.
func (m *storageWitnessRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Lists, (*storageWitnessList).Code)
}

// witnessSelector keeps the storageWitnessRecord of the node's disk. Leaders ask the owner for it, and the check at a start
// uses the current list that it finds on the disk, so no view of the catalog decides whether two quorums meet.
//
// A handover writes both lists with a new sequence number, and drops the previous list once that number is attested.
// A snapshot from before the write asks the previous list, which then refuses it. A later one asks the current list.
type witnessSelector struct {
	host   *Host
	record storageWitnessRecord
	// version identifies record within the incarnation. It is zero without a record.
	version uint64
	// handoverMark covers the write of record. It is zero unless isAttesting is true and that write is durable.
	isAttesting  bool
	handoverMark witness.DurableLSN
	// silencesByNode holds for how long the node has run since the last reply of each witness. It lacks those that
	// are neither in the current list nor have answered this process.
	silencesByNode map[domain.NodeID]time.Duration
	// sentVersionsByNode holds the version at the last probe that each witness has answered.
	sentVersionsByNode map[domain.NodeID]uint64
	ownerLists         ownerListRecord
	proposer           overrideProposer
}

// getLists returns storageWitnessRecord.Lists. Before format 5 is active, a coordinator follows its view, as the leaders do.
func (s *witnessSelector) getLists() []storageWitnessList {
	h := s.host
	switch witnesses := h.witnessView.getWitnesses(); {
	case len(s.record.Lists) > 0 && !s.dependsOnRemovedNodes(witnesses):
		return s.record.Lists
	case slices.Contains(witnesses.Coordinators, h.loop.ID) && (!h.loop.IsVersionActive(codec.Version5) || !h.lacksCatalogReplica()):
		return witnesses.getStorageLists()
	default:
		return []storageWitnessList{{}}
	}
}

// dependsOnRemovedNodes reports whether no handover can ever finish: the operator has removed a list's write quorums,
// and the coordinators are too few to have a majority without this node.
func (s *witnessSelector) dependsOnRemovedNodes(witnesses Witnesses) bool {
	return slices.Contains(witnesses.Coordinators, s.host.loop.ID) && len(witnesses.Coordinators) < cluster.MinRedundantCount &&
		slices.ContainsFunc(s.record.Lists, func(list storageWitnessList) bool {
			return !list.hasWriteQuorum(func(node domain.NodeID) bool { return slices.Contains(witnesses.StorageNodes, node) })
		})
}

// getOwnWitnesses returns the witnesses of the node's own disk.
func (s *witnessSelector) getOwnWitnesses() Witnesses {
	witnesses, w := s.host.witnessView.getWitnesses(), &s.host.witness
	witnesses.storageLists = s.getLists()
	return witnesses.applyOverrides(w.listOverrides(w.own.Disk), w.getOverrideRecord().AdoptedEpoch)
}

// advanceSilences runs every maintenanceInterval.
func (s *witnessSelector) advanceSilences() {
	for node := range s.silencesByNode {
		s.silencesByNode[node] += maintenanceInterval
	}
	s.probeWitnesses()
}

// probeWitnesses also runs after each change of the view.
func (s *witnessSelector) probeWitnesses() {
	h := s.host
	if s.updateRecord(); !h.isVerified || len(s.record.Lists) == 0 || !s.isCoordinator() {
		return
	}
	witnesses := h.witnessView.getWitnesses()
	for _, node := range slices.Concat(witnesses.Coordinators, witnesses.StorageNodes) {
		// A coordinator gets each new version at once, since this node may fail within witnessProbeInterval.
		isCoordinator, version := slices.Contains(witnesses.Coordinators, node), s.version
		needsList := isCoordinator && s.sentVersionsByNode[node] != version
		if node == h.loop.ID || s.hasAnsweredWithin(node, witnessProbeInterval) && !needsList {
			continue
		}
		query := &witnessQuery{Disk: h.witness.own.Disk}
		if isCoordinator {
			query.OwnerLists = s.getOwnerLists()
		}
		h.loop.Call(node, query, witnessCallTimeout, func(message wire.Message, _ error) {
			reply, ok := message.(*witnessReply)
			if !ok {
				return
			}
			h.witness.mergeOverrides(node, reply.Mark, reply.Overrides)
			s.mergeOwnerLists(reply.OwnerLists)
			wasSilent := !s.hasAnsweredWithin(node, witnessSilenceTimeout)
			if s.silencesByNode[node], s.sentVersionsByNode[node] = 0, version; wasSilent {
				s.updateRecord()
			}
		})
	}
}

func (s *witnessSelector) hasAnsweredWithin(node domain.NodeID, duration time.Duration) bool {
	silence, found := s.silencesByNode[node]
	return found && silence < duration
}

// isCoordinator is also true while the node joins or leaves the coordinators.
func (s *witnessSelector) isCoordinator() bool {
	h := s.host
	return h.store.findReplica(domain.CatalogShard) != nil || slices.Contains(h.witnessView.getWitnesses().Coordinators, h.loop.ID)
}

// updateRecord writes the first record, or starts or resumes a handover.
func (s *witnessSelector) updateRecord() {
	h := s.host
	if !h.isVerified || h.isStopping() || !h.loop.IsVersionActive(codec.Version5) {
		return
	}
	s.adoptOverride()
	switch witnesses := s.getOwnWitnesses(); {
	case len(s.record.Lists) == 0 || s.dependsOnRemovedNodes(witnesses):
		s.storeRecord(witnesses.storageLists...)
	case len(s.record.Lists) > 1 || s.isAttesting:
		s.attestRecord()
	case s.isCoordinator() && !witnesses.hasWriteQuorum(h.loop.ID, func(node domain.NodeID) bool { return s.hasAnsweredWithin(node, 2*witnessProbeInterval) }):
		// A handover could not finish, and the node itself may be the one that is cut off.
	default:
		if current, next := s.record.Lists[0], s.selectList(witnesses); !current.isEqual(next) {
			s.storeRecord(next, current)
			h.store.advanceSequence()
			s.attestRecord()
		} else if slices.Contains(witnesses.Coordinators, h.loop.ID) {
			s.proposer.updateOverrides(current)
		}
	}
}

// adoptOverride makes the list of a final override the record, in one write with its epoch.
func (s *witnessSelector) adoptOverride() {
	w := &s.host.witness
	if overrides := w.listOverrides(w.own.Disk); len(overrides) > 0 && overrides[0].IsFinal && overrides[0].Epoch > w.overrideRecord.AdoptedEpoch {
		w.overrideRecord.AdoptedEpoch, w.isDirty = overrides[0].Epoch, true
		w.storeMarks()
		s.storeRecord(overrides[0].List)
	}
}

func (s *witnessSelector) selectList(witnesses Witnesses) storageWitnessList {
	if !s.isCoordinator() {
		return storageWitnessList{}
	}
	isSilent := func(node domain.NodeID) bool { return !s.hasAnsweredWithin(node, witnessSilenceTimeout) }
	return groupByFailureDomain(slices.DeleteFunc(slices.Clone(witnesses.StorageNodes), isSilent), witnesses.ZonesByNode)
}

// setRecord counts the silence of each listed node from now at the latest.
func (s *witnessSelector) setRecord(record storageWitnessRecord) {
	s.record = record
	if len(record.Lists) == 0 {
		return
	}
	s.version++
	for _, node := range record.Lists[0].listNodes() {
		if _, found := s.silencesByNode[node]; !found {
			s.silencesByNode[node] = 0
		}
	}
}

func (s *witnessSelector) storeRecord(lists ...storageWitnessList) {
	s.setRecord(storageWitnessRecord{Lists: lists})
	s.host.store.addValue(storageWitnessesKey, codec.Append(nil, &s.record))
}

// attestRecord starts the attestation that ends the handover, unless it is running.
func (s *witnessSelector) attestRecord() {
	if s.isAttesting {
		return
	}
	s.isAttesting = true
	s.host.store.addCallback(func() {
		s.handoverMark = s.host.witness.own
		s.releaseAttested()
	})
}

// needsRecoveries implements attestationWaiter.
func (*witnessSelector) needsRecoveries() bool { return false }

// releaseAttested implements attestationWaiter.
func (s *witnessSelector) releaseAttested() {
	switch h := s.host; {
	case s.handoverMark.Disk == 0 || h.isStopping():
	case h.attester.isAttested(h.loop.ID, s.handoverMark, s):
		s.isAttesting, s.handoverMark = false, witness.DurableLSN{}
		s.storeRecord(s.record.Lists[0])
		s.updateRecord()
	default:
		h.attester.requestAttestation(h.loop.ID, s.handoverMark, s)
	}
}
