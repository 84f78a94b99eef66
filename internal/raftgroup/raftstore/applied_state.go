package raftstore

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// AppliedState is stored atomically with the effects of each entry. Pebble's own log is disabled,
// so after a crash the database is at some earlier entry and the Raft log supplies the rest.
type AppliedState struct {
	Index    uint64
	Term     uint64
	Voters   []domain.ReplicaID
	Learners []domain.ReplicaID
	// ConfigurationVersion is the catalog version that requested the last membership change.
	ConfigurationVersion uint64
	// Predecessor and Successor are zero except in a joint configuration. Both are then in Voters,
	// and a quorum needs a majority without the one and a majority without the other.
	Predecessor, Successor domain.ReplicaID
	// lacksTermChecksum is true while the database has no checksum record of Term. It is not encoded.
	lacksTermChecksum bool
}

// Code implements codec.Coder.
func (m *AppliedState) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Term)
	codec.CodeList(c, &m.Voters, (*domain.ReplicaID).Code)
	codec.CodeList(c, &m.Learners, (*domain.ReplicaID).Code)
	codec.CodeInt(c, &m.ConfigurationVersion)
	if c.RequireVersion(codec.Version3, m.Predecessor != 0) {
		codec.CodeInt(c, &m.Predecessor)
		codec.CodeInt(c, &m.Successor)
	}
}

// ListMembers returns the voters and the learners.
func (m *AppliedState) ListMembers() []domain.ReplicaID { return slices.Concat(m.Voters, m.Learners) }

// BuildSnapshot returns the Raft snapshot that describes this state.
func (m *AppliedState) BuildSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(m.Index), Term: new(m.Term), ConfState: m.buildConfiguration()}}
}

// decodeChange returns nil for an entry that is no membership change.
func decodeChange(entry *raftpb.Entry) (raftpb.ConfChangeI, error) {
	switch entry.GetType() {
	case raftpb.EntryConfChange:
		change := &raftpb.ConfChange{}
		return change, proto.Unmarshal(entry.Data, change)
	case raftpb.EntryConfChangeV2:
		change := &raftpb.ConfChangeV2{}
		return change, proto.Unmarshal(entry.Data, change)
	}
	return nil, nil
}

// applyChange applies change, a result of membership.Change.EncodeChange, or the empty change that leaves a joint configuration.
func (m *AppliedState) applyChange(change *raftpb.ConfChangeV2) {
	m.ConfigurationVersion, _ = binary.Uvarint(change.Context)
	if change.LeaveJoint() {
		m.changeMember(raftpb.ConfChangeRemoveNode, m.Predecessor)
		m.Predecessor, m.Successor = 0, 0
		return
	}
	id := domain.ReplicaID(change.Changes[0].GetNodeId())
	m.changeMember(change.Changes[0].GetType(), id)
	if _, isJoint := change.EnterJoint(); isJoint {
		m.Predecessor, m.Successor = domain.ReplicaID(change.Changes[1].GetNodeId()), id
	}
}

// changeMember replaces the member slices, because earlier states share them.
func (m *AppliedState) changeMember(kind raftpb.ConfChangeType, id domain.ReplicaID) {
	isChanged := func(member domain.ReplicaID) bool { return member == id }
	m.Voters = slices.DeleteFunc(slices.Clone(m.Voters), isChanged)
	m.Learners = slices.DeleteFunc(slices.Clone(m.Learners), isChanged)
	switch kind {
	case raftpb.ConfChangeAddNode:
		m.Voters = append(m.Voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		m.Learners = append(m.Learners, id)
	}
}

func (m *AppliedState) buildConfiguration() *raftpb.ConfState {
	convertIDs := func(ids []domain.ReplicaID, excluded domain.ReplicaID) (converted []uint64) {
		for _, id := range ids {
			if id != excluded {
				converted = append(converted, uint64(id))
			}
		}
		return converted
	}
	configuration := &raftpb.ConfState{Voters: convertIDs(m.Voters, m.Predecessor), Learners: convertIDs(m.Learners, 0)}
	if m.Successor != 0 {
		configuration.VotersOutgoing = convertIDs(m.Voters, m.Successor)
	}
	return configuration
}

// hasMajorityWithout reports whether isCounted holds for a majority of the voters other than excluded.
func (m *AppliedState) hasMajorityWithout(excluded domain.ReplicaID, isCounted func(domain.ReplicaID) bool) bool {
	count, voterCount := 0, 0
	for _, id := range m.Voters {
		if id == excluded {
			continue
		}
		voterCount++
		if isCounted(id) {
			count++
		}
	}
	return 2*count > voterCount
}

// HasQuorum reports whether isCounted holds for a majority of the voters, on both sides of a joint configuration.
func (m *AppliedState) HasQuorum(isCounted func(domain.ReplicaID) bool) bool {
	return m.hasMajorityWithout(m.Predecessor, isCounted) && (m.Successor == 0 || m.hasMajorityWithout(m.Successor, isCounted))
}
