package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// membership is a leader's view of its group. It orders the single changes of a reconfiguration so
// that these invariants hold:
//
//  1. No node has two votes. This does not depend on IsActive, which may be out of date.
//  2. Unless all voters are active, no promotion makes the quorum depend on the promoted replica.
//     Voters that were a majority therefore stay one if the successor of a lost replica is lost too.
//  3. No removal leaves the group without an active quorum.
//  4. A voter leaves only once a successor has caught up, since its disk may yet come back. The
//     group never falls more than one voter below the requested number.
type membership []wire.ReplicaStatus

// planChange returns the next change toward the voters requested. id is zero if there is none, or if
// none is safe yet.
func (m membership) planChange(requested []wire.ReplicaID, leader wire.ReplicaID) (kind raftpb.ConfChangeType, id wire.ReplicaID) {
	isRequested := func(member wire.ReplicaStatus) bool { return slices.Contains(requested, member.ID) }
	voters, learners := m.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsVoter })
	_, leaving := voters.partitionMembers(isRequested)
	joining, abandoned := learners.partitionMembers(isRequested)

	removable := voters.selectRemovableVoter(leaving, leader)
	if len(voters) > len(requested) && removable.ID != 0 {
		return raftpb.ConfChangeRemoveNode, removable.ID
	}
	for _, id := range requested {
		if !slices.ContainsFunc(m, func(member wire.ReplicaStatus) bool { return member.ID == id }) {
			return raftpb.ConfChangeAddLearnerNode, id
		}
	}
	if len(abandoned) > 0 {
		return raftpb.ConfChangeRemoveNode, abandoned[0].ID
	}
	for _, learner := range joining {
		colocated, _ := voters.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID.GetNode() == learner.ID.GetNode() })
		predecessor := cmp.Or(voters.selectRemovableVoter(colocated, leader), removable)
		mustLeaveFirst := predecessor.ID != 0 && (!predecessor.IsActive || slices.Contains(colocated, predecessor))
		switch {
		case !learner.IsCaughtUp:
		case mustLeaveFirst && len(voters) >= len(requested):
			return raftpb.ConfChangeRemoveNode, predecessor.ID
		case len(colocated) == 0 && voters.countActiveMembers() >= min(len(voters), getMajority(len(voters)+1)):
			return raftpb.ConfChangeAddNode, learner.ID
		}
	}
	return 0, 0
}

// selectRemovableVoter returns one of candidates without which the voters m have an active quorum,
// or the zero status. It prefers an inactive one, and any other to the leader.
func (m membership) selectRemovableVoter(candidates membership, leader wire.ReplicaID) (selected wire.ReplicaStatus) {
	for _, candidate := range candidates {
		remaining, _ := m.partitionMembers(func(voter wire.ReplicaStatus) bool { return voter.ID != candidate.ID })
		if remaining.countActiveMembers() >= getMajority(len(remaining)) && (selected.ID == 0 || selected.ID == leader || !candidate.IsActive) {
			selected = candidate
		}
	}
	return selected
}

// hasExactVoters reports whether the group consists of the voters requested, without a learner.
func (m membership) hasExactVoters(requested []wire.ReplicaID) bool {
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
