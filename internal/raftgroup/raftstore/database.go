package raftstore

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

// Database is the Pebble database of a replica.
type Database struct {
	// DB is nil until OpenPebble has succeeded.
	DB     *engine.DB
	Record ReplicaRecord
	// Flushed is the durable state when the database was opened or filled.
	Flushed AppliedState
	Seed    []byte
	// lastLegacyIndex is the last entry that a release before 0.3 has applied to the database or to its source.
	lastLegacyIndex uint64
	// damage is the first evidence that the replica's data is wrong or lost. Any goroutine may set it.
	// No work on the database succeeds afterward, even if it has ignored the error of a read.
	damage atomic.Pointer[error]
	// Lineage is the stored one; see GetLineage.
	Lineage Lineage
	// WasDisputed is true if the directory had disputeFileName when the database was opened, or if its source was disputed.
	WasDisputed bool
	// verifier is nil unless the machine's records have checksums.
	verifier recordVerifier
	// useCount counts background work and open views. onUnused is nil until the database is retired,
	// and runs when the count reaches zero.
	useCount int
	onUnused func()
}

// Retention says what happens to the files of a retired database.
type Retention struct {
	ShouldFlush  bool
	ShouldDelete bool
}

type openMode int

// The modes of OpenPebble.
const (
	ModeCreate openMode = iota
	modeReadOnly
	modeReadWrite
)

func (s *Store) newPebbleOptions(d *Database, mode openMode) *engine.Options {
	options := s.options.NewPebbleOptions(d.Record.Shard)
	guard := &databaseFS{FS: cmp.Or(options.FS, s.Files.FS), database: d, backgroundError: &s.backgroundError}
	options.FS, options.DisableWAL, options.ErrorIfNotExists, options.ReadOnly = guard, true, mode != ModeCreate, mode == modeReadOnly
	options.Logger = pebbleLogger{s.loop.Logger.With("shard", d.Record.Shard)}
	engine.SetErrorHandler(options, guard)
	return options
}

// OpenPebble opens the storage engine of d in mode.
func (s *Store) OpenPebble(d *Database, mode openMode) (err error) {
	path := s.Files.GetStorePath(d.Record.GetDirectoryName())
	if mode == ModeCreate {
		if err := errors.Join(s.Files.FS.RemoveAll(path), s.Files.FS.MkdirAll(path, 0o700), s.Files.SyncDirectory(s.Files.GetStorePath(""))); err != nil {
			return err
		}
	}
	if mode != modeReadOnly {
		if err := s.writeOwnerFile(d.Record); err != nil {
			return err
		}
	}
	d.DB, err = engine.Open(path, s.newPebbleOptions(d, mode), s.buffers)
	if err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	return nil
}

// inspectDatabase loads the state of d and changes no file. Pebble takes a damaged record of its
// manifest for the end, and a writable open would delete the tables that the later records added.
func (s *Store) inspectDatabase(d *Database) error {
	if err := s.OpenPebble(d, modeReadOnly); err != nil {
		return err
	}
	err := errors.Join(s.checkOwnerFile(d.Record), d.DB.CheckBlobFilesExist())
	if err == nil {
		err = cmp.Or(d.LoadState(), d.checkMembers())
	}
	if err == nil {
		d.Lineage, err = s.Files.readLineage(d.Record)
	}
	if err == nil {
		d.WasDisputed, err = s.Files.hasDisputeFile(d.Record)
	}
	if d.DB, err = nil, errors.Join(err, d.DB.Close()); err != nil {
		return err
	}
	base, lastIndex := s.log.GetBounds(d.Record.ID)
	if d.Flushed.Index > lastIndex {
		return fmt.Errorf("%w: shard %d is at index %d, but its log ends at %d", ErrLogRolledBack, d.Record.Shard, d.Flushed.Index, lastIndex)
	} else if d.Flushed.Index < base.Index {
		return fmt.Errorf("database is at index %d, but the log starts after %d", d.Flushed.Index, base.Index)
	}
	return nil
}

// OpenDatabase opens the existing database of record.
func (s *Store) OpenDatabase(record ReplicaRecord) (*Database, error) {
	opened := &Database{Record: record}
	return opened, s.LoadDatabase(opened)
}

// LoadDatabase opens the existing files of d.
func (s *Store) LoadDatabase(d *Database) error {
	err := s.inspectDatabase(d)
	if err == nil {
		err = s.OpenPebble(d, modeReadWrite)
	}
	if err == nil {
		// Releases 0.1 and 0.2 store different bytes for one entry, and no record tells which of them has applied it.
		// So a follower that lacks such an entry must get a snapshot.
		s.log.Truncate(d.Record.ID, d.lastLegacyIndex)
	}
	if err == nil || errors.Is(err, ErrLogRolledBack) {
		return err
	}
	// The manifest has vouched for the format, and Pebble does not report every damaged file as corrupt.
	return ClassifyReadError(s.Files.GetStorePath(d.Record.GetDirectoryName()), cmp.Or(d.GetDamage(), err))
}

// CreateDatabase creates the database of record, with the initial state applied and seed.
func (s *Store) CreateDatabase(record ReplicaRecord, applied AppliedState, seed []byte) (*Database, error) {
	created := &Database{Record: record}
	if err := s.OpenPebble(created, ModeCreate); err != nil {
		return nil, err
	}
	created.Flushed, created.Seed = applied, seed
	db := created.DB
	if err := errors.Join(created.SetInitialState(applied, seed), db.Flush()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return created, nil
}

// LoadState reads the applied state from the database.
func (d *Database) LoadState() (err error) {
	if d.Seed, err = engine.ReadValue(d.DB, seedKey); err != nil {
		return err
	}
	data, err := engine.ReadValue(d.DB, appliedKey)
	if err != nil {
		return err
	}
	if data == nil {
		return fmt.Errorf("database %s has no applied index", d.Record.GetDirectoryName())
	}
	if err = codec.Decode(data, &d.Flushed); err != nil {
		return err
	}
	if d.lastLegacyIndex, err = findLastLegacyIndex(d.DB, d.Flushed.Index); err != nil {
		return err
	}
	checksum, err := engine.ReadValue(d.DB, EncodeTermChecksumKey(d.Flushed.Term))
	d.Flushed.lacksTermChecksum = checksum == nil
	return err
}

// ReadDurableIndex returns the applied index that a crash would leave.
func (d *Database) ReadDurableIndex() (uint64, error) {
	var durable AppliedState
	data, err := engine.ReadValue(d.DB.GetDurableState(), appliedKey)
	if err == nil {
		err = codec.Decode(data, &durable)
	}
	return durable.Index, err
}

// IsRetired reports whether the database closes with its last reference.
func (d *Database) IsRetired() bool { return d.onUnused != nil }

// ReleaseReference ends one use of the database.
func (d *Database) ReleaseReference() {
	if d.useCount--; d.useCount == 0 && d.onUnused != nil {
		d.onUnused()
	}
}

// UseDatabase runs work in the background and keeps d open meanwhile. done receives the result of
// CheckDatabase.
func (s *Store) UseDatabase(d *Database, work func() error, done func(error)) {
	var err error
	d.useCount++
	s.loop.RunInBackground(func() { err = work() }, func() {
		done(s.CheckDatabase(d, err))
		d.ReleaseReference()
	})
}

// CheckDatabase examines err, the result of work on d, and returns nil if that work is valid. Otherwise
// damage has stopped the replica that uses d, or any other error has halted the node.
func (s *Store) CheckDatabase(d *Database, err error) error {
	if err != nil && IsDamage(err) {
		d.RecordDamage(err)
	}
	if damage := d.GetDamage(); damage != nil {
		s.failures.StopDamagedGroups()
		return damage
	}
	// The log of a retired database may have been deleted during the work.
	if isLogObsolete := d.IsRetired() && errors.Is(err, ErrLogRolledBack); err != nil && !isLogObsolete {
		s.failures.ReportError(fmt.Errorf("shard %d: %w", d.Record.Shard, err))
	}
	return err
}

// AwaitDatabase is UseDatabase for a task. It reports whether work ran and succeeded.
func (s *Store) AwaitDatabase(task *eventloop.Task, d *Database, work func() error) bool {
	return !d.IsRetired() && eventloop.Await(task, func(resolve func(error)) { s.UseDatabase(d, work, resolve) }) == nil
}

// RetireDatabase closes d once nothing uses it. No new use may start.
func (s *Store) RetireDatabase(d *Database, policy Retention) {
	s.retiring = append(s.retiring, d)
	d.onUnused = func() {
		var err error
		s.loop.RunInBackground(func() {
			if policy.ShouldFlush {
				err = d.DB.Flush()
			}
			if d.DB != nil {
				err = errors.Join(err, d.DB.Close())
			}
			if policy.ShouldDelete {
				err = errors.Join(err, s.Files.FS.RemoveAll(s.Files.GetStorePath(d.Record.GetDirectoryName())))
			}
		}, func() {
			s.retiring = slices.DeleteFunc(s.retiring, func(other *Database) bool { return other == d })
			if err != nil {
				s.loop.Logger.Warn("closing a database failed", "shard", d.Record.Shard, "error", err)
			}
		})
	}
	d.useCount++
	d.ReleaseReference()
}

// WaitForRetiredDatabases returns once no retired database of the replica id is open or being deleted.
func (s *Store) WaitForRetiredDatabases(task *eventloop.Task, id domain.ReplicaID) {
	for slices.ContainsFunc(s.retiring, func(d *Database) bool { return d.Record.ID == id }) {
		task.Sleep(time.Millisecond)
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine error", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// BuildFirstUpdate returns the update that starts the replica's log at the applied state.
func (d *Database) BuildFirstUpdate() wal.Update {
	return wal.Update{
		Replica:   d.Record.ID,
		Reset:     &wal.Position{Index: d.Flushed.Index, Term: d.Flushed.Term},
		HardState: &raftpb.HardState{Term: new(d.Flushed.Term), Commit: new(d.Flushed.Index)},
	}
}

// RemoveDatabases deletes the directories of the stopped replica id that are not in keep.
func (s *Store) RemoveDatabases(task *eventloop.Task, id domain.ReplicaID, keep ...string) (err error) {
	s.WaitForRetiredDatabases(task, id)
	task.RunInBackground(func() { err = s.Files.removeDirectories(s.Files.GetStorePath(""), getDirectoryPrefix(id), keep) })
	return err
}

// DeleteOutdatedDatabase renames the directory first, so that a crash leaves the manifest's database whole or missing.
func (s *Store) DeleteOutdatedDatabase(task *eventloop.Task, record ReplicaRecord) {
	s.WaitForRetiredDatabases(task, record.ID)
	files, placeholder := s.Files, &Database{Record: record}
	defer s.RetireDatabase(placeholder, Retention{}) // A deletion of the replica waits for it.
	s.AwaitDatabase(task, placeholder, func() error {
		path := files.GetStorePath(getDirectoryPrefix(record.ID) + "outdated")
		if err := errors.Join(files.FS.Rename(files.GetStorePath(record.GetDirectoryName()), path), files.SyncDirectory(files.GetStorePath(""))); err != nil {
			return err
		}
		return errors.Join(files.FS.RemoveAll(path), files.SyncDirectory(files.GetStorePath("")))
	})
}

// RemoveUnusedDatabases deletes the directories of all replicas that are not in keep. It runs in the background.
func (s *Store) RemoveUnusedDatabases(keep []string) error {
	return s.Files.removeDirectories(s.Files.GetStorePath(""), ReplicaPrefix, keep)
}

// SetInitialState stores applied and seed as the state with which a group is founded.
func (d *Database) SetInitialState(applied AppliedState, seed []byte) error {
	return errors.Join(d.DB.Set(appliedKey, codec.Append(nil, &applied)), d.DB.Set(seedKey, seed))
}

// AcquireReference keeps d open until the matching release.
func (d *Database) AcquireReference() { d.useCount++ }

// FailDatabase records cause as the damage of d, and stops its replica.
func (s *Store) FailDatabase(d *Database, cause error) {
	d.RecordDamage(cause)
	s.failures.StopDamagedGroups()
}
