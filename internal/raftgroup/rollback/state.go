// Package rollback keeps the replicas on a suspect disk from contradicting what they may have lost.
//
// A disk is suspect if it may lack writes that no witness knows of: it is a copy, it is behind the witness.BootRecord, or
// its last log record was damaged. State records that durably, and holds a Guard for each replica until it has caught up.
// Both belong to the node's event loop.
package rollback

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// recordKey holds a Record.
const recordKey = "replication/suspicion"

// Record lists what a disk may have lost and has not yet recovered from other nodes.
type Record struct {
	// ID names the last start at which the disk was suspect, for --accept-copied-disk.
	ID string
	// Replicas may lack votes or acknowledged entries. Each has a Guard.
	Replicas []domain.ReplicaID
	// LacksLSNs and IsNewWitness encode a witness.State; see witnessStates.
	LacksLSNs, IsNewWitness bool
	// MayLackReplicas is true until a suspect disk has all replicas that the catalog assigned before its start.
	MayLackReplicas bool
}

// Code implements codec.Coder.
func (m *Record) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	c.CodeString(&m.ID)
	codec.CodeList(c, &m.Replicas, (*domain.ReplicaID).Code)
	c.CodeBool(&m.LacksLSNs)
	c.CodeBool(&m.IsNewWitness)
	c.CodeBool(&m.MayLackReplicas)
}

// witnessStates lists the stored form of each witness.State. Earlier releases read StateUnverified as StateVerified.
var witnessStates = map[witness.State][2]bool{
	witness.StateVerified: {false, false}, witness.StateUnverified: {false, true}, witness.StateWiped: {true, false}, witness.StateNew: {true, true},
}

func (m *Record) getWitnessState() witness.State {
	for state, flags := range witnessStates {
		if flags == [2]bool{m.LacksLSNs, m.IsNewWitness} {
			return state
		}
	}
	return witness.StateWiped
}

// State keeps the Record of the open disk. Its invariants:
//
//  1. Exactly the replicas in Record.Replicas have a Guard.
//  2. A replica enters Record.Replicas no later than the log write that creates it, or that removes the evidence against the disk.
//  3. It leaves only once it has caught up or has been deleted, or the operator has accepted Record.ID.
type State struct {
	Record
	store   *raftstore.Store
	witness *witness.Service
	// isDiskCurrent is true if the BootRecord proves that the disk has lost no write since the last process.
	isDiskCurrent bool
	// startID names the state of the disk at this start, for --accept-copied-disk.
	startID string
	guards  map[domain.ReplicaID]*Guard
	// catalogVersion, once known, includes every replica that was assigned before this start.
	catalogVersion *uint64
	// unwrittenCount is the number of calls of StoreRecord whose write has not finished.
	unwrittenCount int
}

// NewState returns the state of store. OpenDisk must follow each Store.OpenLog.
func NewState(store *raftstore.Store, service *witness.Service) *State {
	return &State{store: store, witness: service}
}

// suspectDisk makes all replicas suspect.
func (s *State) suspectDisk(id string, replicas []raftstore.ReplicaRecord) {
	s.Record = Record{ID: id, LacksLSNs: true, MayLackReplicas: true}
	if failpoint.IsEnabled("copy-votes-at-once") {
		replicas = nil
	}
	for _, replica := range replicas {
		s.Replicas = append(s.Replicas, replica.ID)
	}
}

// HasSuspectReplicas reports whether a replica has a Guard, or would get one at its creation.
func (s *State) HasSuspectReplicas() bool { return len(s.Replicas) > 0 || s.MayLackReplicas }

func (s *State) createGuards() {
	s.guards = map[domain.ReplicaID]*Guard{}
	for _, id := range s.Replicas {
		s.guards[id] = newGuard()
	}
}

// ClearAll removes all guards. The next StoreRecord makes that durable.
func (s *State) ClearAll() {
	s.Record = Record{}
	s.createGuards()
}

// NoteCreatedReplica must precede the log write that creates the replica.
func (s *State) NoteCreatedReplica(record raftstore.ReplicaRecord, isFounder bool) {
	if record.Shard == domain.CatalogShard {
		s.witness.NoteCatalogReplica(isFounder)
	}
	if s.MayLackReplicas && s.guards[record.ID] == nil {
		// The lost writes may include an earlier creation of this replica.
		s.SuspectReplica(record.ID)
	}
}

// SuspectReplica returns a new guard for the replica id, which has none. Accepting the ID of this start does not remove that guard.
func (s *State) SuspectReplica(id domain.ReplicaID) *Guard {
	s.ID, s.Replicas, s.guards[id] = cmp.Or(s.ID, witness.ComputeID(s.startID, "replica", id)), append(s.Replicas, id), newGuard()
	s.StoreRecord()
	return s.guards[id]
}

// RequireLogTerm makes the replica id vote only for a log that ends in term or later.
func (s *State) RequireLogTerm(id domain.ReplicaID, term uint64) {
	guard := s.guards[id]
	if guard == nil {
		guard = s.SuspectReplica(id)
		guard.phase = phaseBounded
	}
	if guard.last.Term < term {
		guard.last = wal.Position{Term: term}
	}
}

// SetCatalogVersion records that version includes every replica that was assigned before this start.
func (s *State) SetCatalogVersion(version uint64) { s.catalogVersion = &version }

// NoteReconciledState records that the disk has all replicas that the catalog assigns to it at version.
func (s *State) NoteReconciledState(version uint64) {
	if s.MayLackReplicas && s.catalogVersion != nil && version >= *s.catalogVersion {
		s.MayLackReplicas = false
		s.StoreRecord()
	}
}

// ClearReplica removes the guard of the replica id, which has caught up or has been deleted.
func (s *State) ClearReplica(id domain.ReplicaID) {
	if s.guards[id] != nil {
		delete(s.guards, id)
		s.Replicas = slices.DeleteFunc(s.Replicas, func(other domain.ReplicaID) bool { return other == id })
		s.StoreRecord()
	}
}

// OpenDisk loads the Record of the disk that record describes, adds the evidence against that disk, and opens it in the
// witness. bootRecord may be nil.
func (s *State) OpenDisk(record raftstore.DiskRecord, bootRecord witness.BootRecord) error {
	*s = State{store: s.store, witness: s.witness}
	if err := s.store.DecodeValue(recordKey, &s.Record); err != nil {
		return err
	}
	if failpoint.IsEnabled("restart-ends-suspicion") {
		s.Replicas = nil
	}
	id, err := s.store.CopyDetector.InspectMarkers(s.store.GetLog().GetValue(raftstore.MarkerKey), record.Sequence)
	if err != nil {
		return err
	}
	if s.store.GetLog().GetValue(wal.LostTailKey) != nil {
		id = witness.ComputeID(id, record)
	}
	bootID, bootSequence := "", uint64(0)
	if bootRecord != nil {
		bootID, bootSequence = bootRecord.GetBootID(), bootRecord.ReadSequence(record.Disk)
	}
	s.startID = witness.ComputeID(record, bootID, bootSequence)
	if id == "" && record.Sequence < bootSequence {
		id = s.startID
	}
	// The last process may have ended between a log write and its record. A lower record has missed a process.
	// Before format 5, a release that writes no record may have run since.
	s.isDiskCurrent = id == "" && bootSequence != 0 && record.Sequence <= bootSequence+1 && s.witness.HasRunInFormat5()
	if id != "" {
		s.suspectDisk(id, s.store.ListReplicas())
	} else if s.store.GetLog().GetValue(recordKey) == nil && len(s.store.ListReplicas()) == 0 {
		s.LacksLSNs = true // The disk may have been wiped.
	}
	s.createGuards()
	disk := witness.Disk{
		ID: record.Disk, Sequence: record.Sequence, State: s.getWitnessState(),
		IsCurrent: s.isDiskCurrent, IsSuspect: s.HasSuspectReplicas(), AcceptanceID: s.startID,
	}
	if disk.IsSuspect {
		disk.AcceptanceID = s.ID
	}
	if err := s.witness.OpenDisk(disk); err != nil {
		return fmt.Errorf("%w in %q: %w", raftstore.ErrUnsupportedData, s.store.Files.Directory, err)
	}
	return nil
}

// StoreRecord adds the Record to the next log write.
func (s *State) StoreRecord() {
	flags := witnessStates[s.witness.GetState()]
	s.LacksLSNs, s.IsNewWitness = flags[0], flags[1]
	s.store.AddValue(recordKey, codec.Append(nil, &s.Record))
	s.store.CopyDetector.Identity = s.store.CopyDetector.CurrentIdentity // It replaces an identity in the form of v0.3.0.
	if value := s.store.CopyDetector.EncodeRecord(""); value != nil {
		s.store.AddValue(raftstore.MarkerKey, value)
	}
	s.unwrittenCount++
	s.store.AddCallback(func() { s.unwrittenCount-- })
}

// FindGuard returns the guard of the replica id, or nil.
func (s *State) FindGuard(id domain.ReplicaID) *Guard { return s.guards[id] }

// IsDiskCurrent reports whether the boot record proves that the disk has lost no write since the last process.
func (s *State) IsDiskCurrent() bool { return s.isDiskCurrent }

// IsDurable reports whether the log write of each StoreRecord has finished.
func (s *State) IsDurable() bool { return s.unwrittenCount == 0 }
