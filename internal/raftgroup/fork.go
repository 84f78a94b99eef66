package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// forkDetector compares the history of one replica with that of its group.
//
// A group's history forks if a rollback that no witness saw lets it elect a leader without some
// committed entries. Raft assumes that this cannot happen, and never compares committed entries. A
// replica therefore does so itself, before it accepts an append or a snapshot and before it is deleted.
type forkDetector struct {
	loop          *eventloop.Loop
	core          *raftCore
	peers         *peerSet
	log           *wal.Log
	store         *raftstore.Store
	wakeLifecycle func()

	// isForked marks a replica with committed entries that its group lacks. It accepts no message.
	isForked bool
	// forkTerm is a term of the group's history after the fork, or zero if none is known.
	forkTerm uint64
}

// checkHistory reports whether Raft may receive message.
func (f *forkDetector) checkHistory(message *raftMessage) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgAppResp:
		if message.Reject || message.Term != f.core.GetTerm() {
			break
		}
		if f.isBeyondLog(message.Index) {
			return false
		}
		f.peers.getPeer(message.From).matchedTerm = message.Term
	case raftpb.MsgApp:
		if index := f.findForkIndex(message, f.core.hardState); index != 0 {
			f.reportFork(index, f.findForkTerm(message, index))
		}
	}
	return !f.isForked
}

// findForkIndex returns an index at which the append of a current leader differs from a committed entry, or from any
// stored entry of the same term, or zero. It uses the durable commit index, since the log may lack newer entries.
func (f *forkDetector) findForkIndex(message *raftMessage, current *raftpb.HardState) uint64 {
	_, storedIndex := f.log.GetBounds(f.core.ID)
	switch {
	case message.Term < current.GetTerm():
		return 0
	case message.LogChecksum != 0 && f.hasOtherData(message.Index, message.LogTerm, message.LogChecksum):
		return message.Index
	case message.Index > current.GetCommit() && message.Index >= storedIndex:
		return 0
	}
	log := f.log
	commitIndex := max(f.core.applied.Index, log.GetHardState(f.core.ID).GetCommit())
	hasOtherTerm := func(index, term uint64) bool {
		ownTerm, err := log.GetTerm(f.core.ID, index)
		if err == nil {
			return ownTerm != term
		}
		base, _ := log.GetBounds(f.core.ID)
		return index < base.Index && term > base.Term
	}
	if message.Index <= commitIndex && hasOtherTerm(message.Index, message.LogTerm) {
		return message.Index
	}
	for _, entry := range message.Entries {
		if entry.Index > max(commitIndex, storedIndex) {
			break
		}
		if entry.Index <= commitIndex && hasOtherTerm(entry.Index, entry.Term) || f.hasOtherData(entry.Index, entry.Term, raftstore.ComputeEntryChecksum(entry.Data)) {
			return entry.Index
		}
	}
	return 0
}

// findForkTerm returns, for the index that findForkIndex has found, a term above all entries that both histories
// share. The term of message may be too high: its leader may need this replica to commit anything.
func (f *forkDetector) findForkTerm(message *raftMessage, index uint64) uint64 {
	term := message.LogTerm
	for _, entry := range message.Entries {
		if entry.Index == index {
			term = entry.Term
		}
	}
	if ownTerm, _ := f.log.GetTerm(f.core.ID, index); ownTerm > term {
		return term + 1
	}
	return term
}

// isBeyondLog reports whether this leader lacks an index that a follower has acknowledged, which Raft
// would trust. The follower finds the fork in a later append.
func (f *forkDetector) isBeyondLog(index uint64) bool {
	if f.core.isLeader {
		return index > f.core.lastIndex
	}
	// Until isLeader is true, only the first entry of the term can be missing from the stored log.
	_, storedIndex := f.log.GetBounds(f.core.ID)
	return index > storedIndex+1
}

// readEntryChecksum returns zero unless the stored log has an entry of term at index.
func (f *forkDetector) readEntryChecksum(index, term uint64) uint32 {
	entries, err := f.log.GetEntries(f.core.ID, index, index+1, 0)
	if err != nil || entries[0].GetTerm() != term {
		return 0
	}
	return raftstore.ComputeEntryChecksum(entries[0].Data)
}

func (f *forkDetector) hasOtherData(index, term uint64, checksum uint32) bool {
	own := f.readEntryChecksum(index, term)
	return own != 0 && own != checksum
}

// checkStagedHistory reports whether the staged snapshot may replace the replica's state.
func (f *forkDetector) checkStagedHistory(task *eventloop.Task, staged *raftstore.Database) bool {
	task.WaitUntil(time.Millisecond, func() bool { return f.core.applied.Index >= f.core.hardState.GetCommit() })
	point, isRead := f.readHistoryPoint(task)
	isForked := false
	isRead = isRead && f.store.AwaitDatabase(task, staged, func() (err error) {
		isForked, err = point.IsContradictedBy(staged.DB)
		return err
	})
	if isRead && isForked {
		f.reportFork(point.Index, staged.Flushed.Term)
	}
	return isRead && !isForked
}

// reportFork makes the replica ignore its peers until the lifecycle has moved it aside.
func (f *forkDetector) reportFork(index, forkTerm uint64) {
	f.loop.Logger.Error("replica has committed entries that its group lacks", "shard", f.core.Shard, "index", index, "commit_index", f.core.hardState.GetCommit())
	f.isForked, f.forkTerm = true, forkTerm
	f.wakeLifecycle()
}

// readHistoryPoint returns the replica's last applied entry. ok is false if the replica has stopped.
func (f *forkDetector) readHistoryPoint(task *eventloop.Task) (point raftstore.HistoryPoint, ok bool) {
	d, point := f.core.database, raftstore.HistoryPoint{Index: f.core.applied.Index, Term: f.core.applied.Term}
	ok = f.store.AwaitDatabase(task, d, func() (err error) {
		point.TermChecksum, err = engine.ReadValue(d.DB, raftstore.EncodeTermChecksumKey(point.Term))
		return err
	})
	return point, ok
}

// applyRemainingEntries puts the whole log of a stopped replica into its database, and flushes that.
// The stored commit index trails, so the last entries may have been acknowledged too.
func (g *Group) applyRemainingEntries() error {
	if _, err := g.store.ApplyLog(g.ID, g.database.DB, g.machine, g.applied); err != nil {
		return err
	}
	return g.database.DB.Flush()
}

// ForkedReplica describes a replica that CloseIfForked has closed.
type ForkedReplica struct {
	Record raftstore.ReplicaRecord
	// Applied is the last entry that the replica knew to be committed.
	Applied wal.Position
	// ForkTerm is a term of the group's history after the fork, or zero if none is known.
	ForkTerm uint64
}

// CloseIfForked stops a forked replica, applies its whole log and closes its database. It returns nil for any other replica.
func (g *Group) CloseIfForked(task *eventloop.Task) *ForkedReplica {
	task.WaitUntil(time.Millisecond, func() bool {
		return !g.forkDetector.isForked || g.isStopped || !g.applier.isApplying && g.appender.unwrittenCount == 0
	})
	if !g.forkDetector.isForked || g.isStopped {
		return nil
	}
	g.stop()
	// Only damage lets the node continue after a failure, and that database is kept as it is.
	g.store.AwaitDatabase(task, g.database, g.applyRemainingEntries)
	g.set.StopReplica(g.Shard, raftstore.Retention{})
	g.store.WaitForRetiredDatabases(task, g.ID)
	return &ForkedReplica{g.database.Record, wal.Position{Index: g.applied.Index, Term: g.applied.Term}, g.forkDetector.forkTerm}
}

// ReadHistoryPoint returns the replica's last applied entry. ok is false if the replica has stopped.
func (g *Group) ReadHistoryPoint(task *eventloop.Task) (point raftstore.HistoryPoint, ok bool) {
	return g.forkDetector.readHistoryPoint(task)
}
