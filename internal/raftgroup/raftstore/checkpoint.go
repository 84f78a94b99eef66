package raftstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// CheckpointReplica creates the files of target, with the state of the stopped replica source at the end of its log,
// as changed by edit. The two share their tables through hard links, and the state of source does not change.
func (s *Store) CheckpointReplica(source ReplicaRecord, target *Database, edit func(DetachedMachine) error) error {
	opened, err := s.OpenDatabase(source)
	if err != nil {
		return err
	}
	path := s.Files.GetStorePath(target.Record.GetDirectoryName())
	if err := errors.Join(s.Files.FS.RemoveAll(path), opened.DB.CreateCheckpoint(path), opened.DB.Close()); err != nil {
		return err
	}
	if err := s.ReopenCheckpoint(target); err != nil {
		return err
	}
	machine, err := s.options.OpenDetachedMachine(source.Shard, target.DB, target.Seed)
	if err == nil {
		target.Flushed, err = s.ApplyLog(source.ID, target.DB, machine, target.Flushed)
	}
	if err == nil {
		err = edit(machine)
	}
	return errors.Join(err, target.DB.Flush(), target.DB.Close(), target.GetDamage())
}

// ReopenCheckpoint opens the files of copied as a database.
func (s *Store) ReopenCheckpoint(copied *Database) error {
	copied.Flushed = AppliedState{} // Decoding keeps the fields that a record omits.
	if err := s.OpenPebble(copied, modeReadWrite); err != nil {
		return err
	}
	if err := copied.LoadState(); err != nil {
		return errors.Join(err, copied.DB.Close())
	}
	return nil
}

// ListLiveFiles returns the files that d depends on, as opposed to the incomplete outputs of its
// compactions. Only a checkpoint names them all. It also finds whatever would fail the next open of d.
func (s *Store) ListLiveFiles(d *Database, directory string) (names []string, err error) {
	fs, path := s.Files.FS, s.Files.GetStorePath(checkpointName)
	durableIndex, err := d.ReadDurableIndex()
	_, lineageErr := s.Files.readLineage(d.Record)
	if err = cmp.Or(err, lineageErr, d.DB.CheckMarkerFiles(), s.checkOwnerFile(d.Record)); err == nil {
		err = errors.Join(fs.RemoveAll(path), d.DB.CreateCheckpoint(path))
	}
	if err == nil {
		err = s.checkCheckpoint(d.Record, path, durableIndex)
	}
	if err != nil {
		_ = fs.RemoveAll(path) // Its links would keep the space of the damaged files. The next pass tries again.
		return nil, ClassifyReadError(directory, err)
	}
	names, err = s.Files.ListNames(path, "")
	return names, errors.Join(err, fs.RemoveAll(path))
}

// checkCheckpoint opens the checkpoint at path. Pebble accepts a manifest that ends after any of its records.
func (s *Store) checkCheckpoint(record ReplicaRecord, path string, minIndex uint64) (err error) {
	copied := &Database{Record: record}
	if copied.DB, err = engine.Open(path, s.newPebbleOptions(copied, modeReadOnly), s.buffers); err != nil {
		return cmp.Or(copied.GetDamage(), err)
	}
	if err = copied.DB.CheckBlobFilesExist(); err == nil {
		err = copied.LoadState()
	}
	if err == nil && copied.Flushed.Index < minIndex {
		err = fmt.Errorf("the manifest ends at applied index %d, expected at least %d", copied.Flushed.Index, minIndex)
	}
	return cmp.Or(copied.GetDamage(), errors.Join(err, copied.DB.Close()))
}

// checkpointName is the temporary directory of ListLiveFiles.
const checkpointName = "scrub-checkpoint"
