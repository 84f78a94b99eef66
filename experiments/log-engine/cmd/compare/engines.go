package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dgraph-io/badger/v4"
	badgeroptions "github.com/dgraph-io/badger/v4/options"

	logengine "github.com/rovana-cloud/kshard/experiments/log-engine"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

type writer interface {
	GetLatest(key string, withValue bool) (domain.KeyValue, error)
	Append(version domain.StoredVersion, previous domain.KeyValue) error
	Discard(compactRevision domain.Revision, limit int, elapsed time.Duration) (bool, error)
}

type store interface {
	runWriter(func(writer) error) error
	Get(key string, revision domain.Revision) (domain.KeyValue, error)
	Scan(*wire.ScanRequest) (*wire.ScanReply, error)
	ReadChanges(*wire.ChangesRequest, domain.Revision) (*wire.ChangesReply, error)
	ListExpired(elapsed time.Duration, limit int, isEligible func(string) bool) ([]domain.KeyValue, error)
	HasDeadlines() bool
	GetCompactRevision() domain.Revision
	Flush() error
	Close() error
}

func openStore(name, directory string) (store, error) {
	layout := keyspace.Layout{Prefix: keyspace.DefaultPrefix}
	switch name {
	case "log", "log-mmap":
		opened, err := logengine.Open(directory, logengine.Options{Layout: layout, UseMmap: strings.HasSuffix(name, "mmap")})
		return logStore{opened}, err
	case "pebble":
		blockCache := pebble.NewCache(*blockCacheMiB << 20)
		defer blockCache.Unref()
		options := mvcc.NewPebbleOptions(blockCache)
		options.FS, options.DisableWAL, options.Logger = mvcc.NewBufferedFS(vfs.Default), true, errorLogger{pebble.DefaultLogger}
		db, err := engine.Open(directory, options, engine.NewPool(256<<20))
		if err != nil {
			return nil, err
		}
		opened, err := mvcc.Open(db, mvcc.Options{Layout: layout, Cache: versioncache.NewCache(*valueCacheMiB<<20, 0)})
		return pebbleStore{opened, db}, err
	case "badger":
		db, err := badger.OpenManaged(badger.DefaultOptions(directory).WithLogger(nil).WithValueThreshold(128).WithDetectConflicts(false).
			WithCompression(badgeroptions.None).WithBlockCacheSize(0).WithVerifyValueChecksum(true).WithMetricsEnabled(false))
		return &badgerStore{db: db}, err
	case "null":
		return nullStore{}, nil
	}
	return nil, fmt.Errorf("engine is %q, expected log, log-mmap, pebble, badger or null", name)
}

type logStore struct{ *logengine.Store }

func (s logStore) runWriter(run func(writer) error) error {
	return s.Apply(func(w *logengine.Writer) error { return run(w) })
}

type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

type pebbleStore struct {
	*mvcc.Store
	db *engine.DB
}

func (s pebbleStore) runWriter(run func(writer) error) error {
	batch := s.db.NewBatch()
	w := s.NewWriter(batch)
	return errors.Join(run(w), w.Commit(), batch.Close())
}

func (s pebbleStore) Flush() error {
	err := s.db.Flush()
	for s.db.GetPebble().Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func (s pebbleStore) Close() error { return s.db.Close() }

// nullStore measures the cost of the load generator.
type nullStore struct{ store }

func (s nullStore) runWriter(run func(writer) error) error                  { return run(s) }
func (nullStore) GetLatest(string, bool) (domain.KeyValue, error)           { return domain.KeyValue{}, nil }
func (nullStore) Append(domain.StoredVersion, domain.KeyValue) error        { return nil }
func (nullStore) Discard(domain.Revision, int, time.Duration) (bool, error) { return true, nil }
func (nullStore) Get(string, domain.Revision) (domain.KeyValue, error)      { return domain.KeyValue{}, nil }
func (nullStore) Scan(*wire.ScanRequest) (*wire.ScanReply, error)           { return nil, nil }
func (nullStore) Flush() error                                              { return nil }
func (nullStore) Close() error                                              { return nil }
func (nullStore) ListExpired(time.Duration, int, func(string) bool) ([]domain.KeyValue, error) {
	return nil, nil
}

// badgerStore is a lower bound: it stores versions, but has no change log, counts, expiry or
// garbage collection of values.
type badgerStore struct {
	nullStore
	db           *badger.DB
	transaction  *badger.Txn
	lastRevision domain.Revision
}

func (s *badgerStore) runWriter(run func(writer) error) error {
	s.transaction = s.db.NewTransactionAt(uint64(s.lastRevision), true)
	if err := run(s); err != nil {
		return err
	}
	return s.transaction.CommitAt(uint64(s.lastRevision), nil)
}

func readBadgerKey(transaction *badger.Txn, key string, withValue bool) (version domain.KeyValue, err error) {
	item, err := transaction.Get([]byte(key))
	if errors.Is(err, badger.ErrKeyNotFound) {
		return version, nil
	} else if err != nil {
		return version, err
	}
	if version = (domain.KeyValue{Key: key, ModRevision: domain.Revision(item.Version()), Version: 1}); withValue {
		version.Value, err = item.ValueCopy(nil)
	}
	return version, err
}

func (s *badgerStore) GetLatest(key string, withValue bool) (domain.KeyValue, error) {
	return readBadgerKey(s.transaction, key, withValue)
}

func (s *badgerStore) Append(version domain.StoredVersion, _ domain.KeyValue) error {
	if s.lastRevision = version.ModRevision; !version.IsLive() {
		return s.transaction.Delete([]byte(version.Key))
	}
	return s.transaction.Set([]byte(version.Key), version.Value)
}

func (s *badgerStore) Discard(revision domain.Revision, _ int, _ time.Duration) (bool, error) {
	s.db.SetDiscardTs(uint64(revision))
	return true, nil
}

func (s *badgerStore) Get(key string, revision domain.Revision) (domain.KeyValue, error) {
	transaction := s.db.NewTransactionAt(uint64(revision), false)
	defer transaction.Discard()
	return readBadgerKey(transaction, key, true)
}

func (s *badgerStore) Scan(request *wire.ScanRequest) (reply *wire.ScanReply, err error) {
	transaction := s.db.NewTransactionAt(uint64(request.Revision), false)
	defer transaction.Discard()
	iterator := transaction.NewIterator(badger.IteratorOptions{})
	defer iterator.Close()
	reply = &wire.ScanReply{}
	for iterator.Seek([]byte(request.Span.Start)); err == nil && iterator.Valid() && int64(len(reply.KeyValues)) < request.Limit; iterator.Next() {
		version := domain.KeyValue{Key: string(iterator.Item().Key())}
		version.Value, err = iterator.Item().ValueCopy(nil)
		reply.KeyValues = append(reply.KeyValues, version)
	}
	return reply, err
}

func (s *badgerStore) Flush() error { return s.db.Sync() }
func (s *badgerStore) Close() error { return s.db.Close() }
