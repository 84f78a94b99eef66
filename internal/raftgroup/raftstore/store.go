package raftstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// Options configure a Store.
type Options struct {
	FS        vfs.FS
	Directory string
	WAL       wal.Options
	// MaxLogBytes is the size to which the log is truncated while no follower lags. Zero selects
	// a size from the capacity of the disk.
	MaxLogBytes int64
	// NewPebbleOptions may set the result's FS to a wrapper of FS.
	NewPebbleOptions func(shard domain.ShardID) *engine.Options
	// OpenDetachedMachine opens the state machine of a stopped replica. It runs in the background.
	OpenDetachedMachine func(shard domain.ShardID, db *engine.DB, seed []byte) (DetachedMachine, error)
	// WriteBuffers limits the unflushed changes of all databases. Nil selects 64 MiB.
	WriteBuffers *engine.Pool
	// GetFileIdentity, if set, returns a value that a rename of path keeps and that no copy of both files
	// has. The file at anchorPath is never renamed or written.
	GetFileIdentity func(path, anchorPath string) (string, error)
}

// failureHandler receives the failures of a Store on the event loop.
type failureHandler interface {
	// StopDamagedGroups stops each replica whose database has recorded damage.
	StopDamagedGroups()
	// ReportError receives an error that is not confined to one replica.
	ReportError(err error)
}

// Store owns the data directory of a node: the shared log, the manifest and the databases.
type Store struct {
	logWriter
	Files  Files
	Alarms alarmList
	Space  spaceMonitor

	options  Options
	failures failureHandler
	buffers  *engine.Pool
	manifest Manifest
	// retiring holds the databases that are retired but not yet closed.
	retiring []*Database
	// backgroundError is set by Pebble's goroutines, and cleared by TakeBackgroundError.
	backgroundError atomic.Pointer[error]
}

// NewStore returns a store whose log is closed. It does no I/O.
func NewStore(loop *eventloop.Loop, options Options, lsn *witness.DurableLSN, failures failureHandler) *Store {
	s := &Store{
		Files: Files{options.FS, options.Directory, loop.Logger}, Alarms: alarmList{loop: loop},
		options: options, failures: failures, buffers: cmp.Or(options.WriteBuffers, engine.NewPool(64<<20)),
	}
	s.logWriter = logWriter{loop: loop, directory: options.Directory, lsn: lsn, pacer: &s.buffers.Pacer, scheduleWrite: loop.NewTrigger(s.startWrite)}
	s.Space = spaceMonitor{loop: loop, account: diskspace.NewAccount(options.FS, options.Directory), buffers: s.buffers}
	return s
}

// OpenLog opens or creates the log, and loads the manifest. A new log gets a random disk ID.
func (s *Store) OpenLog() (DiskRecord, error) {
	options := s.options.WAL
	options.GetSecret = decodeDiskID
	log, err := wal.Open(s.options.FS, s.Files.GetStorePath(LogName), options)
	if err != nil {
		return DiskRecord{}, err
	}
	s.log, s.manifest, s.BootRecord = log, Manifest{}, nil
	s.CopyDetector = copyDetector{FS: s.options.FS, StorePath: s.Files.GetStorePath(""), getFileIdentity: s.options.GetFileIdentity}
	record := DiskRecord{Format: DiskFormatVersion, Node: s.loop.ID, Disk: domain.DiskID(s.loop.Random.Uint64()>>12 + 1)}
	if err := s.loadRecords(&record); err != nil {
		return DiskRecord{}, errors.Join(err, log.Close())
	}
	return record, nil
}

func (s *Store) loadRecords(record *DiskRecord) error {
	if s.GetValue(DiskKey) == nil {
		if names, err := s.Files.ListNames(s.Files.GetStorePath(""), ReplicaPrefix); err != nil {
			return err
		} else if len(names) > 0 {
			return fmt.Errorf("%w: the log is empty but %s exists", wal.ErrCorrupt, names[0])
		}
	}
	if err := cmp.Or(s.DecodeValue(DiskKey, record), s.DecodeValue(manifestKey, &s.manifest)); err != nil {
		return err
	}
	if record.Format != DiskFormatVersion {
		return fmt.Errorf("%w: %q has format %d, expected %d", ErrUnsupportedData, s.directory, record.Format, DiskFormatVersion)
	}
	if record.Node != s.loop.ID {
		return fmt.Errorf("%q belongs to node %d, not node %d: check the node ID and the data directory", s.directory, record.Node, s.loop.ID)
	}
	return nil
}

// GetLog returns the log of the current disk. Writes go through AddUpdate and AddValue.
func (s *Store) GetLog() *wal.Log { return s.log }

// GetValue returns a durable node-level record, or nil.
func (s *Store) GetValue(key string) []byte { return s.log.GetValue(key) }

// DecodeValue decodes the record of key into value, which it leaves unchanged if the record is absent.
func (s *Store) DecodeValue(key string, value codec.Coder) error {
	if data := s.GetValue(key); data != nil {
		if err := codec.Decode(data, value); err != nil {
			return fmt.Errorf("%w in %q: %w", ErrUnsupportedData, s.directory, err)
		}
	}
	return nil
}

// FindReplica returns the manifest's record of shard, or nil. The result is valid until the next RecordReplica.
func (s *Store) FindReplica(shard domain.ShardID) *ReplicaRecord {
	if index := slices.IndexFunc(s.manifest.Replicas, func(r ReplicaRecord) bool { return r.Shard == shard }); index >= 0 {
		return &s.manifest.Replicas[index]
	}
	return nil
}

// ListReplicas returns a copy of the manifest's records.
func (s *Store) ListReplicas() []ReplicaRecord { return slices.Clone(s.manifest.Replicas) }

// GetCatalogVersion returns the newest catalog version that has changed the replicas.
func (s *Store) GetCatalogVersion() uint64 { return s.manifest.CatalogVersion }

// SetCatalogVersion sets the version that the next StoreManifest or RecordReplica writes.
func (s *Store) SetCatalogVersion(version uint64) { s.manifest.CatalogVersion = version }

// RecordReplica replaces or, with a zero ID, removes the manifest's record of record.Shard in the next log write.
func (s *Store) RecordReplica(record ReplicaRecord) {
	s.manifest.Replicas = slices.DeleteFunc(s.manifest.Replicas, func(r ReplicaRecord) bool { return r.Shard == record.Shard })
	if record.ID != 0 {
		s.manifest.Replicas = append(s.manifest.Replicas, record)
	}
	s.StoreManifest()
}

// StoreManifest adds the manifest to the next log write.
func (s *Store) StoreManifest() { s.AddValue(manifestKey, codec.Append(nil, &s.manifest)) }

// HasRetiringDatabases reports whether a retired database is still open or being deleted.
func (s *Store) HasRetiringDatabases() bool { return len(s.retiring) > 0 }

// TakeBackgroundError returns and clears the first system error of Pebble's goroutines.
func (s *Store) TakeBackgroundError() error {
	if err := s.backgroundError.Swap(nil); err != nil {
		return *err
	}
	return nil
}

// GetMaxLogBytes returns the limit on the log that a replica retains.
func (s *Store) GetMaxLogBytes() int64 {
	if s.options.MaxLogBytes != 0 {
		return s.options.MaxLogBytes
	} else if s.Space.usage.TotalBytes == 0 {
		return defaultMaxLogBytes
	}
	return min(s.Space.usage.TotalBytes/32, defaultMaxLogBytes)
}

// GetLaggingLogBytes returns how large the log may become for a replica that lags or has stalled.
func (s *Store) GetLaggingLogBytes() int64 {
	if s.Space.usage.IsNearFull() {
		return s.GetMaxLogBytes()
	}
	return LaggingLogFactor * s.GetMaxLogBytes()
}

// DescribeLog returns the position of the log of replica id.
func (s *Store) DescribeLog(id domain.ReplicaID, voters []domain.ReplicaID) wire.ReplicaLog {
	_, lastIndex := s.log.GetBounds(id)
	lastTerm, _ := s.log.GetTerm(id, lastIndex) // fails only for an index outside the bounds
	return wire.ReplicaLog{ID: id, LastIndex: lastIndex, LastTerm: lastTerm, Voters: voters}
}

const (
	defaultMaxLogBytes = 512 << 20
	// LaggingLogFactor times the usual log size is kept for a follower that lags.
	LaggingLogFactor = 4
	// DefaultLaggingLogBytes is that size on a disk of unknown capacity.
	DefaultLaggingLogBytes = LaggingLogFactor * defaultMaxLogBytes
)

// RemoveArchivedSegments deletes the log's archived segments. It runs in the background.
func (s *Store) RemoveArchivedSegments() error {
	return s.Files.removeDirectories(s.Files.GetStorePath(LogName), wal.ArchivePrefix, nil)
}

// ReportError passes on an error that is not confined to one replica.
func (s *Store) ReportError(err error) { s.failures.ReportError(err) }

// GetWriteBuffers returns the pool that all databases share.
func (s *Store) GetWriteBuffers() *engine.Pool { return s.buffers }
