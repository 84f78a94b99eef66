package monitoring

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

type callCollector struct{ *CallRecorder }

func (callCollector) Describe(chan<- *prometheus.Desc) {}

func (c callCollector) Collect(output chan<- prometheus.Metric) {
	writeCalls(newWriter(output), c.copySeries())
}

// countByResource scrapes recorder, which fails on a duplicate series or an invalid label.
func countByResource(t *testing.T, recorder *CallRecorder) map[string]uint64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(callCollector{recorder})
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "kshard_request_duration_seconds", families[0].GetName())
	counts := map[string]uint64{}
	for _, metric := range families[0].Metric {
		counts[metric.Label[1].GetValue()] += metric.Histogram.GetSampleCount()
	}
	return counts
}

func TestResourceLabelsAreValidAndDistinct(t *testing.T) {
	recorder := NewCallRecorder()
	for _, typeName := range []string{
		"", "(none)", "minions", "nodes", "example.com/sandboxes", "a\xff", "a\xfe", "\"}\n", "größe", strings.Repeat("x", 4000),
	} {
		recorder.ObserveCall("Range", typeName, codes.OK, time.Millisecond)
	}
	require.Equal(t, map[string]uint64{
		"(none)": 2, "nodes": 2, "sandboxes.example.com": 1, `a\xff`: 1, `a\xfe`: 1, `\"}\n`: 1, "größe": 1, "(other)": 1,
	}, countByResource(t, recorder))
}

func TestResourceLabelsAreBounded(t *testing.T) {
	recorder := NewCallRecorder()
	for index := range 10 * maxResourceCount {
		recorder.ObserveCall("Txn", fmt.Sprint("type", index%(5*maxResourceCount)), codes.Code(index%40), time.Second)
	}
	counts := countByResource(t, recorder)
	require.Len(t, counts, maxResourceCount+1)
	require.Equal(t, uint64(2), counts["type0"])
	require.Equal(t, uint64(8*maxResourceCount), counts[otherResource])
}

func BenchmarkObserveCall(b *testing.B) {
	recorder, layout := NewCallRecorder(), keyspace.Layout{Prefix: keyspace.DefaultPrefix}
	var keys [64]string
	for index := range keys {
		keys[index] = fmt.Sprintf("/registry/type%d/namespace/name", index)
	}
	for index := 0; b.Loop(); index++ {
		recorder.ObserveCall("Txn", layout.GetTypeName(keys[index%len(keys)]), codes.OK, time.Duration(index))
	}
}
