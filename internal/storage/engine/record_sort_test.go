package engine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortKeepsTheLastRecordOfEachKeyInKeyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random, filled := rand.New(rand.NewPCG(seed, 0)), newBuffer(0)
		keys, lastRecords := [][]byte{{1}}, map[string]address{}
		// Each key extends a prefix of an earlier one, often with zeros, which the padding of a digit must not equal.
		for range 1 + random.IntN(maxUnsortedCount-1) {
			key := keys[random.IntN(len(keys))]
			key = slices.Clone(key[:max(len(key)-random.IntN(8), 1)])
			for range random.IntN(14) {
				key = append(key, [...]byte{0, 0, 1, 255}[random.IntN(4)])
			}
			filled.addRecord(key, nil, false)
			keys, lastRecords[string(key)] = append(keys, key), filled.records[len(filled.records)-1]
		}
		var expected, actual []address
		for _, key := range slices.Sorted(maps.Keys(lastRecords)) {
			expected = append(expected, lastRecords[key])
		}
		for _, entry := range sortRecords(filled.chunks, filled.records) {
			actual = append(actual, entry.record)
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
