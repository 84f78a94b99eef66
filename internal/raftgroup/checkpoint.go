package raftgroup

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// checkpointReplica creates the files of target, with the state of the stopped replica source at the end of its log,
// as changed by edit. The two share their tables through hard links, and the state of source does not change.
func (s *diskStore) checkpointReplica(source replicaRecord, target *database, edit func(DetachedMachine) error) error {
	opened, err := s.openDatabase(source)
	if err != nil {
		return err
	}
	path := s.files.getStorePath(target.record.getDirectoryName())
	if err := errors.Join(s.files.fs.RemoveAll(path), opened.db.CreateCheckpoint(path), opened.db.Close()); err != nil {
		return err
	}
	if err := s.reopenCheckpoint(target); err != nil {
		return err
	}
	machine, err := s.options.OpenDetachedMachine(source.Shard, target.db, target.seed)
	if err == nil {
		target.flushed, err = s.applyLog(source.ID, target.db, machine, target.flushed)
	}
	if err == nil {
		err = edit(machine)
	}
	return errors.Join(err, target.db.Flush(), target.db.Close(), target.getDamage())
}

func (s *diskStore) reopenCheckpoint(copied *database) error {
	copied.flushed = appliedState{} // Decoding keeps the fields that a record omits.
	if err := s.openPebble(copied, modeReadWrite); err != nil {
		return err
	}
	if err := copied.loadState(); err != nil {
		return errors.Join(err, copied.db.Close())
	}
	return nil
}

// listLiveFiles returns the files that d depends on, as opposed to the incomplete outputs of its
// compactions. Only a checkpoint names them all. It also finds whatever would fail the next open of d.
func (s *diskStore) listLiveFiles(d *database, directory string) (names []string, err error) {
	fs, path := s.files.fs, s.files.getStorePath(checkpointName)
	durableIndex, err := d.readDurableIndex()
	_, lineageErr := s.files.readLineage(d.record)
	if err = cmp.Or(err, lineageErr, d.db.CheckMarkerFiles(), s.checkOwnerFile(d.record)); err == nil {
		err = errors.Join(fs.RemoveAll(path), d.db.CreateCheckpoint(path))
	}
	if err == nil {
		err = s.checkCheckpoint(d.record, path, durableIndex)
	}
	if err != nil {
		_ = fs.RemoveAll(path) // Its links would keep the space of the damaged files. The next pass tries again.
		return nil, classifyReadError(directory, err)
	}
	names, err = s.files.listNames(path, "")
	return names, errors.Join(err, fs.RemoveAll(path))
}

// checkCheckpoint opens the checkpoint at path. Pebble accepts a manifest that ends after any of its records.
func (s *diskStore) checkCheckpoint(record replicaRecord, path string, minIndex uint64) (err error) {
	copied := &database{record: record}
	if copied.db, err = engine.Open(path, s.newPebbleOptions(copied, modeReadOnly), s.buffers); err != nil {
		return cmp.Or(copied.getDamage(), err)
	}
	if err = copied.db.CheckBlobFilesExist(); err == nil {
		err = copied.loadState()
	}
	if err == nil && copied.flushed.Index < minIndex {
		err = fmt.Errorf("the manifest ends at applied index %d, expected at least %d", copied.flushed.Index, minIndex)
	}
	return cmp.Or(copied.getDamage(), errors.Join(err, copied.db.Close()))
}

// checkpointName is the temporary directory of listLiveFiles.
const checkpointName = "scrub-checkpoint"
