package mvcc

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

// BenchmarkDefaultIndexes measures one replica with and without each default index. Run it with -benchtime 1x.
func BenchmarkDefaultIndexes(b *testing.B) {
	for _, index := range (&cluster.State{KeyPrefix: keyspace.DefaultPrefix}).ListDefaultIndexes() {
		kind := strings.TrimSuffix(keyspace.Layout{Prefix: keyspace.DefaultPrefix}.GetTypeName(index.Prefix), "s")
		object, err := os.ReadFile("testdata/" + kind + ".bin")
		require.NoError(b, err)
		for _, isIndexed := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/indexed=%t", kind, isIndexed), func(b *testing.B) {
				for b.Loop() {
					measureIndex(b, index, isIndexed, object)
				}
			})
		}
	}
}

// measureIndex takes an object in protobuf whose indexed field is "node-00000". Each value of the field gets 100 keys.
func measureIndex(b *testing.B, index domain.Index, isIndexed bool, object []byte) {
	const keysPerValue, listCount = 100, 2000
	s := openBenchmarkStore(b)
	if isIndexed {
		s.runWriter(func(w *Writer) error {
			return w.SetIndexes(&objectindex.Definitions{CatalogVersion: 1, Indexes: []domain.Index{index}})
		})
		s.runWriter(func(w *Writer) error {
			return w.BackfillIndex(s.GetIndexState().Indexes[0].NewBackfillStep(&wire.ScanReply{}))
		})
	}
	formatField := func(number int) string { return fmt.Sprintf("node-%05d", number%(len(s.keys)/keysPerValue)) }
	values := make([][]byte, len(s.keys))
	for number, key := range s.keys {
		s.keys[number] = index.Prefix + strings.TrimPrefix(key, "/registry/pods/")
		values[number] = payload.EncodeWithChecksum(s.keys[number], bytes.ReplaceAll(object, []byte(formatField(0)), []byte(formatField(number))))
	}
	writeAllKeys := func() {
		for numbers := s.random.Perm(len(s.keys)); len(numbers) > 0; {
			s.runWriter(func(w *Writer) (err error) {
				for count := 0; count < *benchmarkBatchSize && len(numbers) > 0 && err == nil; count, numbers = count+1, numbers[1:] {
					s.revision++
					err = appendValue(w, s.keys[numbers[0]], s.revision, values[numbers[0]], 0)
				}
				return err
			})
		}
		s.discardAll(s.revision, 1024, 0)
	}
	s.measurePhase(b, "create", len(s.keys), writeAllKeys)
	s.measurePhase(b, "update", len(s.keys), writeAllKeys)
	if isIndexed {
		s.measurePhase(b, "list", listCount, func() {
			for number := range listCount {
				hint := &selector.Hint{Requirements: []selector.Requirement{selector.NewFieldRequirement(index.Name, formatField(number), false)}}
				require.Len(b, s.scanSpan(wire.ScanRequest{Span: index.GetSpan(), Revision: s.revision, Limit: 500, Hint: hint}).KeyValues, keysPerValue)
			}
		})
	}
	clear(values)
	s.measurePhase(b, "delete", len(s.keys), writeAllKeys)
}
