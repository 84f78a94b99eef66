package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// appliedEntry carries the outcome of one entry from the background to the loop.
type appliedEntry struct {
	entry  *raftpb.Entry
	state  appliedState
	change raftpb.ConfChangeI
	result any
}

// admitBatch returns the next entries to apply, for which it has acquired byteCount from the node's budget, or
// nil. It uses loaded if that starts with the right entry.
func (g *Group) admitBatch(loaded []*raftpb.Entry) (entries []*raftpb.Entry, byteCount int) {
	if g.isApplying || g.isWaitingForBudget || g.database.isApplyPaused || g.isStopped || g.applied.Index >= g.applicableIndex {
		return nil, 0
	}
	if entries = loaded; len(entries) == 0 || entries[0].GetIndex() != g.applied.Index+1 {
		var err error
		entries, err = raftStorage{g}.readEntries(g.applied.Index+1, g.applicableIndex+1, uint64(g.loop.Tuning.Replication.BatchBytes))
		if g.host.databases.checkDatabase(g.database, err) != nil {
			return nil, 0
		}
	}
	byteCount = getDataSize(entries)
	if g.isWaitingForBudget = !g.host.applyBudget.tryAcquireBytes(byteCount, g.retryApply); g.isWaitingForBudget {
		return nil, 0
	}
	return entries, byteCount
}

// startApply takes the committed entries that the caller has in memory, if any.
func (g *Group) startApply(loaded []*raftpb.Entry) {
	entries, byteCount := g.admitBatch(loaded)
	if entries == nil {
		return
	}
	g.isApplying, g.applyTime = true, g.loop.GetTime()
	var outcomes []appliedEntry
	var view *stateView
	d, machine, state, comparedIndex := g.database, g.machine, g.applied, g.database.comparison.index
	recordCommit := g.prepareCommitRecord(entries)
	g.RunInBackground(func() error {
		if err := recordCommit(); err != nil {
			return err
		}
		for _, entry := range entries {
			outcome, err := applyEntry(d.db, machine, state, entry)
			if err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
			outcomes, state = append(outcomes, outcome), outcome.state
			if state.Index == comparedIndex {
				view = d.openView()
			}
		}
		return nil
	}, func(err error) {
		g.host.applyBudget.releaseBytes(byteCount)
		if view != nil {
			g.comparer.compareView(view, comparedIndex)
		} else if err == nil && state.Index == d.comparison.index { // The comparison began during this work.
			g.comparer.compareView(d.openView(), state.Index)
		}
		if err != nil || g.isStopped {
			return
		}
		g.applyDuration += g.loop.GetTime() - g.applyTime
		for _, outcome := range outcomes {
			g.finishEntry(outcome)
		}
		g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
		g.isApplying = false
		if g.updateLeadership(); g.onProgress != nil {
			g.onProgress()
		}
		g.startApply(nil)
	})
}

// GetApplyDuration returns the total time that the replica has spent applying entries, which is serial work.
func (g *Group) GetApplyDuration() time.Duration { return g.applyDuration }

func applyEntry(db *engine.DB, machine Applier, state appliedState, entry *raftpb.Entry) (outcome appliedEntry, err error) {
	outcome = appliedEntry{entry: entry, state: state}
	batch := db.NewBatch()
	outcome.state.recordTerm(batch, entry)
	outcome.state.Index, outcome.state.Term = entry.GetIndex(), entry.GetTerm()
	outcome.change, err = decodeChange(entry)
	if err != nil {
		return outcome, err
	}
	if outcome.change != nil {
		outcome.state.applyChange(outcome.change.AsV2())
	}
	batch.Set(appliedKey, codec.Append(nil, &outcome.state))
	if outcome.change != nil || len(entry.Data) == 0 {
		err = batch.Commit()
	} else {
		outcome.result, err = machine.Apply(batch, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data})
	}
	return outcome, errors.Join(err, batch.Close())
}

func (g *Group) finishEntry(outcome appliedEntry) {
	entry := outcome.entry
	g.applied = outcome.state
	if outcome.change != nil {
		g.raft.ApplyConfChange(outcome.change)
		// Without a durable commit index, a restart could return to a configuration whose
		// removed member no longer exists. A replay during the disk check has one already.
		if g.host.isVerified {
			g.host.writer.addUpdate(wal.Update{Replica: g.ID, HardState: g.hardState})
		}
		g.loop.Logger.Info("membership changed", "shard", g.Shard, "voters", len(g.applied.Voters), "learners", len(g.applied.Learners))
	} else if len(entry.Data) > 0 {
		g.machine.OnApplied(Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}, outcome.result)
	}
}
