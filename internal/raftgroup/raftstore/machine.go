package raftstore

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Entry is a committed proposal.
type Entry struct {
	Index, Term uint64
	Data        []byte
	// IsUnawaited is true if this replica has no proposer that waits for the result.
	IsUnawaited bool
	// Memory bounds what the result of Apply holds besides Data.
	Memory *ResultMemory
}

// Applier is the background half of a state machine.
type Applier interface {
	// Apply runs in the background, for one entry at a time, and must commit batch.
	// Keys that start with byte 0 are reserved.
	Apply(batch *engine.Batch, entry Entry) (result any, err error)
}

// DetachedMachine is a state machine without a group. It runs in the background only.
type DetachedMachine interface {
	Applier
	// HasStoredSpans is false once the shard has passed all its keys on.
	HasStoredSpans() bool
	// AdoptSeed makes the state the first one of a group that is founded with seed.
	AdoptSeed(seed []byte) (hasDeletedKeys bool, err error)
}

// AppliedEntry carries the outcome of one entry from the background to the loop.
type AppliedEntry struct {
	Entry  *raftpb.Entry
	State  AppliedState
	Change raftpb.ConfChangeI
	Result any
}

// ApplyEntry passes input to machine, with the position and the data of entry.
func ApplyEntry(db *engine.DB, machine Applier, state AppliedState, entry *raftpb.Entry, input Entry) (outcome AppliedEntry, err error) {
	outcome = AppliedEntry{Entry: entry, State: state}
	batch := db.NewBatch()
	outcome.State.recordTerm(batch, entry)
	outcome.State.Index, outcome.State.Term = entry.GetIndex(), entry.GetTerm()
	outcome.Change, err = decodeChange(entry)
	if err != nil {
		return outcome, err
	}
	if outcome.Change != nil {
		outcome.State.applyChange(outcome.Change.AsV2())
	}
	batch.Set(appliedKey, codec.Append(nil, &outcome.State))
	if outcome.Change != nil || len(entry.Data) == 0 {
		err = batch.Commit()
	} else {
		input.Index, input.Term, input.Data = entry.GetIndex(), entry.GetTerm(), entry.Data
		outcome.Result, err = machine.Apply(batch, input)
	}
	return outcome, errors.Join(err, batch.Close())
}

// ApplyLog applies the entries of the replica id that follow state, and returns the last state.
func (s *Store) ApplyLog(id domain.ReplicaID, db *engine.DB, machine Applier, state AppliedState) (AppliedState, error) {
	for _, lastIndex := s.log.GetBounds(id); state.Index < lastIndex; {
		entries, err := s.log.GetEntries(id, state.Index+1, state.Index+2, 0)
		if err != nil {
			return state, err
		}
		outcome, err := ApplyEntry(db, machine, state, entries[0], Entry{IsUnawaited: true})
		if err != nil {
			return state, err
		}
		state = outcome.State
	}
	return state, nil
}
