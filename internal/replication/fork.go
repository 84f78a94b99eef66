package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wal"
)

// A group's history forks if a rollback that no witness saw lets it elect a leader without some
// committed entries. Raft assumes that this cannot happen, and never compares committed entries. A
// replica therefore does so itself, before it accepts an append or a snapshot and before it is deleted.

// encodeTermKey returns the key of the first index of term. That record outlives the log.
func encodeTermKey(term uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(termKeyPrefix), term)
}

// contradictsPosition reports whether db has applied an entry of a later term at or below position.
func contradictsPosition(db pebble.Reader, position wal.Position) (isContradicted bool, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeTermKey(position.Term + 1), UpperBound: []byte(termKeyPrefix + "\xff")})
	if err != nil {
		return false, err
	}
	if iterator.First() {
		firstIndex, _ := binary.Uvarint(iterator.Value())
		isContradicted = firstIndex <= position.Index
	}
	return isContradicted, errors.Join(iterator.Error(), iterator.Close())
}

func (m *appliedState) getPosition() wal.Position { return wal.Position{Index: m.Index, Term: m.Term} }

// checkHistory reports whether Raft may receive message.
func (g *Group) checkHistory(message *raftMessage) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgAppResp:
		return !g.isBeyondLog(message)
	case raftpb.MsgApp:
		if index := g.findForkIndex(message); index != 0 {
			g.reportFork(index)
		}
	}
	return !g.isForked
}

// findForkIndex returns an index at which the append of a current leader differs from a committed
// entry, or zero. It uses the durable commit index, since the log may lack newer entries.
func (g *Group) findForkIndex(message *raftMessage) uint64 {
	if message.Term < g.GetTerm() || message.Index > g.hardState.GetCommit() {
		return 0
	}
	log := g.host.log
	commitIndex := max(g.applied.Index, log.GetHardState(g.ID).GetCommit())
	hasOtherTerm := func(index, term uint64) bool {
		ownTerm, err := log.GetTerm(g.ID, index)
		if err == nil {
			return ownTerm != term
		}
		base, _ := log.GetBounds(g.ID)
		return index < base.Index && term > base.Term
	}
	if message.Index <= commitIndex && hasOtherTerm(message.Index, message.LogTerm) {
		return message.Index
	}
	for _, entry := range message.Entries {
		if entry.Index > commitIndex {
			break
		}
		// A rolled-back voter can also elect a second leader of one term.
		own, _ := log.GetEntries(g.ID, entry.Index, entry.Index+1, 0)
		if hasOtherTerm(entry.Index, entry.Term) || (len(own) > 0 && !bytes.Equal(own[0].Data, entry.Data)) {
			return entry.Index
		}
	}
	return 0
}

// isBeyondLog reports whether a follower acknowledges an entry that this leader does not have, which
// Raft would trust. The follower finds the fork in a later append.
func (g *Group) isBeyondLog(response *raftMessage) bool {
	if response.Reject || response.Term != g.GetTerm() || response.Index <= g.lastIndex {
		return false
	}
	// Until isLeader is true, only the first entry of the term can be missing from the stored log.
	_, storedIndex := g.host.log.GetBounds(g.ID)
	return g.isLeader || response.Index > storedIndex+1
}

// checkStagedHistory reports whether the staged snapshot may replace the replica's state.
func (g *Group) checkStagedHistory(task *eventloop.Task) bool {
	for g.applied.Index < g.hardState.GetCommit() {
		task.Sleep(time.Millisecond)
	}
	staged, position, isForked := g.staged, g.applied.getPosition(), false
	isRead := g.host.awaitDatabase(task, staged, func() (err error) {
		isForked, err = contradictsPosition(staged.db, position)
		return err
	})
	if isRead && isForked {
		g.reportFork(position.Index)
	}
	return isRead && !isForked
}

// storeCommitIndex lets a replica that has become idle know after a crash that its last entries are committed.
func (g *Group) storeCommitIndex() {
	if !g.isStopped && g.unwrittenCount == 0 && g.hardState.GetCommit() > g.host.log.GetHardState(g.ID).GetCommit() {
		g.host.writer.addUpdate(wal.Update{Replica: g.ID, HardState: g.hardState})
	}
}

// reportFork makes the replica ignore its peers until the lifecycle has moved it aside.
func (g *Group) reportFork(index uint64) {
	g.loop.Logger.Error("replica has committed entries that its group lacks", "shard", g.Shard, "index", index, "commit_index", g.hardState.GetCommit())
	g.isForked = true
	g.host.wakeLifecycle()
}
