package etcdwire

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// BenchmarkListedObject encodes values that are not in the processor's own caches, like those of a received page. They
// differ, or the processor would learn the branches of their decompression.
func BenchmarkListedObject(b *testing.B) {
	const key, pageSize, chunkSize = "/registry/pods/namespace-1234/workload-0123456789", 500, 64 << 10
	objects, values := make([]domain.KeyValue, 200*pageSize), dataset.Dataset{Config: dataset.Config{ValueSize: 3000}}
	for index := range objects {
		value := values.AppendValue(nil, dataset.Stamp{Slot: uint32(index)})
		objects[index] = domain.KeyValue{Key: key, Value: payload.EncodeWithChecksum(key, value), ModRevision: 1 << 30, Version: 1}
	}
	var buffer []byte
	var sizeTime time.Duration
	for b.Loop() {
		for page := range slices.Chunk(objects, pageSize) {
			response, startTime := RangeResponse{KeyValues: page}, time.Now()
			size := response.GetSize()
			for sizeTime += time.Since(startTime); size > 0; size -= len(buffer) {
				var err error
				buffer, err = response.AppendChunk(buffer[:0], chunkSize)
				require.NoError(b, err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(objects)), "ns/object")
	b.ReportMetric(float64(sizeTime)/float64(b.N*len(objects)), "size-ns/object")
}
