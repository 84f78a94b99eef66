package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// membership is a leader's view of its group. It orders the changes of a reconfiguration so that
// these invariants hold:
//
//  1. No node has two votes. This does not depend on IsActive, which may be out of date.
//  2. A voter leaves only once a successor has caught up, since its disk may yet come back.
//  3. A successor on another node takes over the vote in one joint change. With its promotion first,
//     the loss of both would stop an intact majority. With the removal first, two of three voters
//     would remain, and one lost disk would stop them.
//  4. Unless all voters are active, no added vote makes the quorum depend on it.
//  5. No removal leaves the group without an active quorum.
type membership []wire.ReplicaStatus

// membershipChange adds the learner id, promotes it or removes id. The zero value changes nothing.
type membershipChange struct {
	kind raftpb.ConfChangeType
	id   domain.ReplicaID
	// predecessor is the voter whose vote a promotion takes over, or zero.
	predecessor domain.ReplicaID
}

// planChange returns the next change toward the voters requested, if there is one and it is safe.
func (m membership) planChange(requested []domain.ReplicaID, leader domain.ReplicaID) membershipChange {
	isRequested := func(member wire.ReplicaStatus) bool { return slices.Contains(requested, member.ID) }
	voters, learners := m.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsVoter })
	_, leaving := voters.partitionMembers(isRequested)
	joining, abandoned := learners.partitionMembers(isRequested)

	if removable, _ := leaving.partitionMembers(voters.keepsActiveQuorumWithout); len(voters) > len(requested) && len(removable) > 0 {
		return membershipChange{kind: raftpb.ConfChangeRemoveNode, id: removable.selectFirstToLeave(leader)}
	}
	for _, id := range requested {
		if !slices.ContainsFunc(m, func(member wire.ReplicaStatus) bool { return member.ID == id }) {
			return membershipChange{kind: raftpb.ConfChangeAddLearnerNode, id: id}
		}
	}
	if len(abandoned) > 0 {
		return membershipChange{kind: raftpb.ConfChangeRemoveNode, id: abandoned[0].ID}
	}
	for _, learner := range joining {
		colocated, _ := voters.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID.GetNode() == learner.ID.GetNode() })
		switch {
		case !learner.IsCaughtUp:
		case failpoint.IsEnabled("promotion-before-removal"):
			return membershipChange{kind: raftpb.ConfChangeAddNode, id: learner.ID}
		case len(colocated) > 0:
			// Only one vote is missing at a time.
			if len(voters) >= len(requested) && voters.keepsActiveQuorumWithout(colocated[0]) {
				return membershipChange{kind: raftpb.ConfChangeRemoveNode, id: colocated[0].ID}
			}
		case len(voters) < len(requested) && voters.countActiveMembers() >= min(len(voters), getMajority(len(voters)+1)):
			return membershipChange{kind: raftpb.ConfChangeAddNode, id: learner.ID}
		case len(leaving) > 0:
			return membershipChange{kind: raftpb.ConfChangeAddNode, id: learner.ID, predecessor: leaving.selectFirstToLeave(leader)}
		}
	}
	return membershipChange{}
}

func (m membership) keepsActiveQuorumWithout(leaving wire.ReplicaStatus) bool {
	remaining, _ := m.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID != leaving.ID })
	return remaining.countActiveMembers() >= getMajority(len(remaining))
}

// selectFirstToLeave prefers an inactive member, and any other to the leader.
func (m membership) selectFirstToLeave(leader domain.ReplicaID) (selected domain.ReplicaID) {
	for _, member := range m {
		if selected == 0 || selected == leader || !member.IsActive {
			selected = member.ID
		}
	}
	return selected
}

// hasExactVoters reports whether the group consists of the voters requested, without a learner.
func (m membership) hasExactVoters(requested []domain.ReplicaID) bool {
	return len(m) == len(requested) &&
		!slices.ContainsFunc(m, func(member wire.ReplicaStatus) bool { return !member.IsVoter || !slices.Contains(requested, member.ID) })
}

func (m membership) partitionMembers(isSelected func(wire.ReplicaStatus) bool) (selected, others membership) {
	for _, member := range m {
		if isSelected(member) {
			selected = append(selected, member)
		} else {
			others = append(others, member)
		}
	}
	return selected, others
}

func (m membership) countActiveMembers() int {
	active, _ := m.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsActive })
	return len(active)
}

func getMajority(count int) int { return count/2 + 1 }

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
