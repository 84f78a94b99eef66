package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/wire"
)

func FuzzRequest(f *testing.F) {
	f.Add(wire.Append(nil, &Request{Operation: Store, ID: 1, HistoryFloor: -1, KeyValues: []wire.KeyValue{{Key: "a", Value: []byte{0}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Request
		if wire.Decode(data, &first) == nil {
			require.NoError(t, wire.Decode(wire.Append(nil, &first), &second))
			require.Equal(t, first, second)
		}
	})
}
