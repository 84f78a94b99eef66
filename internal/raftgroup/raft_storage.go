package raftgroup

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// raftStorage presents one replica's part of the shared log as a raft.Storage.
type raftStorage struct{ group *Group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.group.hardState, s.group.applied.BuildSnapshot().Metadata.ConfState, nil
}

// Entries returns none for a follower without a sendCredit, or whose node has a full window. Raft then sends an empty append.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	g, limits := s.group, &s.group.loop.Tuning.Replication
	recipient := s.findRecipient(low)
	if recipient == 0 {
		return s.readEntries(low, high, min(maxBytes, uint64(limits.BatchBytes)))
	}
	credit := &g.peers.getPeer(recipient).sendCredit
	if low > g.truncator.retained.GetBaseIndex() {
		if credit.IsExhausted() {
			return nil, nil
		}
		admittedBytes := int64(g.set.catchUpWindows.AdmitBytes(recipient.GetNode(), g.Shard))
		if admittedBytes == 0 {
			return nil, nil
		}
		maxBytes = uint64(credit.LimitAmount(admittedBytes))
	}
	entries, err := s.readEntries(low, high, maxBytes)
	if err == nil {
		g.set.catchUpWindows.RecordMessage(recipient.GetNode(), g.Shard, entries)
		credit.AddAmount(-int64(raftstore.GetDataSize(entries)))
	}
	return entries, err
}

// findRecipient returns the member for which raft reads the entries from index on, or zero if it needs them itself.
// Raft does not say so, but outside of a Ready a leader reads only what it sends.
func (s raftStorage) findRecipient(index uint64) (recipient domain.ReplicaID) {
	g := s.group
	if g.isBuildingReady || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return 0
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replica := domain.ReplicaID(id); replica != g.ID && progress.Next == index && !progress.IsPaused() && (recipient == 0 || g.peers.isPeerActive(replica)) {
			recipient = replica
		}
	})
	return recipient
}

func (s raftStorage) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.group.truncator.retained.GetEntries(low, high, maxBytes)
	switch {
	case err == nil || errors.Is(err, raft.ErrCompacted):
		return entries, err
	case !errors.Is(err, wal.ErrCorrupt):
		s.group.loop.Halt(err)
	}
	if low <= s.group.applied.Index {
		return nil, raft.ErrCompacted // The follower that needs the entries gets a snapshot.
	}
	// Raft panics after any other error. It gets an empty entry instead, which has no effect
	// because processReady and startApply stop a damaged replica.
	s.group.database.RecordDamage(err)
	term, err := s.Term(low)
	return []*raftpb.Entry{{Index: new(low), Term: new(term)}}, err
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	return s.group.truncator.retained.GetTerm(index)
}

func (s raftStorage) LastIndex() (uint64, error) {
	_, lastIndex := s.group.store.GetLog().GetBounds(s.group.ID)
	return lastIndex, nil
}

func (s raftStorage) FirstIndex() (uint64, error) {
	return s.group.truncator.retained.GetBaseIndex() + 1, nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.group.applied.BuildSnapshot(), nil
}
