package mvcc

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

var testLayout = keyspace.Layout{Prefix: "/r"}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// testStore is a Store on an in-memory file system, with methods that fail the test on an error.
type testStore struct {
	*Store
	t                 require.TestingT
	fs                vfs.FS
	options           Options
	pool              *engine.Pool
	countsRecreations bool
	addsKeyChecksums  bool
	tracksUntypedKeys bool
}

func newTestStore(t require.TestingT, blockKeyCount int, cache *versioncache.Cache) *testStore {
	s := &testStore{t: t, fs: vfs.NewMem(), options: Options{Layout: testLayout, Cache: cache, BlockKeyCount: blockKeyCount}}
	s.openDatabase()
	return s
}

func (s *testStore) openDatabase() {
	options := NewPebbleOptions(nil)
	options.FS, options.DisableWAL, options.Logger = NewBufferedFS(s.fs), true, silentLogger{pebble.DefaultLogger}
	s.pool = engine.NewPool(2 << 20)
	db, err := engine.Open("db", options, s.pool)
	require.NoError(s.t, err)
	s.Store, err = Open(db, s.options)
	require.NoError(s.t, err)
	s.SetHistoryEnabled(s.options.Cache != nil)
}

func (s *testStore) closeDatabase() {
	s.ReleaseCache()
	require.NoError(s.t, s.db.Close())
}

// maintainCache runs the steps of the cache's maintenance until none is left.
func (s *testStore) maintainCache() {
	for step := s.TakeCacheStep(); step != nil; step = s.TakeCacheStep() {
		require.NoError(s.t, step())
	}
}

func (s *testStore) reopenDatabase() {
	require.NoError(s.t, s.db.Flush())
	s.closeDatabase()
	s.openDatabase()
}

func (s *testStore) runWriter(change func(w *Writer) error) {
	batch := s.db.NewBatch()
	w := s.NewWriter(batch)
	w.CountsRecreations, w.AddsKeyChecksums, w.BoundsSegmentBytes = s.countsRecreations, s.addsKeyChecksums, s.addsKeyChecksums
	require.NoError(s.t, change(w))
	require.NoError(s.t, w.Commit())
	require.NoError(s.t, batch.Close())
}

// newPut returns the version that follows previous.
func newPut(key string, revision domain.Revision, value []byte, previous domain.KeyValue) domain.StoredVersion {
	version := domain.KeyValue{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: previous.Version + 1}
	if previous.IsLive() {
		version.CreateRevision = previous.CreateRevision
	}
	return domain.StoredVersion{KeyValue: version, Request: domain.RequestID{Session: 1, Number: uint64(revision)}}
}

// appendValue appends a put, or a tombstone if value is nil.
func appendValue(w *Writer, key string, revision domain.Revision, value []byte, deadline time.Duration) error {
	previous, err := w.GetLatest(key, *benchmarkWithPrevious)
	if err != nil {
		return err
	}
	version := newPut(key, revision, value, previous)
	if version.Deadline = deadline; value == nil {
		version.KeyValue = domain.KeyValue{Key: key, ModRevision: revision}
	}
	return w.Append(version, previous)
}

func (s *testStore) writeValue(key string, revision domain.Revision, value []byte) {
	s.runWriter(func(w *Writer) error { return appendValue(w, key, revision, value, 0) })
}

func (s *testStore) discardStep(revision domain.Revision, limit int, elapsed time.Duration) (isComplete bool) {
	s.runWriter(func(w *Writer) (err error) {
		if s.tracksUntypedKeys {
			w.TrackUntypedKeys()
		}
		isComplete, err = w.Discard(revision, limit, elapsed)
		return err
	})
	return isComplete
}

func (s *testStore) discardAll(revision domain.Revision, limit int, elapsed time.Duration) {
	for isComplete := false; !isComplete; {
		isComplete = s.discardStep(revision, limit, elapsed)
	}
}

func (s *testStore) importChunk(chunk *Chunk) { s.importWithRecent(chunk, maxRevision) }

// importWithRecent imports chunk through its encoding.
func (s *testStore) importWithRecent(chunk *Chunk, recentAfter domain.Revision) {
	var decoded Chunk
	require.NoError(s.t, codec.Decode(codec.Append(nil, chunk), &decoded))
	s.runWriter(func(w *Writer) error { return w.ImportWithRecent(&decoded, recentAfter) })
}

// dumpRecords returns the records of keys.
func (s *testStore) dumpRecords(keys keyRange) (records [][2]string) {
	v := view{db: s.db}
	iterator, err := v.openIterator(keys)
	require.NoError(s.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records = append(records, [2]string{string(iterator.Key()), string(iterator.Value())})
	}
	v.close(&err)
	require.NoError(s.t, err)
	return records
}
