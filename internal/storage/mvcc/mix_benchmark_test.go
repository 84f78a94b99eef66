package mvcc

import (
	"flag"
	"math"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

var (
	mixWriteCount  = flag.Int("writes", 1_500_000, "measured writes in BenchmarkMix")
	mixHistorySize = flag.Int("history", 400_000, "retained changes in BenchmarkMix")
	mixIsImported  = flag.Bool("imported", false, "start BenchmarkMix with keys that have just been moved to the store")
	mixProfilePath = flag.String("mix-profile", "", "file for a CPU profile of the measured part of BenchmarkMix")
)

// mixReplica applies the reference load of one resource type to a store. Each revision is 0.2 ms.
type mixReplica struct {
	*benchmarkStore
	resource *dataset.Type
	// readsPerWrite is a third of the type's ratio, since three replicas share the reads.
	readsPerWrite float64
}

func (r *mixReplica) getElapsed() time.Duration {
	return time.Duration(r.revision) * 200 * time.Microsecond
}

// drawPopularKey follows kshard-bench: pods are Zipf-distributed within a namespace, and the rest is uniform.
func (r *mixReplica) drawPopularKey() string {
	const largePrime = 2_147_483_647
	slot := r.resource.Start + r.random.Uint32N(r.resource.CountSlots())
	if r.resource.Name == dataset.Pods {
		group := r.resource.FindGroup(slot)
		rank := uint64(math.Pow(float64(group.CountSlots())+1, r.random.Float64()))
		slot = group.Start + uint32(rank*largePrime%uint64(group.CountSlots()))
	}
	return string(r.resource.AppendKey(nil, slot))
}

func (r *mixReplica) commitRound(expired []domain.KeyValue) {
	r.runWriter(func(w *Writer) (err error) {
		for index := 0; index < *benchmarkBatchSize+len(expired) && err == nil; index++ {
			r.revision++
			switch {
			case index < len(expired):
				err = appendValue(w, expired[index].Key, r.revision, nil, 0)
			case r.resource.HasTTL():
				err = appendValue(w, r.drawPopularKey(), r.revision, r.value, r.getElapsed()+20*time.Second)
			case r.resource.Name == dataset.Pods && r.random.IntN(10) == 0:
				err = appendValue(w, r.drawPopularKey(), r.revision, nil, 0)
			default:
				err = appendValue(w, r.drawPopularKey(), r.revision, r.value, 0)
			}
		}
		return err
	})
}

func (r *mixReplica) runRounds(writeCount int) {
	const cleanupPeriod, listPeriod = 4, 32
	for round := range writeCount / *benchmarkBatchSize {
		var expired []domain.KeyValue
		var err error
		if round%cleanupPeriod == 0 {
			r.discardStep(max(r.revision-domain.Revision(*mixHistorySize), 0), 4*cleanupPeriod**benchmarkBatchSize, r.getElapsed())
			expired, err = r.ListExpired(r.getElapsed(), 1024, func(string) bool { return true })
		}
		r.commitRound(expired)
		for count := 0; count < int(r.readsPerWrite*float64(*benchmarkBatchSize)) && err == nil; count++ {
			_, err = r.Get(r.drawPopularKey(), r.revision)
		}
		if round%listPeriod == 0 && err == nil {
			_, err = r.Scan(&wire.ScanRequest{Span: keyspace.Span{Start: r.drawPopularKey()}, Revision: r.revision, Limit: 50})
		}
		require.NoError(r.t, err)
	}
}

// BenchmarkMix measures one replica under the reference load of one type: writes with their expiry and
// discard, point reads and short lists. -keys is the number of objects of all types. Run it with
// -benchtime 1x.
func BenchmarkMix(b *testing.B) {
	data, err := dataset.New(dataset.Config{Prefix: keyspace.DefaultPrefix, ObjectCount: *benchmarkKeyCount, PodFraction: dataset.DefaultPodFraction, ValueSize: 3000})
	require.NoError(b, err)
	// A node also keeps its garbage far below the size of its caches.
	defer debug.SetGCPercent(debug.SetGCPercent(40))
	for _, replica := range []mixReplica{{nil, data.FindType(dataset.Pods), 4.4}, {nil, data.FindType(dataset.Leases), 0.7}, {nil, data.FindType(dataset.Events), 0.13}} {
		b.Run(replica.resource.Name, func(b *testing.B) {
			for b.Loop() {
				replica.benchmarkStore = openEmptyBenchmarkStore(b)
				replica.measureMix(b)
			}
		})
	}
}

func (r *mixReplica) importKeys(keys []string) {
	versions := make([]domain.StoredVersion, len(keys))
	for index, offset := range r.random.Perm(len(keys)) {
		versions[index] = newPut(keys[index], domain.Revision(1+offset), r.value, domain.KeyValue{})
	}
	for part := range slices.Chunk(versions, 1000) {
		r.importChunk(&Chunk{Versions: part})
	}
	r.revision = domain.Revision(len(keys))
}

func (r *mixReplica) measureMix(b *testing.B) {
	var keys []string
	for offset := range r.resource.CountSlots() {
		if slot := r.resource.Start + offset; r.resource.IsPreloaded(slot) {
			keys = append(keys, string(r.resource.AppendKey(nil, slot)))
		}
	}
	b.ReportMetric(float64(len(keys)), "keys")
	if *mixIsImported {
		r.importKeys(keys)
	} else {
		r.writeKeys(len(keys), func(index int) string { return keys[index] }, r.value, false)
		r.discardAll(r.revision, 4096, r.getElapsed())
		r.runRounds(*mixHistorySize)
	}
	r.waitUntilIdle()
	if *mixProfilePath != "" {
		profile, err := os.Create(*mixProfilePath)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, profile.Close()) })
		require.NoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	r.measurePhase(b, "write", *mixWriteCount, func() { r.runRounds(*mixWriteCount) })
	metrics := r.db.GetPebble().Metrics()
	b.ReportMetric(float64(metrics.DiskSpaceUsage()>>20), "disk-MiB")
	b.Log(metrics)
}
