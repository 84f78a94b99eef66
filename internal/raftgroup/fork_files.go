package raftgroup

import (
	"fmt"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// forkNameFormat names the database of a forked replica in Options.Directory, by its shard and its
// last entry that is known to be committed. Only the operator deletes it.
const (
	forkPrefix     = "fork-"
	forkNameFormat = forkPrefix + "shard-%d-term-%d-index-%d"
	// forkKey holds the old and the new name of the last forked database, separated by a space. It is written
	// with the reset of that replica's log, so no crash separates the two. The old name is never used again.
	forkKey = "replication/fork"
)

// preserveForkedReplicas moves the database of each forked replica out of the store, and then rebuilds
// the replica from its group, which may need its vote.
func (h *Host) preserveForkedReplicas(task *eventloop.Task) (err error) {
	for _, group := range h.groups {
		for group.forkDetector.isForked && !group.isStopped && (group.applier.isApplying || group.appender.unwrittenCount > 0) {
			task.Sleep(time.Millisecond)
		}
		if !group.forkDetector.isForked || group.isStopped {
			continue
		}
		group.stop()
		// Only damage lets the node continue after a failure, and that database is kept as it is.
		h.databases.awaitDatabase(task, group.database, group.applyRemainingEntries)
		h.stopReplica(group.Shard, retention{})
		h.databases.waitForRetiredDatabases(task, group.ID)
		record, name := group.database.record, fmt.Sprintf(forkNameFormat, group.Shard, group.applied.Term, group.applied.Index)
		hardState := h.log.GetHardState(group.ID)
		hardState.Commit = nil
		// The replica has also acknowledged entries before the fork. Any copy of forkTerm has them; see isRecentEnough.
		h.writer.addUpdate(wal.Update{Replica: group.ID, Reset: &wal.Position{Term: max(group.forkDetector.forkTerm, 1) - 1}, HardState: hardState})
		h.writer.addValue(forkKey, []byte(record.getDirectoryName()+" "+name))
		task.Wait(h.writer.addCallback)
		task.RunInBackground(func() { err = h.moveLastFork() })
		if err != nil {
			return err
		}
		h.rebuilder.startRebuild(record, fmt.Errorf("its database has been moved to %q", name))
		h.loop.StartTask(h.raiseForkAlarms)
	}
	return nil
}

// moveLastFork performs the rename of forkKey, unless that has been done.
func (h *Host) moveLastFork() error {
	oldName, newName, isRecorded := strings.Cut(string(h.log.GetValue(forkKey)), " ")
	if !isRecorded {
		return nil
	}
	return h.files.moveOutOfStore(oldName, newName)
}

// applyRemainingEntries puts the whole log of a stopped replica into its database, and flushes that.
// The stored commit index trails, so the last entries may have been acknowledged too.
func (g *Group) applyRemainingEntries() error {
	if _, err := g.host.databases.applyLog(g.ID, g.database.db, g.machine, g.applied); err != nil {
		return err
	}
	return g.database.db.Flush()
}

// applyLog applies the entries of the replica id that follow state, and returns the last state.
func (s *databaseSet) applyLog(id domain.ReplicaID, db *engine.DB, machine Applier, state appliedState) (appliedState, error) {
	for _, lastIndex := s.host.getLog().GetBounds(id); state.Index < lastIndex; {
		entries, err := s.host.getLog().GetEntries(id, state.Index+1, state.Index+2, 0)
		if err != nil {
			return state, err
		}
		outcome, err := applyEntry(db, machine, state, entries[0])
		if err != nil {
			return state, err
		}
		state = outcome.state
	}
	return state, nil
}

// raiseForkAlarms keeps an alarm active for each preserved database, until none is left.
func (h *Host) raiseForkAlarms(task *eventloop.Task) {
	for shards := []domain.ShardID(nil); ; task.Sleep(maintenanceInterval) {
		var names []string
		var err error
		task.RunInBackground(func() { names, err = h.files.listNames(h.options.Directory, forkPrefix) })
		if err != nil {
			continue
		}
		for _, shard := range shards {
			h.alarms.resolveAlarms(shard, cluster.AlarmUnknownEntries)
		}
		shards = nil
		for _, name := range names {
			var shard domain.ShardID
			if _, err := fmt.Sscanf(name, forkNameFormat, &shard, new(uint64), new(uint64)); err == nil {
				h.alarms.raiseAlarm(shard, cluster.AlarmUnknownEntries, fmt.Sprintf("its database is kept as %s in the data directory", name))
				shards = append(shards, shard)
			}
		}
		if len(shards) == 0 {
			return
		}
	}
}
