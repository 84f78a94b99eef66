package workload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// BenchmarkRecordOperation records latencies of 1 to 21 ms for one type from all cores.
func BenchmarkRecordOperation(b *testing.B) {
	config := NewConfig(0.001)
	config.Warmup = 0
	data, err := dataset.New(config.Dataset)
	require.NoError(b, err)
	s, start := newStatistics(&config, data), time.Now()
	s.startWindow(&config, 0)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			now := time.Since(start)
			s.recordOperation(operationRead, data.Types[0], now-time.Millisecond-rand.N(20*time.Millisecond), now, nil)
		}
	})
}
