package keyspace

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSpanIndexMatchesLinearSearch(t *testing.T) {
	keys := rapid.StringMatching("[a-d]{0,2}")
	rapid.Check(t, func(t *rapid.T) {
		var index SpanIndex[int]
		var entries []*SpanEntry[int]
		for value := range rapid.IntRange(1, 100).Draw(t, "operationCount") {
			span := NewKeySpan(keys.Draw(t, "start"))
			if rapid.Bool().Draw(t, "isRange") {
				span.End = keys.Draw(t, "end")
			}
			entries = append(entries, index.Insert(span, value))
			if removedIndex := rapid.IntRange(0, 3*len(entries)).Draw(t, "removedIndex"); removedIndex < len(entries) {
				index.Remove(entries[removedIndex])
				entries = slices.Delete(entries, removedIndex, removedIndex+1)
			}
			key := keys.Draw(t, "key")
			var expected []int
			for _, entry := range entries {
				if entry.span.ContainsKey(key) {
					expected = append(expected, entry.value)
				}
			}
			require.ElementsMatch(t, expected, index.AppendMatches(nil, key))
			query, overlapCount := NewPrefixSpan(key), 0
			for _, entry := range entries {
				if !entry.span.IsSingleKey() && entry.span.Overlaps(query) {
					overlapCount++
				}
			}
			require.Equal(t, min(overlapCount, 3), index.CountOverlaps(query, 3))
			require.Equal(t, len(entries) == 0, index.IsEmpty())
		}
	})
}
