package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// newBareReplica returns replica 1 of three, with the entries through 4 of term 2, of which 1 is committed. It has voted for replica 2 in term 3.
func newBareReplica(t *testing.T) *raft.RawNode {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(2)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}))
	for index := range uint64(3) {
		require.NoError(t, storage.Append([]*raftpb.Entry{{Index: new(index + 2), Term: new(uint64(2))}}))
	}
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(3)), Vote: new(uint64(2)), Commit: new(uint64(1))}))
	node, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, MaxSizePerMsg: 1 << 10, PreVote: true})
	require.NoError(t, err)
	return node
}

func requireLeaderlessFollower(t *testing.T, node *raft.RawNode, term, vote, commit uint64) {
	t.Helper()
	status := node.BasicStatus()
	require.Equal(t, raft.SoftState{RaftState: raft.StateFollower}, status.SoftState)
	require.Equal(t, []uint64{term, vote, commit}, []uint64{status.GetTerm(), status.GetVote(), status.GetCommit()})
	require.NoError(t, node.Campaign())
	messages := node.Ready().Messages
	require.EqualValues(t, 4, messages[len(messages)-1].GetIndex(), "the last index of the log")
}

func TestTermMessageRaisesOnlyTheTerm(t *testing.T) {
	node := newBareReplica(t)
	require.NoError(t, node.Step(newTermMessage(1, 7)))
	requireLeaderlessFollower(t, node, 7, 0, 1)
}

func TestCommitMessageCommitsOnlyAMatchingEntry(t *testing.T) {
	for entry, expectedCommit := range map[wal.Position]uint64{{Index: 3, Term: 2}: 3, {Index: 3, Term: 3}: 1, {Index: 5, Term: 2}: 1} {
		node := newBareReplica(t)
		require.NoError(t, node.Step(newCommitMessage(1, 3, entry)))
		require.NoError(t, node.ForgetLeader())
		requireLeaderlessFollower(t, node, 3, 2, expectedCommit)
	}
}
