package replication

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// The keys that this package keeps in a replica's database.
var (
	appliedKey = []byte("\x00applied")
	seedKey    = []byte("\x00seed")
)

// appliedState is stored atomically with the effects of each entry. Pebble's own log is disabled,
// so after a crash the database is at some earlier entry and the Raft log supplies the rest.
type appliedState struct {
	Index    uint64
	Term     uint64
	Voters   []wire.ReplicaID
	Learners []wire.ReplicaID
	// ConfigurationVersion is the catalog version that requested the last membership change.
	ConfigurationVersion uint64
}

// Code implements wire.Coder.
func (m *appliedState) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Index)
	wire.CodeInt(c, &m.Term)
	wire.CodeList(c, &m.Voters, (*wire.ReplicaID).Code)
	wire.CodeList(c, &m.Learners, (*wire.ReplicaID).Code)
	wire.CodeInt(c, &m.ConfigurationVersion)
}

func (m *appliedState) listMembers() []wire.ReplicaID { return slices.Concat(m.Voters, m.Learners) }

func (m *appliedState) buildSnapshot() *raftpb.Snapshot {
	configuration := &raftpb.ConfState{}
	for _, id := range m.Voters {
		configuration.Voters = append(configuration.Voters, uint64(id))
	}
	for _, id := range m.Learners {
		configuration.Learners = append(configuration.Learners, uint64(id))
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(m.Index), Term: new(m.Term), ConfState: configuration}}
}

// database is an open Pebble database of a replica.
type database struct {
	db     *pebble.DB
	record replicaRecord
	// flushed is the durable state when the database was opened or filled.
	flushed appliedState
	seed    []byte
	// useCount counts background work and open snapshots. onUnused runs when it reaches zero.
	useCount int
	onUnused func()
}

// retention says what happens to the files of a retired database.
type retention struct {
	shouldFlush  bool
	shouldDelete bool
}

func (h *Host) openPebble(record replicaRecord, shouldExist bool) (*database, error) {
	options := h.options.NewPebbleOptions(record.Shard)
	options.FS, options.DisableWAL, options.ErrorIfNotExists = cmp.Or(options.FS, h.options.FS), true, shouldExist
	options.Logger = pebbleLogger{h.loop.Logger.With("shard", record.Shard)}
	reportError := func(err error) { h.backgroundError.CompareAndSwap(nil, &err) }
	options.AddEventListener(pebble.EventListener{
		BackgroundError: func(err error) {
			if isSystemError(err) {
				reportError(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { reportError(fmt.Errorf("%w: %w", errDamaged, info.Details)) },
	})
	path := h.getStorePath(record.getDirectoryName())
	if !shouldExist {
		if err := errors.Join(h.options.FS.RemoveAll(path), h.options.FS.MkdirAll(path, 0o700), h.syncDirectory(h.getStorePath(""))); err != nil {
			return nil, err
		}
	}
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", path, err)
	}
	return &database{db: db, record: record}, nil
}

func (h *Host) openDatabase(record replicaRecord) (*database, error) {
	opened, err := h.openPebble(record, true)
	if err == nil {
		if err = opened.loadState(); err != nil {
			err = errors.Join(err, opened.db.Close())
		}
	}
	// The manifest has vouched for the format, and Pebble does not mark every damaged file as corrupt.
	if err != nil && !isSystemError(err) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	return opened, err
}

func (h *Host) createDatabase(record replicaRecord, applied appliedState, seed []byte) (*database, error) {
	created, err := h.openPebble(record, false)
	if err != nil {
		return nil, err
	}
	created.flushed, created.seed = applied, seed
	db := created.db
	if err := errors.Join(db.Set(appliedKey, wire.Append(nil, &applied), pebble.NoSync), db.Set(seedKey, seed, pebble.NoSync), db.Flush()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return created, nil
}

// ReadValue returns a copy of the value of key, or nil if there is none.
func ReadValue(db pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

func (d *database) loadState() (err error) {
	if d.seed, err = ReadValue(d.db, seedKey); err != nil {
		return err
	}
	data, err := ReadValue(d.db, appliedKey)
	if err != nil {
		return err
	}
	if data == nil {
		return fmt.Errorf("database %s has no applied index", d.record.getDirectoryName())
	}
	return wire.Decode(data, &d.flushed)
}

func (d *database) release() {
	if d.useCount--; d.useCount == 0 && d.onUnused != nil {
		d.onUnused()
	}
}

// useDatabase runs work in the background and keeps d open meanwhile. An error is reported to the
// host before done receives it.
func (h *Host) useDatabase(d *database, work func() error, done func(error)) {
	var err error
	d.useCount++
	h.loop.RunInBackground(func() { err = work() }, func() {
		if err != nil {
			h.reportError(fmt.Errorf("shard %d: %w", d.record.Shard, err))
		}
		done(err)
		d.release()
	})
}

// retireDatabase closes d once nothing uses it. No new use may start.
func (h *Host) retireDatabase(d *database, policy retention) {
	h.retiringCount++
	d.onUnused = func() {
		var err error
		h.loop.RunInBackground(func() {
			if policy.shouldFlush {
				err = d.db.Flush()
			}
			if err = errors.Join(err, d.db.Close()); policy.shouldDelete {
				err = errors.Join(err, h.options.FS.RemoveAll(h.getStorePath(d.record.getDirectoryName())))
			}
		}, func() {
			if h.retiringCount--; err != nil {
				h.loop.Logger.Warn("closing a database failed", "shard", d.record.Shard, "error", err)
			}
		})
	}
	d.useCount++
	d.release()
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine error", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
