package raftgroup

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// suspicionKey holds a suspicionRecord.
const suspicionKey = "replication/suspicion"

// suspicionRecord lists what a disk may have lost and has not yet recovered from other nodes.
type suspicionRecord struct {
	// ID names the last start at which the disk was suspect, for Options.AcceptedCopyID.
	ID string
	// Replicas may lack votes or acknowledged entries. Each has a voteGuard.
	Replicas []domain.ReplicaID
	// LacksMarks is true while the node may lack marks that it has stored as a witness.
	LacksMarks bool
	// IsNewWitness narrows LacksMarks to the marks from before the node became a coordinator. It has lost none.
	IsNewWitness bool
	// MayLackReplicas is true until a suspect disk has all replicas that the catalog assigned before its start.
	MayLackReplicas bool
}

// Code implements codec.Coder.
func (m *suspicionRecord) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	c.CodeString(&m.ID)
	codec.CodeList(c, &m.Replicas, (*domain.ReplicaID).Code)
	c.CodeBool(&m.LacksMarks)
	c.CodeBool(&m.IsNewWitness)
	c.CodeBool(&m.MayLackReplicas)
}

// suspicion keeps the suspicionRecord of the open disk. A disk is suspect if it may lack writes that no
// witness knows of: it is a copy, it is behind the BootRecord, or its last log record was damaged.
type suspicion struct {
	suspicionRecord
	// storeRecord adds the record to the next log write.
	storeRecord func()
	// isDiskSuspect is true if this start found a suspect disk, or replicas that an earlier start left suspect.
	isDiskSuspect bool
	// isDiskCurrent is true if the BootRecord proves that the disk has lost no write since the last process.
	isDiskCurrent bool
	// startID names the state of the disk at this start, for Options.AcceptedCopyID.
	startID string
	guards  map[domain.ReplicaID]*voteGuard
	// catalogVersion, once known, includes every replica that was assigned before this start.
	catalogVersion *uint64
	// unwrittenCount is the number of calls of storeRecord whose write has not finished.
	unwrittenCount int
}

// computeSuspicionID takes evidence that is the same at each start, until the disk check passes.
func computeSuspicionID(evidence ...any) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, evidence...)))
}

// suspectDisk makes all replicas suspect.
func (s *suspicion) suspectDisk(id string, replicas []replicaRecord) {
	s.suspicionRecord = suspicionRecord{ID: id, LacksMarks: true, MayLackReplicas: true}
	if failpoint.IsEnabled("copy-votes-at-once") {
		replicas = nil
	}
	for _, replica := range replicas {
		s.Replicas = append(s.Replicas, replica.ID)
	}
}

func (s *suspicion) hasSuspectReplicas() bool { return len(s.Replicas) > 0 || s.MayLackReplicas }

func (s *suspicion) createGuards() {
	s.guards, s.isDiskSuspect = map[domain.ReplicaID]*voteGuard{}, s.hasSuspectReplicas()
	for _, id := range s.Replicas {
		s.guards[id] = newVoteGuard()
	}
}

// setLacksMarks takes true when the node becomes a witness, and false once it has the marks.
func (s *suspicion) setLacksMarks(lacksMarks bool) {
	s.LacksMarks, s.IsNewWitness = lacksMarks, lacksMarks && (s.IsNewWitness || !s.LacksMarks)
	s.storeRecord()
}

// noteCreatedReplica must precede the log write that creates the replica.
func (s *suspicion) noteCreatedReplica(record replicaRecord, isFounder bool) {
	if record.Shard == domain.CatalogShard {
		// The node becomes a witness of every disk.
		s.setLacksMarks(!isFounder)
	}
	if s.MayLackReplicas && s.guards[record.ID] == nil {
		// The lost writes may include an earlier creation of this replica.
		s.suspectReplica(record.ID)
	}
}

// suspectReplica takes a replica without a guard, and returns its new one. No ID that has accepted this start lifts it.
func (s *suspicion) suspectReplica(id domain.ReplicaID) *voteGuard {
	s.ID, s.Replicas, s.guards[id] = cmp.Or(s.ID, computeSuspicionID(s.startID, "replica", id)), append(s.Replicas, id), newVoteGuard()
	s.storeRecord()
	return s.guards[id]
}

// noteReconciledState takes a catalog version of which the disk has all replicas.
func (s *suspicion) noteReconciledState(version uint64) {
	if s.MayLackReplicas && s.catalogVersion != nil && version >= *s.catalogVersion {
		s.MayLackReplicas = false
		s.storeRecord()
	}
}

// fetchCatalogVersion sets suspicion.catalogVersion, if the disk needs it.
func (h *Host) fetchCatalogVersion(task *eventloop.Task) {
	for ; h.suspicion.MayLackReplicas && !h.isStopping(); task.Sleep(tickInterval) {
		if version, err := h.options.FetchCatalogVersion(task); err == nil {
			h.suspicion.catalogVersion = &version
			h.wakeLifecycle()
			return
		}
	}
}

// clearReplica takes a replica that has caught up or has been deleted.
func (s *suspicion) clearReplica(id domain.ReplicaID) {
	if s.guards[id] != nil {
		delete(s.guards, id)
		s.Replicas = slices.DeleteFunc(s.Replicas, func(other domain.ReplicaID) bool { return other == id })
		s.storeRecord()
	}
}

// openSuspicion completes the stored record with the evidence against the disk that has just been opened.
func (h *Host) openSuspicion(record diskRecord) error {
	id, err := h.store.copyDetector.inspectMarkers(h.store.getLog().GetValue(markerKey), record.Sequence)
	if h.store.getLog().GetValue(wal.LostTailKey) != nil {
		id = computeSuspicionID(id, record)
	}
	bootID, bootSequence := "", uint64(0)
	if h.options.BootRecord != nil {
		bootID, bootSequence = h.options.BootRecord.GetBootID(), h.options.BootRecord.ReadSequence(record.Disk)
	}
	h.suspicion.startID = computeSuspicionID(record, bootID, bootSequence)
	if id == "" && record.Sequence < bootSequence {
		id = h.suspicion.startID
	}
	// The last process may have ended between a log write and its record. A lower record has missed a process.
	h.suspicion.isDiskCurrent = id == "" && bootSequence != 0 && record.Sequence <= bootSequence+1
	if id != "" {
		h.suspicion.suspectDisk(id, h.store.listReplicas())
	} else if h.store.getLog().GetValue(suspicionKey) == nil && h.store.getLog().GetValue(marksKey) == nil && len(h.store.listReplicas()) == 0 {
		h.suspicion.LacksMarks = true // The disk may have been wiped.
	}
	h.openAcceptance()
	return err
}

// storeSuspicion implements suspicion.storeRecord. Format 3 lacks the record, so the whole store remains a
// copy while any replica is suspect.
func (h *Host) storeSuspicion() {
	copyID := ""
	if h.loop.IsVersionActive(codec.Version4) {
		h.store.addValue(suspicionKey, codec.Append(nil, &h.suspicion.suspicionRecord))
		h.store.copyDetector.identity = h.store.copyDetector.currentIdentity // Until now, v0.3.0 had to recognize it.
	} else if h.suspicion.hasSuspectReplicas() {
		copyID = h.suspicion.ID
	}
	if value := h.store.copyDetector.encodeRecord(copyID); value != nil {
		h.store.addValue(markerKey, value)
	}
	h.suspicion.unwrittenCount++
	h.store.addCallback(func() { h.suspicion.unwrittenCount-- })
}
