package traffic

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

var layout = keyspace.Layout{Prefix: keyspace.DefaultPrefix}

func newSeededSampler(seed uint64) *Sampler { return NewSampler(rand.New(rand.NewPCG(seed, 0)), 0) }

func TestEstimatesOfSkewedTraffic(t *testing.T) {
	const readCount, hotKey = 200_000, "/registry/leases/hot/key"
	for seed := range uint64(5) {
		sampler := newSeededSampler(seed)
		sampler.RecordTraffic(0, "lister", "/registry/secrets/", Counts{Lists: 1, Bytes: 200 << 20})
		for index := range readCount {
			key := hotKey
			if index%10 != 0 {
				key = fmt.Sprint("/registry/pods/cold/", index)
			}
			sampler.RecordTraffic(time.Duration(index)*100*time.Microsecond, "reader", key, Counts{Reads: 1})
		}
		require.Len(t, sampler.previous.samples, sampleCapacity)
		report := sampler.TakeSnapshot(20*time.Second).CreateReport(layout, strings.ToUpper)
		require.InEpsilon(t, 10_000, report.PerSecond.Reads, 0.05)
		require.Len(t, report.Keys, MaxRowCount)
		require.Equal(t, Row{"/registry/secrets/", Counts{Lists: 0.05, Bytes: 10 << 20}}, report.Keys[0])
		require.Equal(t, hotKey, report.Keys[1].Name)
		require.InEpsilon(t, 1000, report.Keys[1].PerSecond.Reads, 0.15)
		require.Len(t, report.Namespaces, 2)
	}
}

func TestOldWindowsExpire(t *testing.T) {
	for now, expectedRate := range map[time.Duration]float64{10 * time.Second: 2, 20 * time.Second: 1, 2 * windowDuration: 0, time.Hour: 0} {
		sampler := newSeededSampler(0)
		sampler.RecordTraffic(time.Second, "client", "key", Counts{Writes: 20})
		require.Equal(t, expectedRate, sampler.TakeSnapshot(now).CreateReport(layout, strings.ToUpper).PerSecond.Writes, "at %v", now)
	}
}

func TestNamesAreEscapedAndBounded(t *testing.T) {
	sampler := newSeededSampler(0)
	sampler.RecordTraffic(0, "a\x1b[2J\n\t\xff", strings.Repeat("k", keyspace.MaxKeyBytes), Counts{Reads: 1})
	report := sampler.TakeSnapshot(time.Second).CreateReport(layout, strings.ToUpper)
	merged := MergeReports([]Report{report, report}, 1)
	require.Equal(t, []Row{{`a\x1b[2J\n\t\xff`, Counts{Reads: 2}}}, merged.Clients)
	require.Len(t, merged.Keys[0].Name, maxKeyBytes)
}

// BenchmarkRecordTraffic simulates 100,000 records per second.
func BenchmarkRecordTraffic(b *testing.B) {
	sampler, now := newSeededSampler(0), time.Duration(0)
	for b.Loop() {
		now += 10 * time.Microsecond
		sampler.RecordTraffic(now, "client", "/registry/pods/default/name", Counts{Reads: 1, Bytes: 3000})
	}
}
