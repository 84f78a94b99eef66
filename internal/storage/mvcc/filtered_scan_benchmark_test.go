package mvcc

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// BenchmarkFilteredScan examines every object for a label that none has. Run it with -benchtime 1x.
func BenchmarkFilteredScan(b *testing.B) {
	const listCount = 10
	hint := &selector.Hint{Requirements: []selector.Requirement{{Attribute: kubeobject.Attribute{IsLabel: true, Name: "app"}, Values: []string{"absent"}}}}
	for _, name := range []string{"pod.bin", "pod.json"} {
		object, err := os.ReadFile("testdata/" + name)
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s := openBenchmarkStore(b)
				for index, key := range s.keys {
					value := payload.EncodeWithChecksum(key, bytes.ReplaceAll(object, []byte("node-00000"), fmt.Appendf(nil, "node-%05d", index%100_000)))
					s.writeKeys(1, func(int) string { return key }, value, false)
				}
				s.waitUntilIdle()
				s.measurePhase(b, "object", listCount*len(s.keys), func() {
					for range listCount {
						request := wire.ScanRequest{Span: keyspace.NewPrefixSpan("/registry/pods/"), Revision: s.revision, Limit: 500, Hint: hint}
						for reply := s.scanSpan(request); reply.HasMore; reply = s.scanSpan(request) {
							require.Empty(b, reply.KeyValues)
							request.Span.Start = reply.ResumeKey
						}
					}
				})
			}
		})
	}
}
