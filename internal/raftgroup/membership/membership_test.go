package membership

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// membershipModel is a group whose changes take effect at once. Its first member is the leader.
type membershipModel struct {
	t          *testing.T
	members    Members
	requested  []domain.ReplicaID
	lastSerial uint32
}

func (m *membershipModel) findMemberIndex(id domain.ReplicaID) int {
	return slices.IndexFunc(m.members, func(member wire.ReplicaStatus) bool { return member.ID == id })
}

func (m *membershipModel) listVoters() Members {
	voters, _ := m.members.partitionMembers(func(member wire.ReplicaStatus) bool { return member.IsVoter })
	return voters
}

// replaceReplica requests a successor on node for requested[index].
func (m *membershipModel) replaceReplica(index int, node domain.NodeID, isOldReplicaActive bool) {
	if old := m.findMemberIndex(m.requested[index]); old >= 0 && !isOldReplicaActive {
		m.members[old].IsActive, m.members[old].IsCaughtUp = false, false
	}
	m.lastSerial++
	m.requested[index] = domain.NewReplicaID(m.lastSerial, node)
}

// applyNextChange also lets some requested learners catch up, and checks the resulting voters.
func (m *membershipModel) applyNextChange(random *rand.Rand) {
	for index, member := range m.members {
		if slices.Contains(m.requested, member.ID) && random.IntN(3) == 0 {
			m.members[index].IsActive, m.members[index].IsCaughtUp = true, true
		}
	}
	change := m.members.PlanChange(m.requested, m.members[0].ID)
	removed := change.Predecessor
	switch {
	case change.ID == 0:
	case change.Kind == raftpb.ConfChangeAddLearnerNode:
		m.members = append(m.members, wire.ReplicaStatus{ID: change.ID})
	case change.Kind == raftpb.ConfChangeAddNode:
		m.members[m.findMemberIndex(change.ID)].IsVoter = true
	default:
		removed = change.ID
	}
	m.members = slices.DeleteFunc(m.members, func(member wire.ReplicaStatus) bool { return member.ID == removed })
	hasVote := map[domain.NodeID]bool{}
	for _, voter := range m.listVoters() {
		require.False(m.t, hasVote[voter.ID.GetNode()], "a node has two votes in %+v", m.members)
		hasVote[voter.ID.GetNode()] = true
	}
	require.GreaterOrEqual(m.t, len(hasVote), len(m.requested)-1)
}

// runMembershipModels calls inject between the changes of groups of 3 and 5, and then requires each
// group to reach the requested voters. index is in a minority that excludes the leader.
func runMembershipModels(t *testing.T, inject func(m *membershipModel, random *rand.Rand, index int)) {
	for seed := range uint64(300) {
		random, voterCount := rand.New(rand.NewPCG(seed, 0)), 3+2*int(seed%2)
		m := &membershipModel{t: t, lastSerial: 10}
		for index := range voterCount {
			m.requested = append(m.requested, domain.NewReplicaID(1, domain.NodeID(index+1)))
			m.members = append(m.members, wire.ReplicaStatus{ID: m.requested[index], IsVoter: true, IsActive: true, IsCaughtUp: true})
		}
		for range 10 {
			inject(m, random, 1+random.IntN(voterCount/2))
			for range random.IntN(8) {
				m.applyNextChange(random)
			}
		}
		for range 100 {
			m.applyNextChange(random)
		}
		require.True(t, m.members.HasExactVoters(m.requested), "seed %d ended with %+v", seed, m.members)
	}
}

func TestIntactMajorityKeepsItsQuorumWhenSuccessorsAreLost(t *testing.T) {
	runMembershipModels(t, func(m *membershipModel, random *rand.Rand, index int) {
		nodes := []domain.NodeID{m.requested[index].GetNode(), domain.NodeID(m.lastSerial)}
		m.replaceReplica(index, nodes[random.IntN(2)], false)
		require.GreaterOrEqual(t, m.listVoters().countActiveMembers(), getMajority(len(m.listVoters())), "%+v", m.members)
	})
}

func TestNodeGetsNoSecondVoteWhileItsLostReplicaSeemsActive(t *testing.T) {
	runMembershipModels(t, func(m *membershipModel, _ *rand.Rand, index int) {
		m.replaceReplica(index, m.requested[index].GetNode(), true)
	})
}

func TestMoveOfAnActiveReplicaNeverReducesTheVoters(t *testing.T) {
	runMembershipModels(t, func(m *membershipModel, _ *rand.Rand, index int) {
		require.GreaterOrEqual(t, len(m.listVoters()), len(m.requested))
		m.replaceReplica(index, domain.NodeID(m.lastSerial), true)
	})
}
