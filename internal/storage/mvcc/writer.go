package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

var errUncommitted = errors.New("an earlier MVCC writer changed the store without committing; reopen the store")

// latestVersion is the newest version of a key, possibly a tombstone, or zero.
type latestVersion struct {
	domain.KeyValue
	// valueSize is set also if Value was not read.
	valueSize int
}

// pendingVersion is a version in the batch.
type pendingVersion struct {
	domain.StoredVersion
	// previous is the index of the key's preceding pending version, or -1.
	previous int
	// replaced is the key's preceding version, whose Value may be missing.
	replaced latestVersion
}

// writerScratch holds the buffers that successive Writers reuse.
type writerScratch struct {
	key, value []byte
	watermark  DiscardWatermark
	// record is the open record of the appended log.
	record  []byte
	pending []pendingVersion
	// latest maps a key to the index of its newest pending version.
	latest map[string]int
}

// storeChange is the uncommitted change that the parts of a Writer share.
type storeChange struct {
	*writerScratch
	store *Store
	batch *engine.Batch
	// view shows the database without the batch.
	view         view
	isStateDirty bool
}

// Writer adds one atomic change to a batch. It is not safe for concurrent use, and must end with
// Commit. After any error the store must be reopened.
type Writer struct {
	// CountsRecreations makes each retained creation of a key count toward the size of a rebuilt block, which
	// bounds the work of the next rebuild. It changes the stored bytes, so all replicas must set it alike.
	CountsRecreations bool
	// AddsKeyChecksums ends the key of each new version with a checksum. All replicas must set it alike.
	AddsKeyChecksums bool
	// BoundsSegmentBytes ends a segment at maxSegmentScopeBytes. All replicas must set it alike.
	BoundsSegmentBytes bool

	storeChange
	changeLog  changeLogWriter
	deadlines  deadlineWriter
	watermarks watermarkWriter
	err        error

	// lookup is the result of the last GetLatest, for lookupKey. Append resets hasLookup.
	lookup    latestVersion
	lookupKey string
	hasLookup bool
	// requestIndexes holds what FindRequest has read, by key.
	requestIndexes map[string]*requestIndex

	hasChanges bool
	isImport   bool
	// recentAfter is the argument of ImportWithRecent. hasHistory reports an imported version at or
	// below it.
	recentAfter domain.Revision
	hasHistory  bool
	// clearedSpan is set if Clear has removed anything.
	clearedSpan *keyspace.Span
}

// NewWriter returns a Writer for batch, which may already hold keys of other layers. The caller
// still owns the batch and closes it after Commit.
func (s *Store) NewWriter(batch *engine.Batch) *Writer {
	w := &Writer{storeChange: storeChange{writerScratch: &s.scratch, store: s, batch: batch, view: view{db: s.db}}}
	w.changeLog, w.watermarks = changeLogWriter{storeChange: &w.storeChange}, watermarkWriter{storeChange: &w.storeChange}
	w.deadlines = deadlineWriter{storeChange: &w.storeChange, lowestBucket: math.MaxUint64}
	s.indexes.BeginBatch(batch, &w.view)
	if s.isUncommitted {
		w.err = errUncommitted
	}
	return w
}

// finishCall records the result of an exported method. An error releases the iterators, since the
// caller need not call Commit then.
func (w *Writer) finishCall(err error) error {
	if w.setError(err) != nil {
		w.view.close(&w.err)
	}
	return w.err
}

// setError keeps the first error, which Commit returns.
func (w *Writer) setError(err error) error {
	if w.err == nil {
		w.err = err
	}
	return w.err
}

// beginChange must precede every modification of the store's in-memory state.
func (w *Writer) beginChange() {
	w.hasChanges, w.store.isUncommitted = true, true
	w.isStateDirty = w.isStateDirty || !w.store.state.isStored
}

// updateState returns the state record for modification.
func (w *storeChange) updateState() *state {
	w.isStateDirty = true
	return &w.store.state
}

// ValueSelector reports whether its caller needs the value of a version. metadata is zero for a tombstone, and has no Value.
type ValueSelector func(metadata domain.KeyValue, valueSize int) bool

// findLatest returns the newest version of key. The cache does not know tombstones, so a
// caller that uses the revision of a tombstone must not set canUseCache.
//
// If stored is not nil, the version lacks its value, and stored is positioned at it.
func (w *Writer) findLatest(key string, canUseCache bool) (latest latestVersion, stored *versionIterator, err error) {
	if index, isPending := w.latest[key]; isPending {
		version := w.pending[index].KeyValue
		return latestVersion{version, len(version.Value)}, nil, nil
	}
	if canUseCache {
		if version, isFound := w.store.cache.NewKey(key).GetVersion(maxRevision, false); isFound {
			return latestVersion{version, len(version.Value)}, nil, nil
		}
		w.store.missCount.Add(1)
	}
	versions, err := w.view.seekLatest(key)
	if versions == nil {
		return latest, nil, err
	}
	latest.valueSize = versions.getValueSize()
	latest.KeyValue, err = versions.readMetadata(key)
	return latest, versions, err
}

// selectValue returns a result of findLatest, with its value if needsValue selects that, or zero for a tombstone.
func selectValue(latest *latestVersion, stored *versionIterator, needsValue ValueSelector) (domain.KeyValue, error) {
	metadata := latest.HideTombstone()
	if metadata.Value = nil; !needsValue(metadata, latest.valueSize) || !metadata.IsLive() {
		return metadata, nil
	}
	if stored == nil {
		return latest.KeyValue, nil
	}
	version, err := stored.copyVersion(latest.Key, &arena{})
	return version.KeyValue, err
}

// GetLatest returns the newest version of key, this Writer's included, or zero if the key is absent
// or deleted. Value is set only with withValue, and is immutable.
func (w *Writer) GetLatest(key string, withValue bool) (domain.KeyValue, error) {
	return w.GetLatestIf(key, func(domain.KeyValue, int) bool { return withValue })
}

// GetLatestIf is like GetLatest. Unless it fails, it calls needsValue once, before it reads the value.
func (w *Writer) GetLatestIf(key string, needsValue ValueSelector) (version domain.KeyValue, err error) {
	if w.err != nil {
		return version, w.err
	}
	latest, stored, err := w.findLatest(key, true)
	if w.lookup, w.lookupKey, w.hasLookup = latest, key, true; err == nil {
		version, err = selectValue(&latest, stored, needsValue)
	}
	return version, w.finishCall(err)
}

// GetLastChangeBound returns a revision at or above the last change of key, which may be a discarded deletion.
func (w *Writer) GetLastChangeBound(key string) (domain.Revision, error) {
	if w.err != nil {
		return 0, w.err
	}
	latest, _, err := w.findLatest(key, false)
	return max(latest.ModRevision, w.store.GetKeyCompactRevision(key)-1), w.finishCall(err)
}

// Append adds a put or a tombstone above every revision appended so far. previous is the result of
// GetLatest for the key. version.Value must not change while the Writer or its results are in use.
func (w *Writer) Append(version domain.StoredVersion, previous domain.KeyValue) error {
	if !w.hasLookup || w.lookupKey != version.Key {
		_, _ = w.GetLatest(version.Key, false)
	}
	if w.err != nil {
		return w.err
	}
	w.hasLookup = false
	latest := w.lookup.HideTombstone().ModRevision
	if previous.ModRevision != latest {
		return w.finishCall(fmt.Errorf("append key %q: previous has revision %d, but the latest version has %d",
			version.Key, previous.ModRevision, latest))
	}
	if floor := max(w.store.segment.lastRevision, latest); version.ModRevision <= floor {
		return w.finishCall(fmt.Errorf("append key %q: revision %d is not above %d", version.Key, version.ModRevision, floor))
	}
	if !w.hasChanges {
		w.beginChange()
		if err := w.splitBlocks(); err != nil {
			return w.finishCall(err)
		}
	}
	if w.lookup.Value == nil {
		w.lookup.Value = previous.Value
	}
	w.addVersion(&version, &w.lookup)
	w.deadlines.indexDeadline(&version.KeyValue, &w.lookup.KeyValue)
	w.changeLog.logAppend(&version.KeyValue, &w.lookup.KeyValue, w.BoundsSegmentBytes)
	return w.finishCall(nil)
}

// addVersion updates everything but the change log and the deadline index.
func (w *Writer) addVersion(version *domain.StoredVersion, previous *latestVersion) {
	if !version.IsLive() {
		version.KeyValue = domain.KeyValue{Key: version.Key, ModRevision: version.ModRevision}
	}
	version.HasKeyChecksum = w.AddsKeyChecksums
	w.setVersionRecord(version)
	w.countChange(&version.KeyValue, previous)
	_ = w.setError(w.store.indexes.RecordChange(&version.KeyValue, &previous.KeyValue))
	index, isPending := w.latest[version.Key]
	if !isPending {
		index = -1
	}
	w.latest[version.Key] = len(w.pending)
	w.pending = append(w.pending, pendingVersion{*version, index, *previous})
}

func (w *Writer) setVersionRecord(version *domain.StoredVersion) {
	w.key = appendRecordKey(w.key[:0], &version.KeyValue)
	w.value = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.value[:0], version.Request.Session), version.Request.Number)
	w.batch.Set(w.key, w.value, version.Value)
}

// RepairVersion replaces the altered value of a stored version with its original. It leaves the cache unchanged.
func (w *Writer) RepairVersion(version *domain.StoredVersion) { w.setVersionRecord(version) }

// Commit commits the batch and then updates the cache.
func (w *Writer) Commit() error {
	s := w.store
	if w.err == nil && w.hasChanges {
		w.changeLog.closeRecord()
		s.indexes.FinishBatch()
		_ = w.setError(w.writeBlocks())
		if w.isStateDirty {
			s.state.isStored = true
			w.batch.Set([]byte{tableState}, codec.Append(nil, &s.state))
		}
	}
	w.view.close(&w.err)
	if w.err != nil {
		return w.err
	}
	if w.isStateDirty {
		s.compaction.Store(s.state.getCompaction())
	}
	w.trimHistory()
	if err := w.batch.Commit(); err != nil {
		return w.setError(err)
	}
	w.updateHistory()
	w.updateCache()
	s.publishBlocks()
	s.indexes.PublishState()
	if w.isImport || w.clearedSpan != nil {
		s.edges.Store(&edgeCounts{})
	}
	s.hasDeadlines.Store(s.blocks.deadlineCount > 0)
	if w.deadlines.lowestBucket != math.MaxUint64 {
		s.expiry.noteInsertion(w.deadlines.lowestBucket)
	}
	clear(w.pending)
	w.pending = w.pending[:0]
	s.isUncommitted = false
	return nil
}

func (w *Writer) updateCache() {
	if s := w.store; w.clearedSpan != nil && !failpoint.IsEnabled("cache-keeps-cleared-span") {
		s.cache.InvalidateSpan(*w.clearedSpan)
	}
	for index := range w.pending {
		version := &w.pending[index].KeyValue
		isLatest := w.latest[version.Key] == index
		if isLatest {
			delete(w.latest, version.Key)
		}
		switch cached := w.store.cache.NewKey(version.Key); {
		case !w.isImport:
			cached.SetVersion(version, versioncache.WriteNext)
		case !isLatest:
		case version.ModRevision > w.recentAfter || w.store.cache.HasCapacity():
			cached.SetVersion(version, versioncache.WriteLatest)
		default: // A bulk copy must not evict the keys that are in use.
			cached.SetVersion(version, versioncache.WriteOmitted)
		}
	}
}

// beginExclusive starts an operation that must be the only change of its Writer.
func (w *Writer) beginExclusive(operation string) error {
	if w.hasChanges {
		return w.finishCall(fmt.Errorf("%s must be the only change of its MVCC writer", operation))
	}
	if w.err == nil {
		w.beginChange()
	}
	return w.err
}
