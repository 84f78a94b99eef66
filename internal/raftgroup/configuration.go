package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// encodeChange returns the proposal of c. With a predecessor, it enters a joint configuration.
func (c membershipChange) encodeChange(context []byte) raftpb.ConfChangeI {
	change := &raftpb.ConfChange{Type: c.kind.Enum(), NodeId: new(uint64(c.id)), Context: context}
	if c.predecessor == 0 {
		return change
	}
	joint := change.AsV2()
	joint.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	joint.Changes = append(joint.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(c.predecessor))})
	return joint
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

// applyChange takes a result of encodeChange, or the empty change that leaves a joint configuration.
func (m *appliedState) applyChange(change *raftpb.ConfChangeV2) {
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
func (m *appliedState) changeMember(kind raftpb.ConfChangeType, id domain.ReplicaID) {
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

func (m *appliedState) buildConfiguration() *raftpb.ConfState {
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
func (m *appliedState) hasMajorityWithout(excluded domain.ReplicaID, isCounted func(domain.ReplicaID) bool) bool {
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
	return count >= getMajority(voterCount)
}

// hasQuorum reports whether isCounted holds for a majority of the voters, on both sides of a joint configuration.
func (m *appliedState) hasQuorum(isCounted func(domain.ReplicaID) bool) bool {
	return m.hasMajorityWithout(m.Predecessor, isCounted) && (m.Successor == 0 || m.hasMajorityWithout(m.Successor, isCounted))
}
