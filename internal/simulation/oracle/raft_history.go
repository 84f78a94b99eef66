package oracle

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// RaftReplica identifies one start of a replica.
type RaftReplica struct {
	ID uint64
	// Incarnation is comparable, and differs after each restart.
	Incarnation any
}

// RaftHistory checks the safety properties of Raft for one group. It finds a violation when that occurs,
// whereas a client notices one only after further faults.
type RaftHistory struct {
	// leaders is indexed by term, and commits by log index.
	leaders map[uint64]RaftReplica
	commits map[uint64]commitRecord
	// candidates holds the recipient of each vote.
	candidates map[voteID]uint64
	entries    map[entryID]*raftpb.Entry
}

type (
	voteID  struct{ voter, term uint64 }
	entryID struct{ index, term uint64 }
	// commitRecord states that the entry of entryTerm was committed in commitTerm or earlier.
	commitRecord struct{ entryTerm, commitTerm uint64 }
)

// NewRaftHistory returns an empty history.
func NewRaftHistory() *RaftHistory {
	return &RaftHistory{
		leaders: map[uint64]RaftReplica{}, commits: map[uint64]commitRecord{},
		candidates: map[voteID]uint64{}, entries: map[entryID]*raftpb.Entry{},
	}
}

// RecordMessage adds a message that sender, which is in currentTerm, passes to a peer, to its log or to its
// state machine. It returns the first property that the message violates.
func (h *RaftHistory) RecordMessage(sender RaftReplica, currentTerm uint64, message *raftpb.Message) error {
	switch message.GetType() {
	case raftpb.MsgVote:
		return h.recordVote(voteID{sender.ID, message.GetTerm()}, sender.ID)
	case raftpb.MsgVoteResp:
		if !message.GetReject() {
			return h.recordVote(voteID{sender.ID, message.GetTerm()}, message.GetTo())
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if err := h.recordLeader(sender, message.GetTerm()); err != nil {
			return err
		}
	}
	for _, entry := range message.Entries {
		if err := h.recordEntry(entry, currentTerm, message.GetType() == raftpb.MsgStorageApply); err != nil {
			return fmt.Errorf("replica %x: %w", sender.ID, err)
		}
	}
	return nil
}

func (h *RaftHistory) recordVote(id voteID, candidate uint64) error {
	if first := loadOrStore(h.candidates, id, candidate); first != candidate {
		return fmt.Errorf("replica %x voted for %x and %x in term %d", id.voter, first, candidate, id.term)
	}
	return nil
}

func (h *RaftHistory) recordLeader(leader RaftReplica, term uint64) error {
	switch first := loadOrStore(h.leaders, term, leader); {
	case first.ID != leader.ID:
		return fmt.Errorf("replicas %x and %x both lead term %d", first.ID, leader.ID, term)
	case first != leader:
		return fmt.Errorf("replica %x leads term %d again after a restart", leader.ID, term)
	}
	return nil
}

func (h *RaftHistory) recordEntry(entry *raftpb.Entry, currentTerm uint64, isCommitted bool) error {
	index, term := entry.GetIndex(), entry.GetTerm()
	if first := loadOrStore(h.entries, entryID{index, term}, entry); first.GetType() != entry.GetType() || !bytes.Equal(first.Data, entry.Data) {
		return fmt.Errorf("index %d has two different entries of term %d", index, term)
	}
	// A leader that was deposed before the commit may still append another entry at that index.
	if commit, isKnown := h.commits[index]; isKnown && commit.entryTerm != term && (isCommitted || term >= commit.commitTerm) {
		return fmt.Errorf("an entry of term %d replaces the committed entry of term %d at index %d", term, commit.entryTerm, index)
	}
	if isCommitted {
		loadOrStore(h.commits, index, commitRecord{entryTerm: term, commitTerm: currentTerm})
	}
	return nil
}

// loadOrStore returns the first value that was stored under key.
func loadOrStore[K comparable, V any](values map[K]V, key K, value V) V {
	if first, isKnown := values[key]; isKnown {
		return first
	}
	values[key] = value
	return value
}
