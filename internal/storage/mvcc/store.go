// Package mvcc has one job: to store the versions of one replica in a Pebble database. The change log, the live-key counts and
// the TTL index are derived from the versions in the same batch. docs/storage-format.md describes the layout.
//
// # Change log
//
// A change holds its revision and key but no value: an event is read from the two versions. Committed changes arrive
// in revision order and form segments, each with one index record per scope (a type or a namespace), which a watch of
// that scope follows. Moved and restored changes arrive in any order, so they have a second log. Readers merge the two.
// A store may also keep its latest appended changes in memory: see SetHistoryEnabled.
//
// # Counts
//
// The key space is divided into blocks. A block records its current number of live keys, and +1 or -1 at the revision
// of each create and delete. The count of a span at revision R is the sum, over its whole blocks, of the current number
// minus the deltas above R, plus a scan of the two edges.
//
// # Discarding
//
// A compaction at revision C takes effect for readers at once. Bounded steps then traverse the log below C. Each change
// deletes the version that it replaced, so an event at C and its previous value remain. Each step raises the watermarks: the
// highest discarded revision of the namespace, the type and the store. A watch that resumes from R expires if the watermark
// of the narrowest scope around its span is above R, or if a stored change in the span is above R and below C. The watermark
// of a namespace that has been empty for 24 hours is merged into its type's floor, which replaces every missing watermark.
//
// Clearing a span does not rewrite the logs. It raises the generation and records the span, which invalidates the
// span's older changes.
//
// # Concurrency
//
// A Store has one Writer at a time and any number of concurrent readers. A reader may pass only a
// revision for which Commit has returned for all writes to the keys that it reads. The stored bytes
// depend only on the sequence of Writer calls and on Options.BlockKeyCount, never on caches or
// restarts. The package reads no clock, and only Prefetch starts goroutines.
package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

const defaultBlockKeyCount = 4096

// ErrCompacted reports a read of history below the compaction revision.
var ErrCompacted = errors.New("revision has been compacted")

// Options configures a Store.
type Options struct {
	// Layout defines the scopes of the change log's index and of the discard watermarks. It must not
	// change during the life of a database.
	Layout keyspace.Layout
	// Cache may be nil, which disables caching. See Store.TakeCacheStep and Store.ReleaseCache.
	Cache *versioncache.Cache
	// BlockKeyCount is the number of stored keys above which a block splits, and the number of
	// changes in a segment of the change log. Zero selects the default.
	BlockKeyCount int
}

// Store is the multi-version key-value store of one replica.
type Store struct {
	db            *engine.DB
	layout        keyspace.Layout
	cache         versioncache.Partitions
	history       *versioncache.History
	load          cacheLoad
	blockKeyCount int

	// compaction rises before the batch that discards history commits. A reader that loads it
	// after opening its view therefore never sees a value below that view's.
	compaction   atomic.Pointer[compaction]
	hasDeadlines atomic.Bool
	missCount    atomic.Uint64
	// indexedScanCount and unindexedScanCount count the scans with a hint.
	indexedScanCount, unindexedScanCount atomic.Uint64
	expiry                               expiryCursor
	// summaries changes after compaction has risen, and before Commit returns.
	summaries blockSummaries
	edges     atomic.Pointer[edgeCounts]

	// The remaining fields belong to the current Writer.
	indexes *objectindex.Writer
	state   state
	blocks  blockDirectory
	segment segment
	scratch writerScratch
	// raisedWatermarks holds the watermarks that raiseWatermarks has read and written. Any other change of a watermark removes it.
	raisedWatermarks map[string]*DiscardWatermark
	// maxRaisedPrefixBytes is at or above the length of each key of raisedWatermarks.
	maxRaisedPrefixBytes int
	// nextSegmentEnd is at or below the last revision of every stored segment.
	nextSegmentEnd domain.Revision
	// isUncommitted reports that the fields above are ahead of the database.
	isUncommitted bool
}

// Open loads the store in db, which must use NewPebbleOptions. An empty database is an empty store.
func Open(db *engine.DB, options Options) (*Store, error) {
	s := &Store{db: db, layout: options.Layout, blockKeyCount: options.BlockKeyCount}
	if s.blockKeyCount <= 0 {
		s.blockKeyCount = defaultBlockKeyCount
	}
	s.scratch.latest = map[string]int{}
	if err := s.loadMetadata(); err != nil {
		return nil, fmt.Errorf("open MVCC store: %w", err)
	}
	s.compaction.Store(s.state.getCompaction())
	s.hasDeadlines.Store(s.blocks.deadlineCount > 0)
	s.edges.Store(&edgeCounts{})
	s.summaries.publishBlocks(&s.blocks)
	cache := cmp.Or(options.Cache, &versioncache.Cache{})
	s.cache, s.history = cache.AddPartitions(), cache.AddHistory()
	db.SetBulkReads(s.cache.HasCapacity())
	if failpoint.IsEnabled("cache-answers-absence-before-its-load") {
		s.finishLoad()
	}
	if !s.state.isStored {
		s.finishLoad()
	}
	return s, nil
}

// ReleaseCache returns the store's memory to its Cache. The store remains usable without it.
func (s *Store) ReleaseCache() {
	s.history.SetEnabled(false)
	s.cache.Release()
}

func (s *Store) loadMetadata() (err error) {
	v := view{db: s.db}
	defer v.close(&err)
	if s.state, err = v.readState(); err != nil {
		return err
	}
	if s.indexes, err = objectindex.OpenWriter(&v); err != nil {
		return err
	}
	if err := s.loadBlocks(&v); err != nil {
		return err
	}
	return s.loadSegment(&v)
}

// getLastRevision returns a revision at or above that of every stored version. It belongs to the current Writer.
func (s *Store) getLastRevision() domain.Revision {
	return max(s.state.lastImported, s.segment.lastRevision)
}

// GetCompactRevision returns the revision below which no key is readable. It does no I/O.
func (s *Store) GetCompactRevision() domain.Revision { return s.compaction.Load().revision }

// GetMissCount returns the number of point reads and writes since Open that have searched the database.
func (s *Store) GetMissCount() uint64 { return s.missCount.Load() }
