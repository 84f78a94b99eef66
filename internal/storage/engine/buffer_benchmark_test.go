package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/stretchr/testify/require"
)

// createVersionKeys returns keys like those of the versions of random pods.
func createVersionKeys(count int) (keys [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for revision := range count {
		keys = append(keys, fmt.Appendf(nil, "v/registry/pods/namespace-%04d/pod-%07d/%08d", random.IntN(3000), random.IntN(1_000_000), revision))
	}
	return keys
}

func fillBuffer(keys [][]byte, valueSize int) *buffer {
	filled, value := newBuffer(maxBufferSize), make([]byte, valueSize)
	for _, key := range keys {
		filled.addRecord(key, value, false)
	}
	return filled
}

func BenchmarkAddRecords(b *testing.B) {
	keys := createVersionKeys(100_000)
	for b.Loop() {
		fillBuffer(keys, 0).index.Load().older.waitForRun()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(keys)), "ns/record")
}

func BenchmarkCopyRecords(b *testing.B) {
	view := fillBuffer(createVersionKeys(400_000), 1200).getView()
	var batch pebble.Batch
	require.NoError(b, view.copyRecords(&batch))
	memory := batch.Repr()
	for b.Loop() {
		batch = pebble.Batch{}
		require.NoError(b, batch.SetRepr(append(memory[:0], make([]byte, batchrepr.HeaderLen)...)))
		require.NoError(b, view.copyRecords(&batch))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(view.records)), "ns/record")
}
