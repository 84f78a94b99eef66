package mvcc

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func FuzzKeyEncoding(f *testing.F) {
	f.Add("a\x00", "a\x01b")
	f.Add("", "\x02\xff")
	f.Fuzz(func(t *testing.T, first, second string) {
		firstKey, secondKey := appendSeekKey(nil, first, 1), appendSeekKey(nil, second, 1)
		require.Equal(t, strings.Compare(first, second), bytes.Compare(firstKey, secondKey))
		require.Equal(t, first, decodePrefix(firstKey[:splitKey(firstKey)]))
	})
}

// FuzzComparer checks Pebble's requirements on arbitrary keys, such as those of other layers.
func FuzzComparer(f *testing.F) {
	f.Add([]byte{1, 0, 5}, []byte{1, 0})
	f.Add(appendSeekKey(nil, "a", 1), []byte{tableVersions, 'a'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		firstPrefix, secondPrefix := first[:splitKey(first)], second[:splitKey(second)]
		order := bytes.Compare(firstPrefix, secondPrefix)
		if order != 0 {
			require.Equal(t, order, comparer.Compare(first, second))
		}
		successor := comparer.ImmediateSuccessor(nil, firstPrefix)
		require.Len(t, successor, splitKey(successor))
		require.Negative(t, comparer.Compare(first, successor))
		require.Equal(t, order < 0, comparer.Compare(successor, second) <= 0)
	})
}

// FuzzDecoders requires that each decoder terminates, and that what it accepts survives a round trip.
func FuzzDecoders(f *testing.F) {
	version := newPut("/r/pods/a/k", 7, []byte("value"), domain.KeyValue{})
	f.Add(codec.Append(nil, &Chunk{Versions: []domain.StoredVersion{version}, Watermarks: []DiscardWatermark{{Prefix: "/r/pods/", Highest: 3}}}))
	f.Add(codec.Append(nil, &state{clears: []clearedSpan{{generation: 1}}}))
	f.Add(appendSuffix(nil, &version.KeyValue))
	f.Add(appendLogEntry(nil, 0, &version.KeyValue, &version.KeyValue))
	f.Add((&block{liveCount: 2, lastChanged: 5, recent: []countDelta{{5, -1}}}).appendRecord(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]codec.Coder{{&Chunk{}, &Chunk{}}, {&state{}, &state{}}} {
			if codec.Decode(data, pair[0]) == nil {
				require.NoError(t, codec.Decode(codec.Append(nil, pair[0]), pair[1]))
				require.Equal(t, pair[0], pair[1])
			}
		}
		if decoded, err := decodeSuffix(data); err == nil && decoded.IsLive() {
			again, err := decodeSuffix(appendSuffix(nil, &decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		var decoded, again block
		if decoded.decodeRecord(data, 0) == nil {
			require.NoError(t, again.decodeRecord(decoded.appendRecord(nil), 0))
			require.Equal(t, decoded, again)
		}
		var entry logEntry
		for record := (decoder{data: data}); record.hasMore(); {
			entry.decodeNext(&record)
			require.Less(t, len(entry.key)+len(entry.previousSuffix), len(data))
		}
		if value, _, err := decodeValue(data); err == nil {
			require.Len(t, value, len(data)-requestSize)
		}
	})
}
