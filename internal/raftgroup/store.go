package raftgroup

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

// storeOptions configure a diskStore.
type storeOptions struct {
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

// failureHandler receives the failures of a diskStore on the event loop.
type failureHandler interface {
	// stopDamagedGroups stops each replica whose database has recorded damage.
	stopDamagedGroups()
	// reportError receives an error that is not confined to one replica.
	reportError(err error)
}

// diskStore owns the data directory of a node: the shared log, the manifest and the databases.
type diskStore struct {
	logWriter
	files  storeFiles
	alarms alarmList
	space  spaceMonitor

	options  storeOptions
	failures failureHandler
	buffers  *engine.Pool
	manifest manifest
	// retiring holds the databases that are retired but not yet closed.
	retiring []*database
	// backgroundError is set by Pebble's goroutines, and cleared by takeBackgroundError.
	backgroundError atomic.Pointer[error]
}

// newStore returns a store whose log is closed. It does no I/O.
func newStore(loop *eventloop.Loop, options storeOptions, mark *witness.DurableLSN, failures failureHandler) *diskStore {
	s := &diskStore{
		files: storeFiles{options.FS, options.Directory, loop.Logger}, alarms: alarmList{loop: loop},
		options: options, failures: failures, buffers: cmp.Or(options.WriteBuffers, engine.NewPool(64<<20)),
	}
	s.logWriter = logWriter{loop: loop, directory: options.Directory, mark: mark, scheduleWrite: loop.NewTrigger(s.startWrite)}
	s.space = spaceMonitor{loop: loop, account: diskspace.NewAccount(options.FS, options.Directory), buffers: s.buffers}
	return s
}

// openLog opens or creates the log, and loads the manifest. A new log gets a random disk ID.
func (s *diskStore) openLog() (diskRecord, error) {
	options := s.options.WAL
	options.MustOmitSalt, options.GetSecret = func() bool { return !s.loop.IsVersionActive(codec.Version5) }, getDiskSecret
	log, err := wal.Open(s.options.FS, s.files.getStorePath(logName), options)
	if err != nil {
		return diskRecord{}, err
	}
	s.log, s.manifest, s.bootRecord = log, manifest{}, nil
	s.copyDetector = copyDetector{fs: s.options.FS, storePath: s.files.getStorePath(""), getFileIdentity: s.options.GetFileIdentity}
	record := diskRecord{Format: diskFormatVersion, Node: s.loop.ID, Disk: domain.DiskID(s.loop.Random.Uint64()>>12 + 1)}
	if err := s.loadRecords(&record); err != nil {
		return diskRecord{}, errors.Join(err, log.Close())
	}
	return record, nil
}

func (s *diskStore) loadRecords(record *diskRecord) error {
	if s.GetValue(diskKey) == nil {
		if names, err := s.files.listNames(s.files.getStorePath(""), replicaPrefix); err != nil {
			return err
		} else if len(names) > 0 {
			return fmt.Errorf("%w: the log is empty but %s exists", wal.ErrCorrupt, names[0])
		}
	}
	if err := cmp.Or(s.decodeValue(diskKey, record), s.decodeValue(manifestKey, &s.manifest)); err != nil {
		return err
	}
	if record.Format != diskFormatVersion {
		return fmt.Errorf("%w: %q has format %d, expected %d", ErrUnsupportedData, s.directory, record.Format, diskFormatVersion)
	}
	if record.Node != s.loop.ID {
		return fmt.Errorf("%q belongs to node %d, not node %d: check the node ID and the data directory", s.directory, record.Node, s.loop.ID)
	}
	return nil
}

// getLog returns the log of the current disk. Writes go through addUpdate and addValue.
func (s *diskStore) getLog() *wal.Log { return s.log }

// GetValue returns a durable node-level record, or nil.
func (s *diskStore) GetValue(key string) []byte { return s.log.GetValue(key) }

// decodeValue decodes the record of key into value, which it leaves unchanged if the record is absent.
func (s *diskStore) decodeValue(key string, value codec.Coder) error {
	if data := s.GetValue(key); data != nil {
		if err := codec.Decode(data, value); err != nil {
			return fmt.Errorf("%w in %q: %w", ErrUnsupportedData, s.directory, err)
		}
	}
	return nil
}

// findReplica returns the manifest's record of shard, or nil. The result is valid until the next recordReplica.
func (s *diskStore) findReplica(shard domain.ShardID) *replicaRecord {
	if index := slices.IndexFunc(s.manifest.Replicas, func(r replicaRecord) bool { return r.Shard == shard }); index >= 0 {
		return &s.manifest.Replicas[index]
	}
	return nil
}

// listReplicas returns a copy of the manifest's records.
func (s *diskStore) listReplicas() []replicaRecord { return slices.Clone(s.manifest.Replicas) }

// getCatalogVersion returns the newest catalog version that has changed the replicas.
func (s *diskStore) getCatalogVersion() uint64 { return s.manifest.CatalogVersion }

// setCatalogVersion sets the version that the next storeManifest or recordReplica writes.
func (s *diskStore) setCatalogVersion(version uint64) { s.manifest.CatalogVersion = version }

// recordReplica replaces or, with a zero ID, removes the manifest's record of record.Shard in the next log write.
func (s *diskStore) recordReplica(record replicaRecord) {
	s.manifest.Replicas = slices.DeleteFunc(s.manifest.Replicas, func(r replicaRecord) bool { return r.Shard == record.Shard })
	if record.ID != 0 {
		s.manifest.Replicas = append(s.manifest.Replicas, record)
	}
	s.storeManifest()
}

// storeManifest adds the manifest to the next log write.
func (s *diskStore) storeManifest() { s.addValue(manifestKey, codec.Append(nil, &s.manifest)) }

// hasRetiringDatabases reports whether a retired database is still open or being deleted.
func (s *diskStore) hasRetiringDatabases() bool { return len(s.retiring) > 0 }

// takeBackgroundError returns and clears the first system error of Pebble's goroutines.
func (s *diskStore) takeBackgroundError() error {
	if err := s.backgroundError.Swap(nil); err != nil {
		return *err
	}
	return nil
}

func (s *diskStore) getMaxLogBytes() int64 {
	if s.options.MaxLogBytes != 0 {
		return s.options.MaxLogBytes
	} else if s.space.usage.TotalBytes == 0 {
		return defaultMaxLogBytes
	}
	return min(s.space.usage.TotalBytes/32, defaultMaxLogBytes)
}

// getLaggingLogBytes returns how large the log may become for a replica that lags or has stalled.
func (s *diskStore) getLaggingLogBytes() int64 {
	if s.space.usage.IsNearFull() {
		return s.getMaxLogBytes()
	}
	return laggingLogFactor * s.getMaxLogBytes()
}

func (s *diskStore) describeLog(id domain.ReplicaID, voters []domain.ReplicaID) wire.ReplicaLog {
	_, lastIndex := s.log.GetBounds(id)
	lastTerm, _ := s.log.GetTerm(id, lastIndex) // fails only for an index outside the bounds
	return wire.ReplicaLog{ID: id, LastIndex: lastIndex, LastTerm: lastTerm, Voters: voters}
}

const (
	defaultMaxLogBytes = 512 << 20
	// laggingLogFactor times the usual log size is kept for a follower that lags.
	laggingLogFactor = 4
	// defaultLaggingLogBytes is that size on a disk of unknown capacity.
	defaultLaggingLogBytes = laggingLogFactor * defaultMaxLogBytes
)

// removeArchivedSegments deletes the log's archived segments. It runs in the background.
func (s *diskStore) removeArchivedSegments() error {
	return s.files.removeDirectories(s.files.getStorePath(logName), wal.ArchivePrefix, nil)
}

// reportError passes on an error that is not confined to one replica.
func (s *diskStore) reportError(err error) { s.failures.reportError(err) }
