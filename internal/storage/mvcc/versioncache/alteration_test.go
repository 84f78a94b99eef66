package versioncache_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const checkedKey = "/r/pods/a/k"

type checkedStore struct {
	*mvcc.Store
	db *engine.DB
}

// newStore returns a store with a put of checkedKey at the revisions 1000 and 2000, and its cache.
func newStore(t *testing.T) (checkedStore, *versioncache.Cache) {
	options, cache := mvcc.NewPebbleOptions(nil), versioncache.NewCache(1<<20, 0)
	options.FS, options.DisableWAL = vfs.NewMem(), true
	db, err := engine.Open("db", options, engine.NewPool(2<<20))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	store, err := mvcc.Open(db, mvcc.Options{Layout: keyspace.Layout{Prefix: "/r"}, Cache: cache})
	require.NoError(t, err)
	s := checkedStore{store, db}
	s.putValue(t, 1000, "first")
	s.putValue(t, 2000, "second")
	return s, cache
}

func (s checkedStore) putValue(t *testing.T, revision domain.Revision, value string) {
	batch := s.db.NewBatch()
	w := s.NewWriter(batch)
	w.AddsKeyChecksums = true
	previous, err := w.GetLatest(checkedKey, false)
	require.NoError(t, err)
	version := domain.KeyValue{Key: checkedKey, Value: []byte(value), CreateRevision: 1000, ModRevision: revision, Version: previous.Version + 1}
	require.NoError(t, w.Append(domain.StoredVersion{KeyValue: version}, previous))
	require.NoError(t, w.Commit())
	require.NoError(t, batch.Close())
}

func TestFlippedBitInACacheEntryChangesNoResult(t *testing.T) {
	for offset := versioncache.OffsetChecksum; offset < versioncache.EntryHeaderSize+len(checkedKey); offset++ {
		s, cache := newStore(t)
		expected := map[domain.Revision]domain.KeyValue{}
		for _, revision := range []domain.Revision{1000, 2000} {
			version, isCached := s.GetCached(checkedKey, revision)
			require.True(t, isCached)
			version.Value = bytes.Clone(version.Value)
			expected[revision] = version
		}
		cache.AlterEntry(checkedKey, offset)
		for revision, version := range expected {
			actual, err := s.Get(checkedKey, revision)
			require.NoError(t, err)
			require.Equal(t, version, actual, "offset %d", offset)
		}
		require.ErrorIs(t, s.TakeCacheStep()(), mvcc.ErrAlteredCache)
	}
}

func TestFlippedBitInAnIndexSlotChangesNoResult(t *testing.T) {
	for _, isResized := range []bool{false, true} {
		for bit := range 8 * versioncache.IndexSlotSize {
			s, cache := newStore(t)
			cache.AlterSlot(checkedKey, bit, isResized)
			actual, err := s.Get(checkedKey, 2000)
			require.NoError(t, err)
			require.Equal(t, "second", string(actual.Value), "bit %d", bit)
			require.ErrorIs(t, s.TakeCacheStep()(), mvcc.ErrAlteredCache)
		}
	}
}

func TestFlippedBitInAHistoryChangesNoResult(t *testing.T) {
	s, cache := newStore(t)
	revision := domain.Revision(2000)
	for bit := range 8 * (versioncache.ChangeRecordSize + versioncache.EntryHeaderSize + len(checkedKey)) {
		for index := range 3 {
			s.SetHistoryEnabled(false)
			s.SetHistoryEnabled(true)
			request := &wire.ChangesRequest{Span: keyspace.NewPrefixSpan("/r/pods/a/"), After: revision + 9 + domain.Revision(bit%3*10)}
			for range 3 {
				revision += 10
				s.putValue(t, revision, "value")
			}
			intact, err := s.ReadChanges(request, revision)
			require.NoError(t, err)
			expected := codec.Append(nil, intact)
			cache.AlterChange(index, bit)
			actual, err := s.ReadChanges(request, revision)
			require.NoError(t, err)
			require.Equal(t, expected, codec.Append(nil, actual), "bit %d of change %d", bit, index)
		}
	}
}
