package mvcc

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

var (
	benchmarkKeyCount       = flag.Int("keys", 500_000, "live keys in the benchmarks")
	benchmarkValueSize      = flag.Int("value-bytes", 1024, "value size in the benchmarks")
	benchmarkWithPrevious   = flag.Bool("with-previous", false, "read the previous value of each write, as a replica with feeds does")
	benchmarkBlockCacheSize = flag.Int64("block-cache-mib", 256, "block cache in the benchmarks, running flushes included")
	benchmarkValueCacheSize = flag.Int64("value-cache-mib", 128, "value cache in the benchmarks")
	benchmarkBufferSize     = flag.Int64("write-buffer-mib", 256, "limit of the write buffers in the benchmarks")
	benchmarkBatchSize      = flag.Int("batch", 16, "writes per commit in the benchmarks")
)

// benchmarkStore is a store on disk with the caches of a small node.
type benchmarkStore struct {
	*testStore
	random   *rand.Rand
	keys     []string
	value    []byte
	revision domain.Revision
}

func openEmptyBenchmarkStore(b *testing.B) *benchmarkStore {
	blockCache := pebble.NewCache(*benchmarkBlockCacheSize << 20)
	defer blockCache.Unref()
	options := NewPebbleOptions(blockCache)
	options.FS, options.DisableWAL, options.Logger = NewBufferedFS(vfs.Default), true, silentLogger{pebble.DefaultLogger}
	options.EventListener = &pebble.EventListener{WriteStallBegin: func(info pebble.WriteStallBeginInfo) { b.Log(info) }}
	db, err := engine.Open(b.TempDir(), options, engine.NewPool(*benchmarkBufferSize<<20))
	require.NoError(b, err)
	store, err := Open(db, Options{Layout: keyspace.Layout{Prefix: keyspace.DefaultPrefix}, Cache: versioncache.NewCache(*benchmarkValueCacheSize<<20, 0)})
	require.NoError(b, err)
	s := &benchmarkStore{testStore: &testStore{Store: store, t: b}, random: rand.New(rand.NewPCG(1, 2))}
	b.Cleanup(s.closeDatabase)
	s.value = make([]byte, *benchmarkValueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.value)
	return s
}

// openBenchmarkStore also draws the keys.
func openBenchmarkStore(b *testing.B) *benchmarkStore {
	s := openEmptyBenchmarkStore(b)
	namespaces := rand.NewZipf(s.random, 1.1, 1, 4999)
	for range *benchmarkKeyCount {
		s.keys = append(s.keys, fmt.Sprintf("/registry/pods/namespace-%d/workload-%016x", namespaces.Uint64(), s.random.Uint64()))
	}
	return s
}

func (s *benchmarkStore) drawKey(int) string { return s.keys[s.random.IntN(len(s.keys))] }

func (s *benchmarkStore) writeKeys(count int, getKey func(index int) string, value []byte, hasTTL bool) {
	for index := 0; index < count; {
		s.runWriter(func(w *Writer) (err error) {
			for end := min(index+*benchmarkBatchSize, count); index < end && err == nil; index++ {
				var deadline time.Duration
				if s.revision++; hasTTL {
					deadline = time.Duration(s.revision) * time.Second / 15_000
				}
				err = appendValue(w, getKey(index), s.revision, value, deadline)
			}
			return err
		})
	}
}

func (s *benchmarkStore) waitUntilIdle() {
	require.NoError(s.t, s.db.Flush())
	for s.db.GetPebble().Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// measurePhase reports the process's CPU time per operation, flushes and compactions included.
func (s *benchmarkStore) measurePhase(b *testing.B, name string, operationCount int, run func()) {
	start := measure.ReadCPUTime()
	pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { run() })
	s.waitUntilIdle()
	b.ReportMetric(float64(measure.ReadCPUTime()-start)/1e3/float64(operationCount), "cpu-us/"+name)
}

func (s *benchmarkStore) scanSpan(request wire.ScanRequest) *wire.ScanReply {
	reply, err := s.Scan(&request)
	require.NoError(s.t, err)
	return reply
}

// BenchmarkLifeCycle runs each operation on a store that the preceding ones have aged. Keys are
// uniformly distributed, which is the worst case for the caches. Run it with -benchtime 1x.
func BenchmarkLifeCycle(b *testing.B) {
	for b.Loop() {
		s, count := openBenchmarkStore(b), *benchmarkKeyCount
		s.measurePhase(b, "create", count, func() { s.writeKeys(count, func(index int) string { return s.keys[index] }, s.value, false) })
		s.measurePhase(b, "overwrite", 2*count, func() {
			for range 8 {
				s.writeKeys(count/4, s.drawKey, s.value, false)
				s.discardAll(s.revision-domain.Revision(count/2), 4096, time.Second)
			}
		})
		s.measureEvents(b, "recent-event")
		s.measureLoad(b)
		s.measureReads(b)
		s.measurePhase(b, "overwrite-zipf", count, func() {
			ranks := rand.NewZipf(s.random, 1.01, 10, uint64(count-1))
			for range 4 {
				s.writeKeys(count/4, func(int) string { return s.keys[ranks.Uint64()] }, s.value, false)
				s.discardAll(s.revision-domain.Revision(count/2), 4096, time.Second)
			}
		})
		s.measureMove(b)
		b.Log(s.db.GetPebble().Metrics())
	}
}

func (s *benchmarkStore) measureReads(b *testing.B) {
	const readCount = 200_000
	// Under load, the write buffer is half full on average.
	s.writeKeys(30_000, s.drawKey, s.value, false)
	start := measure.ReadCPUTime()
	for range readCount {
		key := s.drawKey(0)
		s.EvictKey(key)
		if version, err := s.Get(key, s.revision); err != nil || len(version.Value) != len(s.value) {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(measure.ReadCPUTime()-start)/1e3/readCount, "cpu-us/get-uncached")
	s.waitUntilIdle()
	s.measurePhase(b, "get-cached", 10*readCount, func() {
		for index := range 10 * readCount {
			if version, err := s.Get(s.keys[index%min(len(s.keys), 10_000)], s.revision); err != nil || !version.IsLive() {
				b.Fatal(err)
			}
		}
	})
	s.measurePhase(b, "scan-row", len(s.keys), func() {
		request := wire.ScanRequest{Revision: s.revision, Limit: 1000}
		for reply := s.scanSpan(request); reply.HasMore; reply = s.scanSpan(request) {
			request.Span.Start = reply.KeyValues[len(reply.KeyValues)-1].Key + "\x00"
		}
	})
	s.measurePhase(b, "count", 100, func() {
		for range 100 {
			s.scanSpan(wire.ScanRequest{Span: keyspace.Span{Start: s.drawKey(0), End: "/registry/pods0"}, Revision: s.revision, WithCount: true})
		}
	})
	polledSpan := keyspace.Span{Start: s.drawKey(0), End: "/registry/pods0"}
	s.measurePhase(b, "repeated-count", 1000, func() {
		for range 1000 {
			s.scanSpan(wire.ScanRequest{Span: polledSpan, Revision: s.revision, WithCount: true})
		}
	})
	s.measurePhase(b, "quiet-namespace", 100, func() {
		for index := range 100 {
			span := keyspace.NewPrefixSpan(fmt.Sprintf("/registry/pods/namespace-%d/", 4000+index))
			_, err := s.ReadChanges(&wire.ChangesRequest{Span: span, After: s.GetCompactRevision()}, s.revision)
			require.NoError(b, err)
		}
	})
	s.measureEvents(b, "event")
}

func (s *benchmarkStore) measureEvents(b *testing.B, name string) {
	s.measurePhase(b, name, len(s.keys)/2, func() {
		request := &wire.ChangesRequest{Span: keyspace.NewPrefixSpan("/registry/pods/"), After: s.revision - domain.Revision(len(s.keys)/2)}
		for request.After < s.revision {
			reply, err := s.ReadChanges(request, s.revision)
			require.NoError(b, err)
			require.Equal(b, wire.StatusOK, reply.Status)
			request.After = reply.Through
		}
	})
}

func (s *benchmarkStore) measureMove(b *testing.B) {
	destination, versionCount := openBenchmarkStore(b), len(s.keys)*3/2
	var importTime time.Duration
	s.measurePhase(b, "moved-version", versionCount, func() {
		for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
			chunk, next, err := s.Export(keyspace.Span{}, cursor, s.revision, 1<<20)
			require.NoError(b, err)
			start := time.Now()
			destination.runWriter(func(w *Writer) error { return w.Import(chunk) })
			cursor, importTime = next, importTime+time.Since(start)
		}
		destination.waitUntilIdle()
	})
	b.ReportMetric(float64(versionCount)/importTime.Seconds(), "imports/s")
	start := time.Now()
	destination.runWriter(func(w *Writer) error { return w.Clear(keyspace.NewPrefixSpan("/registry/pods/")) })
	b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/clear")
}

// BenchmarkExpiry creates keys with a TTL and expires them. Run it with -benchtime 1x.
func BenchmarkExpiry(b *testing.B) {
	for b.Loop() {
		s, count := openBenchmarkStore(b), *benchmarkKeyCount
		s.measurePhase(b, "create", count, func() { s.writeKeys(count, func(index int) string { return s.keys[index] }, s.value, true) })
		s.measurePhase(b, "expiry", count, func() {
			for elapsed := time.Duration(0); s.HasDeadlines(); {
				expired, err := s.ListExpired(elapsed, 500, func(string) bool { return true })
				require.NoError(b, err)
				if s.writeKeys(len(expired), func(index int) string { return expired[index].Key }, nil, false); len(expired) < 500 {
					elapsed += 100 * time.Millisecond
				}
			}
		})
	}
}

// BenchmarkMoveHistory copies the history of keys that were created with a TTL and expired, as that
// of events is. Run it with -benchtime 1x.
func BenchmarkMoveHistory(b *testing.B) {
	const liveCount = 45_000
	for b.Loop() {
		s, destination, count := openBenchmarkStore(b), openBenchmarkStore(b), *benchmarkKeyCount
		for start := 0; start < count; start += 1000 {
			s.writeKeys(1000, func(index int) string { return s.keys[(start+index)%count] }, s.value, true)
			if start >= liveCount {
				s.writeKeys(1000, func(index int) string { return s.keys[start+index-liveCount] }, nil, false)
			}
		}
		s.waitUntilIdle()
		var chunks []*Chunk
		s.measurePhase(b, "export", int(s.revision), func() {
			for cursor := []byte(nil); len(chunks) == 0 || cursor != nil; {
				chunk, next, err := s.Export(keyspace.Span{}, cursor, s.revision, 256<<10)
				require.NoError(b, err)
				chunks, cursor = append(chunks, chunk), next
			}
		})
		destination.measurePhase(b, "import", int(s.revision), func() {
			for _, chunk := range chunks {
				destination.runWriter(func(w *Writer) error { return w.Import(chunk) })
			}
		})
	}
}

// BenchmarkCount counts all keys at revisions since which every block has changed, and at the
// latest one. Run it with -benchtime 1x.
func BenchmarkCount(b *testing.B) {
	for b.Loop() {
		s, count := openBenchmarkStore(b), *benchmarkKeyCount
		s.writeKeys(count, func(index int) string { return s.keys[index] }, s.value, false)
		s.waitUntilIdle()
		measureCount := func(name string, callCount int, getRevision func() int) {
			s.measurePhase(b, name, callCount, func() {
				for range callCount {
					revision := getRevision()
					require.EqualValues(b, revision, s.scanSpan(wire.ScanRequest{Revision: domain.Revision(revision), WithCount: true}).Count)
				}
			})
		}
		measureCount("first-old", 1, func() int { return count / 2 })
		measureCount("same-old", 100, func() int { return count / 2 })
		measureCount("random-old", 100, func() int { return 1 + s.random.IntN(count) })
		measureCount("latest", 100, func() int { return count })
	}
}

// BenchmarkPrefetchedPage runs the scans by which a gateway prefetches a page of 500 keys, for several
// segment counts and prefetch distances. Run it with -benchtime 1x.
func BenchmarkPrefetchedPage(b *testing.B) {
	const pageSize, pageCount = 500, 2000
	for b.Loop() {
		s := openBenchmarkStore(b)
		s.writeKeys(len(s.keys), func(index int) string { return s.keys[index] }, s.value, false)
		revision := s.revision
		s.writeKeys(len(s.keys)/10, s.drawKey, s.value, false)
		s.waitUntilIdle()
		for _, variant := range []struct{ segmentCount, distance int64 }{{4, 2}, {1, 2}, {1, 4}} {
			s.measurePhase(b, fmt.Sprintf("segments-%d-distance-%d", variant.segmentCount, variant.distance), pageCount, func() {
				for range pageCount {
					span, limit := keyspace.Span{Start: s.drawKey(0), End: "/registry/pods0"}, pageSize/variant.segmentCount
					s.scanSpan(wire.ScanRequest{Span: span, Revision: revision, SkipCount: (variant.distance-1)*pageSize - 1, Limit: 1})
					for index := range variant.segmentCount {
						s.scanSpan(wire.ScanRequest{Span: span, Revision: revision, SkipCount: index * limit, Limit: limit})
					}
				}
			})
		}
	}
}

// BenchmarkListPages lists all keys in pages of 500, at a revision before the last writes, some of which are still buffered.
func BenchmarkListPages(b *testing.B) {
	s := openBenchmarkStore(b)
	s.writeKeys(len(s.keys), func(index int) string { return s.keys[index] }, s.value, false)
	s.writeKeys(len(s.keys)/5, s.drawKey, s.value, false)
	s.waitUntilIdle()
	request := wire.ScanRequest{Span: keyspace.NewPrefixSpan("/registry/pods/"), Revision: s.revision, Limit: 500}
	s.writeKeys(len(s.keys)/50, s.drawKey, s.value, false)
	start := measure.ReadCPUTime()
	for b.Loop() {
		for page, reply := request, s.scanSpan(request); reply.HasMore; reply = s.scanSpan(page) {
			page.Span.Start = reply.GetNextKey()
		}
	}
	b.ReportMetric(float64(measure.ReadCPUTime()-start)/float64(b.N*len(s.keys)), "cpu-ns/key")
}

// BenchmarkMissedGet reads uniformly distributed keys that the value cache lacks.
func BenchmarkMissedGet(b *testing.B) {
	s := openBenchmarkStore(b)
	s.writeKeys(len(s.keys), func(index int) string { return s.keys[index] }, s.value, false)
	s.waitUntilIdle()
	start := measure.ReadCPUTime()
	for b.Loop() {
		key := s.drawKey(0)
		s.EvictKey(key)
		if version, err := s.Get(key, s.revision); err != nil || len(version.Value) != len(s.value) {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(measure.ReadCPUTime()-start)/float64(b.N), "cpu-ns/key")
}

// BenchmarkClearDeadlines clears keys whose deadlines spread over an hour, as those of events do,
// with and without deadlines outside the span. Run it with -benchtime 1x.
func BenchmarkClearDeadlines(b *testing.B) {
	for _, otherKeyCount := range []int{0, 1, 20_000} {
		b.Run(fmt.Sprint("other-keys=", otherKeyCount), func(b *testing.B) {
			for b.Loop() {
				s := openBenchmarkStore(b)
				writeKeys := func(count int, getKey func(index int) string) {
					for start := 0; start < count; start += 1000 {
						s.runWriter(func(w *Writer) (err error) {
							for index := start; index < min(start+1000, count) && err == nil; index++ {
								s.revision++
								err = appendValue(w, getKey(index), s.revision, s.value[:8], time.Hour*time.Duration(1+index)/time.Duration(count))
							}
							return err
						})
					}
				}
				writeKeys(len(s.keys), func(index int) string { return s.keys[index] })
				writeKeys(otherKeyCount, func(index int) string { return fmt.Sprint("/registry/secrets/default/", index) })
				s.waitUntilIdle()
				start := time.Now()
				s.runWriter(func(w *Writer) error { return w.Clear(keyspace.NewPrefixSpan("/registry/pods/")) })
				b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/clear")
				start = time.Now()
				s.writeValue("/registry/secrets/default/0", s.revision+1, s.value)
				b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/next-write")
			}
		})
	}
}

// measureLoad reopens the store with an empty value cache, and loads that.
func (s *benchmarkStore) measureLoad(b *testing.B) {
	s.ReleaseCache()
	store, err := Open(s.db, Options{Layout: s.layout, Cache: versioncache.NewCache(*benchmarkValueCacheSize<<20, 0)})
	require.NoError(b, err)
	s.Store = store
	s.measurePhase(b, "loaded-row", len(s.keys), s.maintainCache)
}
