package raftgroup

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// raftStorage presents one replica's part of the shared log as a raft.Storage.
type raftStorage struct{ group *Group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.group.hardState, s.group.applied.BuildSnapshot().Metadata.ConfState, nil
}

// Entries returns none for a follower whose node has a full catchUpWindow. Raft then sends an empty append.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	g, limits := s.group, &s.group.loop.Tuning.Replication
	recipient := s.findRecipient(low)
	if recipient == 0 {
		return s.readEntries(low, high, min(maxBytes, uint64(limits.BatchBytes)))
	}
	if low > g.truncator.retained.GetBaseIndex() {
		if maxBytes = uint64(g.set.catchUpWindows.admitBytes(recipient, g.Shard)); maxBytes == 0 {
			return nil, nil
		}
	}
	entries, err := s.readEntries(low, high, maxBytes)
	if err == nil {
		g.set.catchUpWindows.recordMessage(recipient, g.Shard, entries)
	}
	return entries, err
}

// findRecipient returns the node for which raft reads the entries from index on, or zero if it needs them itself.
// Raft does not say so, but outside of a Ready a leader reads only what it sends.
func (s raftStorage) findRecipient(index uint64) (recipient domain.NodeID) {
	g := s.group
	if g.isBuildingReady || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return 0
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replica := domain.ReplicaID(id); replica != g.ID && progress.Next == index && !progress.IsPaused() && (recipient == 0 || g.peers.isPeerActive(replica)) {
			recipient = replica.GetNode()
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
