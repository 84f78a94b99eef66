package raftgroup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// suspicionKey holds a suspicionRecord.
const suspicionKey = "replication/suspicion"

// suspicionRecord lists what a disk may have lost and has not yet recovered from other nodes.
type suspicionRecord struct {
	// ID names the last start at which the disk was suspect, for Options.AcceptedCopyID.
	ID string
	// Replicas may lack votes or acknowledged entries. Each has a voteGuard.
	Replicas []domain.ReplicaID
	// LacksMarks and IsNewWitness encode a witness.State; see witnessStates.
	LacksMarks, IsNewWitness bool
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

// witnessStates lists the stored form of each witness.State. Earlier releases read StateUnverified as StateVerified.
var witnessStates = map[witness.State][2]bool{
	witness.StateVerified: {false, false}, witness.StateUnverified: {false, true}, witness.StateWiped: {true, false}, witness.StateNew: {true, true},
}

func (m *suspicionRecord) getWitnessState() witness.State {
	for state, flags := range witnessStates {
		if flags == [2]bool{m.LacksMarks, m.IsNewWitness} {
			return state
		}
	}
	return witness.StateWiped
}

// rollbackState keeps the suspicionRecord of the open disk. A disk is suspect if it may lack writes that no
// witness knows of: it is a copy, it is behind the BootRecord, or its last log record was damaged.
type rollbackState struct {
	suspicionRecord
	witness *witness.Service
	// storeRecord adds the record to the next log write.
	storeRecord func()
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

// suspectDisk makes all replicas suspect.
func (s *rollbackState) suspectDisk(id string, replicas []raftstore.ReplicaRecord) {
	s.suspicionRecord = suspicionRecord{ID: id, LacksMarks: true, MayLackReplicas: true}
	if failpoint.IsEnabled("copy-votes-at-once") {
		replicas = nil
	}
	for _, replica := range replicas {
		s.Replicas = append(s.Replicas, replica.ID)
	}
}

func (s *rollbackState) hasSuspectReplicas() bool { return len(s.Replicas) > 0 || s.MayLackReplicas }

func (s *rollbackState) createGuards() {
	s.guards = map[domain.ReplicaID]*voteGuard{}
	for _, id := range s.Replicas {
		s.guards[id] = newVoteGuard()
	}
}

// clearAll removes all guards. The next storeRecord makes that durable.
func (s *rollbackState) clearAll() {
	s.suspicionRecord = suspicionRecord{}
	s.createGuards()
}

// noteCreatedReplica must precede the log write that creates the replica.
func (s *rollbackState) noteCreatedReplica(record raftstore.ReplicaRecord, isFounder bool) {
	if record.Shard == domain.CatalogShard {
		s.witness.NoteCatalogReplica(isFounder)
	}
	if s.MayLackReplicas && s.guards[record.ID] == nil {
		// The lost writes may include an earlier creation of this replica.
		s.suspectReplica(record.ID)
	}
}

// suspectReplica returns a new guard for the replica id, which has none. The AcceptedCopyID of this start does not remove that guard.
func (s *rollbackState) suspectReplica(id domain.ReplicaID) *voteGuard {
	s.ID, s.Replicas, s.guards[id] = cmp.Or(s.ID, witness.ComputeID(s.startID, "replica", id)), append(s.Replicas, id), newVoteGuard()
	s.storeRecord()
	return s.guards[id]
}

// noteReconciledState takes a catalog version of which the disk has all replicas.
func (s *rollbackState) noteReconciledState(version uint64) {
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
func (s *rollbackState) clearReplica(id domain.ReplicaID) {
	if s.guards[id] != nil {
		delete(s.guards, id)
		s.Replicas = slices.DeleteFunc(s.Replicas, func(other domain.ReplicaID) bool { return other == id })
		s.storeRecord()
	}
}

// openSuspicion completes the stored record with the evidence against the disk that has just been opened.
func (h *Host) openSuspicion(record raftstore.DiskRecord) error {
	id, err := h.store.CopyDetector.InspectMarkers(h.store.GetLog().GetValue(raftstore.MarkerKey), record.Sequence)
	if err != nil {
		return err
	}
	if h.store.GetLog().GetValue(wal.LostTailKey) != nil {
		id = witness.ComputeID(id, record)
	}
	bootID, bootSequence := "", uint64(0)
	if h.options.BootRecord != nil {
		bootID, bootSequence = h.options.BootRecord.GetBootID(), h.options.BootRecord.ReadSequence(record.Disk)
	}
	h.suspicion.startID = witness.ComputeID(record, bootID, bootSequence)
	if id == "" && record.Sequence < bootSequence {
		id = h.suspicion.startID
	}
	// The last process may have ended between a log write and its record. A lower record has missed a process.
	h.suspicion.isDiskCurrent = id == "" && bootSequence != 0 && record.Sequence <= bootSequence+1
	if id != "" {
		h.suspicion.suspectDisk(id, h.store.ListReplicas())
	} else if h.store.GetLog().GetValue(suspicionKey) == nil && len(h.store.ListReplicas()) == 0 {
		h.suspicion.LacksMarks = true // The disk may have been wiped.
	}
	h.suspicion.createGuards()
	disk := witness.Disk{
		ID: record.Disk, Sequence: record.Sequence, State: h.suspicion.getWitnessState(),
		IsCurrent: h.suspicion.isDiskCurrent, IsSuspect: h.suspicion.hasSuspectReplicas(), AcceptanceID: h.suspicion.startID,
	}
	if disk.IsSuspect {
		disk.AcceptanceID = h.suspicion.ID
	}
	if err := h.witness.OpenDisk(disk); err != nil {
		return fmt.Errorf("%w in %q: %w", raftstore.ErrUnsupportedData, h.options.Directory, err)
	}
	return nil
}

// storeSuspicion implements suspicion.storeRecord.
func (h *Host) storeSuspicion() {
	flags := witnessStates[h.witness.GetState()]
	h.suspicion.LacksMarks, h.suspicion.IsNewWitness = flags[0], flags[1]
	h.store.AddValue(suspicionKey, codec.Append(nil, &h.suspicion.suspicionRecord))
	h.store.CopyDetector.Identity = h.store.CopyDetector.CurrentIdentity // It replaces an identity in the form of v0.3.0.
	if value := h.store.CopyDetector.EncodeRecord(""); value != nil {
		h.store.AddValue(raftstore.MarkerKey, value)
	}
	h.suspicion.unwrittenCount++
	h.store.AddCallback(func() { h.suspicion.unwrittenCount-- })
}

// findGuard returns the guard of the replica id, or nil.
func (s *rollbackState) findGuard(id domain.ReplicaID) *voteGuard { return s.guards[id] }
