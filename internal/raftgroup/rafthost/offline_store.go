package rafthost

import (
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// MinOfflineVersion is the format version in which an OfflineStore writes, until RaiseActiveVersion.
const MinOfflineVersion = codec.MinActiveVersion

// OfflineStore is the disk of a stopped node. Its changes take effect together, in Commit. They do not raise
// the disk's sequence number, so that number tells whether the node has run.
type OfflineStore struct {
	// host has no running loop. Its writer only collects the changes.
	host *Host
}

// OpenOfflineStore opens the store of node, and gives an empty directory its disk identity.
func OpenOfflineStore(node domain.NodeID, random *rand.Rand, options Options) (*OfflineStore, error) {
	h := assembleHost(eventloop.New(node, nil, random, slog.Default()), options)
	h.loop.RaiseActiveVersion(MinOfflineVersion)
	h.store.DisableAutomaticWrites()
	if err := h.loadStore(); err != nil {
		return nil, err
	}
	s := &OfflineStore{host: h}
	if err := h.store.InitializeDisk(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// RaiseActiveVersion lets the store write records of version.
func (s *OfflineStore) RaiseActiveVersion(version codec.Version) {
	s.host.loop.RaiseActiveVersion(version)
}

// Close discards the changes since the last Commit.
func (s *OfflineStore) Close() error { return s.host.store.GetLog().Close() }

// GetDisk returns the disk's identity and sequence number.
func (s *OfflineStore) GetDisk() (domain.DiskID, uint64) {
	return s.host.witness.GetOwnLSN().Disk, s.host.witness.GetOwnLSN().Sequence
}

// GetWitnessedSequences returns the highest sequence number that the node has seen of each other disk.
func (s *OfflineStore) GetWitnessedSequences() map[domain.DiskID]uint64 {
	return s.host.witness.GetSequences()
}

// SetLSN makes the node refuse disk exactly if it starts below sequence.
func (s *OfflineStore) SetLSN(disk domain.DiskID, sequence uint64) {
	s.host.witness.SetSequence(disk, sequence)
}

// SetRequiresFormat6 selects whether v0.5.0 refuses the disk although format 5 is active. It must be the last change
// before Commit, since later ones could use format 6.
func (s *OfflineStore) SetRequiresFormat6(isRequired bool) {
	s.RaiseActiveVersion(codec.Version6)
	s.host.witness.SetRequiresFormat6(isRequired)
}

// IsSuspectReplica reports whether the disk itself shows that the replica id may lack acknowledged entries. A new
// copy of the store is recognized only with Options.GetFileIdentity.
func (s *OfflineStore) IsSuspectReplica(id domain.ReplicaID) bool {
	return slices.Contains(s.host.rollbackState.Replicas, id)
}

// IsDiskCurrent reports whether Options.BootRecord shows that the disk has lost no write since the node last ran.
func (s *OfflineStore) IsDiskCurrent() bool { return s.host.rollbackState.IsDiskCurrent() }

// GetValue returns a committed node-level record, or nil.
func (s *OfflineStore) GetValue(key string) []byte { return s.host.GetValue(key) }

// SetValue changes a node-level record.
func (s *OfflineStore) SetValue(key string, value []byte) { s.host.store.AddValue(key, value) }

// ListRecoveries returns the recoveries that the node has learned of.
func (s *OfflineStore) ListRecoveries() ([]cluster.Recovery, error) { return s.host.readRecoveries() }

// RetainQuarantines leaves the deletion of the existing quarantines to the operator.
func (s *OfflineStore) RetainQuarantines() { s.host.quarantines.retainQuarantines() }

// VisitReplicas passes visit the state of each replica at the end of its log. machine is nil if the replica is
// damaged. hasLearner reports a learner, a joint configuration, or a change of them that the replica has not committed.
func (s *OfflineStore) VisitReplicas(visit func(shard domain.ShardID, log wire.ReplicaLog, hasLearner bool, machine raftstore.DetachedMachine)) error {
	h := s.host
	for _, record := range h.store.ListReplicas() {
		copied := &raftstore.Database{Record: record}
		copied.Record.Generation++
		var machine raftstore.DetachedMachine
		hasUncommittedChange := false
		err := h.store.CheckpointReplica(record, copied, func(applied raftstore.DetachedMachine) (err error) {
			machine = applied
			hasUncommittedChange, err = s.hasUncommittedMembershipChange(record.ID)
			return err
		})
		if err == nil {
			hasLearner := len(copied.Flushed.Learners) > 0 || copied.Flushed.Successor != 0 || hasUncommittedChange
			visit(record.Shard, h.store.DescribeLog(record.ID, copied.Flushed.Voters), hasLearner, machine)
		} else if raftstore.IsDamage(err) {
			visit(record.Shard, wire.ReplicaLog{ID: record.ID}, false, nil)
			err = nil
		}
		if err := errors.Join(err, h.options.FS.RemoveAll(h.store.Files.GetStorePath(copied.Record.GetDirectoryName()))); err != nil {
			return err
		}
	}
	return nil
}

func (s *OfflineStore) hasUncommittedMembershipChange(id domain.ReplicaID) (bool, error) {
	log := s.host.store.GetLog()
	base, lastIndex := log.GetBounds(id)
	for index := max(base.Index, log.GetHardState(id).GetCommit()) + 1; index <= lastIndex; index++ {
		if entries, err := log.GetEntries(id, index, index+1, 0); err != nil || entries[0].GetType() != raftpb.EntryNormal {
			return err == nil, err
		}
	}
	return false, nil
}

// GetCatalogVersion returns the newest catalog version that has changed the disk's replicas.
func (s *OfflineStore) GetCatalogVersion() uint64 { return s.host.store.GetCatalogVersion() }

// SetCatalogVersion makes the node ignore the replicas that older catalog versions assign to it.
func (s *OfflineStore) SetCatalogVersion(version uint64) {
	s.host.store.SetCatalogVersion(version)
	s.host.store.StoreManifest()
}

// RemoveReplica removes the replica of shard, if there is one. The next start deletes its files.
func (s *OfflineStore) RemoveReplica(shard domain.ShardID) {
	if record := s.host.store.FindReplica(shard); record != nil {
		s.host.removeReplica(*record)
	}
}

// FoundReplica creates a founding replica whose machine has adopted seed. No replica of the disk may have the ID id.
func (s *OfflineStore) FoundReplica(shard domain.ShardID, id domain.ReplicaID, founders []domain.ReplicaID, seed []byte) error {
	h := s.host
	created, err := h.store.CreateDatabase(raftstore.ReplicaRecord{Shard: shard, ID: id}, raftstore.AppliedState{Index: 1, Term: 1, Voters: founders}, nil)
	if err != nil {
		return err
	}
	machine, err := h.options.OpenDetachedMachine(shard, created.DB, nil)
	if err == nil {
		_, err = machine.AdoptSeed(seed)
	}
	h.store.RecordReplica(created.Record)
	h.store.AddUpdate(created.BuildFirstUpdate())
	return errors.Join(err, created.DB.Flush(), created.DB.Close())
}

// Commit writes all changes atomically.
func (s *OfflineStore) Commit() error {
	return s.host.store.WritePending()
}

// ReadRequiredLogs returns the committed value of SetRequiredLogs, without the effects of ForbidElections.
func (s *OfflineStore) ReadRequiredLogs() (raftgroup.RequiredLogs, error) {
	logs, err := raftgroup.ReadRequiredLogs(s.host.store)
	maps.DeleteFunc(logs, func(_ domain.ShardID, log wire.ReplicaLog) bool { return log.LastTerm == math.MaxUint64 })
	return logs, err
}

// SetRequiredLogs replaces the requirements of all shards.
func (s *OfflineStore) SetRequiredLogs(logs raftgroup.RequiredLogs) {
	raftgroup.StoreRequiredLogs(s.host.store, logs)
}
