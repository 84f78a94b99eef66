package raftgroup

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// A group's history forks if a rollback that no witness saw lets it elect a leader without some
// committed entries. Raft assumes that this cannot happen, and never compares committed entries. A
// replica therefore does so itself, before it accepts an append or a snapshot and before it is deleted.

// checkHistory reports whether Raft may receive message.
func (g *Group) checkHistory(message *raftMessage) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgAppResp:
		if message.Reject || message.Term != g.GetTerm() {
			break
		}
		if g.isBeyondLog(message.Index) {
			return false
		}
		g.getPeer(message.From).matchedTerm = message.Term
	case raftpb.MsgApp:
		if index := g.forkDetector.findForkIndex(message, g.hardState); index != 0 {
			g.reportFork(index, g.forkDetector.findForkTerm(message, index))
		}
	}
	return !g.isForked
}

// forkDetector compares the stored log of one replica with the appends of a leader. It changes nothing.
type forkDetector struct {
	id      domain.ReplicaID
	log     *wal.Log
	applied *appliedState
}

// findForkIndex returns an index at which the append of a current leader differs from a committed
// entry, or zero. It uses the durable commit index, since the log may lack newer entries.
func (f forkDetector) findForkIndex(message *raftMessage, current *raftpb.HardState) uint64 {
	switch {
	case message.Term < current.GetTerm():
		return 0
	case message.LogChecksum != 0 && f.hasOtherData(message.Index, message.LogTerm, message.LogChecksum):
		return message.Index
	case message.Index > current.GetCommit():
		return 0
	}
	log := f.log
	commitIndex := max(f.applied.Index, log.GetHardState(f.id).GetCommit())
	hasOtherTerm := func(index, term uint64) bool {
		ownTerm, err := log.GetTerm(f.id, index)
		if err == nil {
			return ownTerm != term
		}
		base, _ := log.GetBounds(f.id)
		return index < base.Index && term > base.Term
	}
	if message.Index <= commitIndex && hasOtherTerm(message.Index, message.LogTerm) {
		return message.Index
	}
	for _, entry := range message.Entries {
		if entry.Index > commitIndex {
			break
		}
		if hasOtherTerm(entry.Index, entry.Term) || f.hasOtherData(entry.Index, entry.Term, computeEntryChecksum(entry.Data)) {
			return entry.Index
		}
	}
	return 0
}

// findForkTerm takes the result of findForkIndex, and returns a term above all entries that both histories
// share. The term of message may be too high: its leader may need this replica to commit anything.
func (f forkDetector) findForkTerm(message *raftMessage, index uint64) uint64 {
	term := message.LogTerm
	for _, entry := range message.Entries {
		if entry.Index == index {
			term = entry.Term
		}
	}
	if ownTerm, _ := f.log.GetTerm(f.id, index); ownTerm > term {
		return term + 1
	}
	return term
}

// isBeyondLog reports whether this leader lacks an index that a follower has acknowledged, which Raft
// would trust. The follower finds the fork in a later append.
func (g *Group) isBeyondLog(index uint64) bool {
	if g.isLeader {
		return index > g.lastIndex
	}
	// Until isLeader is true, only the first entry of the term can be missing from the stored log.
	_, storedIndex := g.host.log.GetBounds(g.ID)
	return index > storedIndex+1
}

// readEntryChecksum returns zero unless the stored log has an entry of term at index.
func (f forkDetector) readEntryChecksum(index, term uint64) uint32 {
	entries, err := f.log.GetEntries(f.id, index, index+1, 0)
	if err != nil || entries[0].GetTerm() != term {
		return 0
	}
	return computeEntryChecksum(entries[0].Data)
}

func (f forkDetector) hasOtherData(index, term uint64, checksum uint32) bool {
	own := f.readEntryChecksum(index, term)
	return own != 0 && own != checksum
}

// checkStagedHistory reports whether the staged snapshot may replace the replica's state.
func (g *Group) checkStagedHistory(task *eventloop.Task) bool {
	for g.applied.Index < g.hardState.GetCommit() {
		task.Sleep(time.Millisecond)
	}
	point, isRead := g.readHistoryPoint(task)
	staged, isForked := g.staged, false
	isRead = isRead && g.host.databases.awaitDatabase(task, staged, func() (err error) {
		isForked, err = point.isContradictedBy(staged.db)
		return err
	})
	if isRead && isForked {
		g.reportFork(point.Index, staged.flushed.Term)
	}
	return isRead && !isForked
}

// prepareCommitRecord returns the background work that must precede the application of entries. The stored
// commit index trails by one log write, and the fork check needs every entry that a leader has acknowledged.
func (g *Group) prepareCommitRecord(entries []*raftpb.Entry) func() error {
	if !g.isLeader {
		return func() error { return nil }
	}
	log, id, last := g.host.log, g.ID, entries[len(entries)-1]
	return func() error {
		if err := log.RecordCommit(id, wal.Position{Index: last.GetIndex(), Term: last.GetTerm()}); err != nil {
			return errors.New("record the commit index in the log: " + err.Error()) // Unwrapped, since it is no damage of the database.
		}
		return nil
	}
}

// storeCommitIndex lets a replica that has become idle know after a power loss that its last entries are committed.
func (g *Group) storeCommitIndex() {
	if !g.isStopped && g.unwrittenCount == 0 && g.hardState.GetCommit() > g.host.log.GetHardState(g.ID).GetCommit() {
		g.host.writer.addUpdate(wal.Update{Replica: g.ID, HardState: g.hardState})
	}
}

// reportFork makes the replica ignore its peers until the lifecycle has moved it aside.
func (g *Group) reportFork(index, forkTerm uint64) {
	g.loop.Logger.Error("replica has committed entries that its group lacks", "shard", g.Shard, "index", index, "commit_index", g.hardState.GetCommit())
	g.isForked, g.forkTerm = true, forkTerm
	g.host.wakeLifecycle()
}
