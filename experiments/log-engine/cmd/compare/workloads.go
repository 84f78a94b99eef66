package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

var podSpan = keyspace.NewPrefixSpan("/registry/pods/")

func acceptKey(string) bool { return true }

// mix issues the same sequence of operations as mvcc's BenchmarkMix.
type mix struct {
	*driver
	resource      *dataset.Type
	readsPerWrite float64
}

func (d *driver) loadMix(typeName string) *mix {
	debug.SetGCPercent(40)
	data := requireValue(dataset.New(dataset.Config{Prefix: keyspace.DefaultPrefix, ObjectCount: *keyCount, PodFraction: dataset.DefaultPodFraction, ValueSize: 3000}))
	m := &mix{d, data.FindType(typeName), map[string]float64{dataset.Pods: 4.4, dataset.Leases: 0.7, dataset.Events: 0.13}[typeName]}
	var slots []uint32
	for slot := m.resource.Start; slot < m.resource.End; slot++ {
		if m.resource.IsPreloaded(slot) {
			slots = append(slots, slot)
		}
	}
	if *workloadName == "restart" {
		// Keys in ascending order would shorten the rebuild of the index and the cold list.
		d.random.Shuffle(len(slots), func(left, right int) { slots[left], slots[right] = slots[right], slots[left] })
	}
	d.putKeys(len(slots), func(index int) string { return string(m.resource.AppendKey(nil, slots[index])) })
	d.discardAll(d.revision, m.getElapsed())
	return m
}

func (m *mix) getElapsed() time.Duration { return time.Duration(m.revision) * 200 * time.Microsecond }

func (m *mix) drawKey(random *rand.Rand) string {
	slot := m.resource.Start + random.Uint32N(m.resource.CountSlots())
	if m.resource.Name == dataset.Pods {
		group := m.resource.FindGroup(slot)
		rank := uint64(math.Pow(float64(group.CountSlots())+1, random.Float64()))
		slot = group.Start + uint32(rank*math.MaxInt32%uint64(group.CountSlots()))
	}
	return string(m.resource.AppendKey(nil, slot))
}

func (m *mix) runRound(round int) {
	var expired []domain.KeyValue
	if round%4 == 0 {
		m.discardStep(max(m.revision-domain.Revision(*historySize), 0), 16**batchSize, m.getElapsed())
		expired = requireValue(m.ListExpired(m.getElapsed(), 1024, acceptKey))
	}
	requireSuccess(m.runWriter(func(w writer) error {
		for _, version := range expired {
			m.appendVersion(w, version.Key, nil, 0)
		}
		for range *batchSize {
			value, deadline := m.value, time.Duration(0)
			if m.resource.HasTTL() {
				deadline = m.getElapsed() + 20*time.Second
			} else if m.resource.Name == dataset.Pods && m.random.IntN(10) == 0 {
				value = nil
			}
			m.appendVersion(w, m.drawKey(m.random), value, deadline)
		}
		return nil
	}))
	for range int(m.readsPerWrite * float64(*batchSize)) {
		requireValue(m.Get(m.drawKey(m.random), m.revision))
	}
	if round%32 == 0 && m.readsPerWrite > 0 {
		requireValue(m.Scan(&wire.ScanRequest{Span: keyspace.Span{Start: m.drawKey(m.random)}, Revision: m.revision, Limit: 50}))
	}
}

func (m *mix) runRounds(count int) {
	for round := range count / *batchSize {
		m.runRound(round)
	}
}

func (d *driver) reportSizes() {
	reportMetric("disk-MiB", d.readDiskBytes()/(1<<20))
	if opened, isLog := d.store.(logStore); isLog {
		storedKeyCount, changeCount := opened.CountEntries()
		reportMetric("heap-MiB", readHeapBytes()/(1<<20))
		reportMetric("stored-keys", float64(storedKeyCount))
		reportMetric("retained-changes", float64(changeCount))
		reportMetric("live-record-MiB", float64(opened.CountLiveBytes())/(1<<20))
	}
}

func (d *driver) measureMix() {
	m := d.loadMix(*workloadName)
	m.runRounds(*historySize)
	requireSuccess(d.Flush())
	writtenBytes := readIOCounter("wchar")
	d.measureWrites("write", *writeCount, func() { m.runRounds(*writeCount) })
	reportMetric("written-bytes/write", (readIOCounter("wchar")-writtenBytes)/float64(*writeCount))
	d.reportSizes()
}

func (d *driver) generateKeys() []string {
	keys, namespaces := make([]string, *keyCount), rand.NewZipf(d.random, 1.1, 1, 4999)
	for index := range keys {
		keys[index] = fmt.Sprintf("/registry/pods/namespace-%d/workload-%016x", namespaces.Uint64(), d.random.Uint64())
	}
	return keys
}

func requireEqual(name string, actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("%s is %d, expected %d", name, actual, expected))
	}
}

func (d *driver) scanRows(limit int) (rowCount int) {
	for request := (wire.ScanRequest{Revision: d.revision, Limit: 1000}); ; {
		reply := requireValue(d.Scan(&request))
		if rowCount += len(reply.KeyValues); !reply.HasMore || rowCount >= limit {
			return rowCount
		}
		request.Span.Start = reply.GetNextKey()
	}
}

func (d *driver) measureCount(name string, getStart func(int) string, revision domain.Revision) {
	measureReads(name, 100, func() {
		for range 100 {
			requireValue(d.Scan(&wire.ScanRequest{Span: keyspace.Span{Start: getStart(0), End: podSpan.End}, Revision: revision, WithCount: true}))
		}
	})
}

// measureLifeCycle has the phases of mvcc's BenchmarkLifeCycle, except the move.
func (d *driver) measureLifeCycle() {
	const readCount = 200_000
	keys, count := d.generateKeys(), *keyCount
	drawKey := func(int) string { return keys[d.random.IntN(count)] }
	overwriteKeys := func(name string, roundCount int, getKey func(int) string) {
		d.measureWrites(name, roundCount*count/4, func() {
			for range roundCount {
				d.putKeys(count/4, getKey)
				d.discardAll(d.revision-domain.Revision(count/2), time.Second)
			}
		})
	}
	d.measureWrites("create", count, func() { d.putKeys(count, func(index int) string { return keys[index] }) })
	overwriteKeys("overwrite", 8, drawKey)
	d.putKeys(30_000, drawKey)
	getUncached := d.Get
	if opened, isPebble := d.store.(pebbleStore); isPebble {
		getUncached = requireValue(mvcc.Open(opened.db, mvcc.Options{Layout: keyspace.Layout{Prefix: keyspace.DefaultPrefix}})).Get
	}
	measureReads("get-uncached", readCount, func() {
		for range readCount {
			requireEqual("value size", len(requireValue(getUncached(drawKey(0), d.revision)).Value), len(d.value))
		}
	})
	requireSuccess(d.Flush())
	measureReads("get-cached", 10*readCount, func() {
		for index := range 10 * readCount {
			requireEqual("value size", len(requireValue(d.Get(keys[index%10_000], d.revision)).Value), len(d.value))
		}
	})
	measureReads("scan-row", count, func() { requireEqual("row count", d.scanRows(math.MaxInt), count) })
	d.measureCount("count", drawKey, d.revision)
	measureReads("quiet-namespace", 100, func() {
		for index := range 100 {
			span := keyspace.NewPrefixSpan(fmt.Sprintf("/registry/pods/namespace-%d/", 4000+index))
			requireValue(d.ReadChanges(&wire.ChangesRequest{Span: span, After: d.GetCompactRevision()}, d.revision))
		}
	})
	measureReads("event", count/2, func() {
		eventCount := 0
		for request := (wire.ChangesRequest{Span: podSpan, After: d.revision - domain.Revision(count/2)}); request.After < d.revision; {
			reply := requireValue(d.ReadChanges(&request, d.revision))
			requireEqual("status", int(reply.Status), int(wire.StatusOK))
			request.After, eventCount = reply.Through, eventCount+len(reply.Events)
		}
		requireEqual("event count", eventCount, count/2)
	})
	ranks := rand.NewZipf(d.random, 1.01, 10, uint64(count-1))
	overwriteKeys("overwrite-zipf", 4, func(int) string { return keys[ranks.Uint64()] })
	d.reportSizes()
}

func (d *driver) measureExpiry() {
	keys := d.generateKeys()
	d.writeBatches(len(keys), func(w writer, index int) {
		d.appendVersion(w, keys[index], d.value, time.Duration(index+1)*time.Second/15_000)
	})
	requireSuccess(d.Flush())
	d.measureWrites("expiry", len(keys), func() {
		for elapsed := time.Duration(0); d.HasDeadlines(); {
			expired := requireValue(d.ListExpired(elapsed, 500, acceptKey))
			d.writeBatches(len(expired), func(w writer, index int) { d.appendVersion(w, expired[index].Key, nil, 0) })
			if len(expired) < 500 {
				elapsed += 100 * time.Millisecond
			}
		}
	})
}

// measureRestart reopens a replica of pods with a warm and then with a cold page cache.
func (d *driver) measureRestart() {
	m := d.loadMix(dataset.Pods)
	drawKey := func(int) string { return m.drawKey(d.random) }
	requireSuccess(d.Flush())
	reportMetric("key-bytes", float64(len(drawKey(0))))
	reportMetric("heap-MiB-without-history", readHeapBytes()/(1<<20))
	m.readsPerWrite = 0
	m.runRounds(*historySize)
	requireSuccess(d.Flush())
	d.reportSizes()
	d.measureCount("count-all", func(int) string { return podSpan.Start }, d.revision)
	d.measureCount("count-all-old", func(int) string { return podSpan.Start }, d.revision-domain.Revision(*historySize/2))
	measureReads("get-oldest", 20_000, func() {
		for range 20_000 {
			requireValue(d.Get(drawKey(0), d.GetCompactRevision()))
		}
	})
	measureReads("quiet-namespace", 100, func() {
		for range 100 {
			requireValue(d.ReadChanges(&wire.ChangesRequest{Span: keyspace.NewPrefixSpan("/registry/pods/empty/"), After: d.GetCompactRevision()}, d.revision))
		}
	})
	reopenStore := func(name string, isCold bool) {
		requireSuccess(d.Close())
		d.store = nil
		if debug.FreeOSMemory(); isCold {
			d.evictFiles()
		}
		start, startCPU := time.Now(), readCPUTime()
		d.store = requireValue(openStore(*engineName, d.directory))
		reportMetric("seconds/open-"+name, time.Since(start).Seconds())
		reportMetric("cpu-seconds/open-"+name, (readCPUTime() - startCPU).Seconds())
	}
	measureFirstReads := func(name string, count int, run func()) {
		start, readBytes := time.Now(), readIOCounter("read_bytes")
		measureReads(name, count, run)
		reportMetric("elapsed-us/"+name, float64(time.Since(start).Microseconds())/float64(count))
		reportMetric("disk-bytes/"+name, (readIOCounter("read_bytes")-readBytes)/float64(count))
	}
	for _, name := range []string{"warm", "cold"} {
		reopenStore(name, name == "cold")
		measureFirstReads("get-"+name, 30_000, func() {
			for range 30_000 {
				requireValue(d.Get(drawKey(0), d.revision))
			}
		})
		if name == "cold" {
			d.evictFiles()
		}
		measureFirstReads("scan-row-"+name, 50_000, func() { d.scanRows(50_000) })
	}
}

// measureConcurrency applies a round every 4 ms for 10 s. Two goroutines read keys, and one lists pages
// with counts at an old revision.
func (d *driver) measureConcurrency() {
	const period, roundCount = 4 * time.Millisecond, 2500
	m := d.loadMix(dataset.Pods)
	m.runRounds(2 * *historySize)
	requireSuccess(d.Flush())
	m.readsPerWrite = 0
	var committed atomic.Int64
	committed.Store(int64(d.revision))
	var group sync.WaitGroup
	startTask := func(name string, periodCount int, run func(round int, random *rand.Rand)) {
		group.Go(func() {
			random, start := rand.New(rand.NewPCG(rand.Uint64(), 0)), time.Now()
			var latencies []time.Duration
			for round := 0; round < roundCount; round += periodCount {
				time.Sleep(time.Until(start.Add(time.Duration(round) * period)))
				roundStart := time.Now()
				run(round, random)
				latencies = append(latencies, time.Since(roundStart))
			}
			slices.Sort(latencies)
			reportMetric("p99-ms/"+name, latencies[len(latencies)*99/100].Seconds()*1e3)
			reportMetric("max-ms/"+name, slices.Max(latencies).Seconds()*1e3)
		})
	}
	d.measureWrites("write", roundCount**batchSize, func() {
		startTask("apply", 1, func(round int, _ *rand.Rand) {
			m.runRound(round)
			committed.Store(int64(d.revision))
		})
		for range 2 {
			startTask("read-batch", 1, func(_ int, random *rand.Rand) {
				for range int(2.2 * float64(*batchSize)) {
					requireValue(d.Get(m.drawKey(random), domain.Revision(committed.Load())))
				}
			})
		}
		startTask("page", 10, func(_ int, random *rand.Rand) {
			revision := domain.Revision(committed.Load()) - domain.Revision(*historySize/2)
			requireValue(d.Scan(&wire.ScanRequest{Span: keyspace.Span{Start: m.drawKey(random)}, Revision: revision, Limit: 500, WithCount: true}))
		})
		group.Wait()
	})
}
