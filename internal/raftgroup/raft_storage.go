package raftgroup

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// raftStorage presents one replica's part of the shared log as a raft.Storage.
type raftStorage struct{ group *Group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.group.hardState, s.group.applied.buildSnapshot().Metadata.ConfState, nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.group.host.log.GetEntries(s.group.ID, low, high, maxBytes)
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
	// because processReady discards the Ready of a damaged replica.
	s.group.database.recordDamage(err)
	term, err := s.Term(low)
	return []*raftpb.Entry{{Index: new(low), Term: new(term)}}, err
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	return s.group.host.log.GetTerm(s.group.ID, index)
}

func (s raftStorage) LastIndex() (uint64, error) {
	_, lastIndex := s.group.host.log.GetBounds(s.group.ID)
	return lastIndex, nil
}

func (s raftStorage) FirstIndex() (uint64, error) {
	base, _ := s.group.host.log.GetBounds(s.group.ID)
	return base.Index + 1, nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.group.applied.buildSnapshot(), nil
}
