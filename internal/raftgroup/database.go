package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// The keys that this package keeps in a replica's database.
var (
	appliedKey = []byte("\x00applied")
	seedKey    = []byte("\x00seed")
)

// database is the Pebble database of a replica.
type database struct {
	// db is nil until openPebble has succeeded.
	db     *engine.DB
	record replicaRecord
	// flushed is the durable state when the database was opened or filled.
	flushed appliedState
	seed    []byte
	// lastLegacyIndex is the last entry that a release before 0.3 has applied to the database or to its source.
	lastLegacyIndex uint64
	// damage is the first evidence that the replica's data is wrong or lost. Any goroutine may set it.
	// No work on the database succeeds afterward, even if it has ignored the error of a read.
	damage atomic.Pointer[error]
	// lineage is the stored one; see getLineage.
	lineage lineage
	// wasDisputed is true if the directory had disputeFileName when the database was opened, or if its source was disputed.
	wasDisputed bool
	// verifier is nil unless the machine's records have checksums.
	verifier recordVerifier
	// useCount counts background work and open views. onUnused is nil until the database is retired,
	// and runs when the count reaches zero.
	useCount int
	onUnused func()
}

// retention says what happens to the files of a retired database.
type retention struct {
	shouldFlush  bool
	shouldDelete bool
}

type openMode int

const (
	modeCreate openMode = iota
	modeReadOnly
	modeReadWrite
)

func (s *diskStore) newPebbleOptions(d *database, mode openMode) *engine.Options {
	options := s.options.NewPebbleOptions(d.record.Shard)
	guard := &databaseFS{FS: cmp.Or(options.FS, s.files.fs), database: d, backgroundError: &s.backgroundError}
	options.FS, options.DisableWAL, options.ErrorIfNotExists, options.ReadOnly = guard, true, mode != modeCreate, mode == modeReadOnly
	options.Logger = pebbleLogger{s.loop.Logger.With("shard", d.record.Shard)}
	engine.SetErrorHandler(options, guard)
	return options
}

func (s *diskStore) openPebble(d *database, mode openMode) (err error) {
	path := s.files.getStorePath(d.record.getDirectoryName())
	if mode == modeCreate {
		if err := errors.Join(s.files.fs.RemoveAll(path), s.files.fs.MkdirAll(path, 0o700), s.files.syncDirectory(s.files.getStorePath(""))); err != nil {
			return err
		}
	}
	if mode != modeReadOnly {
		if err := s.writeOwnerFile(d.record); err != nil {
			return err
		}
	}
	d.db, err = engine.Open(path, s.newPebbleOptions(d, mode), s.buffers)
	if err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	return nil
}

// inspectDatabase loads the state of d and changes no file. Pebble takes a damaged record of its
// manifest for the end, and a writable open would delete the tables that the later records added.
func (s *diskStore) inspectDatabase(d *database) error {
	if err := s.openPebble(d, modeReadOnly); err != nil {
		return err
	}
	err := errors.Join(s.checkOwnerFile(d.record), d.db.CheckBlobFilesExist())
	if err == nil {
		err = cmp.Or(d.loadState(), d.checkMembers())
	}
	if err == nil {
		d.lineage, err = s.files.readLineage(d.record)
	}
	if err == nil {
		d.wasDisputed, err = s.files.hasDisputeFile(d.record)
	}
	if d.db, err = nil, errors.Join(err, d.db.Close()); err != nil {
		return err
	}
	base, lastIndex := s.log.GetBounds(d.record.ID)
	if d.flushed.Index > lastIndex {
		return fmt.Errorf("%w: shard %d is at index %d, but its log ends at %d", errLogRolledBack, d.record.Shard, d.flushed.Index, lastIndex)
	} else if d.flushed.Index < base.Index {
		return fmt.Errorf("database is at index %d, but the log starts after %d", d.flushed.Index, base.Index)
	}
	return nil
}

func (s *diskStore) openDatabase(record replicaRecord) (*database, error) {
	opened := &database{record: record}
	return opened, s.loadDatabase(opened)
}

// loadDatabase opens the existing files of d.
func (s *diskStore) loadDatabase(d *database) error {
	err := s.inspectDatabase(d)
	if err == nil {
		err = s.openPebble(d, modeReadWrite)
	}
	if err == nil {
		// Releases 0.1 and 0.2 store different bytes for one entry, and no record tells which of them has applied it.
		// So a follower that lacks such an entry must get a snapshot.
		s.log.Truncate(d.record.ID, d.lastLegacyIndex)
	}
	if err == nil || errors.Is(err, errLogRolledBack) {
		return err
	}
	// The manifest has vouched for the format, and Pebble does not mark every damaged file as corrupt.
	return classifyReadError(s.files.getStorePath(d.record.getDirectoryName()), cmp.Or(d.getDamage(), err))
}

func (s *diskStore) createDatabase(record replicaRecord, applied appliedState, seed []byte) (*database, error) {
	created := &database{record: record}
	if err := s.openPebble(created, modeCreate); err != nil {
		return nil, err
	}
	created.flushed, created.seed = applied, seed
	db := created.db
	if err := errors.Join(created.setInitialState(applied, seed), db.Flush()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return created, nil
}

func (d *database) loadState() (err error) {
	if d.seed, err = engine.ReadValue(d.db, seedKey); err != nil {
		return err
	}
	data, err := engine.ReadValue(d.db, appliedKey)
	if err != nil {
		return err
	}
	if data == nil {
		return fmt.Errorf("database %s has no applied index", d.record.getDirectoryName())
	}
	if err = codec.Decode(data, &d.flushed); err != nil {
		return err
	}
	if d.lastLegacyIndex, err = findLastLegacyIndex(d.db, d.flushed.Index); err != nil {
		return err
	}
	checksum, err := engine.ReadValue(d.db, encodeTermChecksumKey(d.flushed.Term))
	d.flushed.lacksTermChecksum = checksum == nil
	return err
}

// readDurableIndex returns the applied index that a crash would leave.
func (d *database) readDurableIndex() (uint64, error) {
	var durable appliedState
	data, err := engine.ReadValue(d.db.GetDurableState(), appliedKey)
	if err == nil {
		err = codec.Decode(data, &durable)
	}
	return durable.Index, err
}

func (d *database) isRetired() bool { return d.onUnused != nil }

func (d *database) release() {
	if d.useCount--; d.useCount == 0 && d.onUnused != nil {
		d.onUnused()
	}
}

// useDatabase runs work in the background and keeps d open meanwhile. done receives the result of
// checkDatabase.
func (s *diskStore) useDatabase(d *database, work func() error, done func(error)) {
	var err error
	d.useCount++
	s.loop.RunInBackground(func() { err = work() }, func() {
		done(s.checkDatabase(d, err))
		d.release()
	})
}

// checkDatabase takes the result of work on d, and returns nil if that work is valid. Otherwise
// damage has stopped the replica that uses d, or any other error has halted the node.
func (s *diskStore) checkDatabase(d *database, err error) error {
	if err != nil && isDamage(err) {
		d.recordDamage(err)
	}
	if damage := d.getDamage(); damage != nil {
		s.failures.stopDamagedGroups()
		return damage
	}
	// The log of a retired database may have been deleted during the work.
	if isLogObsolete := d.isRetired() && errors.Is(err, errLogRolledBack); err != nil && !isLogObsolete {
		s.failures.reportError(fmt.Errorf("shard %d: %w", d.record.Shard, err))
	}
	return err
}

// awaitDatabase is useDatabase for a task. It reports whether work ran and succeeded.
func (s *diskStore) awaitDatabase(task *eventloop.Task, d *database, work func() error) bool {
	return !d.isRetired() && eventloop.Await(task, func(resolve func(error)) { s.useDatabase(d, work, resolve) }) == nil
}

// retireDatabase closes d once nothing uses it. No new use may start.
func (s *diskStore) retireDatabase(d *database, policy retention) {
	s.retiring = append(s.retiring, d)
	d.onUnused = func() {
		var err error
		s.loop.RunInBackground(func() {
			if policy.shouldFlush {
				err = d.db.Flush()
			}
			if d.db != nil {
				err = errors.Join(err, d.db.Close())
			}
			if policy.shouldDelete {
				err = errors.Join(err, s.files.fs.RemoveAll(s.files.getStorePath(d.record.getDirectoryName())))
			}
		}, func() {
			s.retiring = slices.DeleteFunc(s.retiring, func(other *database) bool { return other == d })
			if err != nil {
				s.loop.Logger.Warn("closing a database failed", "shard", d.record.Shard, "error", err)
			}
		})
	}
	d.useCount++
	d.release()
}

// waitForRetiredDatabases returns once no retired database of the replica id is open or being deleted.
func (s *diskStore) waitForRetiredDatabases(task *eventloop.Task, id domain.ReplicaID) {
	for slices.ContainsFunc(s.retiring, func(d *database) bool { return d.record.ID == id }) {
		task.Sleep(time.Millisecond)
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine error", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

func (d *database) buildFirstUpdate() wal.Update {
	return wal.Update{
		Replica:   d.record.ID,
		Reset:     &wal.Position{Index: d.flushed.Index, Term: d.flushed.Term},
		HardState: &raftpb.HardState{Term: new(d.flushed.Term), Commit: new(d.flushed.Index)},
	}
}

// removeDatabases deletes the directories of the stopped replica id that are not in keep.
func (s *diskStore) removeDatabases(task *eventloop.Task, id domain.ReplicaID, keep ...string) (err error) {
	s.waitForRetiredDatabases(task, id)
	task.RunInBackground(func() { err = s.files.removeDirectories(s.files.getStorePath(""), getDirectoryPrefix(id), keep) })
	return err
}

// deleteOutdatedDatabase renames the directory first, so that a crash leaves the manifest's database whole or missing.
func (s *diskStore) deleteOutdatedDatabase(task *eventloop.Task, record replicaRecord) {
	s.waitForRetiredDatabases(task, record.ID)
	files, placeholder := s.files, &database{record: record}
	defer s.retireDatabase(placeholder, retention{}) // A deletion of the replica waits for it.
	s.awaitDatabase(task, placeholder, func() error {
		path := files.getStorePath(getDirectoryPrefix(record.ID) + "outdated")
		if err := errors.Join(files.fs.Rename(files.getStorePath(record.getDirectoryName()), path), files.syncDirectory(files.getStorePath(""))); err != nil {
			return err
		}
		return errors.Join(files.fs.RemoveAll(path), files.syncDirectory(files.getStorePath("")))
	})
}

// removeUnusedDatabases deletes the directories of all replicas that are not in keep. It runs in the background.
func (s *diskStore) removeUnusedDatabases(keep []string) error {
	return s.files.removeDirectories(s.files.getStorePath(""), replicaPrefix, keep)
}

// setInitialState stores applied and seed as the state with which a group is founded.
func (d *database) setInitialState(applied appliedState, seed []byte) error {
	return errors.Join(d.db.Set(appliedKey, codec.Append(nil, &applied)), d.db.Set(seedKey, seed))
}

// acquireReference keeps d open until the matching release.
func (d *database) acquireReference() { d.useCount++ }

// failDatabase records cause as the damage of d, and stops its replica.
func (s *diskStore) failDatabase(d *database, cause error) {
	d.recordDamage(cause)
	s.failures.stopDamagedGroups()
}
