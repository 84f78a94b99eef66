package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// The Raft library has no call to raise a replica's term or commit index, so the replica sends itself the messages
// below. Their effects are not part of the library's API; local_messages_test.go checks them.

// newTermMessage makes a replica a follower of term, without a leader or a vote.
func newTermMessage(replica, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &replica, Term: &term, Reject: new(true)}
}

// newCommitMessage commits a replica's log through entry, if it has that entry. It keeps the later entries, the
// term and the vote. The caller must then call ForgetLeader.
func newCommitMessage(replica, currentTerm uint64, entry wal.Position) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &replica, Term: &currentTerm, Index: &entry.Index, LogTerm: &entry.Term, Commit: new(entry.Index)}
}
