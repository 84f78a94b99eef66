// Package membership orders the configuration changes that take a Raft group to a requested set of voters. It has no
// state and does no I/O.
package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Members is a leader's view of its group. It orders the changes of a reconfiguration so that
// these invariants hold:
//
//  1. No node has two votes. This does not depend on IsActive, which may be out of date.
//  2. A voter leaves only once a successor has caught up, since its disk may yet come back.
//  3. A successor on another node takes over the vote in one joint change. With its promotion first,
//     the loss of both would stop an intact majority. With the removal first, two of three voters
//     would remain, and one lost disk would stop them.
//  4. Unless all voters are active, no added vote makes the quorum depend on it.
//  5. No removal leaves the group without an active quorum.
type Members []wire.ReplicaStatus

// Change adds the learner ID, promotes it or removes ID. The zero value changes nothing.
type Change struct {
	Kind raftpb.ConfChangeType
	ID   domain.ReplicaID
	// Predecessor is the voter whose vote a promotion takes over, or zero.
	Predecessor domain.ReplicaID
}

// PlanChange returns the next change toward the voters requested, if there is one and it is safe.
func (m Members) PlanChange(requested []domain.ReplicaID, leader domain.ReplicaID) Change {
	isRequested := func(member wire.ReplicaStatus) bool { return slices.Contains(requested, member.ID) }
	voters, learners := m.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsVoter })
	_, leaving := voters.partitionMembers(isRequested)
	joining, abandoned := learners.partitionMembers(isRequested)

	if removable, _ := leaving.partitionMembers(voters.keepsActiveQuorumWithout); len(voters) > len(requested) && len(removable) > 0 {
		return Change{Kind: raftpb.ConfChangeRemoveNode, ID: removable.selectFirstToLeave(leader)}
	}
	for _, id := range requested {
		if !slices.ContainsFunc(m, func(member wire.ReplicaStatus) bool { return member.ID == id }) {
			return Change{Kind: raftpb.ConfChangeAddLearnerNode, ID: id}
		}
	}
	if len(abandoned) > 0 {
		return Change{Kind: raftpb.ConfChangeRemoveNode, ID: abandoned[0].ID}
	}
	for _, learner := range joining {
		colocated, _ := voters.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID.GetNode() == learner.ID.GetNode() })
		switch {
		case !learner.IsCaughtUp:
		case failpoint.IsEnabled("promotion-before-removal"):
			return Change{Kind: raftpb.ConfChangeAddNode, ID: learner.ID}
		case len(colocated) > 0:
			// Only one vote is missing at a time.
			if len(voters) >= len(requested) && voters.keepsActiveQuorumWithout(colocated[0]) {
				return Change{Kind: raftpb.ConfChangeRemoveNode, ID: colocated[0].ID}
			}
		case len(voters) < len(requested) && voters.countActiveMembers() >= min(len(voters), getMajority(len(voters)+1)):
			return Change{Kind: raftpb.ConfChangeAddNode, ID: learner.ID}
		case len(leaving) > 0:
			return Change{Kind: raftpb.ConfChangeAddNode, ID: learner.ID, Predecessor: leaving.selectFirstToLeave(leader)}
		}
	}
	return Change{}
}

func (m Members) keepsActiveQuorumWithout(leaving wire.ReplicaStatus) bool {
	remaining, _ := m.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID != leaving.ID })
	return remaining.countActiveMembers() >= getMajority(len(remaining))
}

// selectFirstToLeave prefers an inactive member, and any other to the leader.
func (m Members) selectFirstToLeave(leader domain.ReplicaID) (selected domain.ReplicaID) {
	for _, member := range m {
		if selected == 0 || selected == leader || !member.IsActive {
			selected = member.ID
		}
	}
	return selected
}

// HasExactVoters reports whether the group consists of the voters requested, without a learner.
func (m Members) HasExactVoters(requested []domain.ReplicaID) bool {
	return len(m) == len(requested) &&
		!slices.ContainsFunc(m, func(member wire.ReplicaStatus) bool { return !member.IsVoter || !slices.Contains(requested, member.ID) })
}

func (m Members) partitionMembers(isSelected func(wire.ReplicaStatus) bool) (selected, others Members) {
	for _, member := range m {
		if isSelected(member) {
			selected = append(selected, member)
		} else {
			others = append(others, member)
		}
	}
	return selected, others
}

func (m Members) countActiveMembers() int {
	active, _ := m.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsActive })
	return len(active)
}

func getMajority(count int) int { return count/2 + 1 }

// EncodeChange returns the proposal of c. With a predecessor, it enters a joint configuration.
func (c Change) EncodeChange(context []byte) raftpb.ConfChangeI {
	change := &raftpb.ConfChange{Type: c.Kind.Enum(), NodeId: new(uint64(c.ID)), Context: context}
	if c.Predecessor == 0 {
		return change
	}
	joint := change.AsV2()
	joint.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	joint.Changes = append(joint.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(c.Predecessor))})
	return joint
}
