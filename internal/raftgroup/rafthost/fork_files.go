package rafthost

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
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
	// forkLogName is a file in a damaged fork. It has the readable log entries, as size-delimited raftpb.Entry messages.
	forkLogName = "log-entries"
)

// forkArchiver moves the databases with entries that their group lacks out of the store, and raises their alarms.
type forkArchiver struct {
	loop   *eventloop.Loop
	store  *raftstore.Store
	groups *raftgroup.Set
	// undrainedNames holds the kept databases of removed shards. Its elements are immutable.
	undrainedNames []string
}

// preserveForkedReplicas moves the database of each forked replica out of the store, and then rebuilds
// the replica from its group, which may need its vote.
func (a *forkArchiver) preserveForkedReplicas(task *eventloop.Task) (err error) {
	for _, group := range a.groups.ListGroups() {
		forked := group.CloseIfForked(task)
		if forked == nil {
			continue
		}
		record, name := forked.Record, fmt.Sprintf(forkNameFormat, group.Shard, forked.Applied.Term, forked.Applied.Index)
		hardState := a.store.GetLog().GetHardState(group.ID)
		hardState.Commit = nil
		// The replica has also acknowledged entries before the fork. Any copy of forkTerm has them; see isRecentEnough.
		a.store.AddUpdate(wal.Update{Replica: group.ID, Reset: &wal.Position{Term: max(forked.ForkTerm, 1) - 1}, HardState: hardState})
		a.store.AddValue(forkKey, []byte(record.GetDirectoryName()+" "+name))
		task.Wait(a.store.AddCallback)
		task.RunInBackground(func() { err = a.moveLastFork() })
		if err != nil {
			return err
		}
		a.groups.GetRebuilder().StartRebuild(record, fmt.Errorf("its database has been moved to %q", name))
		a.loop.StartTask(a.reportPreservedDatabases)
	}
	return nil
}

// moveLastFork performs the rename of forkKey, unless that has been done.
func (a *forkArchiver) moveLastFork() error {
	oldName, newName, isRecorded := strings.Cut(string(a.store.GetLog().GetValue(forkKey)), " ")
	if !isRecorded {
		return nil
	}
	return a.store.Files.MoveOutOfStore(oldName, newName)
}

// reportPreservedDatabases keeps an alarm active for each fork, and updates undrainedNames, until no preserved database is left.
func (a *forkArchiver) reportPreservedDatabases(task *eventloop.Task) {
	for shards := []domain.ShardID(nil); ; task.Sleep(maintenanceInterval) {
		var names []string
		var err error
		task.RunInBackground(func() { names, err = a.store.Files.ListNames(a.store.Files.Directory, "") })
		if err != nil {
			continue
		}
		for _, shard := range shards {
			a.store.Alarms.ResolveAlarms(shard, cluster.AlarmUnknownEntries)
		}
		shards, a.undrainedNames = nil, nil
		for _, name := range names {
			var shard domain.ShardID
			if _, err := fmt.Sscanf(name, forkNameFormat, &shard, new(uint64), new(uint64)); err == nil {
				a.store.Alarms.RaiseAlarm(shard, cluster.AlarmUnknownEntries, fmt.Sprintf("its database is kept as %s in the data directory", name))
				shards = append(shards, shard)
			} else if strings.HasPrefix(name, undrainedPrefix) {
				a.undrainedNames = append(a.undrainedNames, name)
			}
		}
		if len(shards) == 0 && len(a.undrainedNames) == 0 {
			return
		}
	}
}

// preserveReplacedReplica keeps the data of record like that of a fork.
func (a *forkArchiver) preserveReplacedReplica(task *eventloop.Task, record raftstore.ReplicaRecord) error {
	return a.preserveAsFork(task, record, func(raftstore.DetachedMachine) bool { return true })
}

func (a *forkArchiver) preserveAsFork(task *eventloop.Task, record raftstore.ReplicaRecord, isNeeded func(raftstore.DetachedMachine) bool) error {
	last := a.store.DescribeLog(record.ID, nil)
	if last.LastIndex == 0 {
		return nil
	}
	err := a.preserveReplica(task, record, fmt.Sprintf(forkNameFormat, record.Shard, last.LastTerm, last.LastIndex), isNeeded)
	a.loop.StartTask(a.reportPreservedDatabases)
	return err
}

// preserveReplica keeps the database and the log of a stopped replica as name in Options.Directory, unless an earlier attempt has
// done so, or isNeeded returns false after its last entry. A damaged database proves nothing, and is always kept.
func (a *forkArchiver) preserveReplica(task *eventloop.Task, record raftstore.ReplicaRecord, name string, isNeeded func(raftstore.DetachedMachine) bool) (err error) {
	copied, isKept := &raftstore.Database{Record: record}, false
	copied.Record.Generation++
	task.RunInBackground(func() {
		if _, statErr := a.store.Files.FS.Stat(a.store.Files.FS.PathJoin(a.store.Files.Directory, name)); statErr == nil {
			return
		}
		err = a.store.CheckpointReplica(record, copied, func(machine raftstore.DetachedMachine) error {
			isKept = isNeeded(machine)
			return nil
		})
		if err == nil && isKept {
			err = a.store.Files.MoveOutOfStore(copied.Record.GetDirectoryName(), name)
		} else if raftstore.IsDamage(err) {
			if isKept, err = true, a.saveLogEntries(record); err == nil || raftstore.IsMediaError(err) {
				err = a.store.Files.MoveOutOfStore(record.GetDirectoryName(), name)
			}
		}
	})
	if err == nil && isKept {
		a.loop.Logger.Warn("keeping the data of a replica that the catalog no longer lists", "directory", name)
	}
	return err
}

// saveLogEntries writes forkLogName into the damaged database of record, which cannot apply them.
func (a *forkArchiver) saveLogEntries(record raftstore.ReplicaRecord) error {
	fs, log, directory := a.store.Files.FS, a.store.GetLog(), a.store.Files.GetStorePath(record.GetDirectoryName())
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(directory, forkLogName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	base, lastIndex := log.GetBounds(record.ID)
	for index := base.Index + 1; index <= lastIndex && err == nil; index++ {
		if entries, readErr := log.GetEntries(record.ID, index, index+1, 0); readErr == nil {
			_, err = protodelim.MarshalTo(file, entries[0])
		}
	}
	return errors.Join(err, file.Sync(), file.Close(), a.store.Files.SyncDirectory(directory))
}
