package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedRunsEqualOneSortedRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		// Keys end in zeros, and differ before, at and after the end of the coded words.
		prefix := bytes.Repeat([]byte{byte(random.IntN(2))}, random.IntN(2)*(wordSize*maxWordCount-12)+random.IntN(14))
		b := newBuffer(0)
		var merged run
		for range 8 {
			sortedCount := len(b.records)
			for range random.IntN(30) {
				key := bytes.Clone(prefix)
				for range 1 + random.IntN(8) {
					key = append(key, [...]byte{0, 0, 1, 255}[random.IntN(4)])
				}
				b.addRecord(key, nil, true)
			}
			merged = mergeRuns(b.chunks, merged, sortRecords(b.chunks, b.records[sortedCount:]))
			require.Equal(t, sortRecords(b.chunks, b.records), merged)
		}
	}
}
