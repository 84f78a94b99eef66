package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/catchup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// entryApplier applies the committed entries of one replica in the background, one batch at a time.
type entryApplier struct {
	loop   *eventloop.Loop
	core   *raftCore
	log    *wal.Log
	store  *raftstore.Store
	budget *raftstore.ApplyBudget
	group  interface {
		GetMachine() Machine
		finishEntry(raftstore.AppliedEntry)
		updateLeadership()
	}
	readEntries func(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	comparer    *integrity.Comparer

	// pausedDatabase, unless nil, receives no entries; see RunBetweenEntries.
	pausedDatabase *raftstore.Database
	// applicableIndex is the last entry that raft has passed on to be applied. The entries wait in the log.
	applicableIndex uint64
	// lastChangeIndex is the last membership change among those entries.
	lastChangeIndex uint64
	// isWaitingForBudget is true from budgetWaitTime until budget calls retryApply.
	isWaitingForBudget bool
	budgetWaitTime     time.Duration
	retryApply         func()
	isApplying         bool
	// applyTime is the start of the last batch. applyDuration sums the durations of the finished ones.
	applyTime, applyDuration time.Duration
	onProgress               func()
	// These follow from the last SetApplyPace, at which pacedCommitIndex was committed. credit counts entries.
	credit           catchup.Credit
	isSuspended      bool
	pacedCommitIndex uint64
}

const stalledApplyAge = 2 * time.Second

// cannotApply also covers a wait for the budget, which the stalled batches of other groups may hold.
func (a *entryApplier) cannotApply() bool {
	return a.isStalled() || a.isWaitingForBudget && a.loop.GetTime()-a.budgetWaitTime > stalledApplyAge
}

func (a *entryApplier) isStalled() bool {
	return a.isApplying && a.loop.GetTime()-a.applyTime > stalledApplyAge
}

func (a *entryApplier) recordCommittedEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if a.applicableIndex = entry.GetIndex(); entry.GetType() != raftpb.EntryNormal {
			a.lastChangeIndex = a.applicableIndex
		}
	}
}

// admitBatch returns the next entries to apply, for which it has acquired byteCount from the node's budget, or
// nil. It uses loaded if that starts with the right entry.
func (a *entryApplier) admitBatch(loaded []*raftpb.Entry) (entries []*raftpb.Entry, byteCount int) {
	if a.isApplying || a.isWaitingForBudget || a.pausedDatabase == a.core.database || a.core.isStopped || a.core.applied.Index >= a.applicableIndex || a.mustWaitForTick() {
		return nil, 0
	}
	if entries = loaded; len(entries) == 0 || entries[0].GetIndex() != a.core.applied.Index+1 {
		var err error
		entries, err = a.readEntries(a.core.applied.Index+1, a.applicableIndex+1, uint64(a.loop.Tuning.Replication.BatchBytes))
		if a.store.CheckDatabase(a.core.database, err) != nil {
			return nil, 0
		}
	}
	byteCount = raftstore.GetDataSize(entries)
	if a.isWaitingForBudget = !a.budget.TryAcquireBytes(byteCount, a.retryApply); a.isWaitingForBudget {
		a.budgetWaitTime = a.loop.GetTime()
		return nil, 0
	}
	return entries, byteCount
}

// startApply applies the next batch. loaded holds the committed entries that the caller has in memory, if any.
func (a *entryApplier) startApply(loaded []*raftpb.Entry) {
	entries, byteCount := a.admitBatch(loaded)
	if entries == nil {
		return
	}
	a.isApplying, a.applyTime = true, a.loop.GetTime()
	var outcomes []raftstore.AppliedEntry
	var view *raftstore.StateView
	d, machine, state, comparedIndex := a.core.database, a.group.GetMachine(), a.core.applied, a.comparer.GetComparedIndex()
	recordCommit := a.prepareCommitRecord(entries)
	memory, isUnawaited := a.budget.NewResultMemory(), !a.core.isLeader
	a.store.UseDatabase(d, func() error {
		if err := recordCommit(); err != nil {
			return err
		}
		for _, entry := range entries {
			outcome, err := raftstore.ApplyEntry(d.DB, machine, state, entry, raftstore.Entry{IsUnawaited: isUnawaited, Memory: memory})
			if err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
			outcomes, state = append(outcomes, outcome), outcome.State
			if state.Index == comparedIndex {
				view = d.OpenView()
			}
			if memory.ShouldEndBatch() {
				break
			}
		}
		return nil
	}, func(err error) {
		memory.ReleaseBytes()
		a.budget.ReleaseBytes(byteCount)
		if view != nil {
			a.comparer.CompareView(view, comparedIndex)
		} else if err == nil && state.Index == a.comparer.GetComparedIndex() { // The comparison began during this work.
			a.comparer.CompareView(d.OpenView(), state.Index)
		}
		if err != nil || a.core.isStopped {
			return
		}
		a.applyDuration += a.loop.GetTime() - a.applyTime
		for _, outcome := range outcomes {
			a.group.finishEntry(outcome)
		}
		a.core.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries[:len(outcomes)]})
		a.isApplying = false
		a.credit.AddAmount(-int64(len(outcomes)))
		if a.group.updateLeadership(); a.onProgress != nil {
			a.onProgress()
		}
		a.startApply(nil)
	})
}

// prepareCommitRecord returns the background work that must precede the application of entries. The stored
// commit index trails by one log write, and the fork check needs every entry that a leader has acknowledged.
func (a *entryApplier) prepareCommitRecord(entries []*raftpb.Entry) func() error {
	if !a.core.isLeader {
		return func() error { return nil }
	}
	log, id, last := a.log, a.core.ID, entries[len(entries)-1]
	return func() error {
		if err := log.RecordCommit(id, wal.Position{Index: last.GetIndex(), Term: last.GetTerm()}); err != nil {
			return errors.New("record the commit index in the log: " + err.Error()) // Unwrapped, since it is no damage of the database.
		}
		return nil
	}
}

// GetApplyDuration returns the total time that the replica has spent applying entries, which is serial work.
func (g *Group) GetApplyDuration() time.Duration { return g.applier.applyDuration }

func (g *Group) finishEntry(outcome raftstore.AppliedEntry) {
	entry := outcome.Entry
	g.applied = outcome.State
	g.commitDelay.RecordAppliedIndex(g.applied.Index, g.loop.GetTime())
	if outcome.Change != nil {
		g.raft.ApplyConfChange(outcome.Change)
		// Without a durable commit index, a restart could return to a configuration whose
		// removed member no longer exists. A replay during the disk check has one already.
		if g.set.owner.IsDiskVerified() {
			g.store.AddUpdate(wal.Update{Replica: g.ID, HardState: g.hardState})
		}
		g.loop.Logger.Info("membership changed", "shard", g.Shard, "voters", len(g.applied.Voters), "learners", len(g.applied.Learners))
	} else if len(entry.Data) > 0 {
		g.machine.OnApplied(raftstore.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}, outcome.Result)
	}
}

// RunBetweenEntries runs work in the background while no entry is being applied, and reports whether it succeeded.
func (g *Group) RunBetweenEntries(task *eventloop.Task, d *raftstore.Database, work func() error) bool {
	if d.IsRetired() {
		return false
	}
	g.applier.pausedDatabase = d
	defer func() {
		if g.applier.pausedDatabase == d {
			g.applier.pausedDatabase = nil
		}
		g.applier.startApply(nil)
	}()
	task.WaitUntil(time.Millisecond, func() bool { return !g.applier.isApplying || d.IsRetired() })
	return g.store.AwaitDatabase(task, d, work)
}

// GetApplyAge returns how long the current batch of entries has taken, or zero.
func (g *Group) GetApplyAge() time.Duration {
	if !g.applier.isApplying {
		return 0
	}
	return g.loop.GetTime() - g.applier.applyTime
}
