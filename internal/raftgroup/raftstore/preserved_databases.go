package raftstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A comparison can be wrong, so a database that differs from its peers may be the last good copy. Only
// an operator deletes the directories that this file creates.

// disputedPrefix, followed by the name of a database's directory, names a checkpoint of that database.
const disputedPrefix = "disputed-"

// disputeFileName is an empty file in a database's directory from a dispute until a comparison confirms that
// database. After a restart, the next comparison can take hours.
const disputeFileName = "disputed"

// SetDisputeFile runs in the background.
func (f Files) SetDisputeFile(record ReplicaRecord, isDisputed bool) error {
	if isDisputed {
		return f.replaceEmptyFiles(record, disputeFileName, []string{disputeFileName})
	}
	return f.replaceEmptyFiles(record, disputeFileName, nil)
}

func (f Files) hasDisputeFile(record ReplicaRecord) (bool, error) {
	names, err := f.ListNames(f.GetStorePath(record.GetDirectoryName()), disputeFileName)
	return len(names) > 0, err
}

func (l *alarmList) RaiseDisputeAlarm(record ReplicaRecord, evidence string) {
	description := fmt.Sprintf("%s/%s: %s", StoreName, record.GetDirectoryName(), evidence)
	if !l.IsActive(record.Shard, cluster.AlarmNoMajority) {
		l.loop.Logger.Error("replicas differ and no independent majority agrees; nothing is rebuilt", "shard", record.Shard, "error", description)
	}
	l.RaiseAlarm(record.Shard, cluster.AlarmNoMajority, description)
}

// MoveDivergedDatabase gives a diverged database an unused name. A restart would open it without an
// error under its old name.
func (s *Store) MoveDivergedDatabase(task *eventloop.Task, record ReplicaRecord) {
	s.WaitForRetiredDatabases(task, record.ID)
	var err error
	task.RunInBackground(func() {
		var usedNames []string
		if usedNames, err = s.Files.ListNames(s.Files.GetStorePath(""), DivergedPrefix); err != nil {
			return
		}
		name := fmt.Sprint(DivergedPrefix, record.Shard)
		for number := 2; slices.Contains(usedNames, name); number++ {
			name = fmt.Sprint(DivergedPrefix, record.Shard, "-", number)
		}
		err = errors.Join(s.Files.FS.Rename(s.Files.GetStorePath(record.GetDirectoryName()), s.Files.GetStorePath(name)), s.Files.SyncDirectory(s.Files.GetStorePath("")))
	})
	if err != nil {
		s.failures.ReportError(err)
	}
}

// CheckpointDisputedDatabase links the files of d into another directory, unless that exists. A snapshot or
// a membership change may delete d before an operator has settled the dispute. It runs in the background.
func (f Files) CheckpointDisputedDatabase(d *Database) error {
	fs, path := f.FS, f.GetStorePath(disputedPrefix+d.Record.GetDirectoryName())
	if _, err := fs.Stat(path); err == nil {
		return nil
	}
	partialPath := path + ".partial"
	if err := errors.Join(d.DB.Flush(), fs.RemoveAll(partialPath), d.DB.CreateCheckpoint(partialPath)); err != nil {
		return err
	}
	return errors.Join(fs.Rename(partialPath, path), f.SyncDirectory(f.GetStorePath("")))
}
