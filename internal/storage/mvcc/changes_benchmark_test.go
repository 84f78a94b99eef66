package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// measureReplay reports the CPU time for each event of spans above after, with the verification and encoding of the replies.
func (s *benchmarkStore) measureReplay(b *testing.B, name string, spans []keyspace.Span, after domain.Revision) {
	var encoded []byte
	start, eventCount := measure.ReadCPUTime(), 0
	for _, span := range spans {
		for request := (&wire.ChangesRequest{Span: span, After: after, MaxBytes: 400 << 10}); request.After < s.revision; {
			reply, err := s.ReadChanges(request, s.revision)
			require.NoError(b, err)
			wire.VerifyVersions(reply, func(version *domain.KeyValue) bool { return payload.IsIntact(version.Key, version.Value) })
			encoded = codec.Append(encoded[:0], reply)
			request.After, eventCount = reply.Through, eventCount+len(reply.Events)
		}
	}
	b.ReportMetric(float64(measure.ReadCPUTime()-start)/1e3/float64(eventCount), "cpu-us/"+name)
}

// BenchmarkReplay replays the latest changes of an aged store whose cache is full. Run it with
// -benchtime 1x -keys 400000 -value-bytes 1200 -value-cache-mib 560 -with-previous.
func BenchmarkReplay(b *testing.B) {
	for b.Loop() {
		s, count := openBenchmarkStore(b), *benchmarkKeyCount
		s.value = payload.EncodeWithChecksum("", s.value) // A checksum costs the same whether it matches or not.
		ranks := rand.NewZipf(s.random, 1.01, 10, uint64(count-1))
		drawKey := func(index int) string {
			if index%4 == 0 {
				return s.keys[ranks.Uint64()]
			}
			return s.drawKey(index)
		}
		s.writeKeys(count, func(index int) string { return s.keys[index] }, s.value, false)
		s.writeKeys(count, drawKey, s.value, false)
		s.waitUntilIdle()
		pods, namespaces := []keyspace.Span{keyspace.NewPrefixSpan("/registry/pods/")}, []keyspace.Span(nil)
		for index := range 200 {
			namespaces = append(namespaces, keyspace.NewPrefixSpan(fmt.Sprintf("/registry/pods/namespace-%d/", index)))
		}
		for _, mode := range []string{"stored", "recent"} {
			s.SetHistoryEnabled(mode == "recent")
			missCount := s.GetMissCount()
			s.measurePhase(b, mode+"-write", count/2, func() { s.writeKeys(count/2, drawKey, s.value, false) })
			b.ReportMetric(float64(s.GetMissCount()-missCount)/float64(count/2), "misses/"+mode+"-write")
			s.writeKeys(count/100, drawKey, s.value, false) // The write buffer is not empty under load.
			after := s.revision - domain.Revision(count/20)
			s.measureReplay(b, mode+"-type-event", []keyspace.Span{pods[0], pods[0], pods[0]}, after)
			s.measureReplay(b, mode+"-namespace-event", namespaces, after)
		}
	}
}
