package raftgroup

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

// setDisputeFile runs in the background.
func (f storeFiles) setDisputeFile(record replicaRecord, isDisputed bool) error {
	if isDisputed {
		return f.replaceEmptyFiles(record, disputeFileName, []string{disputeFileName})
	}
	return f.replaceEmptyFiles(record, disputeFileName, nil)
}

func (f storeFiles) hasDisputeFile(record replicaRecord) (bool, error) {
	names, err := f.listNames(f.getStorePath(record.getDirectoryName()), disputeFileName)
	return len(names) > 0, err
}

func (l *alarmList) raiseDisputeAlarm(record replicaRecord, evidence string) {
	description := fmt.Sprintf("%s/%s: %s", storeName, record.getDirectoryName(), evidence)
	if !l.isActive(record.Shard, cluster.AlarmNoMajority) {
		l.loop.Logger.Error("replicas differ and no independent majority agrees; nothing is rebuilt", "shard", record.Shard, "error", description)
	}
	l.raiseAlarm(record.Shard, cluster.AlarmNoMajority, description)
}

// moveDivergedDatabase gives a diverged database an unused name. A restart would open it without an
// error under its old name.
func (s *diskStore) moveDivergedDatabase(task *eventloop.Task, record replicaRecord) {
	s.waitForRetiredDatabases(task, record.ID)
	var err error
	task.RunInBackground(func() {
		var usedNames []string
		if usedNames, err = s.files.listNames(s.files.getStorePath(""), divergedPrefix); err != nil {
			return
		}
		name := fmt.Sprint(divergedPrefix, record.Shard)
		for number := 2; slices.Contains(usedNames, name); number++ {
			name = fmt.Sprint(divergedPrefix, record.Shard, "-", number)
		}
		err = errors.Join(s.files.fs.Rename(s.files.getStorePath(record.getDirectoryName()), s.files.getStorePath(name)), s.files.syncDirectory(s.files.getStorePath("")))
	})
	if err != nil {
		s.failures.reportError(err)
	}
}

// checkpointDisputedDatabase links the files of d into another directory, unless that exists. A snapshot or
// a membership change may delete d before an operator has settled the dispute. It runs in the background.
func (f storeFiles) checkpointDisputedDatabase(d *database) error {
	fs, path := f.fs, f.getStorePath(disputedPrefix+d.record.getDirectoryName())
	if _, err := fs.Stat(path); err == nil {
		return nil
	}
	partialPath := path + ".partial"
	if err := errors.Join(d.db.Flush(), fs.RemoveAll(partialPath), d.db.CreateCheckpoint(partialPath)); err != nil {
		return err
	}
	return errors.Join(fs.Rename(partialPath, path), f.syncDirectory(f.getStorePath("")))
}
