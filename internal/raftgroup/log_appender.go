package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// logAppender writes the entries and the hard state of one replica to the node's log.
type logAppender struct {
	loop       *eventloop.Loop
	core       *raftCore
	log        *wal.Log
	store      *raftstore.Store
	outbox     *outbox
	commitGate *commitGate
	receiver   interface {
		takeStagedDatabase() *raftstore.Database
		installSnapshot(installed *raftstore.Database)
	}
	extendCampaign func(durableTerm uint64, startTime time.Duration)

	// unwrittenCount is the number of storage appends that wait for the log writer.
	unwrittenCount int
}

// scheduleAppend lets a leader's entries share the write of those that arrive from other leaders. It cannot
// commit before a follower has answered anyway.
func (a *logAppender) scheduleAppend(message *raftpb.Message, hasVoted bool) {
	if a.core.isLeader && a.core.isRaftLeader && len(a.core.applied.Voters) > 1 {
		a.store.AllowDelay(func() { a.appendToLog(message, hasVoted) })
	} else {
		a.appendToLog(message, hasVoted)
	}
}

// appendToLog writes a storage append and then releases its responses, in the order of the appends.
func (a *logAppender) appendToLog(message *raftpb.Message, hasVoted bool) {
	update := wal.Update{Replica: a.core.ID, Entries: message.Entries, HardState: a.core.hardState}
	var installed *raftstore.Database
	if message.Snapshot != nil {
		installed = a.receiver.takeStagedDatabase()
		update.Reset = &wal.Position{Index: installed.Flushed.Index, Term: installed.Flushed.Term}
		a.store.RecordReplica(installed.Record)
	}
	if hasVoted || installed != nil || len(message.Entries) > 0 {
		if failpoint.IsEnabled("vote-before-fsync") {
			for _, response := range message.Responses {
				if response.GetType() == raftpb.MsgVoteResp && response.GetTo() != uint64(a.core.ID) {
					a.outbox.transmitRaftMessage(response)
				}
			}
		}
		a.store.AddUpdate(update)
	} else if a.unwrittenCount == 0 {
		a.releaseResponses(message)
		return
	}
	a.unwrittenCount++
	if failpoint.IsEnabled("response-overtakes-earlier-write") && len(message.Entries) == 0 {
		for _, response := range message.Responses {
			if response.GetTo() != uint64(a.core.ID) {
				a.outbox.sendRaftMessage(response)
			}
		}
	}
	term, startTime := a.core.GetTerm(), a.loop.GetTime()
	a.store.AddCallback(func() {
		if a.unwrittenCount--; installed != nil {
			a.receiver.installSnapshot(installed)
		}
		if term > a.outbox.durableTerm && !a.core.isStopped {
			a.outbox.raiseDurableTerm(term)
			a.extendCampaign(term, startTime)
		}
		a.releaseResponses(message)
	})
}

func (a *logAppender) releaseResponses(message *raftpb.Message) {
	for _, response := range message.Responses {
		if a.core.isStopped {
			return
		} else if response.GetTo() == uint64(a.core.ID) {
			a.commitGate.stepMessage(response, a.store.GetDurableLSN())
		} else {
			a.outbox.sendRaftMessage(response)
		}
	}
}

// storeCommitIndex lets a replica that has become idle know after a power loss that its last entries are committed.
func (a *logAppender) storeCommitIndex() {
	if !a.core.isStopped && a.unwrittenCount == 0 && a.core.hardState.GetCommit() > a.log.GetHardState(a.core.ID).GetCommit() {
		a.store.AddUpdate(wal.Update{Replica: a.core.ID, HardState: a.core.hardState})
	}
}

// hasFinalPosition reports whether the replica's log is durable, and its committed entries are applied.
func (a *logAppender) hasFinalPosition() bool {
	return a.unwrittenCount == 0 && a.core.applied.Index >= a.core.hardState.GetCommit()
}

func (a *logAppender) getStoredPosition() wal.Position {
	_, index := a.log.GetBounds(a.core.ID)
	term, _ := a.log.GetTerm(a.core.ID, index) // zero if a concurrent write has removed that entry
	return wal.Position{Index: index, Term: term}
}
